#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/step_times.h"
#include "rpc/network.h"
#include "shard_state/log_entry.h"
#include "shard_state/logged_part.h"
#include "shard_state/retention_policy.h"
#include "shard_state/retention_setting.h"
#include "shard_state/routing_state.h"

namespace wintrail {

enum class ReplicaState : uint8_t { kStarting, kActive, kLost };

struct PartFileStatus {
  std::string path;
  PartId id;
  uint64_t byte_count = 0;
  // False for a staged part, and for any other file that the log does not name.
  bool is_logged = false;
};

struct TierStatus {
  // Of the target parts.
  uint64_t remote_part_count = 0;
  uint64_t remote_byte_count = 0;
  // The local parts that are due for their upload.
  uint64_t backlog_byte_count = 0;
  uint64_t obsolete_object_count = 0;
  uint64_t lost_object_count = 0;
  bool can_upload = false;
  bool is_uploading = false;
  // It affects neither inserts nor queries of local parts.
  std::string problem;
  // Its last download for a rewrite has failed, so the next replica should try too.
  bool has_failed_download = false;
};

// Lets the replicas of a shard share a backlog of merges.
struct MergeStatus {
  // The blocks of its merges in progress.
  std::vector<BlockRange> busy_ranges;
  // It cannot start another merge of that size now, so the next replica should.
  bool is_small_lane_full = false;
  bool is_large_lane_full = false;
};

// Taken at one instant.
struct ReplicaStatus {
  ShardId shard;
  ReplicaState state = ReplicaState::kStarting;
  Epoch epoch;
  Position position;  // Visible. 0 unless the replica is active.
  Position log_position;
  BlockRange blocks;    // Visible.
  ReplicaSet replicas;  // As the log names them.
  uint64_t visible_part_count = 0;
  uint64_t target_part_count = 0;
  uint64_t target_byte_count = 0;
  uint64_t target_row_count = 0;
  // The target parts that the replica does not hold yet.
  uint64_t pending_part_count = 0;
  uint64_t pending_byte_count = 0;
  bool accepts_inserts = false;
  bool can_merge = false;
  bool needs_restore = false;  // The store's log is missing or disagrees, or a restore did not finish.
  // Why the replica needs attention; empty if it does not.
  std::string problem;
  int64_t unix_time_ns = 0;
  std::vector<LoggedPart> parts;      // Visible, in block order. Only with StatusDetail::kParts or more.
  std::vector<PartFileStatus> files;  // Only with StatusDetail::kFiles.
  // The nodes that must answer, or be given up, before this starting replica can trust its disk and the store.
  ReplicaSet awaited_nodes;
  // Its copy of a new part would count. The default is for nodes that do not send the field.
  bool is_voting = true;
  // Set while writes of its local log or of inserted parts fail.
  std::optional<ErrorCode> disk_error;
  RoutingProgress routing;  // What its log holds.
  RoutingProgress confirmed_routing;
  // Deleted rows that the target parts still hold.
  uint64_t masked_row_count = 0;
  bool has_pending_deletion = false;
  RetentionSetting confirmed_retention;
  // See PartSet::is_incomplete_for_space.
  bool is_incomplete_for_space = false;
  std::optional<bool> reserved_has_lost_part;
  // See AbandonedBranches::describe_unreadable_part.
  std::string branch_problem;
  // Its log may then be old without its knowledge.
  bool lacks_store_quorum = false;
  bool is_log_unwritable = false;  // Implies disk_error.
  // Its log holds every entry that it ever confirmed. Unlike is_voting, this can hold for a retiring replica.
  bool is_current = false;
  // Those of the pending bytes that a temporary replica does not fetch for now.
  uint64_t postponed_byte_count = 0;
  // See get_voters.
  ReplicaSet voters;
  TierStatus tier;
  // Of its log. An earlier release sends none of these.
  ChainPoint head;
  uint64_t retention_version = 0;
  AgeSamples block_ages;  // Only with ReplicaStatusRequest::reads_block_ages.
  MergeStatus merges;
};

inline bool is_disk_error(const Error& error) {
  return error.code == ErrorCode::kDiskFull || error.code == ErrorCode::kDiskFailure;
}

enum class StatusDetail : uint8_t { kSummary, kParts, kFiles };

struct ReplicaStatusRequest {
  static constexpr MessageType kType = MessageType::kReplicaStatus;
  using Reply = ReplicaStatus;

  ShardId shard;
  StatusDetail detail = StatusDetail::kSummary;
  bool reserved_reads_lost_parts = false;
  bool reads_block_ages = false;
};

enum class TransferPurpose : uint8_t { kStage, kCatchUp, kMerge, kClone, kBackup };  // In descending priority.
inline constexpr size_t kTransferPurposeCount = 5;

// Totals over all of a node's replicas since it started.
struct ReplicaStatistics {
  uint64_t sent_bytes[kTransferPurposeCount] = {};
  uint64_t received_bytes[kTransferPurposeCount] = {};
  uint64_t sealed_part_count = 0;
  StepTotals commit_step_times;
  uint64_t inserted_row_count = 0;
  uint64_t duplicate_piece_count = 0;
  uint64_t refused_piece_count = 0;
  uint64_t key_index_bytes = 0;  // A gauge.
  uint64_t append_conflict_count = 0;
  uint64_t merge_count = 0;
  uint64_t merged_byte_count = 0;
  uint64_t reproduced_merge_count = 0;
  uint64_t fetched_part_count = 0;
  uint64_t redirected_fetch_count = 0;
  uint64_t rebuild_count = 0;
  uint64_t corrupt_part_count = 0;
  uint64_t quarantined_block_count = 0;  // A gauge; see BlockQuarantine.
  uint64_t scrubbed_byte_count = 0;
  uint64_t disk_error_count = 0;
  uint64_t masked_row_count = 0;  // By the entries that this node appended.
  // See BlockQuarantine::report_unrepeated_deletion.
  std::vector<std::string> unrepeated_deletions;
  PartTotals expired;  // By the entries that this node appended.
};

}  // namespace wintrail
