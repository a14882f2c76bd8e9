// Tries what a query and an insert need from this node's replicas, so that its status reports results, not inferences.
#pragma once

#include <map>
#include <set>

#include "replica/replica_host.h"

namespace wintrail {

inline constexpr Duration kNodeProbeTimeout = 1s;

struct NodeProbe {
  // The shards whose replica could not take a fresh snapshot.
  std::map<ShardId, Error> read_errors;
  // Those that did not answer, among the nodes that share a shard with this one, or that it needs as a gateway.
  std::set<NodeId> unreachable_peers;
  // See find_lagging_shards.
  std::set<ShardId> lagging_shards;
};

// Yields the shards whose replica is active, but still lacks parts of the log that it had in `statuses`. The wait of
// half of kNodeProbeTimeout lets the fetches of ordinary inserts finish.
Task<std::set<ShardId>> find_lagging_shards(Runtime& runtime, ReplicaHost& replicas,
                                            const std::vector<ReplicaStatus>& statuses);

// `statuses` describes the replicas of `replicas`.
Task<NodeProbe> probe_node(NodeEnvironment environment, ReplicaHost& replicas,
                           const std::vector<ReplicaStatus>& statuses);

}  // namespace wintrail
