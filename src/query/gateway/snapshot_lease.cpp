#include "query/gateway/snapshot_lease.h"

namespace wintrail {
namespace {

// A frozen node delays the first page by this.
constexpr Duration kFirstReplyTimeout = 200ms;
constexpr Duration kRenewalInterval = 5s;
// A slow client must not keep deleted and expired files on the disks without bound.
constexpr Duration kMaxLeaseDuration = 10min;

}  // namespace

uint64_t SnapshotLease::add_shard(ShardId shard) {
  const RankedReplicas replicas = context_.flow_control.health.rank_replicas(shard, ReplicaUse::kQuery);
  nodes_.insert(replicas.begin(), replicas.end());
  return id_;
}

Task<bool> SnapshotLease::keep_snapshots(const std::string& tenant, const std::map<ShardId, SnapshotState>& states) {
  for (const auto& [shard, state] : states) {
    for (const NodeId node : context_.flow_control.health.rank_replicas(shard, ReplicaUse::kQuery)) {
      nodes_.insert(node);
      requests_.try_emplace(node, id_, tenant).first->second.expected_states[shard] = state;
    }
  }
  tasks_.spawn_task(renew_lease());
  return send_requests(kFirstReplyTimeout);
}

Task<bool> SnapshotLease::send_requests(Duration timeout) {
  const TimePoint deadline = context_.runtime.get_time() + timeout;
  TaskGroup<Result<bool>> calls(context_.runtime);
  for (const auto& [node, request] : requests_) calls.spawn_task(call_node(context_.network, node, request));
  bool lacks_lines = false;
  while (const auto reply = co_await calls.wait_for_result(deadline)) lacks_lines |= *reply && **reply;
  co_return lacks_lines;
}

Task<> SnapshotLease::renew_lease() {
  const TimePoint deadline = context_.runtime.get_time() + kMaxLeaseDuration;
  while (context_.runtime.get_time() < deadline) {
    co_await sleep_for(context_.runtime, kRenewalInterval);
    co_await send_requests(kRenewalInterval);
  }
  end_lease();
}

void SnapshotLease::end_lease() {
  if (id_ == 0) return;
  for (const NodeId node : nodes_) client_.end_lease(node, id_);
  id_ = 0;
}

}  // namespace wintrail
