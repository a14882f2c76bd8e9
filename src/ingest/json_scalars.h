// Fast paths for the JSON scalars that logs have most. Each may decline its input, which a complete parser then takes.
// All text must be followed by kBodyPadding readable bytes.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "part/codec/simd.h"

namespace wintrail {

// True for a number of any magnitude and precision, a boolean, or null.
bool is_json_literal(std::string_view text);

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

// Bit i is set if text[i] is a quote, a backslash or a control character, for i below 64.
[[gnu::always_inline]] inline uint64_t match_string_stops(const char* text) {
  using Bytes = uint8_t __attribute__((ext_vector_type(64)));
  using Bits = bool __attribute__((ext_vector_type(64)));
  Bytes bytes;
  std::memcpy(&bytes, text, sizeof bytes);
  // Flipping bit 1 swaps the quote with the space, and permutes the control characters.
  return __builtin_bit_cast(uint64_t, __builtin_convertvector(((bytes ^ 2) <= ' ') | (bytes == '\\'), Bits));
}

// `text` must have such a character.
[[gnu::always_inline]] inline const char* find_string_stop(const char* text) {
  for (;; text += 64) {
    if (const uint64_t stops = match_string_stops(text); stops != 0) return text + std::countr_zero(stops);
  }
}

// The result of the functions below. Their input must be followed by a control character, and their output must have
// room for the input and kBodyPadding more.
struct RewrittenText {
  const char* input_end = nullptr;  // Null if the input is declined.
  char* output_end = nullptr;
};

// Unescapes the string whose opening quote precedes `content`. Declines surrogates and invalid strings.
RewrittenText unescape_json_string(const char* content, char* output);

inline constexpr int kMaxCompactedDepth = 16;
// Copies the value that starts at `text`, without its spaces. Declines escapes, other whitespace, containers that are
// nested deeper than kMaxCompactedDepth, and invalid JSON.
RewrittenText compact_json_value(const char* text, char* output);

}  // namespace wintrail
