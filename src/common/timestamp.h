// Conversion between text and Unix nanoseconds. A parser returns std::nullopt for text that it does not recognise in
// full, and for times that int64_t cannot hold (before 1677 or after 2262).
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace wintrail {

// Parses RFC 3339 and its common relatives: a space for the T, lower case, slashes in the date, a comma before the
// fraction, no seconds or no time at all, a zone as +hh, +hhmm, UTC or GMT, and no zone, which means UTC.
std::optional<int64_t> parse_rfc3339(std::string_view text);

// Parses a decimal number exactly, with an optional fraction and exponent. Its magnitude selects the unit: seconds
// below 1e11, milliseconds below 1e14, microseconds below 1e17, and nanoseconds above.
std::optional<int64_t> parse_epoch_time(std::string_view text);

// Parses either of the above, or an HTTP, mail, Common Log Format, date(1) or ISO 8601 basic date.
std::optional<int64_t> parse_timestamp(std::string_view text);

// True if `text` is plausible as a date but not as a Unix time. The date is YYYY, YYYYMM, DDMMYYYY or MMDDYYYY, or else
// YYYYMMDD or YYMMDD with an optional HH, HHMM or HHMMSS. A plausible time lies between September 2001 and a year after
// `now_ns`.
bool is_date_without_separators(std::string_view text, int64_t now_ns);

// The same as parse_timestamp, but several times faster while consecutive RFC 3339 times share their second.
class TimestampParser {
 public:
  std::optional<int64_t> parse_text(std::string_view text);

 private:
  static constexpr size_t kSecondLength = 19;

  std::array<char, kSecondLength> second_text_{};
  int64_t second_ns_ = 0;
};

// The length of 2027-01-08T02:37:36.000000000Z.
inline constexpr size_t kRfc3339Length = 30;

// Appends kRfc3339Length characters: UTC, always with nine fractional digits.
void append_rfc3339(std::string& output, int64_t timestamp_ns);
std::string format_rfc3339(int64_t timestamp_ns);

}  // namespace wintrail
