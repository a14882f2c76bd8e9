// Rewrites a JSON array of objects as one line for each object, so that it can be cut into batches like NDJSON. Any
// other input passes unchanged.
#pragma once

#include <cstdint>
#include <string>

namespace wintrail {

class JsonArraySplitter {
 public:
  // Rewrites the bytes of `buffer` from `offset` on, which continue the input. Until `is_at_end`, it may hold back the
  // first few bytes of a possible array.
  void rewrite_suffix(std::string& buffer, size_t offset, bool is_at_end);

 private:
  enum class State : uint8_t { kBeforeArray, kInArray, kInString, kInEscape, kPassing };

  void match_array_start(char character, std::string& output);
  void rewrite_character(char character, std::string& output);

  State state_ = State::kBeforeArray;
  // In kBeforeArray: the input so far, and how many characters of an array's start it has matched.
  std::string held_text_;
  size_t matched_count_ = 0;
  // Open brackets within the current element.
  uint64_t depth_ = 0;
};

}  // namespace wintrail
