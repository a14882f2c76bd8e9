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

// Fails if the last epoch of `state` began with a give-up, and no restore-log has restored every shard since. A
// given-up gateway may then give the next routing version another meaning, under the same ClusterMap::restore_count.
Status check_give_up_recorded(const ShardState& state, const ClusterMap& map);

// True if `chain` has only StartEpoch entries since the bootstrap, which may have restored a backup.
bool is_initial_log(const LogChain& chain, const ClusterMap& map);

// For a shard without any local log. Fails if the store's log ends at the restore of a backup, which has all its lines.
Task<Status> check_seeded(const LogStore& store, std::shared_ptr<const ClusterMap> map, ShardId shard);

// Names the machines of `nodes`, and the command that gives them up.
std::string describe_missing_nodes(const ClusterMap& map, const ReplicaSet& nodes);

}  // namespace wintrail
