#include "replica/membership/history_postponer.h"

#include <spdlog/spdlog.h>

namespace wintrail {

// A replica that opens outside the placed ones may have been temporary in an earlier map, or before a restart.
HistoryPostponer::HistoryPostponer(ShardCore& core) : core_(core) {
  const ShardPlacement& placement = core.context.get_placement(core.shard);
  was_temporary_ =
      placement.is_temporary_replica(core.context.node) || !contains_node(placement.replicas, core.context.node);
  tasks_.spawn_task(watch_peers());
}

bool HistoryPostponer::is_transient() const {
  if (!core_.log.is_lost()) return false;
  const NodeId node = core_.context.node;
  const ShardPlacement& placement = core_.context.get_placement(core_.shard);
  return placement.is_temporary_replica(node) ||
         (was_temporary_ && !contains_node(placement.replicas, node) && !placement.is_absent_replica(node));
}

Task<> HistoryPostponer::watch_peers() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    const ShardPlacement& placement = core_.context.get_placement(core_.shard);
    if (contains_node(placement.replicas, core_.context.node))
      was_temporary_ = placement.is_temporary_replica(core_.context.node);
    // A change of the map can end the postponement, and an idle shard has no other event.
    if (core_.log.is_lost()) core_.changed.notify_all();
    if (!is_transient()) continue;
    const bool has_two_active_peers = co_await count_active_peers() >= 2;
    if (std::exchange(has_two_active_peers_, has_two_active_peers) == has_two_active_peers) continue;
    core_.changed.notify_all();
    if (core_.context.get_placement(core_.shard).is_temporary_replica(core_.context.node)) {
      spdlog::info(
          "shard {}: the temporary replica {}", core_.shard,
          has_two_active_peers ? "postpones the history again" : "fetches the history, because a peer is not active");
    }
  }
}

Task<size_t> HistoryPostponer::count_active_peers() {
  NodeContext& context = core_.context;
  TaskGroup<Result<ReplicaStatus>> calls(context.runtime);
  for (const NodeId node : ReplicaSet(context.get_placement(core_.shard).replicas)) {
    if (node != context.node) calls.spawn_task(call_node(context.network, node, ReplicaStatusRequest{core_.shard}));
  }
  size_t active_count = 0;
  while (const auto status = co_await calls.wait_for_result())
    active_count += *status && (*status)->state == ReplicaState::kActive ? 1 : 0;
  co_return active_count;
}

}  // namespace wintrail
