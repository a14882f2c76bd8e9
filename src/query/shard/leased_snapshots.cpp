#include "query/shard/leased_snapshots.h"

#include <set>

namespace wintrail {
namespace {

constexpr Duration kExpiryInterval = 5s;

}  // namespace

std::shared_ptr<const Snapshot> LeasedSnapshots::select_snapshot(uint64_t lease_id,
                                                                 std::shared_ptr<const Snapshot> newest,
                                                                 Position min_position, Duration duration) {
  Lease& lease = extend_lease(lease_id, duration);
  if (lease.has_ended) return newest;
  std::shared_ptr<const Snapshot>& leased = lease.snapshots[newest->shard];
  if (!leased || leased->position < min_position || leased->history_id != newest->history_id)
    leased = std::move(newest);
  return leased;
}

void LeasedSnapshots::end_lease(uint64_t lease_id) {
  Lease& lease = extend_lease(lease_id, kExpiryInterval);
  lease.has_ended = true;
  lease.snapshots.clear();
}

LeasedSnapshots::Lease& LeasedSnapshots::extend_lease(uint64_t lease_id, Duration duration) {
  const TimePoint deadline = runtime_.get_time() + duration;
  Lease& lease = leases_.try_emplace(lease_id, deadline).first->second;
  lease.deadline = std::max(lease.deadline, deadline);
  if (tasks_.get_task_count() == 0) tasks_.spawn_task(remove_expired_leases());
  return lease;
}

Task<> LeasedSnapshots::remove_expired_leases() {
  while (!leases_.empty()) {
    co_await sleep_for(runtime_, kExpiryInterval);
    std::erase_if(leases_, [now = runtime_.get_time()](const auto& entry) { return entry.second.deadline <= now; });
    // The node cannot take a shard again until the files of its replaced replica are released.
    std::set<ShardId> shards;
    for (const auto& [id, lease] : leases_) {
      for (const auto& [shard, snapshot] : lease.snapshots) shards.insert(shard);
    }
    for (const ShardId shard : shards) {
      if (co_await has_replica_(shard)) continue;
      for (auto& [id, lease] : leases_) lease.snapshots.erase(shard);
    }
  }
}

}  // namespace wintrail
