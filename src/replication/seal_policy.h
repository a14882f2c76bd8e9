// Decides when a writer turns its buffered pieces into a part. See journal/early-seals.md.
#pragma once

#include <cstdint>

#include "common/time.h"

namespace wintrail {

// Unmerged parts from which a shard stops sealing early, seals less often, and refuses inserts.
inline constexpr size_t kNoEarlySealPartCount = 1'000;
inline constexpr size_t kSlowSealPartCount = 10'000;
inline constexpr size_t kRefusalPartCount = 100'000;
// Buffered rows at which a part is sealed at once, which bounds the time and memory of one seal.
inline constexpr uint64_t kFullBufferBytes = uint64_t{16} << 20;

class SealPolicy {
 public:
  explicit SealPolicy(Duration part_interval) : part_interval_(part_interval) {}

  void record_piece(TimePoint now, uint64_t byte_count, bool is_resent, bool is_sender_waiting);
  // Starts a new, empty buffer.
  void record_seal(TimePoint now);
  void record_append_time(Duration append_time) { last_append_time_ = append_time; }

  // Returns kNoDeadline while the buffer is empty.
  TimePoint get_seal_time(size_t unmerged_part_count) const;

 private:
  Duration part_interval_;
  Duration last_append_time_{};
  TimePoint last_seal_time_;
  TimePoint first_piece_time_;
  TimePoint last_piece_time_;
  uint64_t piece_count_ = 0;
  uint64_t byte_count_ = 0;
  bool has_resent_piece_ = false;
  bool are_all_senders_waiting_ = true;
};

}  // namespace wintrail
