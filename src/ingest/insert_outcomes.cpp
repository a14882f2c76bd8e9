#include "ingest/insert_outcomes.h"

#include <algorithm>

namespace wintrail {

InsertOutcomes::Shard& InsertOutcomes::get_shard(ShardId shard) {
  if (shard.value >= shards_.size()) shards_.resize(shard.value + 1);
  return shards_[shard.value];
}

void InsertOutcomes::record_success(ShardId shard, TimePoint now) { get_shard(shard) = {now, now, std::nullopt}; }

void InsertOutcomes::record_failure(ShardId shard, ErrorCode code, TimePoint now) {
  Shard& state = get_shard(shard);
  state.outcome_time = now;
  state.error = code;
}

void InsertOutcomes::record_overdue_piece(ShardId shard, TimePoint start_time, TimePoint now) {
  if (get_shard(shard).outcome_time <= start_time) record_failure(shard, ErrorCode::kTimeout, now);
}

void InsertOutcomes::record_failed_request(TimePoint now) {
  failure_times_.push_back(now);
  while (failure_times_.front() <= now - kMaxAge) failure_times_.pop_front();
}

RecentInserts InsertOutcomes::list_recent_inserts(TimePoint now) const {
  RecentInserts inserts;
  for (ShardId shard; shard.value < shards_.size(); shard = shard + 1) {
    const Shard& state = shards_[shard.value];
    if (state.outcome_time > now - kMaxAge) inserts.outcomes[shard] = {now - state.outcome_time, state.error};
  }
  inserts.failure_count = failure_times_.end() - std::ranges::upper_bound(failure_times_, now - kMaxAge);
  return inserts;
}

}  // namespace wintrail
