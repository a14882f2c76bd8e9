#include "cli/batch_reader.h"

#include <algorithm>

namespace wintrail {

// Returns 0 if more input could change the cut.
size_t BatchReader::find_full_batch_size() {
  if (buffer_.size() <= batch_bytes_) return is_at_end_ ? buffer_.size() : 0;
  size_t newline = scanned_byte_count_ > 0 ? std::string::npos : buffer_.rfind('\n', batch_bytes_ - 1);
  if (newline == std::string::npos) newline = buffer_.find('\n', scanned_byte_count_);
  scanned_byte_count_ = std::min(newline, buffer_.size());
  if (scanned_byte_count_ >= kMaxLineBytes) {
    throw_failure(ErrorCode::kBadRequest, "{}:{}: the line is longer than {} MiB", input_.get_name(), next_line_number_,
                  kMaxLineBytes >> 20);
  }
  if (newline != std::string::npos) return newline + 1;
  return is_at_end_ ? buffer_.size() : 0;
}

LineBatch BatchReader::take_batch(size_t byte_count, bool is_cut_by_time) {
  LineBatch batch{buffer_.substr(0, byte_count), next_line_number_, is_cut_by_time};
  buffer_.erase(0, byte_count);
  scanned_byte_count_ = 0;
  next_line_number_ += std::ranges::count(batch.body, '\n');
  return batch;
}

std::optional<LineBatch> BatchReader::read_batch(Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (;;) {
    if (const size_t byte_count = find_full_batch_size(); byte_count > 0) return take_batch(byte_count, false);
    if (error_) throw Failure(*error_);
    if (is_at_end_) return std::nullopt;

    const Duration remaining_time = deadline - std::chrono::steady_clock::now();
    if (remaining_time < 1ms && !input_.is_regular_file()) return take_batch(buffer_.rfind('\n') + 1, true);
    const Result<bool> has_more = capture_failure([&] { return input_.append_bytes(buffer_, remaining_time); });
    is_at_end_ = !has_more || !*has_more;
    if (!has_more) {
      error_ = has_more.get_error();
      buffer_.resize(buffer_.rfind('\n') + 1);
      scanned_byte_count_ = 0;
    }
  }
}

}  // namespace wintrail
