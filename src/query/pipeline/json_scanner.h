// Reads the members of a JSON object, or the elements of an array, one by one. It is as lenient as Loki's parser, which
// no JSON library is: what precedes a truncation or a syntax error counts, numbers are not validated, and text after
// the closing bracket is ignored.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace wintrail {

struct JsonValue {
  enum class Type : uint8_t { kString, kNumberOrBoolean, kNull, kObject, kArray };

  Type type = Type::kNull;
  bool has_escape = false;
  std::string_view text;  // A string is without its quotes, and still escaped.
};

class JsonScanner {
 public:
  // Anything but an object is an error, or anything but an array if `is_array`.
  explicit JsonScanner(std::string_view text, bool is_array = false);

  // Returns false after the last member, or on an error.
  bool scan_member();
  // After an error in an object, lets scan_member continue at the next string of this object that a colon follows.
  // Returns false if there is none.
  bool skip_to_next_key();
  const JsonValue& get_key() const { return key_; }
  const JsonValue& get_value() const { return value_; }
  // Returns Loki's __error_details__, or the empty text.
  std::string_view get_error() const { return error_; }
  // True if the error is in the value of get_key(). A truncated object or array then extends to the end of the text.
  bool is_value_invalid() const { return is_value_invalid_; }

 private:
  // Returns the next byte that is not white space, or 0 at the end.
  char skip_spaces();
  bool scan_string(JsonValue& value);
  bool scan_block(char opening, char closing);
  bool scan_value();
  bool set_error(std::string_view error);

  const char* position_;
  const char* end_;
  char closing_bracket_;
  bool is_at_first_member_ = true;
  bool is_at_key_ = false;
  bool is_value_invalid_ = false;
  JsonValue key_;
  JsonValue value_;
  std::string_view error_;
};

// Returns the closing quote of the string whose content starts at `position`, or `end`.
const char* find_closing_quote(const char* position, const char* end, bool& has_escape);

// Moves a \u escape, or a surrogate pair of them, from the front of `text` to `output`. Returns false if there is none,
// or after appending U+FFFD for a lone surrogate.
bool unescape_code_point(std::string_view& text, std::string& output);

// Replaces `output` with the unescaped `content` of a JSON string. Returns false for an invalid escape.
bool unescape_json_string(std::string_view content, std::string& output);

}  // namespace wintrail
