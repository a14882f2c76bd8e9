// Writes the cluster map back into a wiped or rolled-back coordination store.
#pragma once

#include "flow_control/node_environment.h"
#include "shard_state/restore_plan.h"

namespace wintrail {

// The first step of restore-log. Yields the cluster's epoch before the restore, or 0 if this node had no map.
Task<Result<Epoch>> restore_cluster_map(NodeEnvironment environment, RestoreConsent consent);

// Its last step, if any shard was restored. `is_complete` means that no shard failed.
Task<Status> record_restore(NodeEnvironment environment, Epoch previous_epoch, bool is_complete,
                            uint32_t min_restore_count);

}  // namespace wintrail
