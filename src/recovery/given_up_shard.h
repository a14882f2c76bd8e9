// A give-up can lose an add-shards, and so remove a shard that holds lines from the cluster map.
#pragma once

#include "replica/shard_core.h"

namespace wintrail {

// Only the map of a later restore-log outranks one that routes lines to a further shard.
inline bool may_be_given_up(const ClusterMap& map, ShardId shard) {
  return map.restore_count > 0 && shard.value >= map.shards.size();
}

// Hands the parts of such a shard to BranchRecovery, which quarantines them. Call this periodically. Yields true once
// the replica may be deleted.
Task<bool> quarantine_given_up_shard(ShardCore& core);

}  // namespace wintrail
