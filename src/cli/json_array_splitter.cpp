#include "cli/json_array_splitter.h"

#include <absl/strings/ascii.h>

#include <utility>

#include "common/utf8.h"

namespace wintrail {
namespace {

// Apart from whitespace. The quote tells JSON from a text line such as "[{main}] started".
constexpr std::string_view kArrayStart = "[{\"";
constexpr size_t kMaxHeldBytes = 4096;

}  // namespace

void JsonArraySplitter::rewrite_suffix(std::string& buffer, size_t offset, bool is_at_end) {
  if (state_ == State::kPassing) return;
  const std::string input = buffer.substr(offset);
  buffer.resize(offset);
  for (const char character : input) rewrite_character(character, buffer);
  if (is_at_end) buffer += std::exchange(held_text_, {});
}

void JsonArraySplitter::match_array_start(char character, std::string& output) {
  held_text_ += character;
  if (character == kArrayStart[matched_count_]) {
    if (++matched_count_ < kArrayStart.size()) return;
    held_text_.clear();
    matched_count_ = 0;
    output += kArrayStart.substr(1);
    depth_ = 1;
    state_ = State::kInString;
  } else if (held_text_.size() > kMaxHeldBytes ||
             !(absl::ascii_isspace(character) || kByteOrderMark.starts_with(held_text_))) {
    output += std::exchange(held_text_, {});
    state_ = State::kPassing;
  }
}

void JsonArraySplitter::rewrite_character(char character, std::string& output) {
  if (state_ == State::kBeforeArray) return match_array_start(character, output);
  if (state_ != State::kInArray) {
    output += character;
    // A string never spans lines, so the input was not JSON after all.
    if (character == '\n' || state_ == State::kPassing) {
      state_ = State::kPassing;
    } else if (state_ == State::kInEscape) {
      state_ = State::kInString;
    } else if (character == '\\' || character == '"') {
      state_ = character == '"' ? State::kInArray : State::kInEscape;
    }
  } else if (depth_ == 0 && (character == ',' || character == ']')) {
    output += '\n';
    if (character == ']') state_ = State::kBeforeArray;
  } else {
    output += character == '\n' || character == '\r' ? ' ' : character;
    if (character == '"') state_ = State::kInString;
    if (character == '{' || character == '[') ++depth_;
    if ((character == '}' || character == ']') && depth_ > 0) --depth_;
  }
}

}  // namespace wintrail
