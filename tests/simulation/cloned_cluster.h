// The last round of some seeds: the disks and the store are copied, the original runs on, and the copy then starts in
// its place and expires every line. The original's objects must stay until the operator says otherwise.
#pragma once

#include "simulation/fault_injector.h"

namespace wintrail {

// The cluster must have tiering and have converged, with all of its nodes running. Reports to the PromiseChecker.
void run_cloned_cluster_round(CheckedCluster& cluster, FaultInjector& injector, uint64_t seed);

}  // namespace wintrail
