// What the lines of an abandoned branch count when they are appended to the kept log.
#pragma once

#include "replica/log/local_log.h"
#include "shard_state/received_fold.h"

namespace wintrail {

// Returns what the branch counted for `block`. If it had trimmed that entry, the totals of `kept` stand in.
HashedTotals select_branch_totals(const AbandonedPart& abandoned, BlockNumber block, const ShardState& kept);

// Each line of `rows` counts the mean of its tenant in `branch_totals`, or else the mean of all. Without any totals,
// nothing counts. Blocks, and throws Failure(kCorrupt).
ReceivedByTenant count_recovered_rows(const SharedBytes& rows, const HashedTotals& branch_totals);

}  // namespace wintrail
