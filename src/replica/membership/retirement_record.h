// What a node remembers of a replica that it has deleted. Without it the node would pass for an empty disk, if a fork
// of the cluster map placed the shard here again, and the replica set that it left could form a quorum once more.
//
// The record is the name of an empty file in the data directory, so that a full disk can write it.
#pragma once

#include "replica/node_context.h"
#include "shard_state/restore_plan.h"

namespace wintrail {

// Yields the default value if the node has never retired from `shard`.
Task<Result<EpochPosition>> read_retirement(NodeContext& context, ShardId shard);
// Durable. Two of the replicas that replaced this one must have fsynced their logs up to `position`.
Task<Status> record_retirement(NodeContext& context, ShardId shard, EpochPosition position);

}  // namespace wintrail
