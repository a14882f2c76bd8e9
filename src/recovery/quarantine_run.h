// recover-quarantine inserts lines under new batch keys, so only a search of the rows shows that they are stored. No
// other run and no returning block may add those rows between that search and the insert. So a run first appends
// FenceRecovery to every shard's log. A write of an earlier run, or of a block that was searched for before it, then
// either precedes that entry, where the run's search finds it, or is refused. Both sides are here.
#pragma once

#include "flow_control/node_environment.h"

namespace wintrail {

class Quorum;
struct ShardCore;

struct QuarantineRun {
  // ClusterMap::quarantine_run_count while the run lasts.
  uint64_t id = 0;
};

// The reply is the id of the shard's last fence, which two replicas have fsynced. It is at least `run_id`.
struct FenceRecoveryRequest {
  static constexpr MessageType kType = MessageType::kFenceRecovery;
  using Reply = uint64_t;

  ShardId shard;
  uint64_t run_id = 0;
};

inline bool is_run_in_progress(uint64_t quarantine_run_count) { return quarantine_run_count % 2 == 1; }

// Supersedes a run that has not ended, because its process may be gone.
Task<Result<QuarantineRun>> begin_quarantine_run(NodeEnvironment environment);
// Fails with kConflict if another run has superseded this one.
Task<Status> check_quarantine_run(ClusterDirectory& directory, uint64_t run_id);
// Call it only once every insert of the run has been acknowledged.
Task<Status> end_quarantine_run(ClusterDirectory& directory, uint64_t run_id);

Task<Result<uint64_t>> serve_recovery_fence(ShardCore& core, Quorum& quorum, uint64_t run_id);

}  // namespace wintrail
