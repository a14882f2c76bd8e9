// Divides NDJSON, JSON arrays and text into records, for a node and for `insert`. The records depend only on the
// input's bytes and the declared format: a record is held until the bytes that decide it have arrived, however the
// input is divided into chunks. A copy continues independently.
#pragma once

#include "ingest/json_array_splitter.h"
#include "ingest/line_reader.h"

namespace wintrail {

enum class InputFormat : uint8_t {
  kAuto,  // Detects arrays of objects, and objects that span lines.
  kText,  // Each line is a record.
  kJson,  // Like kAuto, but an array at the start is never taken for a line of text, so its elements are not held.
};

enum class RecordType : uint8_t { kEvent, kText, kNone };

// The records that only the end of an input decides, one on each line.
struct FinalRecords {
  std::string lines;
  // Without a last line or an indented object that the input has ended within.
  size_t complete_size = 0;
  bool has_added_newline = false;
  // The input is a broken array. `lines` then has elements before the fault.
  std::optional<Error> error;
};

class RecordFramer {
 public:
  static constexpr size_t kMaxRecordBytes = size_t{64} << 20;

  // `max_line_bytes` limits a line of a stream. A record of several lines is limited by kMaxRecordBytes.
  explicit RecordFramer(InputFormat format, size_t max_line_bytes = kMaxRecordBytes);

  // For a stream.

  // Appends one line to `lines` for each record that `bytes` decide. Other lines are copied, and blank ones follow an
  // object that spanned lines, so line numbers change only with arrays. Empty `bytes` tell of a pause, which may hasten
  // a decision. Throws Failure(kBadRequest) after the records before a fault.
  void append_input(std::string_view bytes, std::string& lines);
  // The records that would follow if the input ended here. If it ends with an array, it can no longer be text.
  FinalRecords frame_final_records();
  // True if a complete line waits for the input that decides its record.
  bool has_undecided_line() const {
    return held_lines_.find('{') != std::string::npos || array_splitter_.has_held_line();
  }

  // For a whole request body.

  // Returns the padded lines to read, with one for each element if `body` is an array. Throws Failure(kBadRequest).
  std::string_view split_body(std::string_view body);
  // Moves `reader` to the next record, and fills `event` if it is one. The caller may skip events between calls.
  RecordType read_record(LineReader& reader, FieldList& event, bool is_at_end = true) {
    const uint64_t start_offset = get_offset(reader, reader.get_next_line_address());
    if (!reader.advance_line()) return RecordType::kNone;
    if (reader.read_object(event)) return RecordType::kEvent;
    if (format_ == InputFormat::kText) return RecordType::kText;
    return read_other_record(reader, event, start_offset, is_at_end);
  }
  // True if the text line of `reader` starts an indented object. For a framer of InputFormat::kText.
  bool starts_indented_object(LineReader& reader, FieldList& event) {
    return reader.get_line() == "{" && match_indented_object(reader, event, /*is_at_end=*/true).match == Match::kObject;
  }
  // True once an array has been split, or an object has had an irregular layout or invalid UTF-8.
  bool has_repaired() const { return has_repaired_; }

 private:
  enum class Match : uint8_t { kObject, kNoObject, kUndecided };

  struct ObjectMatch {
    Match match = Match::kNoObject;
    std::string_view object;
    const char* next = nullptr;  // Where the next record starts.
  };

  static constexpr uint64_t kUnknownOffset = UINT64_MAX;

  uint64_t get_offset(const LineReader& reader, const char* address) const {
    return held_offset_ + (address - reader.get_text().data());
  }
  RecordType read_other_record(LineReader& reader, FieldList& event, uint64_t start_offset, bool is_at_end);
  ObjectMatch match_indented_object(LineReader& reader, FieldList& event, bool is_at_end);
  ObjectMatch match_irregular_object(LineReader& reader, FieldList& event, bool is_at_end);
  void hold_lines(std::string_view bytes);
  // Returns the size of `lines` before the last record.
  size_t release_records(bool is_at_end, std::string& lines);

  InputFormat format_;
  size_t max_line_bytes_;
  JsonArraySplitter array_splitter_;
  // After array_splitter_: the complete lines from the first undecided record on, and the incomplete last line.
  std::string held_lines_;
  std::string partial_line_;
  // Of held_lines_. This and the other offsets count the bytes after array_splitter_.
  uint64_t held_offset_ = 0;
  bool starts_within_line_ = false;
  uint64_t held_line_number_ = 1;
  // A large undecided record is scanned again only at this size of held_lines_, so that the time is linear.
  size_t next_scan_size_ = 0;
  // Where the last record that is text has ended.
  uint64_t text_end_ = kUnknownOffset;
  // How far a failed search for an object of each kind has read. The objects that start before it are not searched,
  // so that the time is linear.
  uint64_t indented_search_end_ = 0;
  uint64_t irregular_search_end_ = 0;
  std::string_view last_object_;  // In the reader's text. Set by read_record if the record spans lines.
  bool has_repaired_ = false;
};

}  // namespace wintrail
