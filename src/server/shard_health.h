// Judges from the nodes' reports what inserts and queries of one shard get. No I/O.
#pragma once

#include "server/node_status.h"

namespace wintrail {

enum class Health : uint8_t { kHealthy, kDegraded, kUnavailable };

struct ShardHealth {
  Health health = Health::kHealthy;
  // The code with which inserts fail, if they do.
  std::optional<ErrorCode> insert_error;
  bool serves_queries = false;
  // The replica that is furthest in the log. Null if none knows the log, so that the shard's size is unknown.
  const ReplicaStatus* leading_replica = nullptr;
  // The unreachable voters, if inserts fail because fewer than two remain.
  ReplicaSet missing_voters;
};

const ReplicaStatus* find_replica(const ClusterReport& report, NodeId node, ShardId shard);
// True if at least one node reaches a quorum.
bool has_store_quorum(const ClusterReport& report);
ShardHealth judge_shard(const ClusterMap& map, const ClusterReport& report, ShardId shard);

}  // namespace wintrail
