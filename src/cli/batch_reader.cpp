#include "cli/batch_reader.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr Duration kStopCheckInterval = 100ms;

// `lines` ends with a newline. Returns the offset of an indented JSON object that it ends inside of, or else its size.
size_t find_unfinished_object(std::string_view lines) {
  for (std::string_view rest = lines; !rest.empty();) {
    rest.remove_suffix(1);
    const std::string_view line = rest.substr(rest.rfind('\n') + 1);
    rest.remove_suffix(line.size());
    if (line == "{" || line == "{\r") return rest.size();
    if (!line.starts_with(' ') && !line.starts_with('\t')) break;
  }
  return lines.size();
}

}  // namespace

// Returns 0 if more input could change the cut.
size_t BatchReader::find_full_batch_size() {
  if (buffer_.size() <= batch_bytes_) return is_at_end_ ? buffer_.size() : 0;
  size_t newline = scanned_byte_count_ > 0 ? std::string::npos : buffer_.rfind('\n', batch_bytes_ - 1);
  if (newline != std::string::npos) {
    const size_t byte_count = find_unfinished_object({buffer_.data(), newline + 1});
    if (byte_count > 0) return byte_count;
  }
  if (newline == std::string::npos) newline = buffer_.find('\n', scanned_byte_count_);
  scanned_byte_count_ = std::min(newline, buffer_.size());
  if (scanned_byte_count_ >= kMaxLineBytes) {
    throw_failure(ErrorCode::kBadRequest, "{}:{}: the line is longer than {} MiB", input_.get_name(), next_line_number_,
                  kMaxLineBytes >> 20);
  }
  if (newline != std::string::npos) return newline + 1;
  return is_at_end_ ? buffer_.size() : 0;
}

// An unfinished object waits for one more cut and no longer, because its lines may be plain text.
size_t BatchReader::find_timed_batch_size() {
  const std::string_view lines(buffer_.data(), buffer_.rfind('\n') + 1);
  size_t byte_count = find_unfinished_object(lines);
  if (byte_count == 0 && is_object_held_) byte_count = lines.size();
  is_object_held_ = byte_count < lines.size();
  return byte_count;
}

LineBatch BatchReader::take_batch(size_t byte_count, bool is_cut_by_time) {
  LineBatch batch{buffer_.substr(0, byte_count), next_line_number_, is_cut_by_time};
  buffer_.erase(0, byte_count);
  scanned_byte_count_ = 0;
  is_object_held_ &= is_cut_by_time;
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
    if (remaining_time < 1ms && !input_.is_regular_file()) return take_batch(find_timed_batch_size(), true);
    const size_t old_size = buffer_.size();
    const Result<bool> has_more = capture_failure([&] {
      return !is_stop_requested_ && input_.append_bytes(buffer_, std::min(remaining_time, kStopCheckInterval));
    });
    is_at_end_ = !has_more || !*has_more;
    array_splitter_.rewrite_suffix(buffer_, old_size, is_at_end_);
    if (!has_more) {
      error_ = has_more.get_error();
      buffer_.resize(buffer_.rfind('\n') + 1);
      scanned_byte_count_ = 0;
    }
  }
}

}  // namespace wintrail
