// Finds the ends of JSON and logfmt values in a template, where a placeholder stands for digits or hex digits. Each
// function removes one value from the start of padded `text`, and returns false if there is none.
#pragma once

#include <string_view>

#include "part/codec/simd.h"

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
    const uint64_t stops = window.match_byte('"') | window.match_byte('\\') | window.match_range(0, ' ' - 1);
    const size_t length = std::countr_zero(stops);
    if (length >= text.size()) return false;
    text.remove_prefix(length);
    if (stops == 0) continue;
    if (text[0] == '"') [[likely]] {
      return true;
    }
    has_escape = true;
    if (!consume_byte(text, '\\') || !consume_json_escape(text)) return false;
  }
}

[[gnu::always_inline]] inline void consume_unquoted_logfmt_value(std::string_view& text) {
  for (size_t length = TextWindow::kSize; length == TextWindow::kSize; text.remove_prefix(length)) {
    const TextWindow window(text.begin());
    const uint64_t stops = window.match_byte('"') | window.match_byte('=') | window.match_range(0, ' ');
    length = std::min<size_t>(std::countr_zero(stops), text.size());
  }
}

}  // namespace wintrail::columnar
