// A compile-time hash table for short names, whose lookups ignore the case of ASCII letters.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "ingest/text.h"

namespace wintrail {

// Each Entry has a `name` in lower case. A lookup runs for every field of every line, so the hash reads only the
// length and two characters.
template <class Entry, size_t kEntryCount>
class NameTable {
 public:
  constexpr explicit NameTable(const std::array<Entry, kEntryCount>& entries) : entries_(entries) {
    for (size_t index = 0; index < kEntryCount; ++index) {
      size_t slot = compute_slot(entries[index].name);
      while (slots_[slot] != 0) slot = (slot + 1) % kSlotCount;
      slots_[slot] = static_cast<uint8_t>(index + 1);
    }
  }

  [[gnu::always_inline]] const Entry* find_entry(std::string_view name) const {
    if (name.empty()) return nullptr;
    for (size_t slot = compute_slot(name); slots_[slot] != 0; slot = (slot + 1) % kSlotCount) {
      const Entry& entry = entries_[slots_[slot] - 1];
      if (name.size() != entry.name.size()) continue;
      if (are_texts_equal(name, entry.name) || equals_ignoring_case(name, entry.name)) return &entry;
    }
    return nullptr;
  }

 private:
  static constexpr size_t kSlotCount = 1024;
  static_assert(kEntryCount < 256);

  static constexpr size_t compute_slot(std::string_view name) {
    const auto fold_case = [](char character) { return static_cast<uint8_t>(character) | size_t{0x20}; };
    return ((name.size() * 97) + (fold_case(name.front()) * 33) + fold_case(name.back())) % kSlotCount;
  }

  std::array<Entry, kEntryCount> entries_;
  std::array<uint8_t, kSlotCount> slots_{};
};

}  // namespace wintrail
