#include "server/shard_health.h"

#include <algorithm>

namespace wintrail {
namespace {

// A log can name a node that this node's map does not have yet.
const NodeStatus* find_node_status(const ClusterReport& report, NodeId node) {
  if (node.value >= report.nodes.size()) return nullptr;
  const std::optional<NodeStatus>& status = report.nodes[node.value];
  return status ? &*status : nullptr;
}

std::optional<ErrorCode> find_disk_error(const ClusterReport& report, NodeId node, ShardId shard) {
  const ReplicaStatus* replica = find_replica(report, node, shard);
  if (replica == nullptr) return std::nullopt;
  const std::optional<Error>& problem = find_node_status(report, node)->disk_problem;
  return problem ? problem->code : replica->disk_error;
}

bool can_store_copy(const ClusterReport& report, const NodeStatus& writer, NodeId node, ShardId shard) {
  if (writer.probe && writer.probe->unreachable_peers.contains(node)) return false;
  // The writer may reach a node that this one does not.
  if (find_node_status(report, node) == nullptr) return writer.probe.has_value();
  const ReplicaStatus* replica = find_replica(report, node, shard);
  return replica != nullptr && replica->state != ReplicaState::kStarting && replica->is_voting &&
         !replica->needs_restore && !find_disk_error(report, node, shard);
}

bool has_two_copies(const ClusterReport& report, NodeId writer, ShardId shard) {
  const ReplicaStatus* replica = find_replica(report, writer, shard);
  if (replica == nullptr || !replica->accepts_inserts) return false;
  const NodeStatus& status = *find_node_status(report, writer);
  const auto stores_copy = [&](NodeId node) { return can_store_copy(report, status, node, shard); };
  return std::ranges::count_if(replica->replicas, stores_copy) >= 2;
}

// The probes show an outage before an insert meets it, but cover only what every insert needs.
std::optional<ErrorCode> find_probed_error(const ClusterReport& report, const ReplicaSet& nodes, ShardId shard) {
  if (report.store.alarms.contains("NOSPACE")) return ErrorCode::kDiskFull;
  if (!has_store_quorum(report) || report.store.refuses_writes()) return ErrorCode::kNoQuorum;
  if (std::ranges::any_of(nodes, [&](NodeId node) { return has_two_copies(report, node, shard); })) return std::nullopt;
  for (const NodeId node : nodes) {
    const ReplicaStatus* replica = find_replica(report, node, shard);
    if (replica != nullptr && replica->needs_restore) return ErrorCode::kLogDiverged;
    if (const auto code = find_disk_error(report, node, shard)) return code;
  }
  return ErrorCode::kNotEnoughReplicas;
}

// This node's own outcome counts first, because another node's may result from that node's links.
std::optional<ErrorCode> find_observed_error(const ClusterReport& report, ShardId shard) {
  if (const auto own = report.own_inserts.outcomes.find(shard); own != report.own_inserts.outcomes.end())
    return own->second.error;
  ShardOutcome latest{.age = Duration::max()};
  for (const std::optional<NodeStatus>& status : report.nodes) {
    if (!status || !status->has_store_quorum) continue;
    const auto outcome = status->inserts.outcomes.find(shard);
    if (outcome != status->inserts.outcomes.end() && outcome->second.age < latest.age) latest = outcome->second;
  }
  return latest.error;
}

// During a move, the voters are not the placed nodes.
ReplicaSet list_missing_voters(const ClusterReport& report, const ReplicaSet& placed_nodes,
                               const ReplicaStatus* leading_replica) {
  ReplicaSet nodes =
      leading_replica != nullptr && !leading_replica->voters.empty() ? leading_replica->voters : placed_nodes;
  std::erase_if(nodes, [&](NodeId node) {
    return node.value >= report.nodes.size() || find_node_status(report, node) != nullptr;
  });
  std::ranges::sort(nodes);
  return nodes.size() >= 2 ? nodes : ReplicaSet();
}

}  // namespace

const ReplicaStatus* find_replica(const ClusterReport& report, NodeId node, ShardId shard) {
  const NodeStatus* status = find_node_status(report, node);
  if (status == nullptr) return nullptr;
  const auto replica = std::ranges::find(status->replicas, shard, &ReplicaStatus::shard);
  return replica == status->replicas.end() ? nullptr : &*replica;
}

bool has_store_quorum(const ClusterReport& report) {
  return std::ranges::any_of(report.nodes, [](const auto& status) { return status && status->has_store_quorum; });
}

ShardHealth judge_shard(const ClusterMap& map, const ClusterReport& report, ShardId shard) {
  const ReplicaSet& nodes = map.shards[shard.value].replicas;
  ShardHealth result{.insert_error = find_probed_error(report, nodes, shard)};
  if (!result.insert_error) result.insert_error = find_observed_error(report, shard);
  // A shard has one move at a time, so until that ends, no temporary replica could stand in for another node.
  if (map.shards[shard.value].is_moving()) result.health = Health::kDegraded;
  for (const NodeId node : nodes) {
    const ReplicaStatus* replica = find_replica(report, node, shard);
    const bool is_active = replica != nullptr && replica->state == ReplicaState::kActive;
    if (!is_active || !replica->problem.empty() || !replica->tier.problem.empty() ||
        find_disk_error(report, node, shard))
      result.health = Health::kDegraded;
    if (replica == nullptr) continue;
    const std::optional<NodeProbe>& probe = find_node_status(report, node)->probe;
    if (probe && probe->lagging_shards.contains(shard)) result.health = Health::kDegraded;
    if (probe && std::ranges::any_of(nodes, [&](NodeId peer) { return probe->unreachable_peers.contains(peer); })) {
      result.health = Health::kDegraded;
    }
    result.serves_queries |= probe ? !probe->read_errors.contains(shard) : is_active;
    // A starting replica's disk may be old, and an empty one is in no epoch.
    const bool knows_log = is_active || (replica->state == ReplicaState::kLost && replica->epoch != Epoch(0));
    if (knows_log &&
        (result.leading_replica == nullptr || replica->log_position > result.leading_replica->log_position)) {
      result.leading_replica = replica;
    }
  }
  if (const auto query = report.own_queries.outcomes.find(shard); query != report.own_queries.outcomes.end())
    result.serves_queries &= !query->second.error;
  if (result.insert_error) result.missing_voters = list_missing_voters(report, nodes, result.leading_replica);
  if (result.insert_error || !result.serves_queries) result.health = Health::kUnavailable;
  return result;
}

}  // namespace wintrail
