#include "coordination/placement.h"

#include <algorithm>
#include <limits>

#include "common/result.h"
#include "coordination/copysets.h"
#include "coordination/placement_planner.h"

namespace wintrail {
namespace {

MovePolicy make_unthrottled_policy() { return {.max_moves_per_machine = std::numeric_limits<uint32_t>::max()}; }

std::optional<NodeId> search_node(const ClusterMap& map, std::string_view name) {
  const auto node = std::ranges::find_if(
      map.nodes, [&](const NodeRecord& record) { return record.name == name && record.state != NodeState::kRemoved; });
  return node == map.nodes.end() ? std::nullopt : std::optional(NodeId(node - map.nodes.begin()));
}

void check_machine_count(const PlacementPlanner& planner) {
  if (const size_t machine_count = planner.count_usable_machines(); machine_count < kReplicasPerShard) {
    throw_failure(ErrorCode::kBadRequest, "a shard's {0} replicas need {0} machines, but the nodes are on {1}",
                  kReplicasPerShard, machine_count);
  }
}

// Replaces the elements of `shards` from `first_shard` on by copysets, and returns true, unless that gains little.
bool regroup_shards(const ClusterMap& map, std::vector<ShardPlacement>& shards, size_t first_shard) {
  const auto layout = group_into_copysets(map, list_layout(std::span(shards).subspan(first_shard)), first_shard);
  if (!layout) return false;
  ClusterMap earlier_map = map;
  earlier_map.shards.resize(first_shard);
  shards = PlacementPlanner(std::move(earlier_map), {}).add_layout(*layout);
  return true;
}

bool has_planned_replicas(const ClusterMap& map) {
  return std::ranges::any_of(map.shards, [](const ShardPlacement& shard) { return !shard.planned_replicas.empty(); });
}

// The shards as every drain and a rebalance without copysets would leave them.
std::vector<ShardPlacement> simulate_rebalance(ClusterMap map, const MovePolicy& policy) {
  for (bool has_moved = true; has_moved;) {
    for (ShardPlacement& shard : map.shards) shard = {shard.list_permanent_replicas()};
    const std::vector<ReplicaMove> moves = plan_moves(map, policy);
    for (const ReplicaMove& move : moves) start_move(map, move);
    has_moved = !moves.empty();
  }
  return map.shards;
}

// Ends the plans that are complete, and those that cannot be completed.
void end_plans(ClusterMap& map, const MovePolicy& policy) {
  const PlacementPlanner planner(map, policy);
  for (ShardPlacement& shard : map.shards) {
    const bool is_complete = !shard.is_moving() && have_same_nodes(shard.replicas, shard.planned_replicas);
    if (is_complete) shard.replicas = shard.planned_replicas;
    if (is_complete || !planner.is_plan_valid(shard)) shard.planned_replicas.clear();
  }
}

}  // namespace

void place_shards(ClusterMap& map, uint32_t shard_count) {
  map.shards.clear();
  PlacementPlanner planner(map, make_unthrottled_policy());
  check_machine_count(planner);
  std::vector<ShardPlacement> shards = planner.place_shards(shard_count);
  regroup_shards(map, shards, 0);
  map.shards = std::move(shards);
}

void append_shards(ClusterMap& map, uint32_t shard_count, const std::set<NodeId>& unreachable_nodes) {
  PlacementPlanner planner(map, {.unreachable_nodes = unreachable_nodes});
  check_machine_count(planner);
  map.initial_shard_count = map.get_initial_shard_count();
  std::vector<ShardPlacement> shards = planner.append_shards(shard_count);
  regroup_shards(map, shards, map.shards.size());
  map.shards = std::move(shards);
}

std::vector<NodeId> list_storage_nodes(const ClusterMap& map) {
  std::vector<NodeId> nodes = list_present_nodes(map);
  std::erase_if(nodes, [&](NodeId node) { return map.nodes[node.value].is_gateway_only; });
  return nodes;
}

std::vector<NodeId> list_present_nodes(const ClusterMap& map) {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < map.nodes.size(); node = node + 1) {
    if (map.nodes[node.value].state != NodeState::kRemoved) nodes.push_back(node);
  }
  return nodes;
}

NodeId find_node(const ClusterMap& map, std::string_view name) {
  const std::optional<NodeId> node = search_node(map, name);
  if (!node) throw_failure(ErrorCode::kNotFound, "the cluster has no node named '{}'", name);
  return *node;
}

bool is_node_removed(const ClusterMap& map, std::string_view name) {
  return !search_node(map, name) && std::ranges::count(map.nodes, name, &NodeRecord::name) > 0;
}

NodeId add_node(ClusterMap& map, const NodeRecord& record) {
  const std::optional<NodeId> node = search_node(map, record.name);
  if (!node) {
    if (record.is_gateway_only && map.format_version == 1) {
      throw_failure(ErrorCode::kConflict, "a gateway-only node can join only after every node has been upgraded");
    }
    map.nodes.push_back(record);
    return NodeId(map.nodes.size() - 1);
  }
  NodeRecord& existing_record = map.nodes[node->value];
  existing_record.peer_address = record.peer_address;
  existing_record.url = record.url;
  return *node;
}

void drain_node(ClusterMap& map, NodeId node) {
  NodeRecord& record = map.nodes.at(node.value);
  const NodeState previous_state = std::exchange(record.state, NodeState::kDraining);
  const PlacementPlanner planner(map, {});
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    if (contains_node(map.shards[shard.value].list_permanent_replicas(), node) &&
        !planner.has_possible_target(shard, node)) {
      record.state = previous_state;
      throw_failure(ErrorCode::kBadRequest,
                    "no active node can take shard {} from {}: it must be on another machine than the other two "
                    "replicas, and in another site if there are sites; add a node first",
                    shard, record.name);
    }
  }
}

void resume_node(ClusterMap& map, NodeId node) {
  NodeRecord& record = map.nodes.at(node.value);
  record.state = NodeState::kActive;
  record.successor.reset();
}

void replace_node(ClusterMap& map, NodeId old_node, NodeId new_node, MovePolicy policy) {
  const NodeRecord& new_record = map.nodes.at(new_node.value);
  if (old_node == new_node) throw_failure(ErrorCode::kBadRequest, "node {} cannot replace itself", new_record.name);
  if (new_record.state != NodeState::kActive) {
    throw_failure(ErrorCode::kBadRequest, "node {} is draining, so it cannot take replicas", new_record.name);
  }
  if (new_record.is_gateway_only) {
    throw_failure(ErrorCode::kBadRequest, "node {} is gateway-only, so it cannot take replicas", new_record.name);
  }
  drain_node(map, old_node);
  map.nodes[old_node.value].successor = new_node;
  policy.max_moves_per_machine = make_unthrottled_policy().max_moves_per_machine;
  PlacementPlanner planner(map, std::move(policy));
  planner.plan_evacuation(old_node);
  for (const ReplicaMove& move : planner.get_moves()) start_move(map, move);
}

void remove_node(ClusterMap& map, NodeId node) {
  const auto shard_count = std::ranges::count_if(map.shards, [&](const ShardPlacement& shard) {
    return std::ranges::count(shard.replicas, node) + std::ranges::count(shard.retiring_replicas, node) > 0;
  });
  NodeRecord& record = map.nodes.at(node.value);
  if (shard_count > 0) {
    throw_failure(ErrorCode::kConflict, "node {} still holds replicas of {} shards; drain it first", record.name,
                  shard_count);
  }
  record.state = NodeState::kRemoved;
  record.successor.reset();
}

void start_rebalance(ClusterMap& map, const std::set<NodeId>& unreachable_nodes) {
  map.is_rebalancing = true;
  if (!map.has_supported_format() || has_planned_replicas(map)) return;
  MovePolicy policy = make_unthrottled_policy();
  policy.failed_nodes = unreachable_nodes;
  for (const ShardPlacement& shard : map.shards) {
    for (const NodeId node : shard.list_permanent_replicas()) policy.failed_nodes.erase(node);
  }
  std::vector<ShardPlacement> shards = simulate_rebalance(map, policy);
  if (!regroup_shards(map, shards, 0)) return;
  for (size_t index = 0; index < shards.size(); ++index) map.shards[index].planned_replicas = shards[index].replicas;
}

std::vector<ReplicaMove> plan_moves(const ClusterMap& map, const MovePolicy& policy) {
  PlacementPlanner planner(map, policy);
  planner.plan_returns();
  for (const NodeId node : policy.failed_nodes) planner.plan_evacuation(node);
  planner.plan_redirections();
  for (NodeId node; node.value < map.nodes.size(); node = node + 1) {
    if (map.nodes[node.value].state == NodeState::kDraining) planner.plan_evacuation(node);
  }
  if (map.has_supported_format()) planner.plan_temporary_moves();
  if (map.is_rebalancing) has_planned_replicas(map) ? planner.plan_regrouping() : planner.plan_rebalance();
  return planner.get_moves();
}

void start_move(ClusterMap& map, const ReplicaMove& move) {
  ShardPlacement& shard = map.shards.at(move.shard.value);
  const auto replica = std::ranges::find(shard.replicas, move.source);
  WINTRAIL_CHECK(replica != shard.replicas.end() && (!shard.is_moving() || shard.incoming_replica == move.source),
                 "shard {} cannot move off node {}", move.shard, move.source);
  if (move.is_temporary) {
    if (!shard.absent_replica)
      shard.absent_replica = {move.source, static_cast<uint32_t>(replica - shard.replicas.begin())};
    // The last replica is neither the writer nor its standby, so it loads no batch keys.
    shard.replicas.erase(replica);
    shard.replicas.push_back(move.target);
  } else {
    const NodeId replaced_node = shard.absent_replica ? shard.absent_replica->node : move.source;
    shard.replicas = shard.list_permanent_replicas();
    shard.absent_replica.reset();
    std::ranges::replace(shard.replicas, replaced_node, move.target);
  }
  shard.retiring_replicas.push_back(move.source);
  // A replica may return to the source of an unfinished move.
  std::erase(shard.retiring_replicas, move.target);
  shard.incoming_replica = move.target;
}

void advance_moves(ClusterMap& map, const MovePolicy& policy) {
  for (const ReplicaMove& move : plan_moves(map, policy)) start_move(map, move);
  if (has_planned_replicas(map)) return end_plans(map, policy);
  if (!map.is_rebalancing || std::ranges::any_of(map.shards, &ShardPlacement::is_moving)) return;
  // A failed node without replicas is not waited for.
  MovePolicy healthy_policy{.failed_nodes = policy.failed_nodes, .unwritable_nodes = policy.abandoned_targets};
  for (const ShardPlacement& shard : map.shards) {
    for (const NodeId node : shard.replicas) healthy_policy.failed_nodes.erase(node);
  }
  map.is_rebalancing = !plan_moves(map, healthy_policy).empty();
}

}  // namespace wintrail
