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

// Returns the number of `shards` that have a replica on `nodes`, and the number of those replicas.
std::pair<size_t, size_t> count_replicas(const ClusterMap& map, const std::set<ShardId>& shards,
                                         const std::set<NodeId>& nodes) {
  std::pair<size_t, size_t> counts;
  for (const ShardId shard : shards) {
    const size_t replica_count =
        std::ranges::count_if(map.shards[shard.value].replicas, [&](NodeId node) { return nodes.contains(node); });
    counts.first += replica_count > 0 ? 1 : 0;
    counts.second += replica_count;
  }
  return counts;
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
  while (true) {
    const auto upgraded_counts = count_replicas(*map, shards, upgraded_nodes);
    const auto old_counts = count_replicas(*map, shards, old_nodes);
    if (std::max(upgraded_counts, old_counts).first == shards.size() ||
        !co_await probes.wait_for_result(start_time + kMaxProbeTimeout)) {
      co_return upgraded_counts >= old_counts ? std::optional(upgraded_nodes) : std::nullopt;
    }
  }
}

}  // namespace wintrail
