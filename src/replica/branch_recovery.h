// Recovers the blocks of a branch that restore-log did not keep, such as that of a replica that was given up and has
// returned. They may have been acknowledged. The holder sends each block to a replica, which appends it unless the kept
// history has some of its batch keys; the holder then quarantines it. Both sides are here.
#pragma once

#include "replica/deduplicator.h"
#include "replica/quorum.h"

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
};

class BranchRecovery {
 public:
  BranchRecovery(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator);

  Task<Result<bool>> serve_append(AppendBlockRequest request);

 private:
  Task<> recover_parts();
  Task<Status> recover_part(AbandonedPart abandoned);
  // Ends the recovery of a file that is damaged or gone. Returns any other error.
  Status handle_read_error(const AbandonedPart& abandoned, const Error& error);
  bool has_expired(int64_t insert_time_ns) const;
  Task<Status> recover_block(AppendBlockRequest request, BlockNumber block, const AbandonedPart& abandoned);
  Task<Status> quarantine_block(AppendBlockRequest request, BlockNumber block, PartId part);
  Task<Result<bool>> append_block(AppendBlockRequest request);
  Task<Result<Proposal>> build_proposal(AppendBlockRequest request);
  Task<Status> append_proposal(Proposal& proposal, TimePoint deadline);

  ShardCore& core_;
  Quorum& quorum_;
  Deduplicator& deduplicator_;
  TaskScope tasks_;
};

}  // namespace wintrail
