// Recovers the blocks of a branch that restore-log did not keep, such as that of a replica that was given up and has
// returned. They may have been acknowledged. The holder sends each block to a replica, which appends the batches that
// the kept history lacks. If it cannot tell which those are, the holder quarantines the block. A copy of a part that
// the log has given up as lost counts as such a branch. Both sides are here.
#pragma once

#include "recovery/abandoned_block.h"
#include "recovery/block_comparison.h"
#include "recovery/block_quarantine.h"
#include "recovery/restore_plan.h"
#include "replica/insert/deduplicator.h"
#include "replica/quorum.h"

namespace wintrail {

// Makes the receiver fsync a new part with the batches of `part` that are not in `stored_keys`, for restore-log to
// append. The reply is empty if the part does not tell which rows those are.
struct ReducePartRequest {
  static constexpr MessageType kType = MessageType::kReducePart;
  using Reply = std::optional<ReducedPart>;

  ShardId shard;
  LoggedPart part;
  std::set<BatchKey> stored_keys;
  PartId new_id;
  // See count_recovered_rows.
  HashedTotals branch_totals;
};

class BranchRecovery {
 public:
  BranchRecovery(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator, BlockComparison& comparison,
                 BlockQuarantine& quarantine);

  Task<Result<bool>> serve_append(AppendBlockRequest request);
  Task<Result<std::optional<ReducedPart>>> serve_reduction(ReducePartRequest request);

 private:
  // Where the kept history has the batch keys of a group of blocks, before the deduplication window too.
  struct KeySearch {
    std::set<BatchKey> keys;
    // Of the log that was searched. Absent until a block needs the search.
    std::optional<uint64_t> generation;
    BlockRange range;
    std::map<BatchKey, BlockNumber> blocks;
  };

  struct FileSize {
    uint64_t byte_count = 0;
    TimePoint change_time;
  };

  Task<> recover_parts();
  bool is_abandoned(PartId id) const;
  Task<> abandon_returned_files();
  // True if the file has fewer than `final_byte_count` bytes, and may still be being copied.
  Task<bool> may_be_growing(PartId id, uint64_t final_byte_count);
  Task<Status> inspect_file(PartId id);
  Task<Status> quarantine_file(std::shared_ptr<const PartFile> file, std::string name, int64_t insert_time_ns);
  Task<Status> recover_part(AbandonedPart abandoned);
  // Ends the recovery of a file that is damaged or gone. Yields any other error, and defers the part after a disk
  // failure.
  Task<Status> handle_read_error(VisiblePart held, Error error);
  Duration get_block_retention(const RetentionSetting& branch_retention) const;
  // By wall clocks, which do not suffice to discard a block.
  bool has_passed_retention(int64_t insert_time_ns, const RetentionSetting& branch_retention) const;
  bool has_expired(const AppendBlockRequest& request) const;
  void describe_block(AppendBlockRequest& request, BlockNumber block, const AbandonedPart& abandoned) const;
  Task<Status> recover_block(AppendBlockRequest request, BlockNumber block, PartId part, KeySearch& search);
  Task<Result<RoutingVersion>> select_fence_version(SharedBytes rows, RoutingVersion block_version);
  Task<Status> search_recovered_rows(AppendBlockRequest& request);
  // These yield what the reply to an AppendBlockRequest does.
  Task<Result<bool>> send_block(AppendBlockRequest request);
  Task<Result<bool>> resend_block(AppendBlockRequest request, KeySearch& search);
  Task<Status> quarantine_block(AppendBlockRequest request, BlockNumber block, PartId part);
  Task<Result<bool>> append_block(AppendBlockRequest request);
  Task<Result<std::optional<AppendBlockRequest>>> reduce_block(AppendBlockRequest request,
                                                               std::set<BatchKey> stored_keys);
  Task<Result<Proposal>> build_proposal(AppendBlockRequest request, TimeBounds time);
  Task<Status> append_proposal(Proposal& proposal, uint64_t quarantine_run_count, TimePoint deadline);

  ShardCore& core_;
  AbandonedBranches& branches_;
  Quorum& quorum_;
  Deduplicator& deduplicator_;
  BlockComparison& comparison_;
  BlockQuarantine& quarantine_;
  // The generation and the first block of a search that would fail again.
  std::pair<uint64_t, BlockNumber> failed_search_;
  std::map<PartId, FileSize> file_sizes_;
  TaskScope tasks_;
};

}  // namespace wintrail
