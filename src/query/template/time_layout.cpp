// absl::FormatTime writes each element. absl::ParseTime ignores some of them, so LayoutParser reads them itself.

#include "query/template/time_layout.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "query/work_guard.h"

namespace wintrail {
namespace {

struct LayoutElement {
  std::string_view layout;
  std::string_view format;
};

// Longer elements precede their prefixes.
constexpr LayoutElement kElements[] = {
    {"January", "%B"}, {"Jan", "%b"},       {"Monday", "%A"}, {"Mon", "%a"}, {"MST", "%Z"},
    {"2006", "%E4Y"},  {"_2006", "_%E4Y"},  {"002", "%j"},    {"__2", "%j"}, {"01", "%m"},
    {"02", "%d"},      {"03", "%I"},        {"04", "%M"},     {"05", "%S"},  {"06", "%y"},
    {"_2", "%e"},      {"15", "%H"},        {"1", "%m"},      {"2", "%d"},   {"3", "%I"},
    {"4", "%M"},       {"5", "%S"},         {"PM", "%p"},     {"pm", "%p"},  {"-07:00:00", "%E*z"},
    {"-07:00", "%Ez"}, {"-070000", "%E*z"}, {"-0700", "%z"},  {"-07", "%z"}, {"Z07:00:00", "%E*z"},
    {"Z07:00", "%Ez"}, {"Z070000", "%E*z"}, {"Z0700", "%z"},  {"Z07", "%z"}, {"%", "%%"}};

constexpr std::string_view kFractionFormat = "%E9f";

// Removes the first element from `layout`. A literal character has no format.
LayoutElement consume_element(std::string_view& layout) {
  WorkGuard::count_work(std::size(kElements));
  LayoutElement element{layout.substr(0, 1)};
  if (layout.size() > 1 && (layout[0] == '.' || layout[0] == ',') && (layout[1] == '0' || layout[1] == '9')) {
    const size_t length = std::min(layout.find_first_not_of(layout[1], 1), layout.size());
    if (length == layout.size() || !absl::ascii_isdigit(layout[length]))
      element = {layout.substr(0, length), kFractionFormat};
  } else if (const auto* known = std::ranges::find_if(
                 kElements, [&](const LayoutElement& candidate) { return layout.starts_with(candidate.layout); });
             known != std::end(kElements)) {
    const bool is_in_word =
        (known->layout == "Jan" || known->layout == "Mon") && layout.size() > 3 && absl::ascii_islower(layout[3]);
    if (!is_in_word) element = *known;
  }
  layout.remove_prefix(element.layout.size());
  return element;
}

std::string format_element(const LayoutElement& element, const TemplateTime& time) {
  const std::string_view layout = element.layout;
  if (element.format.empty()) return std::string(layout);
  std::string text = absl::FormatTime(std::string(element.format), time.time, time.zone);
  if (element.format == kFractionFormat) {
    text.resize(std::min(text.size(), layout.size() - 1));
    if (layout[1] == '9') text.resize(text.find_last_not_of('0') + 1);
    return text.empty() ? text : layout[0] + text;
  }
  if (layout[0] == 'Z' && time.zone.At(time.time).offset == 0) return "Z";
  if (layout == "pm") return absl::AsciiStrToLower(text);
  if (layout == "MST" && time.zone.name().starts_with("Fixed/")) return absl::FormatTime("%z", time.time, time.zone);
  if (layout.ends_with("07")) return text.substr(0, 3);
  if (layout.ends_with("070000")) std::erase(text, ':');
  if (layout == "__2") std::fill_n(text.begin(), text.find_first_not_of('0'), ' ');
  return layout.size() == 1 && text.starts_with('0') ? text.substr(1) : text;
}

// Follows Go's time.ParseInLocation. For one text.
class LayoutParser {
 public:
  explicit LayoutParser(std::string_view text) : text_(text) {}

  std::optional<TemplateTime> parse_time(std::string_view layout, absl::TimeZone zone) {
    while (is_valid_ && !layout.empty()) {
      const LayoutElement element = consume_element(layout);
      if (element.layout == " ") {
        // Any run of spaces matches any other.
        is_valid_ = text_.empty() || text_[0] == ' ';
        skip_spaces(layout);
        skip_spaces(text_);
      } else {
        read_element(element);
      }
      if (element.format == "%S" && !has_fraction_next(layout)) read_fraction(/*digit_count=*/0);
    }
    const std::optional<absl::CivilSecond> civil_time = make_civil_time();
    if (!is_valid_ || !text_.empty() || !civil_time) return std::nullopt;
    return apply_zone(absl::FromCivil(*civil_time, absl::UTCTimeZone()) + absl::Nanoseconds(nanosecond_), zone);
  }

 private:
  static constexpr std::string_view kDigits = "0123456789";

  static void skip_spaces(std::string_view& text, size_t max_count = SIZE_MAX) {
    text.remove_prefix(std::min({text.find_first_not_of(' '), text.size(), max_count}));
  }

  // Literal characters do not count.
  static bool has_fraction_next(std::string_view layout) {
    std::string_view format;
    while (!layout.empty() && (format.empty() || format == "%%")) format = consume_element(layout).format;
    return format == kFractionFormat;
  }

  size_t count_leading(std::string_view characters, size_t offset = 0) const {
    return std::max(std::min(text_.find_first_not_of(characters, offset), text_.size()), offset) - offset;
  }

  bool consume_text(std::string_view prefix) {
    if (!text_.starts_with(prefix)) return false;
    text_.remove_prefix(prefix.size());
    return true;
  }

  int read_number(size_t min_digit_count, size_t max_digit_count, int min_value, int max_value) {
    int value = 0;
    size_t digit_count = 0;
    for (; digit_count < std::min(max_digit_count, text_.size()) && absl::ascii_isdigit(text_[digit_count]);
         ++digit_count)
      value = (value * 10) + (text_[digit_count] - '0');
    text_.remove_prefix(digit_count);
    is_valid_ &= digit_count >= min_digit_count && value >= min_value && value <= max_value;
    return value;
  }

  // Returns the number of the name in `names`, from 1.
  int read_name(std::span<const std::string_view> names, bool is_abbreviated) {
    for (size_t index = 0; index < names.size(); ++index) {
      const std::string_view name = is_abbreviated ? names[index].substr(0, 3) : names[index];
      if (!absl::StartsWithIgnoreCase({text_.data(), text_.size()}, {name.data(), name.size()})) continue;
      text_.remove_prefix(name.size());
      return static_cast<int>(index) + 1;
    }
    is_valid_ = false;
    return 0;
  }

  // If `digit_count` is 0, the fraction is optional and has any length.
  void read_fraction(size_t digit_count) {
    const size_t available_count = text_.starts_with('.') || text_.starts_with(',') ? count_leading(kDigits, 1) : 0;
    is_valid_ &= available_count >= digit_count;
    if (available_count == 0 || !is_valid_) return;
    if (digit_count == 0) digit_count = available_count;
    nanosecond_ = 0;
    for (size_t index = 1; index <= 9; ++index)
      nanosecond_ = (nanosecond_ * 10) + (index <= digit_count ? text_[index] - '0' : 0);
    text_.remove_prefix(1 + digit_count);
  }

  void read_offset(std::string_view layout) {
    if (layout[0] == 'Z' && consume_text("Z")) {
      is_utc_ = true;
      return;
    }
    const bool is_negative = consume_text("-");
    is_valid_ &= is_negative || consume_text("+");
    int seconds = 3600 * read_number(2, 2, 0, 24);
    layout.remove_prefix(3);
    for (int unit = 60; !layout.empty(); unit = 1) {
      const bool has_colon = layout[0] == ':';
      is_valid_ &= !has_colon || consume_text(":");
      seconds += unit * read_number(2, 2, 0, 60);
      layout.remove_prefix(has_colon ? 3 : 2);
    }
    offset_seconds_ = is_negative ? -seconds : seconds;
  }

  void read_zone_name() {
    if (consume_text("UTC")) {
      is_utc_ = true;
      return;
    }
    const std::string_view start = text_;
    // A name has at most 5 letters. Without a bound, each element of a layout would scan the whole text.
    const std::string_view prefix = text_.substr(0, 6);
    const size_t letter_count = std::ranges::find_if_not(prefix, absl::ascii_isupper) - prefix.begin();
    const bool is_gmt = consume_text("GMT");
    if (text_.starts_with('+') || text_.starts_with('-')) {
      if (is_gmt && count_leading(kDigits, 1) == 0) {
        zone_name_ = "GMT";
        return;
      }
      const int sign = text_[0] == '-' ? -1 : 1;
      text_.remove_prefix(1);
      while (text_.starts_with("000")) text_.remove_prefix(1);
      const int hours = read_number(1, 4, 0, 23);
      if (is_gmt) gmt_offset_seconds_ = sign * 3600 * hours;
      is_valid_ &= start.size() >= 3;
    } else if (!is_gmt && !consume_text("ChST") && !consume_text("MeST")) {
      const std::string_view name = text_.substr(0, letter_count);
      is_valid_ &= letter_count == 3 || name == "WITA" || (letter_count > 3 && letter_count <= 5 && name.back() == 'T');
      text_.remove_prefix(letter_count);
    }
    zone_name_ = start.substr(0, start.size() - text_.size());
  }

  void read_element(const LayoutElement& element) {
    static constexpr std::string_view kMonths[] = {"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
    static constexpr std::string_view kWeekdays[] = {"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                     "Friday", "Saturday", "Sunday"};
    const auto [layout, format] = element;
    const size_t min_digit_count = layout[0] == '0' ? layout.size() : 1;
    if (format == "%B" || format == "%b") {
      month_ = read_name(kMonths, format == "%b");
    } else if (format == "%A" || format == "%a") {
      read_name(kWeekdays, format == "%a");
    } else if (format.ends_with('Y')) {
      is_valid_ &= layout[0] != '_' || consume_text("_");
      year_ = read_number(4, 4, 0, 9999);
    } else if (format == "%y") {
      year_ = read_number(2, 2, 0, 99);
      year_ += year_ >= 69 ? 1900 : 2000;
    } else if (format == "%m") {
      month_ = read_number(min_digit_count, 2, 1, 12);
    } else if (format == "%d" || format == "%e") {
      if (layout[0] == '_') skip_spaces(text_, 1);
      day_ = read_number(min_digit_count, 2, 1, 31);
    } else if (format == "%j") {
      if (layout[0] == '_') skip_spaces(text_, 2);
      year_day_ = read_number(min_digit_count, 3, 1, 366);
    } else if (format == "%H" || format == "%I") {
      hour_ = read_number(min_digit_count, 2, 0, format == "%H" ? 23 : 12);
    } else if (format == "%M" || format == "%S") {
      (format == "%M" ? minute_ : second_) = read_number(min_digit_count, 2, 0, 59);
    } else if (format == "%p") {
      is_afternoon_ = consume_text(layout);
      is_valid_ &= *is_afternoon_ || consume_text(layout == "PM" ? "AM" : "am");
    } else if (format == kFractionFormat) {
      read_fraction(layout[1] == '0' ? layout.size() - 1 : 0);
    } else if (format == "%Z") {
      read_zone_name();
    } else if (format.ends_with('z')) {
      read_offset(layout);
    } else {
      is_valid_ &= consume_text(layout);
    }
  }

  // Returns std::nullopt if the day does not exist, or contradicts the day of the year.
  std::optional<absl::CivilSecond> make_civil_time() const {
    const absl::CivilDay date =
        year_day_ ? absl::CivilDay(year_, 1, *year_day_) : absl::CivilDay(year_, month_.value_or(1), day_.value_or(1));
    if (date.year() != year_ || date.month() != month_.value_or(date.month()) ||
        date.day() != day_.value_or(date.day()))
      return std::nullopt;
    int hour = hour_;
    if (is_afternoon_ == true && hour < 12) hour += 12;
    if (is_afternoon_ == false && hour == 12) hour = 0;
    return absl::CivilSecond(date.year(), date.month(), date.day(), hour, minute_, second_);
  }

  // `wall_time` is the time of the text, taken as UTC.
  TemplateTime apply_zone(absl::Time wall_time, absl::TimeZone zone) const {
    if (is_utc_) return {wall_time, absl::UTCTimeZone()};
    const auto apply_offset = [&](int seconds) {
      const absl::Time time = wall_time - absl::Seconds(seconds);
      return TemplateTime{time, zone.At(time).offset == seconds ? zone : absl::FixedTimeZone(seconds)};
    };
    if (offset_seconds_) return apply_offset(*offset_seconds_);
    const int local_offset = zone.At(wall_time - absl::Seconds(zone.At(wall_time).offset)).offset;
    if (zone_name_.empty()) return {wall_time - absl::Seconds(local_offset), zone};
    // The name may be that of another season, and no zone had names in the year 0. One that `zone` does not use leaves
    // the time as UTC.
    constexpr absl::Time kRecentTime = absl::FromUnixSeconds(1'700'000'000);
    for (const absl::Time base_time : {wall_time - absl::Seconds(local_offset), kRecentTime}) {
      for (const int day_count : {0, -120, 120, -240, 240}) {
        const auto info = zone.At(base_time + (day_count * absl::Hours(24)));
        if (info.zone_abbr == zone_name_) return {wall_time - absl::Seconds(info.offset), zone};
      }
    }
    return {wall_time, absl::FixedTimeZone(gmt_offset_seconds_)};
  }

  std::string_view text_;
  bool is_valid_ = true;
  int year_ = 0;
  std::optional<int> month_;
  std::optional<int> day_;
  std::optional<int> year_day_;
  int hour_ = 0;
  int minute_ = 0;
  int second_ = 0;
  int nanosecond_ = 0;
  std::optional<bool> is_afternoon_;
  bool is_utc_ = false;
  std::optional<int> offset_seconds_;
  std::string_view zone_name_;
  int gmt_offset_seconds_ = 0;  // Of a name such as GMT+3, which Go uses only to show the time.
};

}  // namespace

std::string format_time_layout(std::string_view layout, const TemplateTime& time) {
  std::string text;
  while (!layout.empty()) text.append(format_element(consume_element(layout), time));
  return text;
}

std::optional<TemplateTime> parse_time_layout(std::string_view layout, const std::string& text, absl::TimeZone zone) {
  return LayoutParser(text).parse_time(layout, zone);
}

}  // namespace wintrail
