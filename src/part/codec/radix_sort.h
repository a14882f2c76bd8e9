#pragma once

#include <array>
#include <cstdint>

#include "part/codec/buffer.h"
#include "part/codec/simd.h"

namespace wintrail::columnar {

// Returns the 8 bytes of padded `text` from `offset` on, with zeros after its end, in an integer that orders like them.
inline uint64_t load_sort_key(std::string_view text, size_t offset) {
  offset = std::min(offset, text.size());
  return __builtin_bswap64(load_unaligned<uint64_t>(text.data() + offset) & make_low_mask(8 * (text.size() - offset)));
}

// One pass of radix_sort. `offsets` has an element for each value of the digit that starts at bit `shift`.
template <class T, class GetKey>
WINTRAIL_KERNEL void sort_by_digit(std::span<const T> items, GetKey get_key, unsigned shift,
                                   std::span<uint32_t> offsets, T* output) {
  const auto get_digit = [&](const T& item) { return (uint64_t{get_key(item)} >> shift) & (offsets.size() - 1); };
  std::ranges::fill(offsets, 0);
#pragma unroll 4
  for (const T& item : items) ++offsets[get_digit(item)];
  convert_counts_to_offsets(offsets);
#pragma unroll 4
  for (const T item : items) output[offsets[get_digit(item)]++] = item;
}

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
  // Filling it brings it into the cache faster than the scattered stores would.
  Buffer<T> sorted(items.size(), T{});
  std::array<uint32_t, size_t{1} << kMaxDigitBits> storage;
  const std::span<uint32_t> offsets(storage.data(), size_t{1} << digit_bits);
  for (unsigned shift = 0; shift < key_bit_count; shift += digit_bits) {
    run_kernel<sort_by_digit<T, GetKey>>(std::span<const T>(items), get_key, shift, offsets, sorted.data());
    items.swap(sorted);
  }
}

}  // namespace wintrail::columnar
