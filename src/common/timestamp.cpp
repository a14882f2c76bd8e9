#include "common/timestamp.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <chrono>
#include <cstring>

namespace wintrail {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int64_t kSecondsPerDay = 86'400;

constexpr auto kPowersOfTen = [] {
  std::array<uint64_t, 20> powers{1};
  for (size_t exponent = 1; exponent < powers.size(); ++exponent) powers[exponent] = powers[exponent - 1] * 10;
  return powers;
}();

bool is_digit(char character) { return static_cast<unsigned>(character - '0') < 10; }

// Returns a value above 9999, and so outside every field's range, unless both characters are digits.
unsigned read_digit_pair(const char* text) {
  return is_digit(text[0]) && is_digit(text[1]) ? ((text[0] - '0') * 10) + (text[1] - '0') : 10'000;
}

std::optional<int64_t> narrow_nanoseconds(__int128 nanoseconds) {
  if (nanoseconds != static_cast<int64_t>(nanoseconds)) return std::nullopt;
  return static_cast<int64_t>(nanoseconds);
}

// Returns the zone's offset from UTC in seconds.
std::optional<int> parse_zone(std::string_view text) {
  if (text.starts_with(' ')) text.remove_prefix(1);
  if (text.empty() || text == "Z" || text == "z" || text == "UTC" || text == "utc" || text == "GMT") return 0;
  // Go's default format repeats the zone as an abbreviation: "+0100 CET".
  text = text.substr(0, text.size() > 6 && text[5] == ' ' && absl::ascii_isupper(text[6]) ? 5 : text.size());
  const bool has_minutes = text.size() == 5 || (text.size() == 6 && text[3] == ':');
  if ((text[0] != '+' && text[0] != '-') || (text.size() != 3 && !has_minutes)) return std::nullopt;
  const unsigned hours = read_digit_pair(&text[1]);
  const unsigned minutes = has_minutes ? read_digit_pair(&text[text.size() - 2]) : 0;
  if (hours > 23 || minutes > 59) return std::nullopt;
  return static_cast<int>((hours * 3600) + (minutes * 60)) * (text[0] == '-' ? -1 : 1);
}

// Consumes the digits at the start of `text` as a fraction of a second. Digits beyond nanoseconds are truncated.
int64_t consume_fraction(std::string_view& text) {
  uint64_t fraction = 0;
  size_t length = 0;
  for (; length < std::min<size_t>(text.size(), 9) && is_digit(text[length]); ++length) {
    fraction = (fraction * 10) + (text[length] - '0');
  }
  fraction *= kPowersOfTen[9 - length];
  while (length < text.size() && is_digit(text[length])) ++length;
  text.remove_prefix(length);
  return static_cast<int64_t>(fraction);
}

// Returns the value of the eight digits at `text`, or std::nullopt. The first `skipped_count` characters count as
// zeros.
std::optional<uint32_t> read_eight_digits(const char* text, size_t skipped_count) {
  constexpr uint64_t kZeros = 0x3030'3030'3030'3030;
  const uint64_t characters = boost::endian::load_little_u64(reinterpret_cast<const uint8_t*>(text));
  uint64_t digits = (characters ^ kZeros) & (~uint64_t{0} << (8 * skipped_count));
  if (((digits | (digits + 0x7676'7676'7676'7676)) & 0x8080'8080'8080'8080) != 0) return std::nullopt;
  digits = ((digits * 10) + (digits >> 8)) & 0x00ff'00ff'00ff'00ff;
  digits = ((digits * 100) + (digits >> 16)) & 0x0000'ffff'0000'ffff;
  return static_cast<uint32_t>((digits * 10'000) + (digits >> 32));
}

// Returns the value of the `digit_count` digits, 1 to 19, before `end`. Eight bytes before `end` must be readable.
std::optional<uint64_t> read_digits_before(const char* end, size_t digit_count) {
  uint64_t value = 0;
  const char* next = end - digit_count;
  const size_t word_count = std::max<size_t>(digit_count / 8, 1);
  for (; next < end - (8 * word_count); ++next) {
    if (!is_digit(*next)) return std::nullopt;
    value = (value * 10) + (*next - '0');
  }
  for (const char* word = end - (8 * word_count); word < end; word += 8) {
    const std::optional<uint32_t> digits = read_eight_digits(word, std::max<ptrdiff_t>(next - word, 0));
    if (!digits) return std::nullopt;
    value = (value * 100'000'000) + *digits;
  }
  return value;
}

// Parses "hh:mm[:ss[.fraction]][zone]" into nanoseconds after midnight UTC, which may be negative.
std::optional<int64_t> parse_time_of_day(std::string_view text) {
  if (text.size() < 5 || text[2] != ':') return std::nullopt;
  const unsigned hour = read_digit_pair(text.begin());
  const unsigned minute = read_digit_pair(&text[3]);
  unsigned second = 0;
  int64_t fraction = 0;
  text.remove_prefix(5);
  if (text.size() >= 3 && text[0] == ':') {
    second = read_digit_pair(&text[1]);
    text.remove_prefix(3);
    if (text.size() >= 2 && (text[0] == '.' || text[0] == ',') && is_digit(text[1])) {
      text.remove_prefix(1);
      fraction = consume_fraction(text);
    }
  }
  const std::optional<int> offset = text == "Z" ? 0 : parse_zone(text);
  // A leap second counts as the first second of the next minute.
  if (hour > 23 || minute > 59 || second > 60 || !offset) return std::nullopt;
  return ((int64_t{(hour * 3600) + (minute * 60) + second} - *offset) * kNanosecondsPerSecond) + fraction;
}

// Replaces the name of a zone with its offset. Names of several zones, such as IST, stay.
std::string replace_zone_name(std::string_view text) {
  struct Zone {
    std::string_view name;
    std::string_view offset;
    bool is_only_in_mail = false;  // RFC 5322 defines it, but China, Cuba or the Philippines also use it.
  };
  static constexpr auto kZones = std::to_array<Zone>(
      {{"UTC", "+0000"},       {"GMT", "+0000"},       {"UT", "+0000"},       {"WET", "+0000"},  {"WEST", "+0100"},
       {"CET", "+0100"},       {"CEST", "+0200"},      {"EET", "+0200"},      {"EEST", "+0300"}, {"SAST", "+0200"},
       {"MSK", "+0300"},       {"HKT", "+0800"},       {"AWST", "+0800"},     {"JST", "+0900"},  {"KST", "+0900"},
       {"ACST", "+0930"},      {"ACDT", "+1030"},      {"AEST", "+1000"},     {"AEDT", "+1100"}, {"NZST", "+1200"},
       {"NZDT", "+1300"},      {"HST", "-1000"},       {"AKST", "-0900"},     {"AKDT", "-0800"}, {"PDT", "-0700"},
       {"MST", "-0700"},       {"MDT", "-0600"},       {"EST", "-0500"},      {"EDT", "-0400"},  {"BST", "+0100"},
       {"PST", "-0800", true}, {"CST", "-0600", true}, {"CDT", "-0500", true}});
  const bool is_mail_date = text[3] == ',';
  for (size_t start = text.find(' ') + 1; start > 0; start = text.find(' ', start) + 1) {
    const std::string_view word = text.substr(start, text.find(' ', start) - start);
    const auto* zone = std::ranges::find(kZones, word, &Zone::name);
    if (zone == kZones.end() || (zone->is_only_in_mail && !is_mail_date)) continue;
    return std::string(text).replace(start, word.size(), zone->offset);
  }
  return std::string(text);
}

std::optional<int64_t> parse_other_date(std::string_view text) {
  static constexpr std::array kFormats = {
      "%a, %d %b %E4Y %H:%M:%E*S %z", "%d %b %E4Y %H:%M:%E*S %z", "%d/%b/%E4Y:%H:%M:%E*S %z", "%E4Y%m%dT%H%M%E*S%z",
      // ctime, and date(1) in the English locales.
      "%a %b %d %H:%M:%E*S %E4Y", "%a %b %d %H:%M:%E*S %z %E4Y", "%a %b %d %I:%M:%E*S %p %z %E4Y",
      "%a %d %b %H:%M:%E*S %z %E4Y", "%a %d %b %E4Y %H:%M:%E*S %z", "%a %d %b %E4Y %I:%M:%E*S %p %z"};
  if (text.size() < 16 || text.size() > 48 || text.find('\0') != std::string_view::npos) return std::nullopt;
  // Mail may repeat the zone in a comment: "+0100 (CET)".
  const size_t comment_offset = text[3] == ',' && text.ends_with(')') ? text.find(" (", 16) : text.size();
  const std::string input = replace_zone_name(text.substr(0, comment_offset));
  if (const std::optional<int64_t> nanoseconds = parse_rfc3339(input)) return nanoseconds;
  for (const char* format : kFormats) {
    absl::Time time;
    if (!absl::ParseTime(format, input, &time, nullptr)) continue;
    const int64_t nanoseconds = absl::ToUnixNanos(time);
    if (absl::FromUnixNanos(nanoseconds) == time) return nanoseconds;
  }
  return std::nullopt;
}

void write_digits(char* output, uint32_t value, int digit_count) {
  for (int index = digit_count - 1; index >= 0; --index, value /= 10) {
    output[index] = static_cast<char>('0' + (value % 10));
  }
}

}  // namespace

std::optional<int64_t> parse_rfc3339(std::string_view text) {
  if (text.size() < 10 || (text[4] != '-' && text[4] != '/') || text[7] != text[4]) return std::nullopt;
  const unsigned year = (read_digit_pair(text.begin()) * 100) + read_digit_pair(&text[2]);
  const unsigned month = read_digit_pair(&text[5]);
  const unsigned day = read_digit_pair(&text[8]);
  if (year > 9999 || month > 12 || day > 31) return std::nullopt;
  const auto date = std::chrono::year(static_cast<int>(year)) / std::chrono::month(month) / std::chrono::day(day);
  if (!date.ok()) return std::nullopt;
  std::optional<int64_t> time_of_day = 0;
  if (text.size() > 10) {
    if (text[10] != 'T' && text[10] != ' ' && text[10] != 't') return std::nullopt;
    time_of_day = parse_time_of_day(text.substr(11));
  }
  if (!time_of_day) return std::nullopt;
  const int64_t seconds = std::chrono::sys_days(date).time_since_epoch().count() * kSecondsPerDay;
  return narrow_nanoseconds((__int128{seconds} * kNanosecondsPerSecond) + *time_of_day);
}

std::optional<int64_t> parse_epoch_time(std::string_view text) {
  // Whole seconds, milliseconds, microseconds or nanoseconds of this era.
  if (text.size() >= 10 && text.size() <= 19 && text.size() % 3 == 1 && text[0] != '0') {
    if (const std::optional<uint64_t> value = read_digits_before(text.end(), text.size())) {
      return narrow_nanoseconds(__int128{*value} * kPowersOfTen[19 - text.size()]);
    }
  }
  // Seconds of this era with a fraction, as zap and Fluent Bit write them.
  if (constexpr size_t kPointOffset = 10; text.size() > kPointOffset + 1 && text.size() <= kPointOffset + 10 &&
                                          text[kPointOffset] == '.' && text[0] != '0') {
    const size_t digit_count = text.size() - kPointOffset - 1;
    const std::optional<uint64_t> seconds = read_digits_before(&text[kPointOffset], kPointOffset);
    const std::optional<uint64_t> fraction = read_digits_before(text.end(), digit_count);
    if (seconds && fraction)
      return narrow_nanoseconds((__int128{*seconds} * kPowersOfTen[9]) + (*fraction * kPowersOfTen[9 - digit_count]));
  }
  const bool is_negative = text.starts_with('-');
  size_t index = is_negative ? 1 : 0;
  // The value is significand * 10^exponent. Nineteen digits always reach nanoseconds.
  uint64_t significand = 0;
  int64_t digit_count = 0;
  int64_t exponent = 0;
  const auto consume_digits = [&](bool is_fraction) {
    const size_t start = index;
    for (; index < text.size() && is_digit(text[index]); ++index) {
      const bool is_kept = digit_count < 19;
      if (is_kept) significand = (significand * 10) + (text[index] - '0');
      digit_count += is_kept && significand != 0 ? 1 : 0;
      exponent += (is_kept ? 0 : 1) - (is_fraction ? 1 : 0);
    }
    return index > start;
  };
  if (!consume_digits(false)) return std::nullopt;
  if (index < text.size() && text[index] == '.') {
    ++index;
    if (!consume_digits(true)) return std::nullopt;
  }
  if (index < text.size()) {
    if (text[index] != 'e' && text[index] != 'E') return std::nullopt;
    std::string_view digits = text.substr(index + 1);
    const int sign = digits.starts_with('-') ? -1 : 1;
    if (digits.starts_with('-') || digits.starts_with('+')) digits.remove_prefix(1);
    if (digits.empty() || digits.size() > 2 || !is_digit(digits.front()) || !is_digit(digits.back())) return {};
    exponent += sign * static_cast<int>(digits.size() == 1 ? digits[0] - '0' : read_digit_pair(digits.begin()));
  }
  const int64_t integer_digit_count = digit_count + exponent;
  exponent += integer_digit_count <= 11 ? 9 : integer_digit_count <= 14 ? 6 : integer_digit_count <= 17 ? 3 : 0;
  if (significand == 0 || exponent < -19) return 0;
  if (exponent > 18) return std::nullopt;
  const __int128 magnitude =
      exponent >= 0 ? __int128{significand} * kPowersOfTen[exponent] : significand / kPowersOfTen[-exponent];
  return narrow_nanoseconds(is_negative ? -magnitude : magnitude);
}

std::optional<int64_t> TimestampParser::parse_text(std::string_view text) {
  constexpr size_t kFractionOffset = kSecondLength + 1;
  const size_t digit_count = text.size() - kFractionOffset - 1;
  const bool has_usual_form = digit_count >= 1 && digit_count <= 9 && text[kSecondLength] == '.' && text.back() == 'Z';
  const auto fraction = has_usual_form ? read_digits_before(&text.back(), digit_count) : std::nullopt;
  if (!fraction) return parse_timestamp(text);
  const auto fraction_ns = static_cast<int64_t>(*fraction * kPowersOfTen[9 - digit_count]);
  if (second_ns_ == 0 || std::memcmp(text.data(), second_text_.data(), kSecondLength) != 0) {
    const std::optional<int64_t> timestamp_ns = parse_rfc3339(text);
    if (!timestamp_ns || *timestamp_ns < 0) return parse_timestamp(text);
    second_ns_ = *timestamp_ns - fraction_ns;
    text.copy(second_text_.data(), kSecondLength);
  }
  return narrow_nanoseconds(__int128{second_ns_} + fraction_ns);
}

std::optional<int64_t> parse_timestamp(std::string_view text) {
  if (const auto nanoseconds = parse_rfc3339(text)) return nanoseconds;
  if (const auto nanoseconds = parse_epoch_time(text)) return nanoseconds;
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  return stripped.size() < text.size() ? parse_timestamp({stripped.data(), stripped.size()}) : parse_other_date(text);
}

bool is_date_without_separators(std::string_view text, int64_t now_ns) {
  const auto is_plausible = [now_ns](std::optional<int64_t> time_ns) {
    return time_ns && *time_ns / kNanosecondsPerSecond >= 1'000'000'000 &&
           *time_ns - (366 * kSecondsPerDay * kNanosecondsPerSecond) <= now_ns;
  };
  // It also accepts hour 24, and a day that the month lacks.
  const auto is_plausible_date = [&](std::string digits) {
    if (digits.size() < 8 || digits.size() > 14 || digits.size() % 2 != 0) return false;
    digits.resize(14, '0');
    const auto read_field = [&](size_t offset) { return read_digit_pair(&digits[offset]); };
    return read_field(6) >= 1 && read_field(6) <= 31 && read_field(8) <= 24 && read_field(10) <= 60 &&
           read_field(12) <= 60 && is_plausible(parse_rfc3339(digits.substr(0, 6).insert(4, "-") + "-01"));
  };
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  if (stripped.size() > 14 || !std::ranges::all_of(stripped, is_digit)) return false;
  const std::string digits(stripped);
  if (is_plausible(parse_epoch_time(digits))) return false;
  // YYYY, and a date whose year comes last.
  if ((digits.size() == 4 || digits.size() == 8) && is_plausible_date(digits.substr(digits.size() - 4) + "0101"))
    return true;
  return is_plausible_date(digits.size() == 6 ? digits + "01" : digits) || is_plausible_date("20" + digits);
}

void append_rfc3339(std::string& output, int64_t timestamp_ns) {
  int64_t seconds = timestamp_ns / kNanosecondsPerSecond;
  int64_t fraction = timestamp_ns % kNanosecondsPerSecond;
  if (fraction < 0) {
    fraction += kNanosecondsPerSecond;
    --seconds;
  }
  const std::chrono::sys_seconds time{std::chrono::seconds(seconds)};
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  const auto second_of_day = static_cast<uint32_t>((time - day).count());
  std::array<char, kRfc3339Length + 1> text = {"0000-00-00T00:00:00.000000000Z"};
  write_digits(text.data(), static_cast<int>(date.year()), 4);
  write_digits(&text[5], static_cast<unsigned>(date.month()), 2);
  write_digits(&text[8], static_cast<unsigned>(date.day()), 2);
  write_digits(&text[11], second_of_day / 3600, 2);
  write_digits(&text[14], second_of_day / 60 % 60, 2);
  write_digits(&text[17], second_of_day % 60, 2);
  write_digits(&text[20], static_cast<uint32_t>(fraction), 9);
  output.append(text.data(), kRfc3339Length);
}

std::string format_rfc3339(int64_t timestamp_ns) {
  std::string text;
  append_rfc3339(text, timestamp_ns);
  return text;
}

}  // namespace wintrail
