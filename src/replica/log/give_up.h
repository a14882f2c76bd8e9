// What a replica needs to know about give-ups. restore-log performs them; see src/recovery.
#pragma once

#include <string>

#include "coordination/cluster_map.h"
#include "shard_state/shard_state.h"

namespace wintrail {

// The Unix time in ms of the give-up that began the last epoch of `state`, or 0.
uint64_t find_give_up_time(const ShardState& state);

// The given-up machine may have counted any number of restores, so the count rises to the time in seconds.
uint32_t convert_to_restore_count(uint64_t give_up_time_ms);

// Fails if the last epoch of `state` began with a give-up, and no restore-log has restored every shard since. A
// given-up gateway may then give the next routing version another meaning, under the same ClusterMap::restore_count.
Status check_give_up_recorded(const ShardState& state, const ClusterMap& map);

// Only the map of a later restore-log outranks one that routes lines to a further shard.
inline bool may_be_given_up(const ClusterMap& map, ShardId shard) {
  return map.restore_count > 0 && shard.value >= map.shards.size();
}

// Names the machines of `nodes`, and the command that gives them up.
std::string describe_missing_nodes(const ClusterMap& map, const ReplicaSet& nodes);

}  // namespace wintrail
