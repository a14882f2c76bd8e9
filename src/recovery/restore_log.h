// Rewrites a wiped or rolled-back coordination store from the replicas' local logs.
#pragma once

#include <string>
#include <vector>

#include "coordination/log_store.h"
#include "recovery/restore_consent.h"
#include "replica/replica_host.h"

namespace wintrail {

struct ShardRestoreReport {
  ShardId shard;
  // False if the store already agreed with the replicas, or on an error.
  bool is_restored = false;
  Epoch epoch;
  Position position;
  std::string error;  // Empty on success.
};

// Safe to repeat, and to run on a healthy cluster. A shard needs answers from all three of its replicas, at most one of
// them empty or damaged, or else `consent`. With consent it also starts the replicas that wait for a given-up node.
Task<Result<std::vector<ShardRestoreReport>>> restore_log(NodeEnvironment environment, RestoreConsent consent);

}  // namespace wintrail
