#include "common/units.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include "common/result.h"

namespace wintrail {
namespace {

struct Unit {
  std::string_view name;
  int64_t multiplier;
};

constexpr int64_t kSecond = 1'000'000'000;
constexpr int64_t kDay = 86'400 * kSecond;
// In descending order. Weeks and years come first because format_duration skips them.
constexpr auto kDurationUnits = std::to_array<Unit>({{"y", 365 * kDay},
                                                     {"w", 7 * kDay},
                                                     {"d", kDay},
                                                     {"h", 3600 * kSecond},
                                                     {"m", 60 * kSecond},
                                                     {"s", kSecond},
                                                     {"ms", 1'000'000},
                                                     {"us", 1000},
                                                     {"\u00b5s", 1000},
                                                     {"\u03bcs", 1000},
                                                     {"ns", 1}});
// Without the final "b", which is optional.
constexpr auto kByteUnits = std::to_array<Unit>({{"", 1},
                                                 {"k", 1000},
                                                 {"m", 1'000'000},
                                                 {"g", 1'000'000'000},
                                                 {"t", 1'000'000'000'000},
                                                 {"p", 1'000'000'000'000'000},
                                                 {"e", 1'000'000'000'000'000'000},
                                                 {"ki", 1 << 10},
                                                 {"mi", 1 << 20},
                                                 {"gi", 1 << 30},
                                                 {"ti", int64_t{1} << 40},
                                                 {"pi", int64_t{1} << 50},
                                                 {"ei", int64_t{1} << 60}});

// Removes a number and its unit from the front of `text`. Returns std::nullopt if it is malformed or overflows.
std::optional<int64_t> consume_quantity(std::string_view& text, std::span<const Unit> units) {
  constexpr std::string_view kNumberCharacters = "0123456789.";
  const std::string_view number = text.substr(0, text.find_first_not_of(kNumberCharacters));
  text.remove_prefix(number.size());
  const std::string_view suffix = text.substr(0, text.find_first_of(kNumberCharacters));
  text.remove_prefix(suffix.size());

  const absl::string_view unit_name = absl::StripAsciiWhitespace({suffix.data(), suffix.size()});
  const auto unit = std::ranges::find(units, std::string_view(unit_name.data(), unit_name.size()), &Unit::name);
  // The 64-bit significand of long double keeps every int64_t exact.
  long double value = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value, std::chars_format::fixed);
  if (unit == units.end() || error != std::errc() || end != number.end()) return std::nullopt;
  value = std::round(value * unit->multiplier);
  if (value >= 0x1p63L) return std::nullopt;
  return static_cast<int64_t>(value);
}

}  // namespace

std::optional<Duration> try_parse_duration(std::string_view text) {
  if (text == "0") return 0s;
  int64_t total = 0;
  do {
    const std::optional<int64_t> term = consume_quantity(text, kDurationUnits);
    if (!term || __builtin_add_overflow(total, *term, &total)) return std::nullopt;
  } while (!text.empty());
  return Duration(total);
}

Duration parse_duration(std::string_view text) {
  // A capital M could mean months, so only text without one is read in any letter case.
  std::string spelling(text);
  if (spelling.find('M') == std::string::npos) absl::AsciiStrToLower(&spelling);
  if (const std::optional<Duration> duration = try_parse_duration(spelling)) return *duration;
  throw_failure(ErrorCode::kBadRequest,
                "invalid duration \"{}\": expected a value such as 500ms, 15m, 1h30m or 30d, below 292y", text);
}

std::string format_duration(Duration duration) {
  std::string text;
  int64_t remainder = duration.count();
  for (const Unit& unit : std::span(kDurationUnits).subspan(2)) {
    if (remainder >= unit.multiplier) text += fmt::format("{}{}", remainder / unit.multiplier, unit.name);
    remainder %= unit.multiplier;
  }
  return text.empty() ? "0s" : text;
}

std::optional<uint64_t> try_parse_byte_count(std::string_view text) {
  const std::string lower_case = absl::AsciiStrToLower({text.data(), text.size()});
  std::string_view remainder = lower_case;
  if (remainder.ends_with('b')) remainder.remove_suffix(1);
  const std::optional<int64_t> byte_count = consume_quantity(remainder, kByteUnits);
  return remainder.empty() ? byte_count : std::nullopt;
}

uint64_t parse_byte_count(std::string_view text) {
  if (const std::optional<uint64_t> byte_count = try_parse_byte_count(text)) return *byte_count;
  throw_failure(ErrorCode::kBadRequest, "invalid size \"{}\": expected a value such as 4096, 100MB or 1.5GiB", text);
}

std::string format_byte_count(uint64_t byte_count) {
  if (byte_count < 1000) return fmt::format("{} B", byte_count);
  constexpr std::string_view kPrefixes = "kMGTPE";
  size_t index = 0;
  double value = static_cast<double>(byte_count) / 1000;
  for (; value >= 999.95; value /= 1000) ++index;
  return fmt::format("{:.1f} {}B", value, kPrefixes[index]);
}

}  // namespace wintrail
