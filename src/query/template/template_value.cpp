#include "query/template/template_value.h"

#include <charconv>
#include <cmath>
#include <cstdlib>

#include "common/result.h"
#include "common/timestamp.h"
#include "query/logql/literals.h"
#include "query/template/time_layout.h"

namespace wintrail {
namespace {

struct ValuePrinter {
  std::string& output;

  void operator()(std::monostate) const { output.append("<nil>"); }
  void operator()(bool value) const { output.append(value ? "true" : "false"); }
  void operator()(int64_t value) const { output.append(fmt::format_int(value).c_str()); }
  void operator()(double value) const { output.append(format_shortest_float(value)); }
  void operator()(const std::string& value) const { output.append(value); }
  void operator()(const TemplateTime& value) const {
    if (value.prints_rfc3339) return append_rfc3339(output, absl::ToUnixNanos(value.time));
    output.append(format_time_layout("2006-01-02 15:04:05.999999999 -0700 MST", value));
  }
  void operator()(const TemplateListPointer& list) const {
    output.push_back('[');
    for (const char* separator = ""; const TemplateValue& element : list->elements) {
      output.append(std::exchange(separator, " "));
      std::visit(*this, element);
    }
    output.push_back(']');
  }
  void operator()(const TemplateMapPointer& map) const {
    output.append("map[");
    for (const char* separator = ""; const auto& [key, value] : map->members) {
      output.append(std::exchange(separator, " ")).append(key).push_back(':');
      std::visit(*this, value);
    }
    output.push_back(']');
  }
};

struct TruthTester {
  bool operator()(std::monostate) const { return false; }
  bool operator()(const std::string& value) const { return !value.empty(); }
  bool operator()(const TemplateTime&) const { return true; }
  bool operator()(const TemplateListPointer& list) const { return !list->elements.empty(); }
  bool operator()(const TemplateMapPointer& map) const { return !map->members.empty(); }
  bool operator()(bool value) const { return value; }
  bool operator()(int64_t value) const { return value != 0; }
  bool operator()(double value) const { return value != 0; }
};

TemplateValue call_time_method(const TemplateTime& time, const std::string& name) {
  if (name == "UTC" || name == "Local") return TemplateTime{time.time};
  if (name == "Month" || name == "Weekday") return format_time_layout(name == "Month" ? "January" : "Monday", time);
  const absl::CivilSecond civil = time.zone.At(time.time).cs;
  const std::pair<std::string_view, int64_t> results[] = {{"Unix", absl::ToUnixSeconds(time.time)},
                                                          {"UnixMilli", absl::ToUnixMillis(time.time)},
                                                          {"UnixMicro", absl::ToUnixMicros(time.time)},
                                                          {"UnixNano", absl::ToUnixNanos(time.time)},
                                                          {"Year", civil.year()},
                                                          {"Day", civil.day()},
                                                          {"Hour", civil.hour()},
                                                          {"Minute", civil.minute()},
                                                          {"Second", civil.second()}};
  for (const auto& [method, result] : results) {
    if (method == name) return result;
  }
  throw_failure(ErrorCode::kUnsupported, "the method '{}' of a time is not supported", name);
}

}  // namespace

TemplateListPointer make_template_list(std::vector<TemplateValue> elements) {
  size_t byte_count = sizeof(TemplateList);
  for (const TemplateValue& element : elements) byte_count += estimate_value_bytes(element);
  return std::make_shared<const TemplateList>(TemplateList{std::move(elements), byte_count});
}

TemplateMapPointer make_template_map(TemplateMap map) {
  constexpr size_t kNodeBytes = 64;
  map.byte_count = sizeof map;
  for (const auto& [key, member] : map.members)
    map.byte_count += kNodeBytes + key.size() + estimate_value_bytes(member);
  return std::make_shared<const TemplateMap>(std::move(map));
}

size_t estimate_value_bytes(const TemplateValue& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return sizeof value + text->size();
  if (const auto* list = std::get_if<TemplateListPointer>(&value)) return sizeof value + (*list)->byte_count;
  if (const auto* map = std::get_if<TemplateMapPointer>(&value)) return sizeof value + (*map)->byte_count;
  return sizeof value;
}

bool is_true_value(const TemplateValue& value) { return std::visit(TruthTester{}, value); }

void append_template_value(std::string& output, const TemplateValue& value) { std::visit(ValuePrinter{output}, value); }

std::string convert_to_text(TemplateValue value) {
  if (auto* text = std::get_if<std::string>(&value)) return std::move(*text);
  std::string text;
  append_template_value(text, value);
  return text;
}

std::string format_shortest_float(double value) {
  if (!std::isfinite(value)) return std::isnan(value) ? "NaN" : value > 0 ? "+Inf" : "-Inf";
  const double magnitude = std::abs(value);
  const bool has_exponent = value != 0 && (magnitude < 1e-4 || magnitude >= 1e6);
  std::array<char, 64> text{};
  const auto format = has_exponent ? std::chars_format::scientific : std::chars_format::fixed;
  return {text.data(), std::to_chars(text.begin(), text.end(), value, format).ptr};
}

int64_t convert_to_integer(const TemplateValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return *integer;
  if (const auto* text = std::get_if<std::string>(&value)) {
    const std::string digits = logql::remove_digit_separators(*text);
    char* end = nullptr;
    errno = 0;
    const int64_t integer = std::strtoll(digits.c_str(), &end, 0);
    const std::string_view suffix = end;
    const bool has_zero_fraction =
        suffix.starts_with(".0") && suffix.find_first_not_of('0', 1) == std::string_view::npos;
    return errno == 0 && !text->starts_with(' ') && (suffix.empty() || has_zero_fraction) ? integer : 0;
  }
  const double number = convert_to_float(value);
  return std::abs(number) < 0x1p63 ? static_cast<int64_t>(number) : INT64_MIN;
}

double convert_to_float(const TemplateValue& value) {
  if (const auto* number = std::get_if<double>(&value)) return *number;
  if (const auto* integer = std::get_if<int64_t>(&value)) return static_cast<double>(*integer);
  if (const auto* text = std::get_if<std::string>(&value)) return logql::parse_number(*text).value_or(0);
  return std::holds_alternative<bool>(value) && is_true_value(value) ? 1 : 0;
}

std::string_view get_type_name(const TemplateValue& value) {
  static constexpr std::string_view kNames[] = {
      "<nil>", "bool", "int", "float64", "string", "time.Time", "[]interface {}", "map[string]interface {}"};
  return kNames[value.index()];
}

TemplateValue get_element(const TemplateValue& container, const TemplateValue& key) {
  if (const auto* time = std::get_if<TemplateTime>(&container)) return call_time_method(*time, convert_to_text(key));
  const auto* map = std::get_if<TemplateMapPointer>(&container);
  if (const auto* name = std::get_if<std::string>(&key); map != nullptr && name != nullptr) {
    const auto member = (*map)->members.find(*name);
    return member == (*map)->members.end() ? (*map)->default_value : member->second;
  }
  const auto* list = std::get_if<TemplateListPointer>(&container);
  const auto* text = std::get_if<std::string>(&container);
  const auto* index = std::get_if<int64_t>(&key);
  if (index == nullptr || (list == nullptr && text == nullptr)) {
    throw_failure(ErrorCode::kBadRequest, "cannot index {} with {}", get_type_name(container), get_type_name(key));
  }
  if (static_cast<size_t>(*index) >= (list != nullptr ? (*list)->elements.size() : text->size())) {
    throw_failure(ErrorCode::kBadRequest, "index out of range: {}", *index);
  }
  return list != nullptr ? (*list)->elements[*index] : int64_t{static_cast<uint8_t>((*text)[*index])};
}

}  // namespace wintrail
