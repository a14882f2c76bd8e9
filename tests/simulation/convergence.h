// P3: what must hold once faults have stopped.
#pragma once

#include "simulation/checked_cluster.h"

namespace wintrail {

inline constexpr Duration kConvergenceTimeout = 60s;

// Returns why the cluster has not converged: every placed replica must be active at the store's head, with the same
// parts, intact and durable, and no retired one is left. `absent_node` is a machine that never comes back.
std::optional<std::string> find_divergence(CheckedCluster& cluster, std::optional<NodeId> absent_node = {});

// Inserts until the log has passed every position at which a file that exists now could be committed. Then those files
// must be visible parts or gone, and the store must be trimmed.
bool check_garbage_collection(CheckedCluster& cluster);

// Polls `find_problem`, and reports a violation of P3 if there still is one after `timeout`.
bool wait_until_solved(CheckedCluster& cluster, const std::function<std::optional<std::string>()>& find_problem,
                       Duration timeout = kConvergenceTimeout);

// The pieces that a read of `shard` at `node` shows.
Result<std::vector<PieceId>> read_shard_pieces(CheckedCluster& cluster, NodeId node, ShardId shard,
                                               ReadRequirement requirement = {});
// Those that fresh reads show in all shards to which the newest map routes.
Result<std::multiset<PieceId>> read_cluster_pieces(CheckedCluster& cluster);

// One line for each replica, for failure reports.
std::string describe_replicas(CheckedCluster& cluster);

}  // namespace wintrail
