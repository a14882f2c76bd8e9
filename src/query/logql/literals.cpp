#include "query/logql/literals.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "common/json_text.h"
#include "common/units.h"
#include "part/row.h"

namespace wintrail::logql {
namespace {

using Kind = LabelFilter::Kind;

constexpr std::string_view kDecimalCharacters = "0123456789.";
constexpr std::string_view kSizeNumberCharacters = "0123456789.,";

std::string quote_text(std::string_view text) {
  std::string quoted;
  append_json_string(quoted, text);
  return quoted;
}

std::string_view consume_prefix(std::string_view& text, size_t length) {
  const std::string_view prefix = text.substr(0, length);
  text.remove_prefix(prefix.size());
  return prefix;
}

// Returns the number without commas, and the unit in lower case.
std::pair<std::string, std::string> split_byte_size(std::string_view text) {
  std::string number(consume_prefix(text, text.find_first_not_of(kSizeNumberCharacters)));
  std::erase(number, ',');
  return {std::move(number), absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}))};
}

std::string describe_invalid_duration(std::string_view value) {
  std::string_view remainder = value.substr(value.starts_with('-') || value.starts_with('+') ? 1 : 0);
  while (parse_number(consume_prefix(remainder, remainder.find_first_not_of(kDecimalCharacters)))) {
    const std::string_view unit = consume_prefix(remainder, remainder.find_first_of(kDecimalCharacters));
    if (unit.empty()) return "time: missing unit in duration " + quote_text(value);
    if (!parse_label_value(Kind::kDuration, fmt::format("1{}", unit))) {
      return fmt::format("time: unknown unit {} in duration {}", quote_text(unit), quote_text(value));
    }
  }
  return "time: invalid duration " + quote_text(value);
}

}  // namespace

std::string remove_digit_separators(std::string_view text) {
  std::string digits;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_separator = text[index] == '_' && index > 0 && index + 1 < text.size() &&
                              absl::ascii_isdigit(text[index - 1]) && absl::ascii_isdigit(text[index + 1]);
    if (!is_separator) digits.push_back(text[index]);
  }
  return digits;
}

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  double value = 0;
  // A hexadecimal number needs its exponent.
  const bool is_hexadecimal =
      (text.starts_with("0x") || text.starts_with("0X")) && text.find_first_of("pP") != std::string_view::npos;
  const auto [end, error] = is_hexadecimal
                                ? std::from_chars(text.begin() + 2, text.end(), value, std::chars_format::hex)
                                : std::from_chars(text.begin(), text.end(), value);
  if (end != text.end() && *end == '_') {
    const std::string digits = remove_digit_separators(text);
    return digits.find('_') == std::string::npos ? parse_number(digits) : std::nullopt;
  }
  if (error != std::errc() || end != text.end() || text.ends_with(')')) return std::nullopt;
  return value;
}

std::optional<double> parse_duration_ns(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  const std::optional<Duration> duration =
      try_parse_duration(text.substr(is_negative || text.starts_with('+') ? 1 : 0));
  if (!duration) return std::nullopt;
  return static_cast<double>(is_negative ? -duration->count() : duration->count());
}

std::optional<double> parse_byte_size(std::string_view text) {
  const auto [number_text, unit] = split_byte_size(text);
  const std::optional<double> number = parse_number(number_text);
  if (!number || (!unit.empty() && !absl::ascii_isalpha(unit[0]))) return std::nullopt;
  const std::optional<uint64_t> unit_bytes = try_parse_byte_count("1" + unit);
  if (!unit_bytes) return std::nullopt;
  const double byte_count = std::floor(*number * static_cast<double>(*unit_bytes));
  return byte_count < 0x1p64 ? std::optional(byte_count) : std::nullopt;
}

std::optional<double> parse_label_value(Kind kind, std::string_view value) {
  if (kind == Kind::kNumber) return parse_number(value);
  if (kind == Kind::kBytes) return parse_byte_size(value);
  return value.find_first_of("dwy \t\r\n") == std::string_view::npos ? parse_duration_ns(value) : std::nullopt;
}

std::string describe_invalid_value(Kind kind, std::string_view value) {
  if (kind == Kind::kDuration) return describe_invalid_duration(value);
  const auto [number, unit] = split_byte_size(value);
  if (kind == Kind::kBytes && parse_number(number)) return "unhandled size name: " + unit;
  return fmt::format("strconv.ParseFloat: parsing {}: invalid syntax",
                     quote_text(kind == Kind::kBytes ? number : value));
}

std::optional<double> convert_sample(const UnwrapStage& stage, std::string_view value) {
  const std::optional<double> sample = parse_label_value(stage.conversion, value);
  return sample && stage.conversion == Kind::kDuration ? *sample / 1e9 : sample;
}

std::string sanitize_label_name(std::string_view path) {
  std::string name = path.empty() || absl::ascii_isdigit(path[0]) ? "_" : "";
  for (const char character : path) {
    const bool is_kept = absl::ascii_isascii(character) ? absl::ascii_isalnum(character) : character != kPathSeparator;
    name.push_back(is_kept ? character : '_');
  }
  return name;
}

std::string fold_label_name(std::string_view name) {
  std::string folded;
  for (const char character : name) {
    const bool is_continuation_byte = (static_cast<uint8_t>(character) & 0xc0) == 0x80;
    if (!is_continuation_byte) folded.push_back(absl::ascii_isascii(character) ? character : '_');
  }
  return folded;
}

}  // namespace wintrail::logql
