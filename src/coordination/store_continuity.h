// Tells when the store may have been rolled back. A rollback restarts every member, so it shows in a series of polls as
// an outage, another raft term, or a lower revision. An election looks the same, so this proves only the opposite: two
// polls of one generation saw one history. See journal/store-rollback.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"
#include "coordination/key_value_store.h"

namespace wintrail {

class StoreContinuity {
 public:
  // 0 before the first poll.
  uint64_t get_generation() const { return generation_; }
  uint64_t get_highest_revision() const { return highest_revision_; }

  // `revision_at_start` is get_highest_revision() from before the poll was sent, because polls may overlap.
  void record_poll(TimePoint now, uint64_t revision_at_start, const TransactionResult& result) {
    const bool is_continuous = generation_ > 0 && result.term == term_ && result.revision >= revision_at_start &&
                               now - last_poll_time_ <= kMaxPollGap;
    generation_ += is_continuous ? 0 : 1;
    highest_revision_ = is_continuous ? std::max(highest_revision_, result.revision) : result.revision;
    term_ = result.term;
    last_poll_time_ = now;
  }

 private:
  // Polls are a second apart. In a longer gap the store could be restored from a backup newer than the last poll.
  static constexpr Duration kMaxPollGap = 3s;

  uint64_t generation_ = 0;
  uint64_t term_ = 0;
  uint64_t highest_revision_ = 0;
  TimePoint last_poll_time_;
};

}  // namespace wintrail
