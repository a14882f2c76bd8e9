// Fast paths for the JSON scalars that logs have most. Each may decline its input, which a complete parser then takes.
// All text must be followed by kBodyPadding readable bytes.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace wintrail {

// True only for true, false, null, and numbers of up to 16 bytes without an exponent. It has one branch, because the
// kinds and the lengths of a line's literals are unpredictable.
[[gnu::always_inline]] inline bool is_short_json_literal(std::string_view text) {
  using Bytes = uint8_t __attribute__((ext_vector_type(16)));
  using Bits = bool __attribute__((ext_vector_type(16)));
  const auto make_mask = [](auto comparison) -> uint32_t {
    return __builtin_bit_cast(uint16_t, __builtin_convertvector(comparison, Bits));
  };
  if (text.size() - 1 >= sizeof(Bytes)) return false;
  Bytes bytes;
  std::memcpy(&bytes, text.data(), sizeof bytes);
  const uint32_t valid = (1U << text.size()) - 1;
  const uint32_t sign = make_mask(bytes == '-') & 1;
  const uint32_t digits = make_mask(bytes - '0' <= 9) & valid;
  const uint32_t points = make_mask(bytes == '.') & (digits << 1) & (digits >> 1);
  const uint32_t first_digit = sign + 1;
  const uint32_t number_errors = ((sign | digits | points) ^ valid) | (points & (points - 1)) |
                                 (first_digit & ~digits) | (first_digit & make_mask(bytes == '0') & (digits >> 1));
  uint64_t word = 0;
  std::memcpy(&word, text.data(), sizeof word);
  // The size takes the lowest byte, and at most 7 bytes of text stand above it.
  word = (word << (-8 * text.size() % 64) & ~uint64_t{0xff}) | text.size();
  constexpr uint64_t kTrue = 0x6575'7274'0000'0004;
  constexpr uint64_t kFalse = 0x6573'6c61'6600'0005;
  constexpr uint64_t kNull = 0x6c6c'756e'0000'0004;
  return (int{number_errors == 0} | int{word == kTrue} | int{word == kFalse} | int{word == kNull}) != 0;
}

// Writes the text of a string's `content` to `output`, which has room for it and kBodyPadding more, and returns the
// end. Returns null if `content` has a \u escape or an invalid one, or if the processor lacks AVX-512.
char* try_unescape_json(std::string_view content, char* output);

}  // namespace wintrail
