// The lookup of functions, and those that work on values of any type.

#include "query/template/template_functions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <simdjson.h>

#include <algorithm>
#include <compare>

#include "common/json_text.h"
#include "common/result.h"
#include "common/utf8.h"
#include "query/pipeline/json_scanner.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using Call = TemplateCall;
using Value = TemplateValue;

constexpr size_t kMaxJsonDepth = 1000;
// Of the parser and its result, for a list of empty objects.
constexpr size_t kJsonMemoryFactor = 80;
// An integer of fewer digits fits 64 bits.
constexpr size_t kMinLargeIntegerDigitCount = 19;

template <class T>
bool are_both(const Value& left, const Value& right) {
  return std::holds_alternative<T>(left) && std::holds_alternative<T>(right);
}

// Compares argument 0 with argument `index`. The native dialect compares the texts of values of different types.
std::partial_ordering compare_arguments(const Call& call, size_t index, bool needs_order) {
  const Value& left = call.arguments[0];
  const Value& right = call.arguments[index];
  if (are_both<std::string>(left, right)) return std::get<std::string>(left) <=> std::get<std::string>(right);
  if (are_both<int64_t>(left, right)) return std::get<int64_t>(left) <=> std::get<int64_t>(right);
  if (are_both<double>(left, right)) return std::get<double>(left) <=> std::get<double>(right);
  const bool has_nil = std::holds_alternative<std::monostate>(left) || std::holds_alternative<std::monostate>(right);
  if (!needs_order && has_nil) return left.index() <=> right.index();
  if (!needs_order && (are_both<bool>(left, right) || call.line.get_dialect() == logql::Dialect::kNative)) {
    return convert_to_text(left) <=> convert_to_text(right);
  }
  throw_failure(ErrorCode::kBadRequest, "incompatible types for comparison: {} and {}", get_type_name(left),
                get_type_name(right));
}

bool equals_any_argument(const Call& call) {
  for (size_t index = 1; index < call.arguments.size(); ++index) {
    if (std::is_eq(compare_arguments(call, index, /*needs_order=*/false))) return true;
  }
  return false;
}

size_t get_length(const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return text->size();
  if (const auto* list = std::get_if<TemplateListPointer>(&value)) return (*list)->elements.size();
  if (const auto* map = std::get_if<TemplateMapPointer>(&value)) return (*map)->members.size();
  throw_failure(ErrorCode::kBadRequest, "{} has no length", get_type_name(value));
}

Value index_container(const Call& call) {
  Value value = std::move(call.arguments[0]);
  for (const Value& key : call.arguments.subspan(1)) value = get_element(value, key);
  return value;
}

// A variable may hold a new list or map until the template ends.
Value keep_container(Value container) {
  WorkGuard::add_step_bytes(estimate_value_bytes(container));
  return container;
}

Value slice_container(const Call& call) {
  const auto* list = std::get_if<TemplateListPointer>(call.arguments.data());
  const int64_t length = list != nullptr ? std::ssize((*list)->elements) : std::ssize(call.get_text(0));
  const int64_t start = call.arguments.size() > 1 ? call.get_integer(1) : 0;
  const int64_t end = call.arguments.size() > 2 ? call.get_integer(2) : length;
  if (start < 0 || start > end || end > length) {
    throw_failure(ErrorCode::kBadRequest, "the slice [{}:{}] is outside the length {}", start, end, length);
  }
  if (list == nullptr) return call.get_text(0).substr(start, end - start);
  const auto first = (*list)->elements.begin();
  return keep_container(make_template_list({first + start, first + end}));
}

// fmt.Sprint puts a space between two operands that are not strings, and fmt.Sprintln between any two.
template <bool kIsLine>
Value print_arguments(const Call& call) {
  std::string text;
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const auto is_text = [&](size_t operand) { return std::holds_alternative<std::string>(call.arguments[operand]); };
    if (index > 0 && (kIsLine || (!is_text(index) && !is_text(index - 1)))) text.push_back(' ');
    append_template_value(text, call.arguments[index]);
    call.check_result_size(text.size());
  }
  return text.append(kIsLine ? "\n" : "");
}

Value convert_json_element(simdjson::dom::element element) {
  if (element.is_string()) return std::string(element.get_string().value_unsafe());
  if (element.is_bool()) return element.get_bool().value_unsafe();
  if (element.is_number()) return element.get_double().value_unsafe();
  if (simdjson::dom::array array; element.get(array) == simdjson::SUCCESS) {
    std::vector<Value> elements;
    elements.reserve(array.size());
    for (const simdjson::dom::element child : array) elements.push_back(convert_json_element(child));
    return make_template_list(std::move(elements));
  }
  if (simdjson::dom::object object; element.get(object) == simdjson::SUCCESS) {
    TemplateMap map;
    for (const auto [key, child] : object) map.members.insert_or_assign(std::string(key), convert_json_element(child));
    return make_template_map(std::move(map));
  }
  return {};
}

// Respells the valid JSON that simdjson rejects as Go reads it: a large integer as a float, and a lone surrogate as
// U+FFFD.
std::string respell_json(std::string_view text) {
  std::string respelled;
  for (bool is_in_string = false; !text.empty();) {
    size_t length = 1;
    std::string_view suffix;
    if (is_in_string && text[0] == '\\') {
      // Appends U+FFFD for a lone surrogate, and consumes nothing unless a \u escape is next.
      const size_t old_size = text.size();
      std::string character;
      unescape_code_point(text, character);
      append_json_escaped(respelled, character);
      if (text.size() < old_size) continue;
      length = 2;
    } else if (text[0] == '"') {
      is_in_string = !is_in_string;
    } else if (!is_in_string && absl::ascii_isdigit(text[0])) {
      length = std::min(text.find_first_not_of("0123456789.eE+-"), text.size());
      if (length >= kMinLargeIntegerDigitCount && std::ranges::all_of(text.substr(0, length), absl::ascii_isdigit))
        suffix = ".0";
    }
    respelled.append(text.substr(0, length)).append(suffix);
    text.remove_prefix(std::min(length, text.size()));
  }
  return respelled;
}

// Invalid JSON gives nil.
Value parse_json(const Call& call) {
  // A value can take 20 times the memory of its text.
  call.line.check_growth(call.get_text(0).size() * 20);
  WorkGuard::reserve_bytes(kJsonMemoryFactor * call.get_text(0).size());
  simdjson::dom::parser parser;
  simdjson::dom::element root;
  const auto parse_text = [&](const std::string& text) {
    const simdjson::error_code error = parser.allocate(text.size(), kMaxJsonDepth);
    return error != simdjson::SUCCESS ? error : parser.parse(text).get(root);
  };
  simdjson::error_code error = parse_text(call.get_text(0));
  if (error == simdjson::NUMBER_ERROR || error == simdjson::STRING_ERROR || error == simdjson::UTF8_ERROR)
    error = parse_text(respell_json(repair_utf8(call.get_text(0))));
  if (error == simdjson::DEPTH_ERROR)
    throw_failure(ErrorCode::kBadRequest, "the argument of fromJson nests deeper than {} levels", kMaxJsonDepth);
  return error == simdjson::SUCCESS ? keep_container(convert_json_element(root)) : Value();
}

constexpr size_t kUnlimited = TemplateFunction::kUnlimited;
constexpr TemplateFunction kFunctions[] = {
    {"__line__", 0, 0, [](const Call& call) -> Value { return std::string(call.line.get_message()); }},
    // The interpreter evaluates these two itself, because they skip arguments.
    {"and", 1, kUnlimited},
    {"or", 1, kUnlimited},
    {"not", 1, 1, [](const Call& call) -> Value { return !is_true_value(call.arguments[0]); }},
    {"default", 1, 2,
     [](const Call& call) { return is_true_value(call.arguments.back()) ? call.arguments.back() : call.arguments[0]; }},
    {"eq", 2, kUnlimited, [](const Call& call) -> Value { return equals_any_argument(call); }},
    {"ne", 2, 2, [](const Call& call) -> Value { return !equals_any_argument(call); }},
    {"lt", 2, 2, [](const Call& call) -> Value { return std::is_lt(compare_arguments(call, 1, true)); }},
    {"le", 2, 2, [](const Call& call) -> Value { return std::is_lteq(compare_arguments(call, 1, true)); }},
    {"gt", 2, 2, [](const Call& call) -> Value { return !std::is_lteq(compare_arguments(call, 1, true)); }},
    {"ge", 2, 2, [](const Call& call) -> Value { return !std::is_lt(compare_arguments(call, 1, true)); }},
    {"len", 1, 1, [](const Call& call) -> Value { return static_cast<int64_t>(get_length(call.arguments[0])); }},
    {"index", 1, kUnlimited, index_container},
    {"slice", 1, 3, slice_container},
    {"print", 0, kUnlimited, print_arguments<false>},
    {"println", 0, kUnlimited, print_arguments<true>},
    {"printf", 1, kUnlimited, evaluate_printf},
    {"fromJson", 1, 1, parse_json},
};

}  // namespace

std::string& TemplateCall::get_text(size_t index) const {
  Value& value = arguments[index];
  if (auto* text = std::get_if<std::string>(&value)) return *text;
  if (line.get_dialect() == logql::Dialect::kNative) return value.emplace<std::string>(convert_to_text(value));
  throw_failure(ErrorCode::kBadRequest, "expected a string, found {}", get_type_name(value));
}

int64_t TemplateCall::get_integer(size_t index) const {
  if (const auto* integer = std::get_if<int64_t>(&arguments[index])) return *integer;
  const std::string_view type_name = get_type_name(arguments[index]);
  int64_t integer = 0;
  if (line.get_dialect() == logql::Dialect::kNative && absl::SimpleAtoi(get_text(index), &integer)) return integer;
  throw_failure(ErrorCode::kBadRequest, "expected an integer, found {}", type_name);
}

void TemplateCall::check_result_size(size_t byte_count) const {
  line.check_growth(byte_count);
  // A text that grows takes three times its size while it moves.
  WorkGuard::reserve_bytes(3 * byte_count);
}

const TemplateFunction& get_template_function(std::string_view name) {
  for (const std::span<const TemplateFunction> functions :
       {std::span<const TemplateFunction>(kFunctions), list_text_functions(), list_regex_functions(),
        list_number_functions(), list_time_functions()}) {
    const auto function = std::ranges::find(functions, name, &TemplateFunction::name);
    if (function != functions.end()) return *function;
  }
  throw_failure(ErrorCode::kUnsupported, "the template function or keyword '{}' is not supported", name);
}

}  // namespace wintrail
