// Rewrites a wiped or rolled-back coordination store from the replicas' local logs.
#pragma once

#include <string>
#include <vector>

#include "coordination/log_store.h"
#include "replica/replica_host.h"
#include "shard_state/restore_plan.h"

namespace wintrail {

struct ShardRestoreReport {
  ShardId shard;
  // False if the store already agreed with the replicas, or on an error.
  bool is_restored = false;
  Epoch epoch;
  Position position;
  std::string error;  // Empty on success.
  // The Unix time of the give-up that began `epoch`, or 0.
  uint64_t give_up_time_ms = 0;
};

// Safe to repeat, and to run on a healthy cluster. A shard needs answers from all three of its replicas, at most one of
// them empty or damaged, or else `consent`. With consent it also starts the replicas that wait for a given-up node.
Task<Result<std::vector<ShardRestoreReport>>> restore_log(NodeEnvironment environment, RestoreConsent consent);

}  // namespace wintrail
