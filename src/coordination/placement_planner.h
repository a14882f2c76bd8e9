// The load of each node and the choice of nodes for replicas, behind placement.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "coordination/placement.h"

namespace wintrail {

inline constexpr size_t kReplicasPerShard = 3;

// Works on its own copy of the map, in which the moves that it has planned are in progress.
class PlacementPlanner {
 public:
  PlacementPlanner(ClusterMap map, MovePolicy policy);

  size_t count_usable_machines() const;
  // Both return all shards. place_shards then evens out the load, without regard for the replicas that exist.
  std::vector<ShardPlacement> append_shards(uint32_t shard_count);
  std::vector<ShardPlacement> place_shards(uint32_t shard_count);
  // Appends a shard for each set, and orders its replicas so that the writers and their standbys are spread evenly.
  std::vector<ShardPlacement> add_layout(const std::vector<ReplicaSet>& layout);
  // Plans the moves off `source` that may start now.
  void plan_evacuation(NodeId source);
  // See MovePolicy::abandoned_targets.
  void plan_redirections();
  // Gives the replicas of absent nodes temporary ones, and replaces those that cannot vote.
  void plan_temporary_moves();
  // Ends the temporary moves whose absent replica is back.
  void plan_returns();
  void plan_rebalance();
  // Plans the next move of each shard towards its planned_replicas.
  void plan_regrouping();
  // False if the shard can no longer reach its planned_replicas.
  bool is_plan_valid(const ShardPlacement& shard) const;
  const std::vector<ReplicaMove>& get_moves() const { return moves_; }
  // Whether any node could take the replica, now or after other moves.
  bool has_possible_target(ShardId shard, NodeId source) const;

 private:
  struct NodeLoad {
    size_t machine = 0;
    size_t site = 0;
    bool is_usable = false;  // Active, and not failed.
    bool is_reachable = true;
    bool is_writable = true;
    // An absent replica counts, and a temporary one does not.
    int replica_count = 0;
    int writer_count = 0;
    int temporary_count = 0;
  };
  struct MachineLoad {
    int usable_node_count = 0;
    int replica_count = 0;
    int writer_count = 0;
    uint32_t incoming_count = 0;
  };

  void count_replicas(const ReplicaSet& replicas, int increment);
  void count_placement(const ShardPlacement& shard, int increment);
  size_t count_sites(const ReplicaSet& replicas, NodeId additional_node) const;
  bool can_join(const ReplicaSet& peers, NodeId node) const;
  bool can_take(const ShardPlacement& shard, const ReplicaSet& peers, NodeId node) const;
  bool can_start_move(ShardId id, NodeId source) const;
  bool is_throttled(NodeId node) const;
  template <class Predicate>
  std::optional<NodeId> select_node(const ReplicaSet& peers, bool is_writer, Predicate is_eligible) const;
  std::optional<NodeId> select_evacuation_target(const ShardPlacement& shard, NodeId source) const;
  void evacuate_replica(ShardId shard, NodeId source);
  bool is_current(ShardId shard, NodeId node) const;
  bool is_active(ShardId shard, NodeId node) const;
  bool is_complete(ShardId shard, NodeId node) const;
  bool has_complete_replica(ShardId shard, const ReplicaSet& nodes) const;
  bool is_returning(ShardId id) const;
  void replace_absent_replica(ShardId id);
  std::optional<NodeId> select_temporary_target(const ShardPlacement& shard, NodeId source) const;
  bool plan_rebalancing_move(NodeId source);
  void plan_move(const ReplicaMove& move);
  void add_shard(ReplicaSet replicas);
  void spread_writers();
  bool shift_writer(NodeId source);

  ClusterMap map_;
  MovePolicy policy_;
  std::vector<NodeLoad> nodes_;
  std::vector<MachineLoad> machines_;
  size_t required_site_count_ = 1;
  // The number of shards that two nodes, or two machines, have in common.
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int> node_pair_counts_;
  absl::flat_hash_map<std::pair<size_t, size_t>, int> machine_pair_counts_;
  std::vector<ReplicaMove> moves_;
};

}  // namespace wintrail
