// Decides when a writer turns its buffered pieces into a part. See journal/early-seals.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/ids.h"
#include "common/time.h"

namespace wintrail {

// It leaves 300 ms of the 1.2 s that an acknowledgement may take. See journal/early-seals.md.
inline constexpr Duration kDefaultPartInterval = 900ms;
// Unmerged parts from which a shard stops sealing early, seals less often, and refuses inserts.
inline constexpr size_t kNoEarlySealPartCount = 1'000;
inline constexpr size_t kSlowSealPartCount = 10'000;
inline constexpr size_t kRefusalPartCount = 100'000;
// Buffered rows at which a part is sealed at once, which bounds the time and memory of one seal.
inline constexpr uint64_t kFullBufferBytes = uint64_t{16} << 20;

enum class SealPhases : uint8_t { kAdjacent, kStaggered };

// Gateways and writers must agree on the phases, so those of release 0.4.0 stay while it may be a member.
inline SealPhases select_seal_phases(bool has_newest_format) {
  return has_newest_format ? SealPhases::kAdjacent : SealPhases::kStaggered;
}

// Regular seals and the flushes of busy gateways follow the wall clock, so that a flush arrives just before a seal.
// Each node has one of a few phases: its shards seal together and share a request to the store. A gateway follows each
// writer's clock. An error costs latency, never correctness. See journal/seal-phases.md.
class SealSchedule {
 public:
  SealSchedule(Duration part_interval, SealPhases phases) : part_interval_(part_interval), phases_(phases) {}

  // These return the time from `unix_time_ns` to the next such event.
  Duration get_flush_delay(int64_t unix_time_ns) const;
  // Only two flushes for each seal of `writer`: an early one for most pieces, and the last. If that one misses the
  // seal, its pieces have not waited long yet. See journal/node-messages.md.
  Duration get_sparse_flush_delay(int64_t unix_time_ns, NodeId gateway, NodeId writer) const;
  Duration get_seal_delay(int64_t unix_time_ns, NodeId writer) const;
  Duration get_flush_period() const;
  // The part interval, rounded to whole flush periods.
  Duration get_cycle_time() const;

 private:
  Duration part_interval_;
  SealPhases phases_;
};

// A node's share of the early seals that the whole cluster may make for waiting senders and late pieces. It is a token
// bucket.
class EarlySealBudget {
 public:
  bool has_token(TimePoint now) const;
  // `writer_count` is the number of nodes that share the cluster's budget.
  void take_token(TimePoint now, size_t writer_count);

 private:
  TimePoint refill_time_;
};

class SealPolicy {
 public:
  // One service may fill only a third of `insert_buffer_bytes`, so a small buffer counts as full before that.
  explicit SealPolicy(Duration part_interval, uint64_t insert_buffer_bytes = UINT64_MAX)
      : part_interval_(part_interval), full_buffer_bytes_(std::min(kFullBufferBytes, insert_buffer_bytes / 4)) {}

  struct Arrival {
    TimePoint time;
    // The next seal of the SealSchedule.
    TimePoint regular_seal_time;
    uint64_t byte_count = 0;
    bool is_resent = false;
    bool is_sender_waiting = false;
    Duration age{};
    uint64_t piece_count = 1;
  };

  void record_piece(const Arrival& arrival);
  // Starts a new, empty buffer.
  void record_seal(TimePoint now);

  // False for an early seal.
  bool is_regular_seal_due(TimePoint now) const { return now >= regular_seal_time_; }
  // Returns kNoDeadline while the buffer is empty.
  TimePoint get_seal_time(size_t unmerged_part_count, bool has_early_seal_token) const;

 private:
  bool has_few_waiting_senders() const;
  // From a token bucket of this shard, so that waiting senders cannot spend what a failover needs.
  bool take_resend_token(TimePoint now);

  Duration part_interval_;
  uint64_t full_buffer_bytes_;
  TimePoint last_seal_time_;
  TimePoint regular_seal_time_;
  TimePoint last_piece_time_;
  TimePoint resend_refill_time_;
  uint64_t piece_count_ = 0;
  uint64_t byte_count_ = 0;
  bool has_resent_piece_ = false;
  // A piece has missed the seal that its gateway held it for.
  bool has_late_piece_ = false;
  bool are_all_senders_waiting_ = true;
  bool did_previous_buffer_qualify_ = true;
};

}  // namespace wintrail
