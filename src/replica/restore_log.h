// Rewrites a wiped or rolled-back coordination store from the replicas' local logs.
#pragma once

#include <string>
#include <vector>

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

// Safe to repeat, and to run on a healthy cluster. A shard needs answers from all three of its replicas, or from two
// that have a local log. With `allows_data_loss`, any one local log will do.
Task<Result<std::vector<ShardRestoreReport>>> restore_log(NodeEnvironment environment, bool allows_data_loss);

// Offers this node's cluster map to every reachable node, and adopts the newest one that any of them holds.
Task<> collect_cluster_maps(NodeEnvironment environment);

}  // namespace wintrail
