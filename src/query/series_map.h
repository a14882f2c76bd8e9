#pragma once

#include <absl/hash/hash.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace wintrail {

// A State for each distinct series key, numbered from 0. A state shares its cache line with a key of ordinary size, so
// a lookup in a large map takes two cache misses. References and keys are valid until the next insertion.
template <class State>
class SeriesMap {
 public:
  static constexpr size_t kMaxBatchSize = 64;

  // The memory that `key` and its state take.
  static uint64_t get_entry_byte_count(std::string_view key) {
    return sizeof(Entry) + (2 * sizeof(Slot)) + (key.size() > kMaxInlineKeyBytes ? key.size() : 0);
  }

  // Returns the key's number, which is the previous size() if the key is new.
  uint32_t insert_key(std::string_view key) { return insert_key(key, hash_key(key)); }

  // The same for up to kMaxBatchSize keys, whose cache misses overlap.
  void insert_keys(std::span<const std::string_view> keys, std::span<uint32_t> numbers) {
    std::array<uint32_t, kMaxBatchSize> hashes;
    const size_t mask = slots_.size() - 1;
    for (size_t index = 0; index < keys.size(); ++index) {
      hashes[index] = hash_key(keys[index]);
      __builtin_prefetch(&slots_[hashes[index] & mask]);
    }
    for (const uint32_t hash : std::span(hashes).first(keys.size())) {
      size_t index = hash & mask;
      while (!slots_[index].is_empty() && slots_[index].hash != hash) index = (index + 1) & mask;
      if (!slots_[index].is_empty()) __builtin_prefetch(&entries_[slots_[index].number]);
    }
    for (size_t index = 0; index < keys.size(); ++index) numbers[index] = insert_key(keys[index], hashes[index]);
  }

  bool contains_key(std::string_view key) const { return !slots_[find_slot(key, hash_key(key))].is_empty(); }

  std::string_view get_key(uint32_t number) const {
    const Entry& entry = entries_[number];
    if (entry.key_size <= kMaxInlineKeyBytes) return {entry.key.data(), entry.key_size};
    size_t offset = 0;
    std::memcpy(&offset, entry.key.data(), sizeof offset);
    return {&long_keys_[offset], entry.key_size};
  }

  State& operator[](uint32_t number) { return entries_[number].state; }
  const State& operator[](uint32_t number) const { return entries_[number].state; }
  uint32_t size() const { return entries_.size(); }

 private:
  static constexpr size_t kCacheLineBytes = 64;
  static constexpr size_t kMaxInlineKeyBytes = kCacheLineBytes - sizeof(State) - sizeof(uint32_t);
  static constexpr size_t kMinSlotCount = 16;

  struct alignas(kCacheLineBytes) Entry {
    State state;
    uint32_t key_size = 0;
    std::array<char, kMaxInlineKeyBytes> key;  // For a longer key, its offset in long_keys_.
  };

  struct Slot {
    uint32_t hash = 0;
    uint32_t number = UINT32_MAX;

    bool is_empty() const { return number == UINT32_MAX; }
  };

  // The hash of std::string_view is several times slower than that of absl::string_view.
  static uint32_t hash_key(std::string_view key) { return absl::HashOf(absl::string_view(key.data(), key.size())); }

  // Returns the index of the key's slot, or of the empty slot where it belongs.
  size_t find_slot(std::string_view key, uint32_t hash) const {
    const size_t mask = slots_.size() - 1;
    size_t index = hash & mask;
    while (!slots_[index].is_empty() && (slots_[index].hash != hash || get_key(slots_[index].number) != key)) {
      index = (index + 1) & mask;
    }
    return index;
  }

  uint32_t insert_key(std::string_view key, uint32_t hash) {
    Slot& slot = slots_[find_slot(key, hash)];
    return slot.is_empty() ? add_entry(slot = {hash, size()}, key) : slot.number;
  }

  [[gnu::noinline]] uint32_t add_entry(Slot slot, std::string_view key) {
    Entry& entry = entries_.emplace_back();
    entry.key_size = key.size();
    if (key.size() <= kMaxInlineKeyBytes) {
      key.copy(entry.key.data(), key.size());
    } else {
      const size_t offset = long_keys_.size();
      std::memcpy(entry.key.data(), &offset, sizeof offset);
      long_keys_.append(key);
    }
    if (2 * entries_.size() > slots_.size()) grow_slots();
    return slot.number;
  }

  // Reads the stored hashes, not the keys.
  void grow_slots() {
    std::vector<Slot> slots(2 * slots_.size());
    const size_t mask = slots.size() - 1;
    for (const Slot slot : slots_) {
      if (slot.is_empty()) continue;
      size_t index = slot.hash & mask;
      while (!slots[index].is_empty()) index = (index + 1) & mask;
      slots[index] = slot;
    }
    slots_ = std::move(slots);
  }

  std::vector<Entry> entries_;
  std::string long_keys_;
  std::vector<Slot> slots_ = std::vector<Slot>(kMinSlotCount);  // Linear probing.
};

}  // namespace wintrail
