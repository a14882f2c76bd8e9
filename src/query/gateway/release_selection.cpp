#include "query/gateway/release_selection.h"

#include <algorithm>

namespace wintrail {
namespace {

// A frozen node delays a query by the first if the nodes that have answered can serve it, and otherwise by the second.
constexpr Duration kMinProbeTimeout = 50ms;
constexpr Duration kMaxProbeTimeout = 2s;

Task<Ok> probe_release(Network& network, NodeId node, std::set<NodeId>& upgraded_nodes, std::set<NodeId>& old_nodes) {
  const Result<ShardProgressReply> reply = co_await call_node(network, node, ShardProgressRequest{});
  if (reply) (reply->requests.empty() ? old_nodes : upgraded_nodes).insert(node);
  co_return Ok{};
}

bool has_replica(const ShardPlacement& shard, const std::set<NodeId>& nodes) {
  return std::ranges::any_of(shard.replicas, [&](NodeId node) { return nodes.contains(node); });
}

}  // namespace

Task<std::optional<std::set<NodeId>>> select_upgraded_nodes(QueryContext& context,
                                                            std::shared_ptr<const ClusterMap> map,
                                                            std::set<ShardId> shards) {
  std::set<NodeId> nodes;
  for (const ShardId shard : shards) {
    const auto replicas = context.flow_control.health.rank_replicas(shard, ReplicaUse::kQuery);
    nodes.insert(replicas.begin(), replicas.end());
  }
  std::set<NodeId> upgraded_nodes;
  std::set<NodeId> old_nodes;
  TaskGroup<Ok> probes(context.runtime);
  for (const NodeId node : nodes) probes.spawn_task(probe_release(context.network, node, upgraded_nodes, old_nodes));
  const TimePoint start_time = context.runtime.get_time();
  while (co_await probes.wait_for_result(start_time + kMinProbeTimeout)) {
  }
  const auto is_upgraded = [&](ShardId shard) { return has_replica(map->shards[shard.value], upgraded_nodes); };
  const auto is_old = [&](ShardId shard) {
    return !is_upgraded(shard) && has_replica(map->shards[shard.value], old_nodes);
  };
  const auto is_reachable = [&](ShardId shard) { return is_upgraded(shard) || is_old(shard); };
  while (!std::ranges::all_of(shards, is_reachable)) {
    if (!co_await probes.wait_for_result(start_time + kMaxProbeTimeout)) break;
  }
  co_return std::ranges::none_of(shards, is_old) ? std::optional(upgraded_nodes) : std::nullopt;
}

}  // namespace wintrail
