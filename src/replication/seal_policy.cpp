#include "replication/seal_policy.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr Duration kMinSealSpacing = 100ms;
// Senders that were answered together come back together; this much silence means that all of them have.
constexpr Duration kQuietTime = 4ms;
// With more senders than this, a full interval already gives high throughput.
constexpr uint64_t kMaxEarlyPieceCount = 32;
// Early seals are optional load, which a slow store is spared.
constexpr Duration kSlowAppendTime = 150ms;

}  // namespace

void SealPolicy::record_piece(TimePoint now, uint64_t byte_count, bool is_resent, bool is_sender_waiting) {
  if (piece_count_++ == 0) first_piece_time_ = now;
  // The first piece after a long silence has nobody to wait for.
  const bool was_idle = now - last_piece_time_ >= part_interval_;
  last_piece_time_ = now;
  byte_count_ += byte_count;
  has_resent_piece_ |= is_resent;
  are_all_senders_waiting_ &= is_sender_waiting || was_idle;
}

void SealPolicy::record_seal(TimePoint now) {
  last_seal_time_ = now;
  piece_count_ = 0;
  byte_count_ = 0;
  has_resent_piece_ = false;
  are_all_senders_waiting_ = true;
}

TimePoint SealPolicy::get_seal_time(size_t unmerged_part_count) const {
  if (piece_count_ == 0) return kNoDeadline;
  if (byte_count_ >= kFullBufferBytes) return last_piece_time_;
  if (unmerged_part_count >= kSlowSealPartCount) return first_piece_time_ + 3 * part_interval_;
  // Counting from the previous seal keeps the rate at one part per interval when pieces arrive steadily.
  const TimePoint regular_time =
      (first_piece_time_ - last_seal_time_ < part_interval_ ? last_seal_time_ : first_piece_time_) + part_interval_;
  const TimePoint earliest_time = last_seal_time_ + kMinSealSpacing;
  if (has_resent_piece_) return std::min(regular_time, earliest_time);
  if (are_all_senders_waiting_ && piece_count_ <= kMaxEarlyPieceCount && unmerged_part_count < kNoEarlySealPartCount &&
      last_append_time_ < kSlowAppendTime) {
    return std::min(regular_time, std::max(earliest_time, last_piece_time_ + kQuietTime));
  }
  return regular_time;
}

}  // namespace wintrail
