#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace wintrail {

// Numbers distinct series keys from 0. It stores them back to back, and needs about 24 more bytes for each, which is a
// third of what a hash map of strings does.
class SeriesIndex {
 public:
  static constexpr uint64_t kBytesPerKey = 24;

  // Returns the key's number, which is the previous size() if the key is new.
  uint32_t insert_key(std::string_view key) { return insert_key(key, hash_key(key)); }
  uint32_t insert_key(std::string_view key, uint32_t hash);
  // Sets `hashes`, and prefetches what inserting `keys` reads. In a large index, their cache misses then overlap.
  void prefetch_keys(std::span<const std::string_view> keys, std::span<uint32_t> hashes) const;
  std::optional<uint32_t> find_key(std::string_view key) const;
  // The result is valid until the next insert_key.
  std::string_view get_key(uint32_t number) const {
    const size_t start = number == 0 ? 0 : key_ends_[number - 1];
    return {text_.data() + start, key_ends_[number] - start};
  }
  uint32_t size() const { return key_ends_.size(); }

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t number = UINT32_MAX;

    bool is_empty() const { return number == UINT32_MAX; }
  };

  static uint32_t hash_key(std::string_view key);
  // Returns the index of the key's slot, or of the empty slot where it belongs.
  size_t find_slot(std::string_view key, uint32_t hash) const;
  void grow_slots();

  std::string text_;
  std::vector<size_t> key_ends_;
  // Linear probing. Growing reads the stored hashes, not the keys.
  std::vector<Slot> slots_;
};

}  // namespace wintrail
