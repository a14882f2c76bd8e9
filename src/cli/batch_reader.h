// Cuts an input into batches that have one record on each line. Blocking, and for one thread at a time.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "cli/input_stream.h"
#include "cli/resume_key.h"
#include "common/checksum.h"
#include "ingest/record_framer.h"

namespace wintrail {

// See ResumePoint::final_record_ends.
struct FinalRecordsStart {
  uint64_t input_size = 0;
  uint64_t record_offset = 0;
};

struct LineBatch {
  std::string body;
  uint64_t first_line_number = 1;
  uint64_t line_count = 0;
  // See ResumePoint. The checksum covers all records before the end.
  uint64_t end_offset = 0;
  uint32_t checksum = 0;
  std::optional<FinalRecordsStart> final_records;  // Set once the input has ended.
  // Under BatchOptions::is_cut_by_size, a stop has cut this batch, so a repeated run would store its lines again.
  bool is_cut_by_stop = false;
  bool is_repeated = false;  // BatchOptions::resume_point has cut it.
};

struct BatchOptions {
  // A batch is at most this long, unless it is a single line.
  size_t max_bytes = size_t{8} << 20;
  size_t max_line_count = SIZE_MAX;
  InputFormat format = InputFormat::kAuto;
  // Every run must cut an input alike, so neither a pause nor a fault ends a batch.
  bool is_cut_by_size = false;
  // Needs is_cut_by_size, unless it is empty.
  ResumePoint resume_point;
  // Precedes the records in the checksums.
  std::string checksum_context;
};

class BatchReader {
 public:
  BatchReader(const std::string& path, BatchOptions options);

  // Returns std::nullopt at the end. From a pipe, it returns after about `timeout` with the records so far, or with an
  // empty batch. Throws Failure, after it has returned the records before the fault.
  std::optional<LineBatch> read_batch(Duration timeout);
  // Makes read_batch, also one that is waiting on another thread, return the lines that reach the pipe within
  // `timeout`, then end. It fails instead of returning an incomplete line.
  void stop_reading(Duration timeout = {}) { stop_time_ = std::chrono::steady_clock::now() + timeout; }
  const InputStream& get_input() const { return input_; }
  bool has_unsent_records() const { return !records_.empty(); }
  bool has_undecided_line() const { return framer_.has_undecided_line(); }
  // The lines that earlier runs have stored or saved.
  uint64_t get_skipped_line_count() const { return skipped_line_count_; }

 private:
  bool is_stop_requested() const { return stop_time_.load() != kNoDeadline; }
  void read_input(Duration timeout);
  void frame_input(std::string_view bytes);
  void repeat_final_records(uint64_t end_offset);
  void finish_input();
  void append_final_records(const FinalRecords& records, size_t byte_count);
  void skip_stored_records();
  void skip_batch(size_t byte_count, std::optional<uint32_t> expected_checksum);
  [[noreturn]] void throw_changed_input_error(std::string_view change) const;
  size_t find_batch_size() const;
  size_t limit_line_count(size_t byte_count) const;
  LineBatch take_batch(size_t byte_count);

  InputStream input_;
  BatchOptions options_;
  RecordFramer framer_;
  uint64_t input_size_ = 0;  // The bytes that framer_ has got.
  // The final records of an earlier run. Where the input has grown, they are not stored again if they stay the same.
  std::string repeated_records_;
  // Whole lines, from taken_offset_ on.
  std::string records_;
  uint64_t taken_offset_ = 0;
  StreamingChecksum checksum_;
  uint64_t next_line_number_ = 1;
  uint64_t skipped_line_count_ = 0;
  // The offsets after newlines that the input lacks.
  std::set<uint64_t> added_newline_ends_;
  std::optional<FinalRecordsStart> final_records_;
  bool is_at_end_ = false;
  bool is_stopped_ = false;
  std::atomic<TimePoint> stop_time_ = kNoDeadline;
  // After stop_reading: the input ends here, before decompression.
  std::optional<uint64_t> stop_offset_;
  std::optional<Error> error_;
};

}  // namespace wintrail
