// Finds the end of a JSON object that spans several lines.
#pragma once

#include <cstdint>
#include <string_view>

namespace wintrail {

struct ObjectExtent {
  enum class State : uint8_t { kComplete, kUnfinished, kInvalid };

  State state = State::kInvalid;
  // With kComplete: where the next line or object starts. Otherwise: where the scan has stopped.
  size_t size = 0;
  // With kComplete: the text from the opening brace to the closing one.
  std::string_view object;
};

// `text` starts at a line, or after another object. The object is complete if it has a line feed, and only a comma and
// the end of its line or another object follow it. Checks the order of the tokens, but not their spelling.
ObjectExtent scan_multiline_object(std::string_view text);

}  // namespace wintrail
