// The digits of a message's numbers, which are in bijective numeration (message_template.h), a vector at a time.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "part/codec/simd.h"

namespace wintrail::columnar {

inline constexpr size_t kMaxNumberDigits = 8;

// The least number with 1 to 8 digits.
inline constexpr std::array<uint32_t, kMaxNumberDigits> kMinNumbers = {1,     11,     111,     1111,
                                                                       11111, 111111, 1111111, 11111111};

// Returns the total number of digits of padded `numbers`.
WINTRAIL_KERNEL uint32_t count_digits(std::span<const uint32_t> numbers) {
  using Numbers = int32_t __attribute__((ext_vector_type(16)));
  constexpr Numbers kLanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  Numbers counts = 0;
  for (size_t index = 0; index < numbers.size(); index += 16) {
    Numbers group;
    std::memcpy(&group, &numbers[index], sizeof group);
    group &= kLanes < static_cast<int32_t>(numbers.size() - index);
#pragma unroll
    for (const int32_t min_number : kMinNumbers) counts -= group >= min_number;
  }
  return __builtin_reduce_add(counts);
}

// Sets each of `texts` to the digits of a number, followed by zero bytes. Both ranges must be padded.
WINTRAIL_KERNEL void format_numbers(std::span<const uint32_t> numbers, uint64_t* texts) {
  using Numbers = uint32_t __attribute__((ext_vector_type(8)));
  using Texts = uint64_t __attribute__((ext_vector_type(8)));
  using Quads = uint32_t __attribute__((ext_vector_type(16)));
  using Pairs = uint16_t __attribute__((ext_vector_type(32)));
  for (size_t index = 0; index < numbers.size(); index += 8) {
    Numbers group;
    std::memcpy(&group, &numbers[index], sizeof group);
    Numbers bases = 1;
    Numbers shifts = 56;
#pragma unroll
    for (uint32_t digit = 1; digit < kMaxNumberDigits; ++digit) {
      bases = group >= kMinNumbers[digit] ? Numbers(kMinNumbers[digit]) : bases;
      shifts = group >= kMinNumbers[digit] ? Numbers(56 - (8 * digit)) : shifts;
    }
    const Texts values = __builtin_convertvector(group - bases, Texts);
    const Texts high_quads = (values * 109'951'163) >> 40;
    const auto quads = __builtin_bit_cast(Pairs, high_quads | ((values - (high_quads * 10000)) << 32));
    const auto pairs = __builtin_bit_cast(
        Pairs, __builtin_bit_cast(Quads, quads / 100) | (__builtin_bit_cast(Quads, quads % 100) << 16));
    const Texts digits = __builtin_bit_cast(Texts, (pairs / 10) | ((pairs % 10) << 8) | 0x3030) >>
                         __builtin_convertvector(shifts, Texts);
    std::memcpy(texts + index, &digits, sizeof digits);
  }
}

// Copies a result of format_numbers to padded `destination`, and returns the end of its digits.
[[gnu::always_inline]] inline char* append_number_text(char* destination, uint64_t text) {
  store_unaligned(destination, text);
  return destination + sizeof text - (__builtin_clzll(text) / 8);
}

}  // namespace wintrail::columnar
