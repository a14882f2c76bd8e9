// Moves replicas without an operator: to temporary replicas and back, off machines that stay away, off draining nodes,
// and for a rebalance.
// Every node runs one instance. For the event loop thread.
#pragma once

#include <functional>
#include <memory>

#include "coordination/cluster_directory.h"
#include "coordination/placement.h"
#include "rpc/network.h"

namespace wintrail {

struct SelfRepairOptions {
  // How long a node must be unreachable before its replicas move. Zero turns repair off, but not drains.
  Duration repair_after = 30min;
  // How long a node must be unreachable before temporary replicas stand in for its own, and reachable again before
  // those return. Zero starts no temporary move.
  Duration temporary_replica_after = 10s;
};

class SelfRepair {
 public:
  struct LocalHealth {
    // The shards whose local replica serves queries. Without a value, all count as active.
    std::optional<std::set<ShardId>> active_shards;
    bool has_disk_problem = false;
    std::set<ShardId> lagging_shards;
    // See ReplicaStatus::disk_error.
    std::set<ShardId> unwritable_shards;
    // Those of unwritable_shards whose local log cannot be written.
    std::set<ShardId> unwritable_log_shards;
    // See MovePolicy::current_replicas.
    std::set<ShardId> current_shards;
  };
  using HealthReader = std::function<Task<LocalHealth>()>;

  // Starts at once. `directory` must have a map. The referenced objects outlive this one.
  SelfRepair(NodeId local_node, Runtime& runtime, Network& network, ClusterDirectory& directory,
             SelfRepairOptions options, HealthReader read_health);
  ~SelfRepair();

  // Probes every node, and yields which nodes and replicas a move cannot rely on now.
  Task<MovePolicy> survey_nodes();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wintrail
