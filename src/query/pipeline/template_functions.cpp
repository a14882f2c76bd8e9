#include "query/pipeline/template_functions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "common/result.h"
#include "common/timestamp.h"

namespace wintrail {
namespace {

using Arguments = std::vector<std::string>;

std::string format_condition(bool condition) { return std::string(condition ? "true" : kFalseValue); }

int32_t parse_length(const std::string& text) {
  int32_t length = 0;
  if (!absl::SimpleAtoi(text, &length)) {
    throw_failure(ErrorCode::kBadRequest, "a template function needs an integer length, not '{}'", text);
  }
  return length;
}

bool starts_character(char byte) { return (static_cast<uint8_t>(byte) & 0xc0) != 0x80; }

// Keeps the first `length` characters, or the last ones if `length` is negative.
std::string truncate_text(const std::string& text, int64_t length) {
  int64_t index = length < 0 ? std::max<int64_t>(std::ranges::count_if(text, starts_character) + length, 0) : length;
  const auto split = std::ranges::find_if(text, [&](char byte) { return starts_character(byte) && index-- == 0; });
  return length < 0 ? std::string(split, text.end()) : std::string(text.begin(), split);
}

std::string align_text(const Arguments& arguments, const LogLine& line, bool is_left) {
  const int32_t width = parse_length(arguments[0]);
  const int64_t padding = width - std::ranges::count_if(arguments[1], starts_character);
  if (width <= 0) return width == 0 ? "" : arguments[1];
  if (padding < 0) return truncate_text(arguments[1], is_left ? width : -width);
  line.check_growth(padding);
  return is_left ? arguments[1] + std::string(padding, ' ') : std::string(padding, ' ') + arguments[1];
}

std::string replace_text(Arguments& arguments, const LogLine& line) {
  if (arguments[0].empty()) return arguments[2];
  size_t match_count = 0;
  for (size_t offset = 0; (offset = arguments[2].find(arguments[0], offset)) != std::string::npos; ++match_count) {
    offset += arguments[0].size();
  }
  line.check_growth(match_count * arguments[1].size());
  return absl::StrReplaceAll(arguments[2], {{arguments[0], arguments[1]}});
}

std::string convert_to_upper(Arguments& arguments, const LogLine&) { return absl::AsciiStrToUpper(arguments[0]); }
std::string convert_to_lower(Arguments& arguments, const LogLine&) { return absl::AsciiStrToLower(arguments[0]); }
std::string trim_spaces(Arguments& arguments, const LogLine&) {
  return std::string(absl::StripAsciiWhitespace(arguments[0]));
}

constexpr TemplateFunction kFunctions[] = {
    {"__line__", 0, [](Arguments&, const LogLine& line) { return std::string(line.get_message()); }},
    {"__timestamp__", 0, [](Arguments&, const LogLine& line) { return format_rfc3339(line.get_timestamp_ns()); }},
    {"upper", 1, convert_to_upper},
    {"ToUpper", 1, convert_to_upper},
    {"lower", 1, convert_to_lower},
    {"ToLower", 1, convert_to_lower},
    {"trim", 1, trim_spaces},
    {"TrimSpace", 1, trim_spaces},
    {"replace", 3, replace_text},
    {"trunc", 2, [](Arguments& values, const LogLine&) { return truncate_text(values[1], parse_length(values[0])); }},
    {"alignLeft", 2, [](Arguments& values, const LogLine& line) { return align_text(values, line, true); }},
    {"alignRight", 2, [](Arguments& values, const LogLine& line) { return align_text(values, line, false); }},
    {"trimPrefix", 2,
     [](Arguments& values, const LogLine&) { return std::string(absl::StripPrefix(values[1], values[0])); }},
    {"trimSuffix", 2,
     [](Arguments& values, const LogLine&) { return std::string(absl::StripSuffix(values[1], values[0])); }},
    {"default", 2, [](Arguments& values, const LogLine&) { return values[is_true_value(values[1]) ? 1 : 0]; }, true},
    {"and", 2, [](Arguments& values, const LogLine&) { return values[is_true_value(values[0]) ? 1 : 0]; }, true},
    {"or", 2, [](Arguments& values, const LogLine&) { return values[is_true_value(values[0]) ? 0 : 1]; }, true},
    {"not", 1, [](Arguments& values, const LogLine&) { return format_condition(!is_true_value(values[0])); }, true},
    {"eq", 2, [](Arguments& values, const LogLine&) { return format_condition(values[0] == values[1]); }},
    {"ne", 2, [](Arguments& values, const LogLine&) { return format_condition(values[0] != values[1]); }},
    {"contains", 2,
     [](Arguments& values, const LogLine&) { return format_condition(absl::StrContains(values[1], values[0])); }},
    {"hasPrefix", 2,
     [](Arguments& values, const LogLine&) { return format_condition(values[1].starts_with(values[0])); }},
    {"hasSuffix", 2,
     [](Arguments& values, const LogLine&) { return format_condition(values[1].ends_with(values[0])); }},
};

}  // namespace

const TemplateFunction& get_template_function(std::string_view name) {
  const auto* function = std::ranges::find(kFunctions, name, &TemplateFunction::name);
  if (function == std::end(kFunctions)) {
    throw_failure(ErrorCode::kUnsupported, "the template function or keyword '{}' is not supported", name);
  }
  return *function;
}

}  // namespace wintrail
