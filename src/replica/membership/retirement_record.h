// What a node remembers of a replica that it has deleted. Without it the node would pass for an empty disk, if a fork
// of the cluster map placed the shard here again, and the replica set that it left could form a quorum once more.
//
// The record is the name of an empty file in the data directory, so that a full disk can write it.
//
// Releases before 0.3.0 wrote no record. So a data directory from before format version 4 gets one more file, with a
// position for every shard that the node does not hold. Every log that names the node ends before that position.
#pragma once

#include "replica/node_context.h"
#include "shard_state/log_report.h"

namespace wintrail {

// Yields the default value if the node has never retired from `shard`.
Task<Result<EpochPosition>> read_retirement(NodeContext& context, ShardId shard);
// Durable. Two of the replicas that replaced this one must have fsynced their logs up to `position`.
Task<Status> record_retirement(NodeContext& context, ShardId shard, EpochPosition position);

// Writes that file if the directory needs it. Ends once a replica of every shard has answered.
Task<> infer_retirements(NodeContext& context);
// Yields true if read_retirement may miss a retirement from `shard`, because that file has no position for it.
Task<Result<bool>> has_unknown_retirement(NodeContext& context, ShardId shard);

}  // namespace wintrail
