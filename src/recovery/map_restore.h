// Exchanges the cluster map between nodes, and writes it back into a wiped or rolled-back coordination store.
#pragma once

#include "replica/replica_host.h"
#include "shard_state/restore_plan.h"

namespace wintrail {

// Offers this node's cluster map to every reachable node, and adopts the newest one that any of them holds. Yields the
// maps that differed. With `sends_only_routing_update`, it only tells the others of the last routing change.
Task<std::vector<ClusterMap>> collect_cluster_maps(NodeEnvironment environment, bool sends_only_routing_update = false);

// While the store cannot distribute this node's map, exchanges it with one peer a second. A node with an old disk knows
// neither that its map is old nor the nodes that it could ask. Never returns.
Task<> gossip_cluster_map(NodeEnvironment environment);

// The first step of restore-log. Yields the cluster's epoch before the restore, or 0 if this node had no map.
Task<Result<Epoch>> restore_cluster_map(NodeEnvironment environment, RestoreConsent consent);

// Its last step, if any shard was restored. `is_complete` means that no shard failed.
Task<Status> record_restore(NodeEnvironment environment, Epoch previous_epoch, bool is_complete,
                            uint32_t min_restore_count);

}  // namespace wintrail
