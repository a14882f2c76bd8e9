#include "ingest/json_array_splitter.h"

#include <absl/strings/ascii.h>

#include <utility>

#include "common/result.h"
#include "common/utf8.h"

namespace wintrail {
namespace {

// Apart from whitespace. The quote tells JSON from a text line such as "[{main}] started".
constexpr std::string_view kArrayStart = "[{\"";
constexpr size_t kMaxHeldBytes = size_t{1} << 20;

}  // namespace

void JsonArraySplitter::rewrite_suffix(std::string& buffer, size_t offset, bool is_at_end) {
  if (state_ == State::kPassing) return;
  const std::string input = buffer.substr(offset);
  buffer.resize(offset);
  for (size_t index = 0; index < input.size(); ++index) {
    if (state_ == State::kPassing) return void(buffer.append(input, index));
    const char character = input[index];
    if (!is_confirmed_ || state_ == State::kBeforeArray) held_text_ += character;
    if (state_ == State::kBeforeArray) {
      match_array_start(character, buffer);
    } else if (rewrite_character(character)) {
      const bool continues_on_later_line = spans_lines_ && held_lines_.ends_with('\n');
      if (is_confirmed_ || continues_on_later_line || held_text_.size() > kMaxHeldBytes) confirm_array(buffer);
    } else if (is_confirmed_) {
      throw_failure(ErrorCode::kBadRequest, "the JSON array has a syntax error on line {}", line_number_);
    } else {
      pass_held_text(buffer);
    }
    line_number_ += character == '\n' ? 1 : 0;
  }
  if (!is_at_end || state_ == State::kPassing) return;
  if (state_ == State::kInMalformedElement && !is_confirmed_) return pass_held_text(buffer);
  if (state_ != State::kBeforeArray) {
    throw_failure(ErrorCode::kBadRequest, "the JSON array is truncated on line {}", line_number_);
  }
  flush_closed_array(buffer);
  pass_held_text(buffer);
}

void JsonArraySplitter::flush_closed_array(std::string& buffer) {
  if (state_ == State::kBeforeArray && matched_count_ == 0 && !held_lines_.empty()) confirm_array(buffer);
}

void JsonArraySplitter::confirm_array(std::string& output) {
  is_confirmed_ = true;
  output += held_lines_;
  held_lines_.clear();
  held_text_.clear();
}

void JsonArraySplitter::pass_held_text(std::string& output) {
  output += std::exchange(held_text_, {});
  state_ = State::kPassing;
}

void JsonArraySplitter::match_array_start(char character, std::string& output) {
  if (character == kArrayStart[matched_count_]) {
    if (++matched_count_ < kArrayStart.size()) return;
    matched_count_ = 0;
    held_lines_ += kArrayStart.substr(1);
    depth_ = 1;
    is_after_value_ = true;
    state_ = State::kInString;
  } else if (!absl::ascii_isspace(character) && !kByteOrderMark.starts_with(held_text_)) {
    pass_held_text(output);
  } else if (held_text_.size() > kMaxHeldBytes) {
    flush_closed_array(output);
    if (!held_text_.empty()) pass_held_text(output);
  }
}

// The quotes of such an element are unreliable, so only its brackets tell where it ends.
bool JsonArraySplitter::copy_malformed_character(char character) {
  held_lines_ += character == '\n' || character == '\r' ? ' ' : character;
  if (character == '{' || character == '[') ++depth_;
  if (character == '}' || character == ']') --depth_;
  state_ = depth_ == 0 ? State::kInArray : State::kInMalformedElement;
  is_after_value_ = true;
  return character != '\n' || is_confirmed_;
}

bool JsonArraySplitter::rewrite_character(char character) {
  if (state_ == State::kInMalformedElement) return copy_malformed_character(character);
  if (state_ == State::kInString || state_ == State::kInEscape) {
    held_lines_ += character;
    if (state_ == State::kInEscape) {
      state_ = State::kInString;
    } else if (character == '\\' || character == '"') {
      state_ = character == '"' ? State::kInArray : State::kInEscape;
    }
    return character != '\n';
  }
  const bool follows_literal = std::exchange(state_, State::kInArray) == State::kInLiteral;
  if (depth_ == 0 && (character == ',' || character == ']')) {
    held_lines_ += '\n';
    is_after_value_ = false;
    if (character == ']') state_ = State::kBeforeArray;
    return true;
  }
  const bool is_separator = absl::ascii_isspace(character) || character == ',' || character == ':';
  const bool starts_value = !is_separator && character != '}' && character != ']' &&
                            (!follows_literal || character == '"' || character == '{' || character == '[');
  if (starts_value && is_after_value_) return depth_ > 0 && copy_malformed_character(character);
  spans_lines_ |= character == '\n';
  held_lines_ += character == '\n' || character == '\r' ? ' ' : character;
  if (absl::ascii_isspace(character)) return true;
  is_after_value_ = false;
  if (is_separator) return true;
  if (character == '{' || character == '[') return ++depth_, true;
  is_after_value_ = true;
  if (character == '}' || character == ']') return depth_-- > 0;
  state_ = character == '"' ? State::kInString : State::kInLiteral;
  return true;
}

}  // namespace wintrail
