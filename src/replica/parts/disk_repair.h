// What a running replica does when files have vanished or returned, or when obsolete files leave no room for a fetch.
#pragma once

#include "replica/shard_core.h"

namespace wintrail {

// Runs for as long as the replica does, once its log is open.
Task<> repair_disk(ShardCore& core);

}  // namespace wintrail
