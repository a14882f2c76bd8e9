// Recognizes a log that is as the bootstrap wrote it.
#pragma once

#include "coordination/log_store.h"

namespace wintrail {

// True if `chain` has only StartEpoch entries since the bootstrap, which may have restored a backup.
bool is_initial_log(const LogChain& chain, const ClusterMap& map);

// For a shard without any local log. Fails if the store's log ends at the restore of a backup, which has all its lines.
Task<Status> check_seeded(const LogStore& store, std::shared_ptr<const ClusterMap> map, ShardId shard);

}  // namespace wintrail
