// Builds the body of /api/v1/status, which docs/http-api.md specifies.
#include <algorithm>
#include <array>

#include "common/utf8.h"
#include "coordination/map_ancestry.h"
#include "coordination/placement.h"
#include "coordination/routing.h"
#include "server/shard_health.h"
#include "server/status_problems.h"

namespace wintrail {
namespace {

namespace json = boost::json;

std::string_view get_health_name(Health health) {
  constexpr std::array<std::string_view, 3> kNames = {"healthy", "degraded", "unavailable"};
  return kNames[static_cast<size_t>(health)];
}

json::array list_node_names(const ClusterMap& map, const std::vector<NodeId>& nodes) {
  json::array names;
  for (const NodeId node : nodes) names.emplace_back(map.nodes.at(node.value).name);
  return names;
}

json::object describe_coordinator(const MemberHealth& member) {
  constexpr std::array<std::string_view, 4> kStateNames = {"unreachable", "leaderless", "learner", "voting"};
  json::object coordinator = {{"name", member.name.empty() ? member.endpoint : member.name},
                              {"url", member.endpoint},
                              {"state", kStateNames[static_cast<size_t>(member.state)]}};
  if (member.state == MemberState::kUnreachable) {
    coordinator["error"] = repair_utf8(member.error);
  } else {
    coordinator.insert({{"leader", member.is_leader}, {"database_bytes", member.database_bytes}});
  }
  return coordinator;
}

// A peer that this node does not reach either is reported as down, which says more.
std::vector<NodeId> list_broken_links(const ClusterReport& report, const NodeStatus& status) {
  std::vector<NodeId> peers;
  if (!status.probe) return peers;
  std::ranges::copy_if(status.probe->unreachable_peers, std::back_inserter(peers),
                       [&](NodeId peer) { return peer.value < report.nodes.size() && report.nodes[peer.value]; });
  return peers;
}

json::object describe_node(const ClusterMap& map, const ClusterReport& report, NodeId id) {
  const NodeRecord& record = map.nodes[id.value];
  const std::optional<NodeStatus>& status = report.nodes.at(id.value);
  json::object node = {{"name", record.name},
                       {"machine", record.machine},
                       {"site", record.site},
                       {"url", record.url},
                       {"peer_address", record.peer_address},
                       {"state", record.state == NodeState::kDraining ? "draining" : "active"},
                       {"gateway_only", record.is_gateway_only},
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
               {"free_disk_bytes", status->free_disk_bytes},
               {"disk", status->disk_problem ? get_error_name(status->disk_problem->code) : "ok"},
               {"disk_problem", status->disk_problem ? repair_utf8(status->disk_problem->message) : ""},
               {"quarantined_blocks", status->quarantined_block_count},
               {"max_format_version", status->max_format_version}});
  if (!status->disk_problem && status->slow_write_time > 0s) {
    node["disk"] = "disk_slow";
    node["disk_problem"] = fmt::format("a write with an fsync takes {} ms", status->slow_write_time / 1ms);
  }
  node["token_problem"] = repair_utf8(status->token_problem);
  json::array& deletions = node["unrepeated_deletions"].emplace_array();
  for (const std::string& text : status->unrepeated_deletions) deletions.emplace_back(repair_utf8(text));
  // No shard lists a replica that has been replaced, and a listed one shows only its first problem.
  for (const ReplicaStatus& replica : status->replicas) {
    const bool is_listed = replica.shard.value < map.shards.size() &&
                           std::ranges::any_of(
                               map.shards[replica.shard.value].replicas,
                               [&](NodeId id) { return map.nodes.at(id.value).name == record.name; });
    if (!replica.branch_problem.empty() && !(is_listed && replica.problem == replica.branch_problem))
      node["branch_problem"] = fmt::format("shard {}: {}", replica.shard, repair_utf8(replica.branch_problem));
  }
  node["unreachable_peers"] = list_node_names(map, list_broken_links(report, *status));
  return node;
}

json::object describe_replica(const std::string& node_name, const ReplicaStatus& replica, Position head) {
  return {{"node", node_name},
          {"state", get_replica_state_name(replica.state)},
          {"accepts_inserts", replica.accepts_inserts},
          {"voting", replica.is_voting},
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
          {"postponed_bytes", replica.postponed_byte_count},
          {"needs_restore", replica.needs_restore},
          {"problem", replica.problem},
          {"tier_problem", repair_utf8(replica.tier.problem)}};
}

json::object describe_shard(const ClusterMap& map, const ClusterReport& report, ShardId shard,
                            const ShardHealth& health) {
  const ShardPlacement& placement = map.shards[shard.value];
  const ReplicaStatus* leading = health.leading_replica;
  const auto describe_node_replica = [&](NodeId node) -> json::object {
    const std::string& name = map.nodes.at(node.value).name;
    const std::optional<NodeStatus>& status = report.nodes.at(node.value);
    const ReplicaStatus* replica = find_replica(report, node, shard);
    if (!status || replica == nullptr) return {{"node", name}, {"state", status ? "starting" : "unreachable"}};
    const Position head = std::max(replica->log_position, leading != nullptr ? leading->log_position : Position());
    json::object description = describe_replica(name, *replica, head);
    if (placement.is_temporary_replica(node)) description["temporary"] = true;
    if (status->probe && status->probe->read_errors.contains(shard)) {
      description["query_error"] = status->probe->read_errors.at(shard).message;
    }
    if (status->probe && status->probe->lagging_shards.contains(shard)) description["catching_up"] = true;
    return description;
  };
  json::array replicas;
  for (const NodeId node : placement.replicas) replicas.push_back(describe_node_replica(node));
  return {
      {"shard", shard.value},
      {"health", get_health_name(health.health)},
      {"accepts_inserts", !health.insert_error},
      {"insert_error", health.insert_error ? get_error_name(*health.insert_error) : ""},
      {"missing_voters", list_node_names(map, health.missing_voters)},
      {"serves_queries", health.serves_queries},
      {"log_position", leading != nullptr ? json::value(leading->log_position.value) : json::value()},
      {"part_count", leading != nullptr ? json::value(leading->target_part_count) : json::value()},
      {"rows", leading != nullptr ? json::value(leading->target_row_count) : json::value()},
      {"bytes", leading != nullptr ? json::value(leading->target_byte_count) : json::value()},
      {"remote_bytes", leading != nullptr ? json::value(leading->tier.remote_byte_count) : json::value()},
      {"upload_backlog_bytes", leading != nullptr ? json::value(leading->tier.backlog_byte_count) : json::value()},
      {"placement", list_node_names(map, placement.replicas)},
      {"retiring", list_node_names(map, placement.retiring_replicas)},
      {"absent",
       placement.absent_replica ? json::value(map.nodes.at(placement.absent_replica->node.value).name) : json::value()},
      {"absent_replica",
       placement.absent_replica ? json::value(describe_node_replica(placement.absent_replica->node)) : json::value()},
      {"replicas", std::move(replicas)}};
}

// Each of the next three adds its fields to `body`, and returns the health of its part of the cluster.

Health add_store(const ClusterReport& report, json::object& body) {
  const bool needs_restore =
      report.store.has_empty_majority() ||
      std::ranges::any_of(report.nodes, [](const auto& status) { return status && status->is_store_behind; });
  const StoreHealth& store = report.store;
  body["store_quorum"] = has_store_quorum(report);
  body["store_needs_restore"] = needs_restore;
  body["store_alarms"] = json::array(store.alarms.begin(), store.alarms.end());
  body["store_write_error"] = repair_utf8(store.write_refusal);
  bool is_degraded = needs_restore;
  json::array& coordinators = body["coordinators"].emplace_array();
  for (const MemberHealth& member : store.members) {
    coordinators.push_back(describe_coordinator(member));
    is_degraded |= member.state != MemberState::kVoting;
  }
  return is_degraded ? Health::kDegraded : Health::kHealthy;
}

Health add_nodes(const ClusterMap& map, const ClusterReport& report, json::object& body) {
  Health health = Health::kHealthy;
  json::array nodes;
  std::vector<NodeId> outdated_nodes;
  for (const NodeId node : list_present_nodes(map)) {
    nodes.push_back(describe_node(map, report, node));
    const std::optional<NodeStatus>& status = report.nodes.at(node.value);
    if (!status || !status->has_store_quorum || status->disk_problem || status->slow_write_time > 0s ||
        status->is_shutting_down || !status->token_problem.empty() || !list_broken_links(report, *status).empty()) {
      health = Health::kDegraded;
    }
    if (map.format_version < kClusterFormatVersion && (!status || status->max_format_version < kClusterFormatVersion)) {
      outdated_nodes.push_back(node);
    }
  }
  body["format_version_held_by"] = list_node_names(map, outdated_nodes);
  body["nodes"] = std::move(nodes);
  return health;
}

Health add_shards(const ClusterMap& map, const ClusterReport& report, json::object& body) {
  body["recent_insert_failure_count"] = report.own_inserts.failure_count;
  Health health = report.own_inserts.failure_count > 0 ? Health::kDegraded : Health::kHealthy;
  bool are_totals_complete = true;
  json::array shards;
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    const ShardHealth shard_health = judge_shard(map, report, shard);
    health = std::max(health, shard_health.health);
    are_totals_complete &= shard_health.leading_replica != nullptr;
    shards.push_back(describe_shard(map, report, shard, shard_health));
  }
  body["totals_complete"] = are_totals_complete;
  body["shards"] = std::move(shards);
  return health;
}

}  // namespace

json::object describe_cluster(const ClusterMap& map, const ClusterReport& report) {
  const ShardRouter router(map);
  json::object body = {{"cluster_id", fmt::format("{:016x}", map.cluster_id)},
                       {"health", nullptr},
                       {"problems", nullptr},
                       {"epoch", map.epoch.value},
                       {"map_version", map.version},
                       {"format_version", map.format_version},
                       {"retention_seconds", map.retention ? json::value(*map.retention / 1s) : json::value()},
                       {"expiry_suspended", map.is_expiry_suspended},
                       {"lineage", fmt::format("{:016x}", get_lineage(map).get_id())},
                       {"merges_paused", map.are_merges_paused},
                       {"rebalancing", map.is_rebalancing},
                       {"routing_version", router.get_version().value},
                       {"routed_shards", router.get_shard_count()},
                       {"widened_services", router.get_spread_count()},
                       {"shards_per_group", router.get_shards_per_group()}};
  if (map.tiering)
    body["tiering"] = {{"location", map.tiering->location}, {"after_seconds", map.tiering->min_age / 1s}};
  const Health health =
      std::max({add_store(report, body), add_nodes(map, report, body), add_shards(map, report, body)});
  body["health"] = get_health_name(health);
  const std::vector<std::string> problems = list_problems(body);
  body["problems"] = json::array(problems.begin(), problems.end());
  return body;
}

}  // namespace wintrail
