// Builds the body of /api/v1/status, which docs/http-api.md specifies.
#include <algorithm>
#include <array>

#include "server/node_status.h"

namespace wintrail {
namespace {

namespace json = boost::json;

using NodeStatuses = std::vector<std::optional<NodeStatus>>;

enum class Health : uint8_t { kHealthy, kDegraded, kUnavailable };

std::string_view get_health_name(Health health) {
  constexpr std::array<std::string_view, 3> kNames = {"healthy", "degraded", "unavailable"};
  return kNames[static_cast<size_t>(health)];
}

const ReplicaStatus* find_replica(const std::optional<NodeStatus>& node, ShardId shard) {
  if (!node) return nullptr;
  const auto replica = std::ranges::find(node->replicas, shard, &ReplicaStatus::shard);
  return replica == node->replicas.end() ? nullptr : &*replica;
}

json::object describe_node(const NodeRecord& record, const std::optional<NodeStatus>& status) {
  json::object node = {{"name", record.name},
                       {"machine", record.machine},
                       {"site", record.site},
                       {"url", record.url},
                       {"peer_address", record.peer_address},
                       {"state", record.state == NodeState::kDraining ? "draining" : "active"},
                       {"reachable", status.has_value()}};
  if (!status) return node;
  uint64_t stored_bytes = 0;
  for (const ReplicaStatus& replica : status->replicas) {
    stored_bytes += replica.target_byte_count - std::min(replica.pending_byte_count, replica.target_byte_count);
  }
  node.insert({{"version", status->version},
               {"uptime_seconds", status->uptime / 1s},
               {"shutting_down", status->is_shutting_down},
               {"store_quorum", status->has_store_quorum},
               {"replica_count", status->replicas.size()},
               {"stored_bytes", stored_bytes},
               {"free_disk_bytes", status->free_disk_bytes}});
  return node;
}

json::object describe_replica(const std::string& node_name, const ReplicaStatus& replica, Position head) {
  return {{"node", node_name},
          {"state", get_replica_state_name(replica.state)},
          {"accepts_inserts", replica.accepts_inserts},
          {"position", replica.position.value},
          {"log_position", replica.log_position.value},
          {"lag", (head - replica.position.value).value},
          {"first_block", replica.blocks.first.value},
          {"last_block", replica.blocks.last.value},
          {"part_count", replica.target_part_count},
          {"rows", replica.target_row_count},
          {"bytes", replica.target_byte_count},
          {"pending_parts", replica.pending_part_count},
          {"pending_bytes", replica.pending_byte_count},
          {"needs_restore", replica.needs_restore},
          {"problem", replica.problem}};
}

json::array list_node_names(const ClusterMap& map, const std::vector<NodeId>& nodes) {
  json::array names;
  for (const NodeId node : nodes) names.emplace_back(map.nodes.at(node.value).name);
  return names;
}

// The replica that is furthest in the log, or an empty status.
ReplicaStatus find_leading_replica(const ClusterMap& map, const NodeStatuses& statuses, ShardId shard) {
  ReplicaStatus leading;
  for (const NodeId node : map.shards[shard.value].replicas) {
    const ReplicaStatus* replica = find_replica(statuses.at(node.value), shard);
    if (replica != nullptr && replica->log_position >= leading.log_position) leading = *replica;
  }
  return leading;
}

// Also raises `cluster_health` to the shard's.
json::object describe_shard(const ClusterMap& map, const NodeStatuses& statuses, ShardId shard, bool has_store_quorum,
                            Health& cluster_health) {
  const ShardPlacement& placement = map.shards[shard.value];
  const ReplicaStatus leading = find_leading_replica(map, statuses, shard);
  json::array replicas;
  size_t answer_count = 0;
  size_t healthy_count = 0;
  bool serves_queries = false;
  bool has_writer = false;
  for (const NodeId node : placement.replicas) {
    const std::string& name = map.nodes.at(node.value).name;
    const ReplicaStatus* replica = find_replica(statuses.at(node.value), shard);
    if (replica == nullptr) {
      replicas.push_back(json::object{{"node", name}, {"state", statuses[node.value] ? "starting" : "unreachable"}});
      continue;
    }
    replicas.push_back(describe_replica(name, *replica, leading.log_position));
    const bool is_active = replica->state == ReplicaState::kActive;
    answer_count += replica->state != ReplicaState::kStarting;
    healthy_count += is_active && replica->problem.empty();
    serves_queries |= is_active;
    has_writer |= replica->accepts_inserts;
  }
  const bool accepts_inserts = has_store_quorum && has_writer && answer_count >= 2;
  Health health = healthy_count == placement.replicas.size() ? Health::kHealthy : Health::kDegraded;
  if (!accepts_inserts || !serves_queries) health = Health::kUnavailable;
  cluster_health = std::max(cluster_health, health);
  return {{"shard", shard.value},
          {"health", get_health_name(health)},
          {"accepts_inserts", accepts_inserts},
          {"serves_queries", serves_queries},
          {"log_position", leading.log_position.value},
          {"part_count", leading.target_part_count},
          {"rows", leading.target_row_count},
          {"bytes", leading.target_byte_count},
          {"placement", list_node_names(map, placement.replicas)},
          {"retiring", list_node_names(map, placement.retiring_replicas)},
          {"replicas", std::move(replicas)}};
}

}  // namespace

json::object describe_cluster(const ClusterMap& map, const NodeStatuses& statuses) {
  Health health = Health::kHealthy;
  bool has_store_quorum = false;
  bool is_store_behind = false;
  json::array nodes;
  for (size_t index = 0; index < map.nodes.size(); ++index) {
    if (map.nodes[index].state == NodeState::kRemoved) continue;
    const std::optional<NodeStatus>& status = statuses.at(index);
    nodes.push_back(describe_node(map.nodes[index], status));
    const bool reaches_store = status && status->has_store_quorum;
    has_store_quorum |= reaches_store;
    is_store_behind |= status && status->is_store_behind;
    if (!reaches_store || is_store_behind) health = Health::kDegraded;
  }
  json::array shards;
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    shards.push_back(describe_shard(map, statuses, shard, has_store_quorum, health));
  }
  return {{"cluster_id", fmt::format("{:016x}", map.cluster_id)},
          {"health", get_health_name(health)},
          {"epoch", map.epoch.value},
          {"map_version", map.version},
          {"format_version", map.format_version},
          {"retention_seconds", map.retention ? json::value(*map.retention / 1s) : json::value()},
          {"store_quorum", has_store_quorum},
          {"store_needs_restore", is_store_behind},
          {"merges_paused", map.are_merges_paused},
          {"rebalancing", map.is_rebalancing},
          {"shards_per_group", map.shards_per_group},
          {"nodes", std::move(nodes)},
          {"shards", std::move(shards)}};
}

}  // namespace wintrail
