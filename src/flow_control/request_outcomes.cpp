#include "flow_control/request_outcomes.h"

#include <algorithm>

namespace wintrail {

RequestOutcomes::Shard& RequestOutcomes::get_shard(ShardId shard) {
  if (shard.value >= shards_.size()) shards_.resize(shard.value + 1);
  return shards_[shard.value];
}

void RequestOutcomes::record_success(ShardId shard, TimePoint now) { get_shard(shard) = {now, now, std::nullopt}; }

void RequestOutcomes::record_failure(ShardId shard, ErrorCode code, TimePoint now) {
  Shard& state = get_shard(shard);
  state.outcome_time = now;
  state.error = code;
}

void RequestOutcomes::record_overdue_piece(ShardId shard, TimePoint start_time, TimePoint now) {
  if (get_shard(shard).outcome_time <= start_time) record_failure(shard, ErrorCode::kTimeout, now);
}

void RequestOutcomes::record_failed_request(TimePoint now) {
  failure_times_.push_back(now);
  while (failure_times_.front() <= now - kMaxAge) failure_times_.pop_front();
}

RecentRequests RequestOutcomes::list_recent_requests(TimePoint now) const {
  RecentRequests requests;
  for (ShardId shard; shard.value < shards_.size(); shard = shard + 1) {
    const Shard& state = shards_[shard.value];
    if (state.outcome_time > now - kMaxAge) requests.outcomes[shard] = {now - state.outcome_time, state.error};
  }
  requests.failure_count = failure_times_.end() - std::ranges::upper_bound(failure_times_, now - kMaxAge);
  return requests;
}

}  // namespace wintrail
