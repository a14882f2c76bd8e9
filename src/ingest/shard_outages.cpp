#include "ingest/shard_outages.h"

namespace wintrail {

void ShardOutages::record_timeout(ShardId shard, const Error& error, TimePoint start_time, TimePoint now) {
  if (outcomes_.get_success_time(shard) >= start_time) return;
  Outage& outage = outages_[shard];
  outage.error = {error.code, error.message};
  outage.timeout_time = now;
}

bool ShardOutages::update_outages(TimePoint now) {
  if (now >= generation_start_time_ + generation_time_) {
    older_partial_keys_ = std::exchange(partial_keys_, {});
    if (now >= generation_start_time_ + (2 * generation_time_)) older_partial_keys_ = {};
    generation_start_time_ = now - ((now - generation_start_time_) % std::max<Duration>(generation_time_, 1ns));
  }
  std::erase_if(outages_, [&](const auto& entry) {
    const auto& [shard, outage] = entry;
    return outcomes_.get_success_time(shard) >= outage.timeout_time ||
           (!outage.probe_start_time && now >= outage.timeout_time + RequestOutcomes::kMaxAge);
  });
  return !outages_.empty();
}

Status ShardOutages::check_shard(ShardId shard, TimePoint now, std::vector<ShardId>& probed_shards) {
  const auto entry = outages_.find(shard);
  if (entry == outages_.end() || std::ranges::count(probed_shards, shard) > 0) return Ok{};
  Outage& outage = entry->second;
  if (!outage.probe_start_time) {
    outage.probe_start_time = now;
    probed_shards.push_back(shard);
    return Ok{};
  }
  // After a pause in the traffic, the shard may have recovered unnoticed.
  if (now >= outage.timeout_time + probe_time_ && now < *outage.probe_start_time + probe_time_) return Ok{};
  return outage.error;
}

void ShardOutages::end_probe(ShardId shard) {
  if (const auto entry = outages_.find(shard); entry != outages_.end()) entry->second.probe_start_time.reset();
}

}  // namespace wintrail
