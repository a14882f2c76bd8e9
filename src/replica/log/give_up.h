// What a replica needs to know about give-ups. restore-log performs them; see src/recovery.
#pragma once

#include <string>

#include "coordination/cluster_map.h"
#include "shard_state/shard_state.h"

namespace wintrail {

// Fails if `state` has a give-up that `map` lacks. A given-up gateway may then give the next routing version another
// meaning, under the same ClusterMap::restore_count.
Status check_give_up_recorded(const ShardState& state, const ClusterMap& map);

// Only the map of a later restore-log outranks one that routes lines to a further shard.
inline bool may_be_given_up(const ClusterMap& map, ShardId shard) {
  return map.restore_count > 0 && shard.value >= map.shards.size();
}

// Returns the changes up to the last fence that `map` lacks, or none unless all of them can be restored. Lines are
// stored under those versions, so no other change may take them, even if shard 0 has lost them too.
std::vector<RoutingChange> list_restorable_changes(const ClusterMap& map, const RoutingState& routing);

// True if `map` gives a version of `routing` another change, or lacks one that cannot be restored.
bool contradicts_routing(const ClusterMap& map, const RoutingState& routing);

// Names the machines of `nodes`, and the command that gives them up.
std::string describe_missing_nodes(const ClusterMap& map, const ReplicaSet& nodes);

}  // namespace wintrail
