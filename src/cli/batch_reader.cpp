#include "cli/batch_reader.h"

#include <algorithm>
#include <thread>

#include "cli/object_boundaries.h"
#include "common/checksum.h"
#include "ingest/multiline_object.h"

namespace wintrail {
namespace {

constexpr Duration kStopCheckInterval = 100ms;
// A pipe that delivers this much in one timeout is a producer that replays its input, and soon fills the batch.
constexpr size_t kFastPipeBytes = size_t{256} << 10;

// Applies `find_offset` to `text` together with the `prefix` that precedes it. Returns 0 for an offset within `prefix`.
size_t find_after_prefix(size_t (*find_offset)(std::string_view), const std::string& prefix, std::string_view text) {
  if (prefix.empty() || text.empty()) return find_offset(text);
  return std::max(find_offset(std::string(prefix).append(text)), prefix.size()) - prefix.size();
}

}  // namespace

BatchReader::BatchReader(const std::string& path, size_t batch_bytes) : input_(path), batch_bytes_(batch_bytes) {
  array_splitter_.set_whitespace_filter(std::bind_front(&BatchReader::keeps_whitespace, this));
}

// The whitespace after an array shifts all later offsets, so it follows any earlier run that got this far.
bool BatchReader::keeps_whitespace(size_t buffer_offset, size_t byte_count, bool is_at_end) const {
  const uint64_t end_offset = taken_byte_count_ + buffer_offset + byte_count;
  bool has_longer_run = false;
  for (const LoggedBatch& batch : earlier_batches_) {
    if (batch.start_offset >= end_offset) break;
    if (batch.start_offset + batch.byte_count == end_offset) return true;
    has_longer_run |= batch.start_offset + batch.byte_count > end_offset;
  }
  return end_offsets_.contains(end_offset) || (is_at_end && !has_longer_run);
}

// A shorter batch would store lines again that the earlier run has stored.
void BatchReader::throw_shorter_input_error(std::string_view earlier_run) const {
  if (error_) throw Failure(*error_);
  if (is_stop_requested()) throw_failure(ErrorCode::kInternal, "interrupted");
  throw_failure(ErrorCode::kBadRequest, "{} is shorter than in {}", input_.get_name(), earlier_run);
}

size_t BatchReader::find_batch_size() {
  const auto end_offset = end_offsets_.upper_bound(taken_byte_count_);
  if (end_offset == end_offsets_.end()) {
    return error_ && are_cuts_repeatable_ && !is_stop_requested() && buffer_.size() <= batch_bytes_
               ? 0
               : find_full_batch_size();
  }
  const size_t remaining_bytes = *end_offset - taken_byte_count_;
  if (is_at_end_ && buffer_.size() < remaining_bytes) throw_shorter_input_error("the run that printed this key");
  if (remaining_bytes > batch_bytes_) return std::min(find_full_batch_size(), remaining_bytes);
  return buffer_.size() >= remaining_bytes ? remaining_bytes : 0;
}

// Returns std::nullopt if no earlier batch can start here, and 0 while one is incomplete.
std::optional<size_t> BatchReader::find_earlier_batch_size() {
  earlier_batches_.erase(earlier_batches_.begin(), earlier_batches_.lower_bound({.start_offset = taken_byte_count_}));
  for (; !earlier_batches_.empty(); earlier_batches_.erase(earlier_batches_.begin())) {
    const LoggedBatch& earlier = *earlier_batches_.begin();
    if (earlier.start_offset != taken_byte_count_ || buffer_.find('\n') == std::string::npos) break;
    if (compute_first_line_checksum(buffer_) != earlier.first_line_checksum) continue;
    if (buffer_.size() < earlier.byte_count) {
      if (!is_at_end_) return 0;
      const std::vector<uint32_t> checksums = compute_line_checksums(buffer_);
      if (std::ranges::mismatch(checksums, earlier.line_checksums).in1 != checksums.end()) continue;
      throw_shorter_input_error("an earlier run with this key");
    }
    if (compute_checksum(std::string_view(buffer_).substr(0, earlier.byte_count)) == earlier.checksum) {
      return earlier.byte_count;
    }
  }
  return std::nullopt;
}

// Returns 0 if more input could change the cut.
size_t BatchReader::find_full_batch_size() {
  if (buffer_.size() <= batch_bytes_) return is_at_end_ ? buffer_.size() : 0;
  size_t newline = scanned_byte_count_ > 0 ? std::string::npos : buffer_.rfind('\n', batch_bytes_ - 1);
  if (newline == std::string::npos) {
    newline = buffer_.find('\n', scanned_byte_count_);
    scanned_byte_count_ = std::min(newline, buffer_.size());
  }
  if (scanned_byte_count_ >= kMaxLineBytes) {
    throw_failure(ErrorCode::kBadRequest, "{}:{}: the line is longer than {} MiB", input_.get_name(), next_line_number_,
                  kMaxLineBytes >> 20);
  }
  if (newline == std::string::npos) return is_at_end_ ? buffer_.size() : 0;
  const size_t byte_count = find_after_prefix(find_unfinished_object, fragment_, {buffer_.data(), newline + 1});
  return byte_count > 0 ? byte_count : find_long_object_size(newline);
}

// For a batch that starts with a block in braces, which continues after `newline`. Returns 0 until its end has arrived.
size_t BatchReader::find_long_object_size(size_t newline) const {
  if (buffer_.size() >= kMaxLineBytes) return newline + 1;
  const std::string joined_text = fragment_.empty() ? "" : fragment_ + buffer_;
  // The fragment may have been a truncated line, which an object follows.
  const std::string_view text = may_be_json_object(joined_text) ? joined_text : buffer_;
  const size_t prefix_size = text.size() - buffer_.size();
  const ObjectExtent extent = scan_multiline_object(is_at_end_ ? text : text.substr(0, text.rfind('\n') + 1));
  if (extent.state == ObjectExtent::State::kUnfinished && !is_at_end_) return 0;
  if (extent.state == ObjectExtent::State::kComplete && extent.size > prefix_size) return extent.size - prefix_size;
  if (may_be_json_object(text)) newline = find_object_end(buffer_, newline);
  return newline != std::string::npos ? newline + 1 : is_at_end_ ? buffer_.size() : 0;
}

// An unfinished JSON object waits for its end. Other text in braces waits for one more cut.
size_t BatchReader::find_timed_batch_size() {
  const std::string_view lines(buffer_.data(), buffer_.rfind('\n') + 1);
  size_t byte_count = find_after_prefix(find_unfinished_object, fragment_, lines);
  if (byte_count == 0 && is_object_held_ && !may_be_json_object(lines) &&
      !may_be_json_object(std::string(fragment_).append(lines)))
    byte_count = lines.size();
  is_object_held_ = byte_count < lines.size();
  return byte_count;
}

// Returns std::nullopt if a concurrent run has just cut a batch at this offset, which must be considered first.
std::optional<LineBatch> BatchReader::try_take_batch(size_t byte_count, bool is_cut_by_time, bool is_repeated) {
  std::optional<LoggedBatch> logged_batch;
  if (batch_log_ && byte_count > 0 && !input_.is_regular_file()) {
    const FileDescriptor lock = batch_log_->acquire_lock();
    LoggedBatches new_batches = batch_log_->read_new_batches();
    const bool is_cut = std::ranges::count(new_batches, taken_byte_count_, &LoggedBatch::start_offset) > 0;
    earlier_batches_.merge(new_batches);
    if (is_cut) return std::nullopt;
    logged_batch = describe_batch(taken_byte_count_, std::string_view(buffer_).substr(0, byte_count));
    if (!batch_log_->append_batch(*logged_batch)) {
      logged_batch.reset();
      batch_log_.reset();
    }
  }
  // The earlier input may have ended here, within a line.
  if (is_repeated) end_offsets_.insert(taken_byte_count_ + byte_count);
  LineBatch batch = take_batch(byte_count, is_cut_by_time);
  batch.logged_batch = std::move(logged_batch);
  return batch;
}

LineBatch BatchReader::take_batch(size_t byte_count, bool is_cut_by_time) {
  LineBatch batch{buffer_.substr(0, byte_count), next_line_number_, is_cut_by_time};
  buffer_.erase(0, byte_count);
  batch.start_offset = taken_byte_count_;
  taken_byte_count_ += byte_count;
  batch.end_offset = taken_byte_count_;
  batch.is_last = is_at_end_ && buffer_.empty();
  batch.has_split_array = array_splitter_.has_split_array();
  scanned_byte_count_ = 0;
  is_object_held_ &= is_cut_by_time;
  next_line_number_ += std::ranges::count(batch.body, '\n');
  if (batch.body.empty()) return batch;
  // A line or an object that lacked only its newline has been sent whole.
  const bool was_complete = (batch.body.starts_with('\n') || batch.body.starts_with("\r\n")) &&
                            !fragment_.ends_with('\n') && find_complete_size(fragment_ + '\n') > fragment_.size();
  // So have the first lines of a block of text in braces, and a truncated object that the start of another one follows.
  const bool was_text = fragment_.ends_with('\n') &&
                        (!starts_with_json_object(fragment_ + batch.body) || interrupts_object(batch.body, fragment_));
  batch.follows_text = was_text ? ends_with_text(fragment_, follows_text_) : follows_text_;
  if (!was_complete && !was_text) batch.body.insert(0, fragment_);
  fragment_ = end_offsets_.contains(taken_byte_count_) ? batch.body.substr(find_complete_size(batch.body)) : "";
  // An object that another one joins has been sent whole too.
  if (scan_multiline_object(fragment_).state == ObjectExtent::State::kComplete) fragment_.clear();
  follows_text_ = ends_with_text({batch.body.data(), batch.body.size() - fragment_.size()}, batch.follows_text);
  return batch;
}

std::optional<LineBatch> BatchReader::read_batch(Duration timeout) {
  TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (size_t old_size = buffer_.size();;) {
    const bool has_end_offset = end_offsets_.upper_bound(taken_byte_count_) != end_offsets_.end();
    const std::optional<size_t> earlier_size = has_end_offset ? std::nullopt : find_earlier_batch_size();
    const size_t byte_count = find_batch_size();
    const bool is_repeated = earlier_size > 0U;
    if (const size_t size = is_repeated ? *earlier_size : byte_count; size > 0) {
      if (auto batch = try_take_batch(size, /*is_cut_by_time=*/size != byte_count, is_repeated)) return batch;
      continue;
    }
    if (error_) throw Failure(*error_);
    if (is_at_end_) return std::nullopt;

    const bool cuts_by_time = !input_.is_regular_file() && !has_end_offset && !earlier_size;
    if (are_cuts_repeatable_ && buffer_.size() >= old_size + kFastPipeBytes) {
      old_size = buffer_.size();
      deadline = std::chrono::steady_clock::now() + timeout;
    }
    const Duration remaining_time = cuts_by_time ? deadline - std::chrono::steady_clock::now() : kStopCheckInterval;
    if (remaining_time < 1ms) {
      const size_t unflushed_size = buffer_.size();
      // Only the next line tells whether a shortened array is text.
      if (!array_splitter_.holds_shortened_array()) flush_held_array();
      old_size = buffer_.size();
      // The released lines may fill a batch, which a resumed run cuts by size.
      if (buffer_.size() > unflushed_size) continue;
      if (auto batch = try_take_batch(find_timed_batch_size(), /*is_cut_by_time=*/true)) return batch;
      continue;
    }
    try {
      read_input(std::min(remaining_time, kStopCheckInterval));
    } catch (const Failure& failure) {
      is_at_end_ = true;
      error_ = failure.get_error();
      buffer_.resize(input_.is_corrupt() ? 0 : find_after_prefix(find_complete_size, fragment_, buffer_));
      scanned_byte_count_ = 0;
    }
  }
}

bool BatchReader::starts_earlier_input(std::string_view lines) const {
  if (array_splitter_.has_split_array() || lines.find('\n') == std::string_view::npos) return false;
  return std::ranges::count(earlier_batches_.begin(), earlier_batches_.lower_bound({.start_offset = 1}),
                            compute_first_line_checksum(lines), &LoggedBatch::first_line_checksum) > 0;
}

// A pause can decide whether the first line is an array or text, so the decision of an earlier run takes precedence.
void BatchReader::flush_held_array() {
  if (!starts_earlier_input(array_splitter_.get_held_text())) array_splitter_.flush_held_input(buffer_);
}

void BatchReader::split_arrays(std::string_view bytes) {
  const auto append_bytes = [this](std::string_view part, bool is_at_end) {
    buffer_ += part;
    array_splitter_.rewrite_suffix(buffer_, buffer_.size() - part.size(), is_at_end);
  };
  if (const size_t newline = bytes.find('\n');
      newline != std::string_view::npos && !std::exchange(has_first_line_ended_, true)) {
    append_bytes(bytes.substr(0, newline), /*is_at_end=*/false);
    bytes.remove_prefix(newline);
    if (starts_earlier_input(array_splitter_.get_held_lines())) array_splitter_.flush_held_input(buffer_);
  }
  append_bytes(bytes, is_at_end_);
}

void BatchReader::read_input(Duration timeout) {
  if (std::chrono::steady_clock::now() >= stop_time_.load() && !stop_offset_)
    stop_offset_ = input_.get_read_byte_count() + input_.count_unread_bytes();
  bool is_stopped = stop_offset_ && input_.get_read_byte_count() >= *stop_offset_ && !input_.has_buffered_bytes();
  std::string bytes;
  is_at_end_ = is_stopped || !input_.append_bytes(bytes, timeout);
  if (is_stopped) flush_held_array();
  try {
    split_arrays(bytes);
  } catch (const Failure& failure) {
    throw_failure(ErrorCode::kBadRequest, "{}: {}", input_.get_name(), failure.get_error().message);
  }
  if (!is_at_end_ || input_.is_regular_file()) return;
  if (find_after_prefix(find_complete_size, fragment_, buffer_) == buffer_.size() && !input_.has_undetected_bytes())
    return;
  if (!is_stopped) {
    // Ctrl-C also ends the pipe's producer, and that end can be read before the signal is handled.
    std::this_thread::sleep_for(kStopCheckInterval);
    is_stopped = is_stop_requested();
  }
  if (is_stopped) {
    throw_failure(ErrorCode::kInternal, "interrupted within a line of {}, which was not stored", input_.get_name());
  }
}

}  // namespace wintrail
