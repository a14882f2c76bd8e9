// Numbers whose text can be restored exactly: -?(0|[1-9][0-9]*)(\.[0-9]+)? with at most kMaxDecimalDigits digits.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "part/codec/simd.h"

namespace wintrail::columnar {

inline constexpr size_t kMaxDecimalDigits = 19;
inline constexpr size_t kMaxDecimalTextBytes = kMaxDecimalDigits + 3;

struct Decimal {
  // Twice the number of digits after the point, plus 1 if there is a minus sign.
  static constexpr uint32_t kMaxFormat = (2 * kMaxDecimalDigits) - 1;

  uint64_t mantissa = 0;
  uint32_t format = 0;
};

// Converts the `count` digits, from 1 to 8, in the lowest bytes of `text`.
inline uint64_t join_digits(uint64_t text, size_t count) {
  const uint64_t digits = (text & 0x0f0f0f0f0f0f0f0f) << (64 - (8 * count));
  const uint64_t pairs = ((digits * ((10 << 8) + 1)) >> 8) & 0x00ff00ff00ff00ff;
  const uint64_t quads = ((pairs * ((100 << 16) + 1)) >> 16) & 0x0000ffff0000ffff;
  return (quads * ((uint64_t{10000} << 32) + 1)) >> 32;
}

// `text` must be padded.
WINTRAIL_KERNEL std::optional<Decimal> parse_decimal(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  if (text.empty() || text.size() > kMaxDecimalDigits + 1) return std::nullopt;
  const ShortTextWindow window(text.begin());
  const uint64_t others = ~window.match_digits() & make_low_mask(text.size());
  const size_t point = std::countr_zero(others | (uint64_t{1} << text.size()));
  const size_t digit_count = text.size() - (others != 0 ? 1 : 0);
  // One branch, since the alternatives of a valid number are unpredictable.
  const uint64_t last_byte = uint64_t{1} << (text.size() - 1);
  const uint64_t leading_zero = window.match_byte('0') & static_cast<uint64_t>(point > 1);
  if (((others & (~window.match_byte('.') | (others - 1) | 1 | last_byte)) | leading_zero) != 0 ||
      digit_count > kMaxDecimalDigits)
    return std::nullopt;
  Decimal decimal{0, static_cast<uint32_t>((2 * (digit_count - point)) + (is_negative ? 1 : 0))};
  if (digit_count <= sizeof(uint64_t)) {
    const uint64_t integer_mask = make_low_mask(8 * point);
    decimal.mantissa = join_digits((load_unaligned<uint64_t>(text.data()) & integer_mask) |
                                       (load_unaligned<uint64_t>(text.data() + 1) & ~integer_mask),
                                   digit_count);
    return decimal;
  }
  for (const char byte : text)
    decimal.mantissa = byte == '.' ? decimal.mantissa : (10 * decimal.mantissa) + (byte - '0');
  return decimal;
}

// Writes at most kMaxDecimalTextBytes to padded `destination`, and returns their end.
char* format_decimal(Decimal decimal, char* destination);

// Equals strtod of the text. Returns nothing if one division cannot guarantee that.
inline std::optional<double> convert_to_double(Decimal decimal) {
  static constexpr auto kPowers = [] {
    std::array<double, kMaxDecimalDigits> powers{1};
    for (size_t index = 1; index < powers.size(); ++index) powers[index] = 10 * powers[index - 1];
    return powers;
  }();
  if (decimal.format >= 2 && decimal.mantissa > uint64_t{1} << 53) return std::nullopt;
  const double magnitude = static_cast<double>(decimal.mantissa) / kPowers[decimal.format / 2];
  return decimal.format % 2 == 0 ? magnitude : -magnitude;
}

}  // namespace wintrail::columnar
