// What a replica reports of its log, and how two logs of a shard relate.
#pragma once

#include <map>
#include <set>

#include "shard_state/log_chain.h"

namespace wintrail {

// Orders the logs of one shard that descend from each other.
struct EpochPosition {
  Epoch epoch;
  Position position;

  auto operator<=>(const EpochPosition&) const = default;
};

// What a replica tells restore-log.
struct LogReport {
  Checkpoint checkpoint;
  Epoch fenced_epoch;
  LogProvenance provenance;
  Position quorum_durable_position;
  uint64_t run_id = 0;
  // Logged or not.
  std::set<PartId> held_parts;
  std::map<PartId, std::vector<BatchKey>> batch_keys;
  // See StartVerifier::lacks_evidence and ShardLog::list_predecessors.
  bool lacks_evidence = false;
  ReplicaSet predecessors;
  // See read_retirement.
  EpochPosition retirement;
  // Only the previous release reads it.
  int64_t unix_time_ns = 0;
  // Of the node's cluster map.
  Lineage map_lineage;
  // The target parts whose objects are missing or damaged.
  std::set<PartId> lost_objects;
};

// Where a branch left the history that restore-log kept.
struct BranchPoint {
  // No later block of the branch is known to be in the kept history.
  BlockNumber last_block;
  // The branch's own.
  RoutingFences fences;
  // Fences up to this version mean the same in both histories, even if they follow `last_block`.
  RoutingVersion common_fence_version;
  // The entries that would show the fork have been trimmed, so later blocks may be common too.
  bool is_lower_bound = false;
};

// Identifies the latest entry of a LoggedDeletion. The default value is before all deletions.
struct DeletionPoint {
  uint64_t request_id = 0;
  Position position;
};

// Returns the last deletion of `kept` up to which `branch` has run the same deletions on `blocks`.
DeletionPoint find_last_shared_deletion(const ShardState& branch, const ShardState& kept, BlockRange blocks);

// Returns std::nullopt if `kept` contains every block of `chain`.
std::optional<BranchPoint> find_branch_point(const LogChain& chain, const LogChain& kept);

// `chain` must retain every entry after `position`.
RoutingVersion find_fence_version(const LogChain& chain, Position position);

// The lineage of a log with the ShardState::epoch_starts `starts`.
Lineage find_log_lineage(const std::vector<EpochStart>& starts);
// Identifies that history to the operator, also if its give-ups are from before format version 4.
GiveUpId find_history_id(const std::vector<EpochStart>& starts);
// True if the first log knows every give-up of the second.
bool descends_from(const std::vector<EpochStart>& starts, const std::vector<EpochStart>& other_starts);

}  // namespace wintrail
