#pragma once

#include <array>
#include <cstdint>

#include "part/codec/buffer.h"

namespace wintrail::columnar {

// Sorts `items` stably by get_key(item), which is less than 2^key_bit_count.
template <class T, class GetKey>
void radix_sort(Buffer<T>& items, unsigned key_bit_count, GetKey get_key) {
  constexpr size_t kMaxInsertionSortCount = 32;
  constexpr unsigned kMaxDigitBits = 12;
  if (key_bit_count == 0) return;
  if (items.size() <= kMaxInsertionSortCount) {
    for (size_t index = 1; index < items.size(); ++index) {
      for (T* item = &items[index]; item != items.begin() && get_key(item[0]) < get_key(item[-1]); --item) {
        std::swap(item[0], item[-1]);
      }
    }
    return;
  }
  const unsigned max_digit_bits = items.size() < 2048 ? 8 : kMaxDigitBits;
  const unsigned pass_count = (key_bit_count + max_digit_bits - 1) / max_digit_bits;
  const unsigned digit_bits = (key_bit_count + pass_count - 1) / pass_count;
  const uint64_t digit_mask = (uint64_t{1} << digit_bits) - 1;
  Buffer<T> sorted(items.size());
  std::array<uint32_t, size_t{1} << kMaxDigitBits> storage;
  const std::span<uint32_t> offsets(storage.data(), digit_mask + 1);
  for (unsigned shift = 0; shift < key_bit_count; shift += digit_bits) {
    std::ranges::fill(offsets, 0);
    for (const T& item : items) ++offsets[(uint64_t{get_key(item)} >> shift) & digit_mask];
    convert_counts_to_offsets(offsets);
    T* output = sorted.data();
    for (const T& item : items) output[offsets[(uint64_t{get_key(item)} >> shift) & digit_mask]++] = item;
    items.swap(sorted);
  }
}

}  // namespace wintrail::columnar
