// Writes JSON strings without building a document.
#pragma once

#include <string>
#include <string_view>

namespace wintrail {

// Appends `text` with quotes, backslashes and control characters escaped. Other bytes are copied, so the result is
// valid JSON only if `text` is valid UTF-8.
void append_json_escaped(std::string& output, std::string_view text);

// The same, in quotes.
inline void append_json_string(std::string& output, std::string_view text) {
  output.push_back('"');
  append_json_escaped(output, text);
  output.push_back('"');
}

}  // namespace wintrail
