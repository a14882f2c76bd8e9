#include "part/structure/value_scanner.h"

#include <absl/strings/ascii.h>

namespace wintrail::columnar {
namespace {

bool consume_digits(std::string_view& text) {
  const size_t size = text.size();
  while (!text.empty() && (absl::ascii_isdigit(text[0]) || static_cast<uint8_t>(text[0]) == kNumberPlaceholder)) {
    text.remove_prefix(1);
  }
  return text.size() < size;
}

bool consume_number(std::string_view& text) {
  consume_byte(text, '-');
  if (!consume_digits(text) || (consume_byte(text, '.') && !consume_digits(text))) return false;
  if (!consume_byte(text, 'e') && !consume_byte(text, 'E')) return true;
  if (!consume_byte(text, '-')) consume_byte(text, '+');
  return consume_digits(text);
}

bool consume_string(std::string_view& text) {
  bool has_escape = false;
  return consume_json_token(text, '"') && consume_string_content(text, has_escape) && consume_byte(text, '"');
}

bool consume_word(std::string_view& text, std::string_view word) {
  if (!text.starts_with(word)) return false;
  text.remove_prefix(word.size());
  return true;
}

// `text` starts with the opening bracket.
bool consume_container(std::string_view& text, char closing_bracket, size_t max_depth) {
  text.remove_prefix(1);
  if (consume_json_token(text, closing_bracket)) return true;
  if (max_depth == 0) return false;
  do {
    if (closing_bracket == '}' && (!consume_string(text) || !consume_json_token(text, ':'))) return false;
    skip_json_space(text);
    if (!consume_json_value(text, max_depth - 1)) return false;
  } while (consume_json_token(text, ','));
  return consume_byte(text, closing_bracket);
}

}  // namespace

bool consume_json_escape(std::string_view& text) {
  if (!consume_byte(text, 'u')) {
    return !text.empty() && std::string_view("\"\\/bfnrt").find(text[0]) != std::string_view::npos &&
           consume_byte(text, text[0]);
  }
  for (size_t count = 0; count < 4; ++count, text.remove_prefix(1)) {
    if (text.empty()) return false;
    if (!absl::ascii_isxdigit(text[0])) return is_placeholder(text[0]);
  }
  return true;
}

bool consume_json_value(std::string_view& text, size_t max_depth) {
  if (text.empty()) return false;
  switch (text[0]) {
    case '"':
      return consume_string(text);
    case '[':
      return consume_container(text, ']', max_depth);
    case '{':
      return consume_container(text, '}', max_depth);
    case 't':
      return consume_word(text, "true");
    case 'f':
      return consume_word(text, "false");
    case 'n':
      return consume_word(text, "null");
    default:
      return consume_number(text);
  }
}

}  // namespace wintrail::columnar
