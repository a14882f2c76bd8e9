#include "query/series_index.h"

#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>
#include <absl/strings/string_view.h>

#include <algorithm>

namespace wintrail {
namespace {

constexpr size_t kMinSlotCount = 16;

}  // namespace

// The hash of std::string_view is several times slower than that of absl::string_view.
uint32_t SeriesIndex::hash_key(std::string_view key) { return absl::HashOf(absl::string_view(key.data(), key.size())); }

void SeriesIndex::prefetch_keys(std::span<const std::string_view> keys, std::span<uint32_t> hashes) const {
  const size_t mask = slots_.size() - 1;
  for (size_t index = 0; index < keys.size(); ++index) {
    hashes[index] = hash_key(keys[index]);
    if (!slots_.empty()) __builtin_prefetch(&slots_[hashes[index] & mask]);
  }
  if (slots_.empty()) return;
  absl::InlinedVector<uint32_t, 64> numbers;
  for (const uint32_t hash : hashes) {
    size_t index = hash & mask;
    while (!slots_[index].is_empty() && slots_[index].hash != hash) index = (index + 1) & mask;
    if (slots_[index].is_empty()) continue;
    __builtin_prefetch(&key_ends_[numbers.emplace_back(slots_[index].number)]);
  }
  for (const uint32_t number : numbers) {
    const std::string_view key = get_key(number);
    __builtin_prefetch(key.begin());
    __builtin_prefetch(key.end());
  }
}

size_t SeriesIndex::find_slot(std::string_view key, uint32_t hash) const {
  const size_t mask = slots_.size() - 1;
  size_t index = hash & mask;
  while (!slots_[index].is_empty() && (slots_[index].hash != hash || get_key(slots_[index].number) != key)) {
    index = (index + 1) & mask;
  }
  return index;
}

void SeriesIndex::grow_slots() {
  std::vector<Slot> slots(std::max(kMinSlotCount, 2 * slots_.size()));
  const size_t mask = slots.size() - 1;
  for (const Slot slot : slots_) {
    if (slot.is_empty()) continue;
    size_t index = slot.hash & mask;
    while (!slots[index].is_empty()) index = (index + 1) & mask;
    slots[index] = slot;
  }
  slots_ = std::move(slots);
}

uint32_t SeriesIndex::insert_key(std::string_view key, uint32_t hash) {
  if (3 * key_ends_.size() >= 2 * slots_.size()) grow_slots();
  Slot& slot = slots_[find_slot(key, hash)];
  if (slot.is_empty()) {
    slot = {hash, size()};
    key_ends_.push_back(text_.append(key).size());
  }
  return slot.number;
}

std::optional<uint32_t> SeriesIndex::find_key(std::string_view key) const {
  const Slot slot = slots_.empty() ? Slot() : slots_[find_slot(key, hash_key(key))];
  return slot.is_empty() ? std::nullopt : std::optional(slot.number);
}

}  // namespace wintrail
