// All that the normal protocol asks of src/recovery, which handles abandoned branches and lost parts.
#pragma once

#include <memory>
#include <optional>

#include "runtime/task.h"
#include "shard_state/log_report.h"

namespace wintrail {

class Deduplicator;
class Quorum;
class ReplicaRegistry;
class SnapshotSource;
struct NodeContext;
struct ShardCore;

// One for each replica. It recovers in the background whatever ShardLog abandons.
class ShardRecovery {
 public:
  virtual ~ShardRecovery() = default;
  // Where the replica's log leaves `kept`, which is about to replace it; std::nullopt if `kept` has all of its blocks.
  virtual Task<std::optional<BranchPoint>> locate_branch(const LogChain& kept) = 0;
  // Call this periodically for a replica that the map does not place here. Yields true if a give-up has removed the
  // whole shard and its parts are in the quarantine, so that the replica may be deleted.
  virtual Task<bool> quarantine_given_up_shard() = 0;
};

class NodeRecovery {
 public:
  virtual ~NodeRecovery() = default;
  virtual std::unique_ptr<ShardRecovery> create_shard_recovery(ShardCore& core, Quorum& quorum,
                                                               Deduplicator& deduplicator,
                                                               SnapshotSource& snapshots) = 0;
  // Registers the handlers of its peer messages.
  virtual void start_serving(ReplicaRegistry& registry) = 0;
  // Fails if a quarantined block may hold lines of `shard`.
  virtual Task<Status> verify_quarantine(ShardId shard) = 0;
};

using RecoveryFactory = std::unique_ptr<NodeRecovery> (*)(NodeContext& context);

}  // namespace wintrail
