// Splits a body into lines, and reads those that are JSON objects.
#pragma once

#include "ingest/field_list.h"
#include "ingest/row_sink.h"

namespace wintrail {

class LineReader {
 public:
  // `body` must be followed by a NUL and padding. Repaired lines are reported to `sink`.
  LineReader(std::string_view body, JsonCursor& cursor, RowSink& sink);

  // Moves to the next line that is not blank. Returns false at the end of the body.
  bool advance_line();
  // Valid UTF-8, without a terminator or byte-order mark. Valid until the next advance_line.
  std::string_view get_line() const { return line_; }
  uint64_t get_line_number() const { return line_number_; }

  // Returns some whole lines after the current one, without the last terminator. They are valid UTF-8, or else the
  // result is empty.
  std::string_view peek_lines();
  const char* get_next_line_address() const { return next_; }
  // Moves past the next line, which must be one of those, and returns true, if it ends at `end`.
  bool skip_line(const char* end) {
    if (*end != terminator_ && end != end_) [[unlikely]] {
      if (end[0] != '\r' || end[1] != terminator_) return false;
      ++end;
    }
    next_ = end == end_ ? end_ : end + 1;
    ++next_line_number_;
    return true;
  }

  // Replaces `event` with the current line. Returns false, with `event` in any state, if it is not one JSON object.
  bool read_object(FieldList& event);
  // The same for an indented object whose braces are on lines of their own. On success it is the current line.
  bool read_multiline_object(FieldList& event);
  // The same without moving. Returns the text of the object, which is empty if there is none.
  std::string_view peek_multiline_object(FieldList& event, bool may_repair);
  // Like read_multiline_object, for every other layout of scan_multiline_object. An indented opening brace after a line
  // of text is a part of that text.
  bool read_irregular_object(FieldList& event);
  // Call this if the current line is text, or before the first line if text precedes the body.
  void mark_text_line() { text_end_ = next_; }
  // True once an object has been read that has an irregular layout or invalid UTF-8.
  bool has_repaired_object() const { return has_repaired_object_; }
  // Reports why the last read_object failed.
  void warn_about_text_line() const;

 private:
  void start_chunk();
  void use_repaired_line();
  void warn_about_invalid_utf8() const;
  bool follows_text_line() const;
  bool read_indexed_object(FieldList& event, std::string_view text);

  JsonCursor& cursor_;
  RowSink& sink_;
  const char* next_;
  const char* end_;
  char terminator_;
  const char* chunk_end_ = nullptr;
  bool is_chunk_valid_utf8_ = false;
  // Multi-line objects that start before this address are not tried, except the last, so that the time is linear.
  const char* multiline_search_end_;
  const char* last_searched_brace_ = nullptr;
  // The same for read_irregular_object.
  const char* irregular_search_end_;
  const char* text_end_ = nullptr;
  const char* line_start_ = nullptr;  // In the body, even if line_ is repaired.
  std::string_view line_;
  std::string_view content_;  // line_ from its first character that is not whitespace.
  uint64_t line_number_ = 0;
  uint64_t next_line_number_ = 1;
  std::string repaired_line_;
  std::string repaired_object_;
  bool has_repaired_object_ = false;
};

}  // namespace wintrail
