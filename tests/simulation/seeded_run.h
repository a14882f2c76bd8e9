// One seed: a random cluster, rounds of faults under load, and convergence after each round.
#pragma once

#include "simulation/checked_cluster.h"

namespace wintrail {

struct SeedReport {
  // Empty if every promise held. Otherwise the first broken one, and the state of each replica.
  std::string failure;
  // Equal for two runs only if they had the same events.
  uint64_t digest = 0;
  EventCounts event_counts;
};

SeedReport run_seed(uint64_t seed, bool prints_trace = false);

}  // namespace wintrail
