// Proves many shards fresh with one message for each peer. See journal/node-queries.md.
#pragma once

#include "replica/replica_registry.h"

namespace wintrail {

struct SyncLogsRequest {
  static constexpr MessageType kType = MessageType::kSyncLogs;
  // Parallel to `requests`, and empty where a request has failed.
  using Reply = std::vector<std::optional<LogExchange>>;

  std::vector<SyncLogRequest> requests;
};

// See ReplicaHost::acquire_fresh_snapshots.
Task<std::vector<std::shared_ptr<const Snapshot>>> run_shared_probes(NodeContext& context,
                                                                     const ReplicaRegistry& registry,
                                                                     std::vector<ShardId> shards);

}  // namespace wintrail
