// recover-quarantine inserts lines under new batch keys, so only a search of the rows shows that they are stored. No
// other run and no returning block may add those rows between that search and the insert.
#pragma once

#include "coordination/cluster_directory.h"

namespace wintrail {

struct QuarantineRun {
  // ClusterMap::quarantine_run_count while the run lasts.
  uint64_t id = 0;
  // The run must wait this long before its first search, for the inserts and appends that began before it.
  Duration start_delay{};
};

inline bool has_quarantine_run(const ClusterMap& map) { return map.quarantine_run_count % 2 == 1; }

// Supersedes a run that has not ended, because its process may be gone.
Task<Result<QuarantineRun>> begin_quarantine_run(Runtime& runtime, ClusterDirectory& directory);
// Fails with kConflict if another run has superseded this one.
Task<Status> check_quarantine_run(ClusterDirectory& directory, uint64_t run_id);
// Call it only once every insert of the run has been acknowledged.
Task<Status> end_quarantine_run(ClusterDirectory& directory, uint64_t run_id);

}  // namespace wintrail
