// Splits a body into lines, and reads those that are JSON objects.
#pragma once

#include "ingest/field_list.h"
#include "ingest/row_sink.h"

namespace wintrail {

// Call this after `cursor` has read the record `line_number`.
void warn_about_lone_surrogate(JsonCursor& cursor, uint64_t line_number, RowSink& sink);

class LineReader {
 public:
  // `body` must be followed by a NUL and padding. Repaired lines are reported to `sink`, unless it is null.
  LineReader(std::string_view body, JsonCursor& cursor, RowSink* sink);

  // Moves to the next line that is not blank. Returns false at the end of the body.
  bool advance_line();
  // Valid UTF-8, without a terminator or byte-order mark. Valid until the next advance_line.
  std::string_view get_line() const { return line_; }
  uint64_t get_line_number() const { return line_number_; }
  std::string_view get_text() const { return {begin_, end_}; }
  // The unrepaired body from the current line's first character that is not whitespace.
  std::string_view get_remaining_text() const { return {line_start_ + (line_.size() - content_.size()), end_}; }
  bool has_read_invalid_utf8() const { return has_read_invalid_utf8_; }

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

  // Replaces `event` with the current line. Returns false, with `event` in any state, if it is not one JSON object
  // of at most FieldList::kMaxFieldCount fields.
  bool read_object(FieldList& event);
  // The same for `text` of the body, which may span lines and have invalid UTF-8.
  bool read_object_text(FieldList& event, std::string_view text);
  // Makes `object`, which starts in the current line, a part of it. The next line starts at `next`.
  void extend_line(std::string_view object, const char* next);
  // Reports why the last read_object failed.
  void warn_about_text_line() const;

 private:
  void start_chunk();
  void warn_about_invalid_utf8();
  bool read_indexed_object(FieldList& event, std::string_view text);

  JsonCursor& cursor_;
  RowSink* sink_;
  const char* begin_;
  const char* next_;
  const char* end_;
  char terminator_;
  const char* chunk_end_ = nullptr;
  bool is_chunk_valid_utf8_ = false;
  const char* line_start_ = nullptr;  // In the body, even if line_ is repaired.
  std::string_view line_;
  std::string_view content_;  // line_ from its first character that is not whitespace.
  uint64_t line_number_ = 0;
  uint64_t next_line_number_ = 1;
  std::string repaired_line_;
  std::string repaired_object_;
  bool has_read_invalid_utf8_ = false;
  bool has_too_many_fields_ = false;
};

}  // namespace wintrail
