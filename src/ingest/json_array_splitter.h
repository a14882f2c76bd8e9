// Rewrites a JSON array of objects as one line for each element, so that it can be read and cut like NDJSON. Any other
// input passes unchanged, including text whose first line only starts like an array.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace wintrail {

class JsonArraySplitter {
 public:
  // Rewrites the bytes of `buffer` from `offset` on, which continue the input. Until `is_at_end`, it holds back what
  // may still be text. Throws Failure(kBadRequest) for a truncated array, and for a syntax error that hides the end of
  // an element, unless the input is text. The complete lines of `buffer` are then elements before the fault.
  void rewrite_suffix(std::string& buffer, size_t offset, bool is_at_end);
  // Declares that an array at the start of the input is no line of text.
  void expect_array() { is_confirmed_ = true; }
  // If the input so far ends with an array, takes it for one, and appends its elements.
  void flush_closed_array(std::string& buffer);
  bool has_split_array() const { return is_confirmed_; }
  // True once rewrite_suffix changes nothing.
  bool is_passing_input() const { return state_ == State::kPassing && !is_confirmed_; }
  bool has_held_line() const {
    return state_ != State::kPassing && has_object_ && !is_confirmed_ &&
           (held_lines_.find('\n') != std::string::npos || held_text_.find('\n') != std::string::npos);
  }

 private:
  // kAfterFault follows a syntax error. The rest of the input tells whether it is text or a broken array.
  enum class State : uint8_t {
    kBeforeArray,
    kInArray,
    kInLiteral,
    kInString,
    kInEscape,
    kInNullPage,
    kAfterFault,
    kPassing
  };

  bool is_array_confirmed() const { return is_confirmed_ && has_object_; }
  // Returns the rest of `input` from where the state is kPassing.
  std::string_view rewrite_arrays(std::string_view input, bool is_at_end, std::string& buffer);
  void rewrite_lines(std::string_view input, bool is_at_end, std::string& output);
  void continue_array(char character, std::string& output);
  void continue_after_fault(std::string& output);
  void continue_null_page(std::string& output, bool is_at_end = false);
  void finish_input(std::string& output);
  [[noreturn]] void throw_syntax_error() const;
  void match_array_start(char character, std::string& output);
  // Both return false if the array cannot continue with `character`. A malformed element becomes a line of its own.
  bool rewrite_character(char character);
  bool copy_malformed_character(char character);
  void track_trailing_whitespace(char character);
  void end_element(char separator);
  int64_t get_outer_depth_change(char character) const;
  void confirm_array(std::string& output);
  void pass_held_text(std::string& output);

  State state_ = State::kBeforeArray;
  // The input that has produced no output yet, and its rewritten form.
  std::string held_text_;
  std::string held_lines_;
  // Set while only whitespace has followed an array of events. At the end of the input it is output, because the batch
  // keys of `insert` cover it.
  std::optional<std::string> trailing_whitespace_;
  bool keeps_trailing_whitespace_ = true;
  // The size of held_text_ after the last character of an array of events.
  size_t held_array_size_ = 0;
  // The input is taken for JSON, so it can no longer pass as text from within an array.
  bool is_confirmed_ = false;
  // In kBeforeArray: the opening bracket has been read.
  bool is_opened_ = false;
  // An element of the current array starts with a brace and a quote, unlike a text line such as "[{main}] started".
  bool has_object_ = false;
  bool is_after_opening_brace_ = false;
  // Open brackets within the current element.
  int64_t depth_ = 0;
  // The bracket that opened the current element, or 0. The depth counts only brackets of that kind, and those of the
  // latest string are counted apart.
  char outer_bracket_ = 0;
  int64_t outer_depth_ = 0;
  int64_t string_outer_depth_ = 0;
  bool is_malformed_ = false;
  // In a malformed element: a comma or a closing bracket would now end it.
  bool may_end_element_ = false;
  // Words have followed the last bracketed element, so that the input may be text.
  bool has_bare_text_ = false;
  // Every finished element is a well-formed object, unlike in a shortened array such as [{"a":1},...].
  bool are_elements_regular_ = true;
  // A line has ended after a closed array, and another array has started since.
  bool has_page_line_ = false;
  bool has_second_page_ = false;
  bool is_at_line_start_ = false;  // In kPassing.
  bool is_after_value_ = false;
  bool starts_on_own_line_ = false;
  bool spans_lines_ = false;
  uint64_t line_number_ = 1;
  // Of the last character that was read outside a malformed element.
  uint64_t fault_line_number_ = 1;
};

}  // namespace wintrail
