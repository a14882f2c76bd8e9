#include "ingest/json_array_splitter.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <utility>

#include "common/result.h"
#include "common/utf8.h"

namespace wintrail {
namespace {

constexpr size_t kMaxHeldBytes = size_t{1} << 20;
constexpr size_t kMaxTrailingBytes = 4096;
// A longer line exceeds the limit of a request.
constexpr size_t kMaxHeldLineBytes = size_t{64} << 20;

bool ends_like_array(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
  if (!text.ends_with(']')) return false;
  text.remove_suffix(1);
  return text.substr(0, text.find_last_not_of(" \t\r\n,") + 1).ends_with('}');
}

// `text` follows other pages, and ends the input.
void refuse_truncated_page(const std::string& text, bool has_failed) {
  if (has_failed || RE2::FullMatch(text, R"((?:\s|\[\s*\])*\[\s*(?:\{\s*)?)")) {
    throw_failure(ErrorCode::kBadRequest, "the JSON array on the last line is truncated");
  }
}

// `text` is longer than kMaxHeldBytes.
bool has_late_element(const std::string& text) {
  return RE2::PartialMatch(text.substr(kMaxHeldBytes / 2), R"(\}\s*,\s*\{\s*")");
}

}  // namespace

void JsonArraySplitter::rewrite_suffix(std::string& buffer, size_t offset, bool is_at_end) {
  if (is_passing_input()) return;
  const std::string input = buffer.substr(offset);
  buffer.resize(offset);
  const std::string_view rest = rewrite_arrays(input, is_at_end, buffer);
  if (!is_confirmed_) {
    buffer += rest;
  } else if (state_ == State::kPassing) {
    rewrite_lines(rest, is_at_end, buffer);
  }
}

// More pages may follow another line, such as `null`. So may text, so only a whole line of objects is taken for one.
void JsonArraySplitter::rewrite_lines(std::string_view input, bool is_at_end, std::string& output) {
  const auto release_line = [&] {
    JsonArraySplitter splitter;
    splitter.keeps_trailing_whitespace_ = false;
    std::string lines;
    const auto rest = capture_failure([&] { return splitter.rewrite_arrays(held_text_, /*is_at_end=*/true, lines); });
    if (!held_text_.ends_with('\n')) refuse_truncated_page(held_text_, /*has_failed=*/!rest);
    const bool is_page = rest && rest->empty() && splitter.is_confirmed_ && splitter.are_elements_regular_;
    output += is_page ? lines : held_text_;
    held_text_.clear();
  };
  while (!input.empty()) {
    const std::string_view part = input.substr(0, std::min(input.find('\n'), input.size()) + 1);
    input.remove_prefix(part.size());
    (!held_text_.empty() || (is_at_line_start_ && part.starts_with('[')) ? held_text_ : output) += part;
    is_at_line_start_ = part.ends_with('\n');
    if (held_text_.size() > kMaxHeldLineBytes) output += std::exchange(held_text_, {});
    if (is_at_line_start_ && !held_text_.empty()) release_line();
  }
  if (is_at_end) release_line();
}

std::string_view JsonArraySplitter::rewrite_arrays(std::string_view input, bool is_at_end, std::string& buffer) {
  for (size_t index = 0; index < input.size(); ++index) {
    if (state_ == State::kPassing) return input.substr(index);
    const char character = input[index];
    if (!is_array_confirmed() || state_ == State::kBeforeArray) held_text_ += character;
    if (state_ == State::kBeforeArray) {
      match_array_start(character, buffer);
    } else if (state_ == State::kInNullPage) {
      continue_null_page(buffer);
    } else if (state_ == State::kAfterFault) {
      continue_after_fault(buffer);
    } else {
      continue_array(character, buffer);
    }
    line_number_ += character == '\n' ? 1 : 0;
  }
  if (is_at_end && state_ != State::kPassing) finish_input(buffer);
  return {};
}

void JsonArraySplitter::continue_array(char character, std::string& output) {
  if (!is_malformed_) fault_line_number_ = line_number_;
  if (!has_object_ && !absl::ascii_isspace(character)) {
    // Only objects and null may precede the first event, unlike in a line such as ["tag",1,{"a":1}].
    if (depth_ == 0 && std::string_view("{null,").find(character) == std::string_view::npos)
      return pass_held_text(output);
    has_object_ = is_after_opening_brace_ && character == '"';
    is_after_opening_brace_ = character == '{' && depth_ == 0 && !is_after_value_ && state_ == State::kInArray;
  }
  const bool can_continue = rewrite_character(character);
  if (!has_object_) {
    if (is_after_opening_brace_ && character != '{') held_lines_.pop_back();  // Whitespace before the first key.
    const bool is_text_line =
        has_bare_text_ || (character == '\n' && !starts_on_own_line_ && outer_bracket_ == 0 && is_after_value_);
    if (!can_continue || is_text_line || state_ == State::kBeforeArray || held_text_.size() > kMaxHeldBytes) {
      pass_held_text(output);
    }
  } else if (is_malformed_ && !is_confirmed_ && held_text_.size() > kMaxHeldBytes && !has_late_element(held_text_)) {
    pass_held_text(output);  // The lines after a shortened array were taken for its last element.
  } else if (can_continue) {
    held_array_size_ = held_text_.size();
    const bool continues_on_later_line = spans_lines_ && !has_bare_text_ && held_lines_.ends_with('\n');
    if (is_confirmed_ || continues_on_later_line || held_text_.size() > kMaxHeldBytes) {
      confirm_array(output);
    }
  } else if (is_confirmed_) {
    throw_syntax_error();
  } else {
    state_ = State::kAfterFault;
    continue_after_fault(output);
  }
}

void JsonArraySplitter::continue_after_fault(std::string& output) {
  if (held_text_.size() <= kMaxHeldBytes) return;
  if (has_late_element(held_text_)) throw_syntax_error();
  pass_held_text(output);
}

// Go encodes an empty page as null.
void JsonArraySplitter::continue_null_page(std::string& output, bool is_at_end) {
  const std::string line = held_text_.substr(held_text_.rfind("\nn") + 1);
  if (line == "null\n" || line == "null\r" || (line == "null" && is_at_end)) {
    confirm_array(output);
    held_text_ = line;
  }
  if (is_at_end || !std::string_view("null").starts_with(line)) pass_held_text(output);
}

void JsonArraySplitter::finish_input(std::string& output) {
  if (state_ == State::kInNullPage) return continue_null_page(output, /*is_at_end=*/true);
  if (state_ != State::kBeforeArray && has_object_) {
    const bool has_fault = is_malformed_ || state_ == State::kAfterFault;
    if (has_fault && (is_confirmed_ || ends_like_array(held_text_))) throw_syntax_error();
    if (!has_fault && (is_confirmed_ || !has_bare_text_)) {
      output += held_lines_;
      throw_failure(ErrorCode::kBadRequest, "the JSON array is truncated on line {}", line_number_);
    }
  }
  if (is_confirmed_ || (held_array_size_ > 0 && state_ != State::kAfterFault))
    refuse_truncated_page(held_text_.substr(is_confirmed_ ? 0 : held_array_size_), /*has_failed=*/false);
  flush_closed_array(output);
  // Only empty arrays and whitespace can be left then.
  const bool is_between_arrays = state_ == State::kBeforeArray && !is_opened_;
  if (is_between_arrays && (is_confirmed_ || held_text_.find(']') != std::string::npos)) confirm_array(output);
  if (is_between_arrays && trailing_whitespace_)
    output.append(*trailing_whitespace_, 0, trailing_whitespace_->rfind('\n') + 1);
  pass_held_text(output);
}

void JsonArraySplitter::throw_syntax_error() const {
  throw_failure(ErrorCode::kBadRequest,
                "the JSON array has a syntax error on line {}: an element has unbalanced quotes or brackets, a line "
                "break in a string, or no comma after it",
                fault_line_number_);
}

void JsonArraySplitter::flush_closed_array(std::string& buffer) {
  if (state_ != State::kBeforeArray || is_opened_ || held_lines_.empty()) return;
  // What follows the array is written alike whenever it is flushed.
  std::string indentation = held_text_.substr(std::max(held_array_size_, held_text_.rfind('\n') + 1));
  confirm_array(buffer);
  held_text_ = std::move(indentation);
}

void JsonArraySplitter::confirm_array(std::string& output) {
  is_confirmed_ = true;
  output += held_lines_;
  held_lines_.clear();
  held_text_.clear();
}

void JsonArraySplitter::pass_held_text(std::string& output) {
  is_at_line_start_ = held_text_.ends_with('\n');
  output += std::exchange(held_text_, {});
  state_ = State::kPassing;
}

void JsonArraySplitter::track_trailing_whitespace(char character) {
  if (!trailing_whitespace_) return;
  trailing_whitespace_->push_back(character);
  if (!absl::ascii_isspace(character) || trailing_whitespace_->size() > kMaxTrailingBytes) trailing_whitespace_.reset();
}

void JsonArraySplitter::match_array_start(char character, std::string& output) {
  track_trailing_whitespace(character);
  starts_on_own_line_ |= character == '\n' && is_opened_;
  // One line with an array may start a text. A second line of JSON shows that it is a page.
  if (are_elements_regular_ && !is_opened_ && !held_lines_.empty()) {
    if (held_text_.ends_with("\nn")) return void(state_ = State::kInNullPage);
    has_page_line_ |= character == '\n';
    if (held_text_.ends_with("\n{") || (character == '\n' && has_second_page_)) flush_closed_array(output);
  }
  if (is_opened_ && character == ']') {
    is_opened_ = false;  // An empty array decides nothing.
  } else if (is_opened_ && !absl::ascii_isspace(character)) {
    is_opened_ = has_object_ = is_after_opening_brace_ = has_bare_text_ = false;
    state_ = State::kInArray;
    continue_array(character, output);
  } else if (character == '[') {
    is_opened_ = true;
    has_second_page_ = has_page_line_;
  } else if (!absl::ascii_isspace(character) && !kByteOrderMark.starts_with(held_text_)) {
    pass_held_text(output);
  } else if (character == '\n' && is_confirmed_ && !is_opened_) {
    held_text_.clear();
  } else if (held_text_.size() > kMaxHeldBytes) {
    flush_closed_array(output);
    if (held_text_.size() > kMaxHeldBytes) pass_held_text(output);
  }
}

void JsonArraySplitter::end_element(char separator) {
  held_lines_ += '\n';
  are_elements_regular_ &= outer_bracket_ == '{' && !is_malformed_;
  has_bare_text_ &= outer_bracket_ == 0;
  is_after_value_ = is_malformed_ = false;
  outer_bracket_ = 0;
  depth_ = outer_depth_ = string_outer_depth_ = 0;
  if (separator == ']' && keeps_trailing_whitespace_) trailing_whitespace_.emplace();
  state_ = separator == ']' ? State::kBeforeArray : State::kInArray;
}

int64_t JsonArraySplitter::get_outer_depth_change(char character) const {
  if (outer_bracket_ == 0) return 0;
  return character == outer_bracket_ ? 1 : character == (outer_bracket_ == '{' ? '}' : ']') ? -1 : 0;
}

// Either the quotes or the brackets of such an element may be unbalanced. It therefore ends at a separator that follows
// its last bracket by either count: of all brackets outside strings, or of its outer kind regardless of strings.
bool JsonArraySplitter::copy_malformed_character(char character) {
  if (may_end_element_ && (character == ',' || character == ']')) return end_element(character), true;
  held_lines_ += character == '\n' || character == '\r' ? ' ' : character;
  const bool is_in_string = state_ == State::kInString;
  if (state_ == State::kInEscape) {
    state_ = State::kInString;
  } else if (character == '"' || (is_in_string && character == '\\')) {
    state_ = !is_in_string ? State::kInString : character == '"' ? State::kInArray : State::kInEscape;
  } else if (!is_in_string) {
    if (character == '{' || character == '[') ++depth_;
    if (character == '}' || character == ']') --depth_;
  }
  outer_depth_ += get_outer_depth_change(character);
  if (character == '\n') return is_confirmed_ || (!has_bare_text_ && (spans_lines_ || starts_on_own_line_));
  if (absl::ascii_isspace(character)) return true;
  const bool is_closed = state_ == State::kInArray && depth_ <= 0;
  may_end_element_ =
      outer_bracket_ == 0 ? is_closed : get_outer_depth_change(character) < 0 && (is_closed || outer_depth_ <= 0);
  return true;
}

bool JsonArraySplitter::rewrite_character(char character) {
  if (is_malformed_) return copy_malformed_character(character);
  if (state_ == State::kInString || state_ == State::kInEscape) {
    held_lines_ += character;
    string_outer_depth_ += get_outer_depth_change(character);
    if (state_ == State::kInEscape) {
      state_ = State::kInString;
    } else if (character == '\\' || character == '"') {
      state_ = character == '"' ? State::kInArray : State::kInEscape;
    }
    return character != '\n';
  }
  const bool follows_literal = std::exchange(state_, State::kInArray) == State::kInLiteral;
  if (depth_ == 0 && (character == ',' || character == ']')) return end_element(character), true;
  const bool is_separator = absl::ascii_isspace(character) || character == ',' || character == ':';
  const bool starts_value = !is_separator && character != '}' && character != ']' &&
                            (!follows_literal || character == '"' || character == '{' || character == '[');
  if (starts_value && is_after_value_) {
    // Text after a closed object, as in `[{"a":1} is wrong]`, is not part of an element.
    if (depth_ == 0 && outer_bracket_ != 0) return false;
    is_malformed_ = true;
    has_bare_text_ = outer_bracket_ == 0;
    may_end_element_ = false;
    outer_depth_ += string_outer_depth_;
    return copy_malformed_character(character);
  }
  spans_lines_ |= character == '\n';
  held_lines_ += character == '\n' || character == '\r' ? ' ' : character;
  if (absl::ascii_isspace(character)) return true;
  is_after_value_ = false;
  if (is_separator) return true;
  if (depth_ == 0 && (character == '{' || character == '[')) outer_bracket_ = character;
  outer_depth_ += get_outer_depth_change(character);
  string_outer_depth_ = 0;
  if (character == '{' || character == '[') return ++depth_, true;
  is_after_value_ = true;
  if (character == '}' || character == ']') return depth_-- > 0;
  state_ = character == '"' ? State::kInString : State::kInLiteral;
  return true;
}

}  // namespace wintrail
