// Repeats the deletions of a branch that restore-log did not keep, in the blocks that both histories have. Their
// filters are not stored, so the holder of the branch sends the checksums of the remaining rows, and a replica masks
// the other rows of those blocks. Where that may miss a row, the operator is told to repeat the deletion. Both sides
// are here.
#pragma once

#include "recovery/block_comparison.h"
#include "recovery/block_quarantine.h"
#include "replica/quorum.h"
#include "replica/read/snapshot_source.h"

namespace wintrail {

// Succeeds once two replicas have fsynced the masks.
struct ReplayDeletionRequest {
  static constexpr MessageType kType = MessageType::kReplayDeletion;
  using Reply = Ok;

  ShardId shard;
  // The history in which `blocks` are common.
  LogExchange log;
  DeletionRequest deletion;
  BlockRange blocks;
  // The sorted checksums of the remaining rows in the tenant and time range of `deletion`. An absent block has none.
  std::map<BlockNumber, std::vector<uint64_t>> remaining_rows;
  // The branch has deleted at most this many rows of `blocks`.
  uint64_t max_row_count = 0;
};

class DeletionReplay {
 public:
  DeletionReplay(ShardCore& core, Quorum& quorum, SnapshotSource& snapshots, BlockComparison& comparison,
                 BlockQuarantine& quarantine);

  Task<Status> serve_replay(NodeId sender, ReplayDeletionRequest request);

 private:
  Task<Result<RowMask>> extend_mask(std::shared_ptr<const ReplayDeletionRequest> request, VisiblePart visible);
  Task<> replay_deletions();
  // For the last part of `abandoned`.
  Task<Status> replay_part(AbandonedDeletions abandoned);
  Task<Status> report_deletions(std::vector<DeletionRequest> deletions);
  // Fails with kNotEnoughReplicas, so that no replica's error passes for one of this node's file.
  Task<Status> send_request(ReplayDeletionRequest request, uint64_t generation);

  ShardCore& core_;
  AbandonedBranches& branches_;
  Quorum& quorum_;
  SnapshotSource& snapshots_;
  BlockComparison& comparison_;
  BlockQuarantine& quarantine_;
  TaskScope tasks_;
};

}  // namespace wintrail
