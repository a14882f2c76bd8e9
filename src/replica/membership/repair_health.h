#pragma once

#include <span>

#include "coordination/self_repair.h"
#include "replica/replica_status.h"

namespace wintrail {

// What SelfRepair reports of a node with `replicas`, except for the lagging shards, which take time to find.
inline SelfRepair::LocalHealth summarize_repair_health(std::span<const ReplicaStatus> replicas) {
  SelfRepair::LocalHealth health{.active_shards = std::set<ShardId>()};
  for (const ReplicaStatus& replica : replicas) {
    if (replica.state == ReplicaState::kActive) health.active_shards->insert(replica.shard);
    if (replica.disk_error) health.unwritable_shards.insert(replica.shard);
    if (replica.is_log_unwritable) health.unwritable_log_shards.insert(replica.shard);
    if (replica.is_current && !replica.needs_restore) health.current_shards.insert(replica.shard);
    health.has_disk_problem |= replica.is_incomplete_for_space;
  }
  return health;
}

}  // namespace wintrail
