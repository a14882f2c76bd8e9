#include "query/pipeline/json_scanner.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>
#include <optional>
#include <utility>

#include "query/pipeline/code_points.h"

namespace wintrail {
namespace {

// Queries filter on __error_details__, so these are the texts that Loki gives.
constexpr std::string_view kMalformedJson = "Malformed JSON error";
constexpr std::string_view kMalformedString = "Value is string, but can't find closing '\"' symbol";
constexpr std::string_view kMalformedArray = "Value is array, but can't find closing ']' symbol";
constexpr std::string_view kMalformedObject = "Value looks like object, but can't find closing '}' symbol";
constexpr std::string_view kInvalidEscape = "Encountered an invalid escape sequence in a string";
constexpr std::string_view kUnknownType = "Unknown value type";

bool is_space(char character) {
  return character == ' ' || character == '\n' || character == '\r' || character == '\t';
}

// Returns the first quote or backslash, or `end`. Compares eight bytes at a time.
const char* find_quote_or_backslash(const char* position, const char* end) {
  static_assert(std::endian::native == std::endian::little);
  constexpr uint64_t kOnes = 0x0101010101010101;
  const auto mark_first_zero_byte = [](uint64_t word) { return (word - kOnes) & ~word & (kOnes * 0x80); };
  for (; end - position >= 8; position += 8) {
    uint64_t word = 0;
    std::memcpy(&word, position, sizeof word);
    const uint64_t marks = mark_first_zero_byte(word ^ (kOnes * '"')) | mark_first_zero_byte(word ^ (kOnes * '\\'));
    if (marks != 0) return position + (std::countr_zero(marks) / 8);
  }
  return std::find_if(position, end, [](char character) { return character == '"' || character == '\\'; });
}

// Removes "\uXXXX" from the front of `text`.
std::optional<char32_t> consume_code_unit(std::string_view& text) {
  uint16_t unit = 0;
  if (text.size() < 6 || !text.starts_with("\\u")) return std::nullopt;
  if (std::from_chars(text.data() + 2, text.data() + 6, unit, 16).ptr != text.data() + 6) return std::nullopt;
  text.remove_prefix(6);
  return unit;
}

}  // namespace

bool unescape_code_point(std::string_view& text, std::string& output) {
  std::optional<char32_t> code_point = consume_code_unit(text);
  if (!code_point) return false;
  std::string_view remainder = text;
  const char32_t next_unit = consume_code_unit(remainder).value_or(0);
  if ((*code_point & 0xfc00) == 0xd800 && (next_unit & 0xfc00) == 0xdc00) {
    code_point = 0x10000 + ((*code_point & 0x3ff) << 10) + (next_unit & 0x3ff);
    text = remainder;
  }
  append_code_point(output, *code_point);
  const bool is_lone_surrogate = *code_point >= 0xd800 && *code_point < 0xe000;
  return !is_lone_surrogate;
}

const char* find_closing_quote(const char* position, const char* end, bool& has_escape) {
  has_escape = false;
  while ((position = find_quote_or_backslash(position, end)) != end && *position == '\\') {
    has_escape = true;
    position += std::min<ptrdiff_t>(2, end - position);
  }
  return position;
}

bool unescape_json_string(std::string_view content, std::string& output) {
  constexpr std::string_view kLetters = "\"\\/bfnrt";
  constexpr std::string_view kCharacters = "\"\\/\b\f\n\r\t";
  output.clear();
  for (size_t length = 0; (length = content.find('\\')) != std::string_view::npos;) {
    output.append(content.substr(0, length));
    content.remove_prefix(length);
    const size_t index = content.size() > 1 ? kLetters.find(content[1]) : std::string_view::npos;
    if (index != std::string_view::npos) {
      output.push_back(kCharacters[index]);
      content.remove_prefix(2);
    } else if (!unescape_code_point(content, output)) {
      return false;
    }
  }
  output.append(content);
  return true;
}

JsonScanner::JsonScanner(std::string_view text, bool is_array)
    : position_(text.begin()), end_(text.end()), closing_bracket_(is_array ? ']' : '}') {}

bool JsonScanner::set_error(std::string_view error) {
  error_ = error;
  return false;
}

char JsonScanner::skip_spaces() {
  while (position_ != end_ && is_space(*position_)) ++position_;
  return position_ == end_ ? '\0' : *position_;
}

bool JsonScanner::scan_string(JsonValue& value) {
  const char* const start = position_ + 1;
  position_ = find_closing_quote(start, end_, value.has_escape);
  if (position_ == end_) return false;
  value.type = JsonValue::Type::kString;
  value.text = {start, position_++};
  return true;
}

bool JsonScanner::scan_block(char opening, char closing) {
  const char* const start = position_++;
  JsonValue string;
  size_t depth = 1;
  while (depth > 0 && position_ != end_) {
    if (*position_ == '"') {
      scan_string(string);
    } else {
      depth += (*position_ == opening ? 1 : 0) - (*position_ == closing ? 1 : 0);
      ++position_;
    }
  }
  value_ = {.type = opening == '{' ? JsonValue::Type::kObject : JsonValue::Type::kArray, .text = {start, position_}};
  return depth == 0;
}

bool JsonScanner::scan_value() {
  value_.type = JsonValue::Type::kNull;
  const char first = skip_spaces();
  if (position_ == end_) return set_error(kMalformedJson);
  if (first == '"') return scan_string(value_) || set_error(kMalformedString);
  if (first == '{') return scan_block('{', '}') || set_error(kMalformedObject);
  if (first == '[') return scan_block('[', ']') || set_error(kMalformedArray);
  const char* const start = position_;
  position_ = std::find_if(position_, end_, [](char character) {
    return character == ',' || character == '}' || character == ']' || is_space(character);
  });
  const std::string_view text(start, position_);
  value_ = {.type = text == "null" ? JsonValue::Type::kNull : JsonValue::Type::kNumberOrBoolean, .text = text};
  return (first >= '0' && first <= '9') || first == '-' || text == "true" || text == "false" || text == "null" ||
         set_error(kUnknownType);
}

bool JsonScanner::skip_to_next_key() {
  if (error_.empty() || closing_bracket_ != '}') return false;
  while (position_ != end_ && *position_ != '}') {
    const char* const start = position_;
    if (*start == '{' || *start == '[') {
      scan_block(*start, *start == '{' ? '}' : ']');
    } else if (*start != '"') {
      ++position_;
    } else if (scan_string(key_) && skip_spaces() == ':') {
      position_ = start;
      is_at_key_ = true;
      is_value_invalid_ = false;
      error_ = {};
      return true;
    }
  }
  return false;
}

bool JsonScanner::scan_member() {
  const bool is_array = closing_bracket_ == ']';
  const bool is_first = std::exchange(is_at_first_member_, false);
  if (!std::exchange(is_at_key_, false)) {
    const char delimiter = skip_spaces();
    if (!is_first && delimiter == closing_bracket_) return false;
    if (!is_first && position_ == end_) return set_error(kMalformedArray);
    if (delimiter != (!is_first ? ',' : is_array ? '[' : '{')) return set_error(kMalformedObject);
    ++position_;
  }
  const char first = skip_spaces();
  if (position_ == end_) return set_error(is_first ? kMalformedJson : kMalformedArray);
  if (first == closing_bracket_) return false;
  if (!is_array) {
    if (first != '"') return set_error(kMalformedObject);
    if (!scan_string(key_) || skip_spaces() != ':') return set_error(kMalformedJson);
    if (std::string key; key_.has_escape && !unescape_json_string(key_.text, key)) return set_error(kInvalidEscape);
    ++position_;
  }
  is_value_invalid_ = !scan_value();
  return !is_value_invalid_;
}

}  // namespace wintrail
