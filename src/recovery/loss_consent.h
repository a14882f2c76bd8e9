// What one run of `restore-log --allow-data-loss` still allows a replica to give up.
//
// The consent covers the losses that the run has found, for as long as they last. Only its witnesses, the processes
// that it has fenced, can know that they have lasted. So the consent exists only in their memory, each of them
// withdraws it for a part that turns up, and a replacement needs the consent of all of them.
#pragma once

#include "replica/shard_core.h"

namespace wintrail {

class LossConsent {
 public:
  explicit LossConsent(ShardCore& core);

  // The target parts that may be replaced, in block order.
  std::vector<LoggedPart> list_parts();
  bool covers_blocks(BlockRange blocks);
  void withdraw_blocks(BlockRange blocks);

  bool is_witness(NodeId node) const;
  // The witnesses, and the nodes that have answered since. The operator has accepted only the silence of the others.
  const std::set<NodeId>& get_required_nodes() const { return required_nodes_; }
  void record_answer(NodeId node) { required_nodes_.insert(node); }

 private:
  Task<> watch_parts();
  // Follows the log's epoch, and withdraws the local parts that this replica holds.
  void update_parts();

  ShardCore& core_;
  // The epoch from whose StartEpoch `part_ids_` was filled.
  Epoch epoch_;
  std::map<BlockNumber, PartId> part_ids_;
  std::set<NodeId> required_nodes_;
  TaskScope tasks_;
};

}  // namespace wintrail
