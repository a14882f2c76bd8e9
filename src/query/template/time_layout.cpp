// Translates a layout for absl::FormatTime and absl::ParseTime.

#include "query/template/time_layout.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "query/work_guard.h"

namespace wintrail {
namespace {

struct LayoutElement {
  std::string_view layout;
  std::string_view format;
};

// Longer elements precede their prefixes.
constexpr LayoutElement kElements[] = {{"January", "%B"}, {"Jan", "%b"},    {"Monday", "%A"},   {"Mon", "%a"},
                                       {"MST", "%Z"},     {"2006", "%E4Y"}, {"_2006", "_%E4Y"}, {"002", "%j"},
                                       {"01", "%m"},      {"02", "%d"},     {"03", "%I"},       {"04", "%M"},
                                       {"05", "%S"},      {"06", "%y"},     {"_2", "%e"},       {"15", "%H"},
                                       {"1", "%m"},       {"2", "%d"},      {"3", "%I"},        {"4", "%M"},
                                       {"5", "%S"},       {"PM", "%p"},     {"pm", "%p"},       {"-07:00:00", "%E*z"},
                                       {"-07:00", "%Ez"}, {"-0700", "%z"},  {"-07", "%z"},      {"Z07:00:00", "%E*z"},
                                       {"Z07:00", "%Ez"}, {"Z0700", "%z"},  {"Z07", "%z"},      {"%", "%%"}};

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
  return layout.size() == 1 && text.starts_with('0') ? text.substr(1) : text;
}

}  // namespace

std::string format_time_layout(std::string_view layout, const TemplateTime& time) {
  std::string text;
  while (!layout.empty()) text.append(format_element(consume_element(layout), time));
  return text;
}

std::optional<TemplateTime> parse_time_layout(std::string_view layout, const std::string& text, absl::TimeZone zone) {
  // The year is 0 unless the layout has one.
  std::string format = "%Y ";
  while (!layout.empty()) {
    const LayoutElement element = consume_element(layout);
    // Seconds may have a fraction whether or not the layout shows one.
    if (element.format == kFractionFormat) continue;
    format.append(element.format == "%S" ? "%E*S" : element.format.empty() ? element.layout : element.format);
  }
  static const re2::LazyRE2 kDecimalComma = {R"((:\d\d),(\d))"};
  static const re2::LazyRE2 kOffsetFormat = {R"(%(E\*?)?z)"};
  std::string normalized_text = "0 " + text;
  RE2::Replace(&normalized_text, *kDecimalComma, R"(\1.\2)");
  TemplateTime result{.zone = zone};
  if (!absl::ParseTime(format, normalized_text, zone, &result.time, nullptr)) return std::nullopt;
  // A time keeps the offset that it was written with, which is the difference from a parse that ignores the offset.
  if (absl::Time local_time;
      RE2::Replace(&format, *kOffsetFormat, "%Z") && absl::ParseTime(format, normalized_text, &local_time, nullptr)) {
    const auto offset = static_cast<int>(absl::ToInt64Seconds(local_time - result.time));
    if (offset != zone.At(result.time).offset) result.zone = absl::FixedTimeZone(offset);
  }
  return result;
}

}  // namespace wintrail
