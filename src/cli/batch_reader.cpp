#include "cli/batch_reader.h"

#include <algorithm>
#include <thread>

namespace wintrail {
namespace {

constexpr Duration kStopCheckInterval = 100ms;
// No node stores a line this long, but `insert` saves it and goes on. It is the longest string of Node.js.
constexpr size_t kMaxPipeLineBytes = size_t{512} << 20;

// Removes the first line, and returns it without its terminator.
std::string_view take_line(std::string_view& lines) {
  const std::string_view line = lines.substr(0, lines.find('\n'));
  lines.remove_prefix(line.size() + 1);
  return line.substr(0, line.find_last_not_of('\r') + 1);
}

// Removes the lines with which both start. After a line that differs, nothing of `repeated_lines` remains.
void remove_repeated_lines(std::string_view& lines, std::string& repeated_lines) {
  std::string_view repeated = repeated_lines;
  while (!repeated.empty() && !lines.empty()) {
    std::string_view rest = lines;
    if (take_line(rest) != take_line(repeated)) return repeated_lines.clear();
    lines = rest;
  }
  repeated_lines.erase(0, repeated_lines.size() - repeated.size());
}

}  // namespace

BatchReader::BatchReader(const std::string& path, BatchOptions options)
    : input_(path),
      options_(std::move(options)),
      framer_(options_.format, input_.is_regular_file() ? RecordFramer::kMaxRecordBytes : kMaxPipeLineBytes) {
  checksum_.append(options_.checksum_context);
}

std::optional<LineBatch> BatchReader::read_batch(Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (;;) {
    skip_stored_records();
    if (const size_t byte_count = find_batch_size(); byte_count > 0) return take_batch(byte_count);
    if (error_) throw Failure(*error_);
    if (is_at_end_) {
      if (taken_offset_ < options_.resume_point.get_sent_offset()) throw_changed_input_error("is shorter than in");
      return std::nullopt;
    }
    const Duration remaining_time =
        input_.is_regular_file() ? kStopCheckInterval : deadline - std::chrono::steady_clock::now();
    if (remaining_time < 1ms) return take_batch(options_.is_cut_by_size ? 0 : limit_line_count(records_.size()));
    try {
      read_input(std::min(remaining_time, kStopCheckInterval));
    } catch (const Failure& failure) {
      is_at_end_ = true;
      error_ = failure.get_error();
      if (input_.is_corrupt()) records_.clear();
    }
  }
}

void BatchReader::read_input(Duration timeout) {
  if (std::chrono::steady_clock::now() >= stop_time_.load() && !stop_offset_)
    stop_offset_ = input_.get_read_byte_count() + input_.count_unread_bytes();
  if (stop_offset_ && input_.get_read_byte_count() >= *stop_offset_) {
    input_.stop_reading();
    is_stopped_ = true;
  }
  std::string bytes;
  if (input_.append_bytes(bytes, timeout)) return frame_input(bytes);
  is_at_end_ = true;
  finish_input();
}

void BatchReader::frame_input(std::string_view bytes) {
  std::map<uint64_t, uint64_t>& earlier_ends = options_.resume_point.final_record_ends;
  do {
    const auto earlier_end = earlier_ends.begin();
    const bool has_earlier_end = earlier_end != earlier_ends.end() && earlier_end->first - input_size_ <= bytes.size();
    const std::string_view part = bytes.substr(0, has_earlier_end ? earlier_end->first - input_size_ : bytes.size());
    bytes.remove_prefix(part.size());
    input_size_ += part.size();
    std::string lines;
    const Status status = capture_failure([&] { framer_.append_input(part, lines); });
    std::string_view new_lines = lines;
    remove_repeated_lines(new_lines, repeated_records_);
    records_ += new_lines;
    if (!status) throw_failure(ErrorCode::kBadRequest, "{}: {}", input_.get_name(), status.get_error().message);
    if (has_earlier_end) repeat_final_records(earlier_ends.extract(earlier_end).mapped());
  } while (!bytes.empty());
}

// Appends what an earlier run has sent after its input ended here.
void BatchReader::repeat_final_records(uint64_t end_offset) {
  frame_input({});
  const FinalRecords records = framer_.frame_final_records();
  std::string_view new_lines = records.lines;
  std::string repeated_records = repeated_records_;
  remove_repeated_lines(new_lines, repeated_records);
  const uint64_t sent_size = end_offset - (taken_offset_ + records_.size());
  if (sent_size == 0 || sent_size > new_lines.size() || new_lines[sent_size - 1] != '\n') {
    throw_changed_input_error("differs from that of");
  }
  const size_t byte_count = records.lines.size() - new_lines.size() + sent_size;
  append_final_records(records, byte_count);
  repeated_records_ = records.lines.substr(0, byte_count);
}

void BatchReader::finish_input() {
  frame_input({});
  const FinalRecords records = framer_.frame_final_records();
  const bool is_incomplete = records.complete_size < records.lines.size() || records.error;
  if (!is_stopped_ && !input_.is_regular_file() && (is_incomplete || options_.is_cut_by_size)) {
    // Ctrl-C also ends the pipe's producer, and that end can be read before the signal is handled.
    std::this_thread::sleep_for(kStopCheckInterval);
    is_stopped_ = is_stop_requested();
  }
  if (records.error && !is_stopped_) {
    throw_failure(ErrorCode::kBadRequest, "{}: {}", input_.get_name(), records.error->message);
  }
  if (!options_.resume_point.final_record_ends.empty()) throw_changed_input_error("is shorter than in");
  final_records_ = {input_size_, taken_offset_ + records_.size()};
  append_final_records(records, is_stopped_ ? records.complete_size : records.lines.size());
  if (is_stopped_ && is_incomplete) {
    throw_failure(ErrorCode::kInternal, "interrupted within a record of {}, which was not stored", input_.get_name());
  }
}

void BatchReader::append_final_records(const FinalRecords& records, size_t byte_count) {
  std::string_view lines = std::string_view(records.lines).substr(0, byte_count);
  remove_repeated_lines(lines, repeated_records_);
  records_ += lines;
  if (records.has_added_newline && byte_count == records.lines.size() && !lines.empty()) {
    added_newline_ends_.insert(taken_offset_ + records_.size());
  }
}

void BatchReader::skip_stored_records() {
  const ResumePoint& point = options_.resume_point;
  if (taken_offset_ < point.stored_offset && !records_.empty()) {
    const uint64_t byte_count = point.stored_offset - taken_offset_;
    byte_count <= records_.size() ? skip_batch(byte_count, point.stored_checksum) : skip_batch(records_.size(), {});
  }
  if (taken_offset_ < point.stored_offset) return;
  for (auto end = point.batch_ends.upper_bound(taken_offset_); end != point.batch_ends.end(); ++end) {
    const auto checksum = point.acknowledged_checksums.find(*end);
    if (checksum == point.acknowledged_checksums.end() || *end - taken_offset_ > records_.size()) return;
    skip_batch(*end - taken_offset_, checksum->second);
  }
}

void BatchReader::skip_batch(size_t byte_count, std::optional<uint32_t> expected_checksum) {
  const LineBatch batch = take_batch(byte_count);
  skipped_line_count_ += batch.line_count;
  if (expected_checksum && batch.checksum != expected_checksum) {
    throw_changed_input_error("or an option differs from that of");
  }
}

void BatchReader::throw_changed_input_error(std::string_view change) const {
  if (is_stop_requested()) throw_failure(ErrorCode::kInternal, "interrupted");
  throw_failure(ErrorCode::kBadRequest, "{} {} the run that printed this key", input_.get_name(), change);
}

// Returns 0 if more input could change the cut.
size_t BatchReader::find_batch_size() const {
  const std::set<uint64_t>& earlier_ends = options_.resume_point.batch_ends;
  if (const auto end = earlier_ends.upper_bound(taken_offset_); end != earlier_ends.end()) {
    const uint64_t byte_count = *end - taken_offset_;
    if (records_.size() < byte_count) return 0;
    if (records_[byte_count - 1] != '\n') throw_changed_input_error("differs from that of");
    return byte_count;
  }
  if (records_.size() <= options_.max_bytes) {
    const bool is_withheld = error_ && options_.is_cut_by_size && !is_stopped_;
    return is_at_end_ && !is_withheld ? limit_line_count(records_.size()) : 0;
  }
  const size_t newline = records_.rfind('\n', options_.max_bytes - 1);
  return limit_line_count((newline != std::string::npos ? newline : records_.find('\n')) + 1);
}

size_t BatchReader::limit_line_count(size_t byte_count) const {
  const std::string_view lines(records_.data(), byte_count);
  if (std::cmp_less_equal(std::ranges::count(lines, '\n'), options_.max_line_count)) return byte_count;
  std::string_view rest = lines;
  for (size_t count = 0; count < options_.max_line_count; ++count) take_line(rest);
  return lines.size() - rest.size();
}

LineBatch BatchReader::take_batch(size_t byte_count) {
  LineBatch batch{.body = records_.substr(0, byte_count),
                  .first_line_number = next_line_number_,
                  .end_offset = taken_offset_ + byte_count,
                  .final_records = final_records_};
  records_.erase(0, byte_count);
  taken_offset_ += byte_count;
  checksum_.append(batch.body);
  batch.checksum = static_cast<uint32_t>(checksum_.get_value());
  batch.is_repeated = taken_offset_ <= options_.resume_point.get_sent_offset();
  batch.is_cut_by_stop = options_.is_cut_by_size && is_stopped_ && is_at_end_ && records_.empty() && !batch.is_repeated;
  batch.line_count = std::ranges::count(batch.body, '\n');
  next_line_number_ += batch.line_count;
  // The body then equals the input, as in earlier releases, and so has the same key. Without any line feed, a node
  // would divide it at carriage returns.
  if (byte_count > 0 && added_newline_ends_.contains(taken_offset_) &&
      (batch.line_count > 1 || batch.body.find('\r') == std::string::npos)) {
    batch.body.pop_back();
  }
  return batch;
}

}  // namespace wintrail
