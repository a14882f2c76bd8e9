#include "ingest/multiline_object.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>
#include <utility>

#include "common/utf8.h"

namespace wintrail {
namespace {

using State = ObjectExtent::State;

constexpr std::string_view kBlanks = " \t\r";

size_t skip_characters(std::string_view text, size_t offset, std::string_view characters) {
  return std::min(text.find_first_not_of(characters, offset), text.size());
}

bool is_literal_character(char character) {
  return absl::ascii_isalnum(character) || character == '-' || character == '+' || character == '.';
}

// Returns the offset of the quote or line feed that ends the string which starts at `offset`, or the size of `text`.
size_t find_string_end(std::string_view text, size_t offset) {
  bool is_escaped = false;
  for (++offset; offset < text.size() && text[offset] != '\n' && (is_escaped || text[offset] != '"'); ++offset) {
    is_escaped = !is_escaped && text[offset] == '\\';
  }
  return offset;
}

// Accepts the tokens of one JSON value, each given by its first character.
class TokenOrder {
 public:
  bool is_complete() const { return closing_brackets_.empty(); }

  bool accept_token(char token) {
    const char previous = std::exchange(previous_token_, token);
    const bool is_in_object = closing_brackets_.ends_with('}');
    const bool is_after_value = previous != '{' && previous != '[' && previous != ',' && previous != ':';
    if (std::exchange(is_after_key_, false)) return token == ':';
    if (token == '}' || token == ']') {
      if (previous == ',' || previous == ':' || !closing_brackets_.ends_with(token)) return false;
      closing_brackets_.pop_back();
      return true;
    }
    if (is_after_value) return token == ',';
    if (is_in_object && previous != ':') return is_after_key_ = token == '"';
    if (token != '{' && token != '[') return token == '"' || is_literal_character(token);
    closing_brackets_ += token == '{' ? '}' : ']';
    return true;
  }

 private:
  std::string closing_brackets_;
  char previous_token_ = ':';
  bool is_after_key_ = false;
};

// The object spans `start` to `end` of `text`.
ObjectExtent scan_separator(std::string_view text, size_t start, size_t end) {
  const std::string_view object = text.substr(start, end - start);
  size_t offset = skip_characters(text, end, kBlanks);
  if (text.substr(offset).starts_with(',')) offset = skip_characters(text, offset + 1, kBlanks);
  std::string_view rest = text.substr(offset);
  if (object.find('\n') == std::string_view::npos) return {State::kInvalid, end};
  if (rest.starts_with('\n')) return {State::kComplete, offset + 1, object};
  if (rest.starts_with(kByteOrderMark)) rest.remove_prefix(kByteOrderMark.size());
  return {rest.empty() || rest.starts_with('{') ? State::kComplete : State::kInvalid, offset, object};
}

}  // namespace

ObjectExtent scan_multiline_object(std::string_view text) {
  const size_t start = skip_characters(text, text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0, kBlanks);
  if (!text.substr(start).starts_with('{')) return {};
  TokenOrder order;
  for (size_t offset = start; offset < text.size(); offset = skip_characters(text, offset, " \t\r\n")) {
    const char token = text[offset];
    if (!order.accept_token(token)) return {State::kInvalid, offset};
    if (order.is_complete()) return scan_separator(text, start, offset + 1);
    if (token == '"') {
      offset = find_string_end(text, offset);
      if (text.substr(offset).starts_with('\n')) return {State::kInvalid, offset};
    }
    ++offset;
    while (is_literal_character(token) && offset < text.size() && is_literal_character(text[offset])) ++offset;
  }
  return {State::kUnfinished, text.size()};
}

}  // namespace wintrail
