// One block of an abandoned branch, between its part and the new part that stores it. The functions block, and throw
// Failure.
#pragma once

#include <set>

#include "part/file/row_origins.h"
#include "replica/read/snapshot.h"
#include "rpc/network.h"
#include "shard_state/log_report.h"
#include "shard_state/peer_clocks.h"
#include "shard_state/received_fold.h"

namespace wintrail {

// The reply is true once the block's rows are stored on two replicas or quarantined by the receiver, and false if they
// cannot be stored exactly once.
struct AppendBlockRequest {
  static constexpr MessageType kType = MessageType::kAppendBlock;
  using Reply = bool;

  ShardId shard;
  // The sender's. In an earlier one the receiver may be on the same branch.
  Epoch epoch;
  BranchPoint branch_point;
  // Empty if they have expired from the part.
  std::vector<BatchKey> keys;
  SharedBytes rows;
  int64_t insert_time_ns = 0;
  // The same key stands for fewer services under a later one.
  RoutingVersion fence_version;
  // Set by a removed node, whose quarantine no status would report. The receiver then quarantines the block itself.
  std::optional<std::pair<BlockNumber, PartId>> quarantine_id;
  // The epoch of the abandoned branch.
  Epoch branch_epoch;
  // See ShardLog::get_latest_retention. The receiver's map may not have it yet.
  RetentionSetting retention;
  // Of `keys` and `rows`.
  RowOrigins origins;
  // recover-quarantine has inserted, or may be inserting, one of `rows`. That holds only for this
  // ClusterMap::quarantine_run_count.
  bool has_recovered_row = false;
  uint64_t quarantine_run_count = 0;
  // See AbandonedPart.
  DeletionPoint last_applied_deletion;
  // See count_recovered_rows.
  HashedTotals branch_totals;
};

// Returns a request for each of `blocks`, with its rows, keys, origins and insert time.
std::vector<AppendBlockRequest> extract_blocks(FileSystem& file_system, const VisiblePart& held, BlockRange blocks);

// Returns `request` without the batches of `stored_keys`, or std::nullopt if their rows are not known.
std::optional<AppendBlockRequest> remove_stored_batches(AppendBlockRequest request,
                                                        const std::set<BatchKey>& stored_keys);

BuiltPart build_block(const AppendBlockRequest& request, TimeBounds time);

}  // namespace wintrail
