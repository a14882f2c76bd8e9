// The fold of a shard's log. Every replica that has applied the same entries has the same ShardState.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/result.h"
#include "shard_state/log_entry.h"
#include "shard_state/writer_session.h"

namespace wintrail {

// Only release 0.3.0 uses it.
struct ReservedAliasRecord {
  int64_t timestamp_ns = 0;
  BlockNumber block;

  bool operator==(const ReservedAliasRecord&) const = default;
};

struct ShardState {
  ChainPoint head;
  // The blocks that exist and have not expired. The next insert takes blocks.last + 1.
  BlockRange blocks;
  ReplicaSet replicas;
  // Not empty while a ChangeReplicas awaits its completing entry. Until then no other entry is valid.
  ReplicaSet previous_replicas;
  uint64_t map_version = 0;
  // The target part set, in block order. It covers `blocks` exactly.
  std::vector<LoggedPart> parts;
  std::vector<EpochStart> epoch_starts;
  RoutingState routing;
  DeletionLog deletion_log;
  RetentionSetting retention;
  // An earlier release drops these from its checkpoints, so replicas may differ in them.
  WriterSessions writer_sessions;
  // The unexpired parts that a ReplaceLostPart has removed from `parts`.
  std::vector<LoggedPart> lost_parts;
  // The last block whose entry has is_recovered.
  BlockNumber last_recovered_block;
  std::map<uint32_t, ReservedAliasRecord> reserved_alias_records;
  ExpiredKeys expired_keys;
  RenewedKeys renewed_keys;
  TierState tier;
  // The sum over the entries of format version 4. See sum_received.
  ReceivedByTenant received;
  // Of the last FenceRecovery.
  uint64_t quarantine_run_id = 0;
  // No dropped part had a later insert time. An earlier release drops it from its checkpoints.
  int64_t dropped_insert_time_ns = 0;
  IndexedTenants indexed_tenants;

  bool operator==(const ShardState&) const = default;
};

// The replicas that count towards a quorum. An incoming one is excluded until the change is complete: one lagging
// replica can log a change on a rolled-back store, and must not form a quorum with the node that it added.
inline const ReplicaSet& get_voters(const ShardState& state) {
  return state.previous_replicas.empty() ? state.replicas : state.previous_replicas;
}

// The voters and the incoming replica.
ReplicaSet list_logged_nodes(const ShardState& state);

// Returns the first restore that made `position` invalid, or null.
const EpochStart* find_invalidating_restore(const ShardState& state, Position position);

// Logs that start with different `replicas` are forks of each other. The cluster's first shards pass none.
ChainPoint make_genesis_point(ClusterId cluster, ShardId shard, const ReplicaSet& replicas = {});

// Returns the target parts that overlap `range`.
std::span<const LoggedPart> find_target_parts(const ShardState& state, BlockRange range);

// Describes the merge of `sources`, which are adjacent and in block order, without their masked rows. The merge of one
// source is a rewrite, which keeps its level.
LoggedPart describe_merged_part(std::span<const LoggedPart> sources, PartId id, const PartSummary& summary);

// The rows of `lost` count as omitted, so that no older part of its blocks is fetched or read.
LoggedPart describe_empty_replacement(const LoggedPart& lost, PartId id, const PartSummary& summary);

// Also takes the stub of an upload, which is staged in the same way.
bool is_valid_merge(const ShardState& state, const LoggedPart& merged);
// Fails with kConflict unless `entry` may follow state.head.
Status validate_entry(const ShardState& state, const LogEntry& entry);

// `entry` must be valid.
void apply_entry(ShardState& state, const EncodedEntry& entry);

}  // namespace wintrail
