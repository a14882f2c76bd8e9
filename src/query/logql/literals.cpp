#include "query/logql/literals.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "common/units.h"

namespace wintrail::logql {

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::optional<double> parse_duration_ns(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  const std::optional<Duration> duration = try_parse_duration(text.substr(is_negative ? 1 : 0));
  if (!duration) return std::nullopt;
  return static_cast<double>(is_negative ? -duration->count() : duration->count());
}

std::optional<double> parse_byte_size(std::string_view text) { return try_parse_byte_count(text); }

std::string sanitize_label_name(std::string_view path) {
  std::string name = path.empty() || absl::ascii_isdigit(path[0]) ? "_" : "";
  for (const char character : path) {
    const bool is_continuation_byte = (static_cast<uint8_t>(character) & 0xc0) == 0x80;
    if (!is_continuation_byte) name.push_back(absl::ascii_isalnum(character) ? character : '_');
  }
  return name;
}

}  // namespace wintrail::logql
