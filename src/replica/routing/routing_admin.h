// Changes of the routing, which any node can carry out. See docs/internals/routing.md.
#pragma once

#include "flow_control/node_environment.h"

namespace wintrail {

// Succeeds once this node's map has every routing version that existed at the call. The store alone cannot show that,
// because it may have been rolled back.
Task<Status> confirm_routing(NodeEnvironment environment, Duration timeout);

// Makes `change` the successor of routing version `base_version`, and offers the new map to every node. Fails with
// kConflict if another change is that successor. After any other error, the change may still take effect.
Task<Status> change_routing(NodeEnvironment environment, RoutingVersion base_version, RoutingChange change);

// Adds shards until there are `shard_count`, waits until they accept inserts, and routes new lines over all shards.
// Without `shards_per_group`, that stays as it is. Safe to repeat, which also completes an interrupted call.
// `avoided_nodes` get a replica only where no other node is eligible.
Task<Status> add_shards(NodeEnvironment environment, uint32_t shard_count, std::optional<uint32_t> shards_per_group,
                        std::set<NodeId> avoided_nodes = {});

}  // namespace wintrail
