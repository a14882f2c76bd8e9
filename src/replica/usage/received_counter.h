#pragma once

#include <span>

#include "replica/insert/insert_messages.h"
#include "shard_state/received_totals.h"

namespace wintrail {

// Sums `usages`, which has one element for each piece of `block`, by the tenant of each piece. Throws
// Failure(kCorrupt).
ReceivedByTenant count_received(const BlockRows& block, std::span<const PieceUsage> usages);

}  // namespace wintrail
