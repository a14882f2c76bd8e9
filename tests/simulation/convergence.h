// P3: what must hold once faults have stopped.
#pragma once

#include "simulation/checked_cluster.h"

namespace wintrail {

inline constexpr Duration kConvergenceTimeout = 60s;

// Returns why the cluster has not converged: every placed replica must be active at the store's head, with the same
// parts, intact and durable. `absent_node` is a machine that never comes back.
std::optional<std::string> find_divergence(CheckedCluster& cluster, std::optional<NodeId> absent_node = {});

// Returns a file that no replica needs, or an entry that the store should have trimmed.
std::optional<std::string> find_garbage(CheckedCluster& cluster, std::optional<NodeId> absent_node = {});

// Polls `find_problem`, and reports a violation of P3 if there still is one after `timeout`.
bool wait_until_solved(CheckedCluster& cluster, const std::function<std::optional<std::string>()>& find_problem,
                       Duration timeout = kConvergenceTimeout);

// One line for each replica, for failure reports.
std::string describe_replicas(CheckedCluster& cluster);

}  // namespace wintrail
