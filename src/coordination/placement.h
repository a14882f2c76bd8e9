// Where replicas live and how they move: pure, deterministic functions over ClusterMap.
//
// A shard's replicas are on three machines, and on as many sites as the cluster has, up to three. Within that rule,
// replicas and first replicas (the writers) are spread evenly, and the machines form copysets.
//
// The functions that edit a map are idempotent, so they suit ClusterDirectory::update_map, and throw Failure with a
// message for the operator. Moves that cannot start yet are started later by SelfRepair, through plan_moves.
#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "coordination/cluster_map.h"

namespace wintrail {

struct MovePolicy {
  // Nodes that do not answer now. They receive no replica.
  std::set<NodeId> unreachable_nodes;
  // The unreachable nodes that have been away for so long that their replicas move elsewhere.
  std::set<NodeId> failed_nodes;
  // No machine receives more replicas at once than this, moves in progress included.
  uint32_t max_moves_per_machine = 2;
  // The replicas that cannot serve queries yet, although their node answers.
  std::set<std::pair<NodeId, ShardId>> incomplete_replicas;
  // Nodes whose disk is full or failing, or that reach no peer or not the store. They receive no replica.
  std::set<NodeId> unwritable_nodes;
  // Those that have been so for so long that their incoming replicas go elsewhere.
  std::set<NodeId> abandoned_targets;
  // The replicas that are active, but have yet to fetch parts. No move relies on them, and they move like complete
  // ones.
  std::set<std::pair<NodeId, ShardId>> lagging_replicas;
  // Those of unwritable_nodes whose disk is the cause.
  std::set<NodeId> disk_problem_nodes;
  // Nodes that have been lagging or unwritable for so long that no move waits for them.
  std::set<NodeId> overdue_nodes;
  // The unreachable or incomplete replicas that have been so only briefly. They may return complete, so they move only
  // beside a complete peer.
  std::set<std::pair<NodeId, ShardId>> interrupted_replicas;
  // The replicas whose latest write failed. Their nodes' disks may work for other shards, and still receive replicas.
  std::set<std::pair<NodeId, ShardId>> unwritable_replicas;
  // Those of unwritable_replicas whose local log cannot be written.
  std::set<std::pair<NodeId, ShardId>> unwritable_logs;
  // The placed and the absent replicas whose logs are current and agree with the store, so that they could vote.
  std::set<std::pair<NodeId, ShardId>> current_replicas;
  // The unreachable nodes that have been away for so long that temporary replicas stand in for theirs.
  std::set<NodeId> absent_nodes;
  // The nodes that have answered again for so long that their absent replicas return.
  std::set<NodeId> returned_nodes;
};

// Fills map.shards from the active nodes. Throws kBadRequest if they are on fewer than three machines.
void place_shards(ClusterMap& map, uint32_t shard_count);

// Extends map.shards to `shard_count`, on the least loaded nodes, and leaves the other shards as they are. It uses
// `unreachable_nodes` only where no other node is eligible. Throws kBadRequest without three machines.
void append_shards(ClusterMap& map, uint32_t shard_count, const std::set<NodeId>& unreachable_nodes);

// The nodes that have not been removed, in ascending order.
std::vector<NodeId> list_present_nodes(const ClusterMap& map);
// The same without the nodes that are only gateways.
std::vector<NodeId> list_storage_nodes(const ClusterMap& map);
// Throws kNotFound unless a node that has not been removed has this name.
NodeId find_node(const ClusterMap& map, std::string_view name);
// True if a node had this name, and none has it now.
bool is_node_removed(const ClusterMap& map, std::string_view name);
// Adds a node without replicas, or updates the addresses of the node with that name.
NodeId add_node(ClusterMap& map, const NodeRecord& record);
// Marks the node as draining. Throws kBadRequest if one of its replicas has nowhere to go.
void drain_node(ClusterMap& map, NodeId node);
// Makes a draining node active again. Replicas that have left it do not return until a rebalance.
void resume_node(ClusterMap& map, NodeId node);
// Drains `old_node` onto `new_node`, and starts at once every move that `policy` allows, without its limit for each
// machine. A replica that `new_node` cannot take, because its machine already holds that shard, goes to another node.
void replace_node(ClusterMap& map, NodeId old_node, NodeId new_node, MovePolicy policy = {});
// Throws kConflict while the node holds a replica, a retiring one included.
void remove_node(ClusterMap& map, NodeId node);
// Sets map.is_rebalancing, which SelfRepair clears when the replicas are spread evenly. Plans new copysets if the
// even layout would be far from having any. Of `unreachable_nodes`, those without replicas are in none.
void start_rebalance(ClusterMap& map, const std::set<NodeId>& unreachable_nodes = {});

struct ReplicaMove {
  ShardId shard;
  NodeId source;
  NodeId target;
  // A move off a temporary replica that is not temporary itself ends that state. Its target may be the absent replica,
  // or the source, which then becomes permanent.
  bool is_temporary = false;

  bool operator==(const ReplicaMove&) const = default;
};

// The moves that may start now, in priority order: back to absent replicas, off failed nodes, off draining nodes, to
// temporary replicas, then those of a rebalance. None would leave a shard without two reachable replicas that it has
// now, or without a complete one.
std::vector<ReplicaMove> plan_moves(const ClusterMap& map, const MovePolicy& policy);
// Edits the shard's placement as ShardPlacement describes.
void start_move(ClusterMap& map, const ReplicaMove& move);
// Starts the moves of plan_moves, and ends a rebalance that would have nothing left to do if every absent node
// returned.
void advance_moves(ClusterMap& map, const MovePolicy& policy);

}  // namespace wintrail
