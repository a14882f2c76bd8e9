// A give-up can lose an add-shards, and so remove a shard that holds lines from the cluster map.
#pragma once

#include "recovery/block_quarantine.h"
#include "replica/shard_core.h"

namespace wintrail {

// Hands the parts of a shard that may_be_given_up to BranchRecovery, which quarantines them, and reports its
// deletions. Call this periodically. Yields true once the replica may be deleted.
Task<bool> quarantine_given_up_shard(ShardCore& core, BlockQuarantine& quarantine);

}  // namespace wintrail
