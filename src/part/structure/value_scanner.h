// Finds the ends of JSON and logfmt values in a template, where a placeholder stands for digits or hex digits. Each
// function removes one value from the start of padded `text`, and returns false if there is none.
#pragma once

#include <string_view>

#include "part/granule/message_template.h"

namespace wintrail::columnar {

inline bool is_json_space(char byte) { return byte == ' ' || byte == '\n' || byte == '\r' || byte == '\t'; }

inline void skip_json_space(std::string_view& text) {
  while (!text.empty() && is_json_space(text[0])) text.remove_prefix(1);
}

inline bool consume_byte(std::string_view& text, char byte) {
  if (!text.starts_with(byte)) return false;
  text.remove_prefix(1);
  return true;
}

// Skips white space first.
inline bool consume_json_token(std::string_view& text, char byte) {
  skip_json_space(text);
  return consume_byte(text, byte);
}

// `text` starts after the backslash.
bool consume_json_escape(std::string_view& text);
// Any value, with at most `max_depth` levels of arrays and objects.
bool consume_json_value(std::string_view& text, size_t max_depth);

// Removes the bytes before the closing quote. Sets `has_escape` if they have one.
[[gnu::always_inline]] inline bool consume_string_content(std::string_view& text, bool& has_escape) {
  while (true) {
    const TextWindow window(text.begin());
    const uint64_t quotes = window.match_byte('"');
    const uint64_t backslashes = window.match_byte('\\');
    // Any other escape stops the scan, so none of these backslashes is itself escaped.
    const uint64_t common_escapes = backslashes & ((quotes | window.match_byte('n') | window.match_byte('t')) >> 1);
    const uint64_t stops =
        (quotes & ~(common_escapes << 1)) | (backslashes & ~common_escapes) | window.match_range(0, ' ' - 1);
    has_escape |= (backslashes & (stops ^ (stops - 1))) != 0;
    const size_t length = std::countr_zero(stops);
    if (length >= text.size()) return false;
    text.remove_prefix(length);
    if (stops == 0) continue;
    if (text[0] == '"') [[likely]] {
      return true;
    }
    if (!consume_byte(text, '\\') || !consume_json_escape(text)) return false;
  }
}

// Accepts only numbers of up to 30 bytes without a sign or an exponent, and otherwise leaves `text` as it is.
[[gnu::always_inline]] inline bool consume_simple_number(std::string_view& text) {
  const ShortTextWindow window(text.begin());
  const uint64_t digits = window.match_digits() | window.match_byte(kNumberPlaceholder);
  const uint64_t point = window.match_byte('.') & (digits + 1) & ~digits & (digits >> 1);
  const size_t length = std::countr_one(digits | point);
  if ((digits & 1) == 0 || length >= std::min(text.size(), ShortTextWindow::kSize - 1) || (text[length] | 0x20) == 'e')
    return false;
  text.remove_prefix(length);
  return true;
}

[[gnu::always_inline]] inline void consume_unquoted_logfmt_value(std::string_view& text) {
  for (size_t length = TextWindow::kSize; length == TextWindow::kSize; text.remove_prefix(length)) {
    const TextWindow window(text.begin());
    const uint64_t stops = window.match_byte('"') | window.match_byte('=') | window.match_range(0, ' ');
    length = std::min<size_t>(std::countr_zero(stops), text.size());
  }
}

}  // namespace wintrail::columnar
