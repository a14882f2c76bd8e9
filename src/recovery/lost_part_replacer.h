// Replaces each part whose loss the operator has accepted by an empty one, so that the shard answers queries again.
// BranchRecovery handles any copy that turns up. Both sides are here.
#pragma once

#include "recovery/loss_consent.h"
#include "replica/insert/deduplicator.h"
#include "replica/quorum.h"

namespace wintrail {

// The reply is true if the receiver may yet supply the rows of `blocks`. A witness without consent to their loss fails
// with kForbidden.
struct CheckLostPartRequest {
  static constexpr MessageType kType = MessageType::kCheckLostPart;
  using Reply = bool;

  ShardId shard;
  LogExchange log;
  BlockRange blocks;
};

class LostPartReplacer {
 public:
  LostPartReplacer(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator);

  Task<Result<bool>> serve_check(NodeId sender, CheckLostPartRequest request);

 private:
  Task<> replace_parts();
  Task<> verify_objects();
  bool is_lost(const LoggedPart& part) const;
  bool may_supply_blocks(BlockRange blocks) const;
  Task<Status> check_other_holders(BlockRange blocks);
  Task<Status> check_object_loss(LoggedPart lost);
  Task<Status> replace_part(LoggedPart lost);

  ShardCore& core_;
  Quorum& quorum_;
  Deduplicator& deduplicator_;
  LossConsent consent_{core_};
  // The last epoch whose accepted objects this replica has read.
  Epoch verified_epoch_;
  TaskScope tasks_;
};

}  // namespace wintrail
