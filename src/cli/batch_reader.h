// Cuts an input into batches of whole lines and whole JSON objects. Blocking, and for one thread at a time.
#pragma once

#include <atomic>
#include <optional>
#include <set>
#include <string>

#include "cli/batch_log.h"
#include "cli/input_stream.h"
#include "common/result.h"
#include "ingest/json_array_splitter.h"

namespace wintrail {

struct LineBatch {
  std::string body;
  uint64_t first_line_number = 1;
  // The batch was cut because a pipe was slow, in this run or an earlier one. Other cuts depend only on the input's
  // bytes.
  bool is_cut_by_time = false;
  // The input ended after this batch. A longer input would be cut elsewhere.
  bool is_last = false;
  bool has_split_array = false;
  bool follows_text = false;  // See InsertRequest.
  // In the decompressed input, after arrays have been split.
  uint64_t start_offset = 0;
  uint64_t end_offset = 0;
  // Its record, if it was appended to a BatchLog.
  std::optional<LoggedBatch> logged_batch;
};

class BatchReader {
 public:
  static constexpr size_t kMaxLineBytes = size_t{64} << 20;
  // No batch ends at this offset.
  static constexpr uint64_t kArrayMarker = 0;

  // A batch is at most `batch_bytes` long, unless it is a single line.
  BatchReader(const std::string& path, size_t batch_bytes);

  // Returns std::nullopt at the end. From a pipe, it returns after about `timeout` with the complete lines so
  // far, which may be none. Throws Failure(kBadRequest), after it has returned the lines before the fault.
  std::optional<LineBatch> read_batch(Duration timeout);
  // Repeats the batches of earlier runs, which were cut at `end_offsets` besides by size. Only a slow pipe is cut by
  // time, after the last of them, and nothing is cut by a fault. They include kArrayMarker if that run split an array.
  void make_cuts_repeatable(std::set<uint64_t> end_offsets) {
    are_cuts_repeatable_ = true;
    end_offsets_ = std::move(end_offsets);
    if (!end_offsets_.empty()) array_splitter_.set_is_array(end_offsets_.contains(kArrayMarker));
  }
  // After the last of `end_offsets`, repeats the batches of `batch_log` that this input contains too. Appends those of
  // a pipe to it.
  void set_batch_log(BatchLog batch_log) {
    earlier_batches_ = batch_log_.emplace(std::move(batch_log)).read_new_batches();
  }
  // Makes read_batch, also one that is waiting on another thread, return the lines that reach the pipe within
  // `timeout`, then end. It fails instead of returning an incomplete line.
  void stop_reading(Duration timeout = {}) { stop_time_ = std::chrono::steady_clock::now() + timeout; }
  const InputStream& get_input() const { return input_; }

 private:
  bool is_stop_requested() const { return stop_time_.load() != kNoDeadline; }
  void read_input(Duration timeout);
  [[noreturn]] void throw_shorter_input_error(std::string_view earlier_run) const;
  bool keeps_whitespace(size_t buffer_offset, size_t byte_count, bool is_at_end) const;
  bool starts_earlier_input(std::string_view lines) const;
  void split_arrays(std::string_view bytes);
  void flush_held_array();
  size_t find_batch_size();
  std::optional<size_t> find_earlier_batch_size();
  size_t find_full_batch_size();
  size_t find_long_object_size(size_t newline) const;
  size_t find_timed_batch_size();
  std::optional<LineBatch> try_take_batch(size_t byte_count, bool is_cut_by_time, bool is_repeated = false);
  LineBatch take_batch(size_t byte_count, bool is_cut_by_time);

  InputStream input_;
  JsonArraySplitter array_splitter_;
  size_t batch_bytes_;
  std::string buffer_;
  // This prefix of buffer_ contains no newline.
  size_t scanned_byte_count_ = 0;
  uint64_t next_line_number_ = 1;
  uint64_t taken_byte_count_ = 0;
  bool are_cuts_repeatable_ = false;
  std::set<uint64_t> end_offsets_;
  std::optional<BatchLog> batch_log_;
  LoggedBatches earlier_batches_;
  // The start of the line or object inside which an earlier run's input ended. The next batch repeats it.
  std::string fragment_;
  bool follows_text_ = false;
  bool has_first_line_ended_ = false;
  bool is_at_end_ = false;
  std::atomic<TimePoint> stop_time_ = kNoDeadline;
  // After stop_reading: the input ends here, before decompression.
  std::optional<uint64_t> stop_offset_;
  // The previous timed cut left an unfinished object at the start of buffer_.
  bool is_object_held_ = false;
  std::optional<Error> error_;
};

}  // namespace wintrail
