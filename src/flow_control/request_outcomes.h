// What this node's recent inserts or queries got from each shard, which its status reports. For the event loop thread.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"

namespace wintrail {

struct ShardOutcome {
  Duration age{};
  // Absent if the shard answered. An overdue piece has kTimeout.
  std::optional<ErrorCode> error;
};

struct RecentRequests {
  // The latest outcome of each shard that has a recent one.
  std::map<ShardId, ShardOutcome> outcomes;
  // Of whole requests, including those that reached no shard.
  uint64_t failure_count = 0;
};

class RequestOutcomes {
 public:
  // Longer than the usual pause before a retry. An older failure may have outlived its cause.
  static constexpr Duration kMaxAge = 5s;

  void record_success(ShardId shard, TimePoint now);
  void record_failure(ShardId shard, ErrorCode code, TimePoint now);
  // Counts as a failure, unless the shard has had an outcome since the piece's `start_time`.
  void record_overdue_piece(ShardId shard, TimePoint start_time, TimePoint now);
  void record_failed_request(TimePoint now);

  // When `shard` last answered.
  TimePoint get_success_time(ShardId shard) { return get_shard(shard).success_time; }
  RecentRequests list_recent_requests(TimePoint now) const;

 private:
  struct Shard {
    TimePoint success_time = TimePoint::min();
    TimePoint outcome_time = TimePoint::min();
    std::optional<ErrorCode> error;
  };

  Shard& get_shard(ShardId shard);

  std::vector<Shard> shards_;  // Indexed by ShardId.
  std::deque<TimePoint> failure_times_;
};

}  // namespace wintrail
