// Chooses among the logs of one lineage, and builds the checkpoint that restore-log writes into the store.
#pragma once

#include <map>
#include <set>

#include "shard_state/log_report.h"

namespace wintrail {

// What the StartEpoch entry of a restore records.
struct EpochSettings {
  Epoch epoch;
  Lineage lineage;
  bool allows_data_loss = false;
  // A log of another history has been rejected, which may have used any position that no two voters share.
  bool has_rejected_history = false;
  uint64_t unix_time_ms = 0;
  // See set_received.
  bool has_tenant_indexes = false;
};

// An inserted part of another branch, of whose batch keys the restored log will have some, but not all.
struct OverlappingPart {
  ReplicaSet holders;
  LoggedPart part;
  std::set<BatchKey> stored_keys;
  // Of the whole part.
  ReceivedByTenant received;
};

// A new part with its other batches.
struct ReducedPart {
  LoggedPart part;
  std::vector<BatchKey> keys;
  ReceivedByTenant received;
};

class RestorePlan {
 public:
  // `reports` is from each node that answered; one without a log has epoch 0. Throws Failure if none has a log.
  // The logs of `rejected_nodes` are of other histories. They count as answers, and their holders recover their blocks.
  explicit RestorePlan(std::map<NodeId, LogReport> reports, const std::set<NodeId>& rejected_nodes = {});

  // The node whose log is kept.
  NodeId get_source() const { return source_; }
  const LogChain& get_kept_chain() const { return chains_.at(source_); }
  // True if an acknowledged entry may be in no report, so that the restore is a give-up.
  bool may_have_unseen_log() const { return !list_missing_nodes().empty() || may_lack_deletions(); }
  // The replicas that have not answered, and so may hold acknowledged entries that no report has.
  ReplicaSet list_missing_nodes() const;
  // The nodes outside `nodes` that have the kept log, or one of its files that none of `nodes` holds.
  ReplicaSet list_other_sources(const ReplicaSet& nodes) const;
  // Fails if so many disks were found empty or damaged, or so many voters are missing, that an acknowledged entry may
  // be in no log.
  Status check_log_count() const;
  // A node that retired after the end of the kept log, which a later replica set has therefore superseded.
  std::optional<NodeId> find_later_retirement() const;
  // Fails if the kept log names a part that no report holds. Its blocks would be unreadable, and so would the shard.
  Status check_kept_parts() const;
  // The parts whose batch keys the reports must hold for make_checkpoint to join two branches.
  std::vector<LoggedPart> list_key_parts() const;
  // Each may have been acknowledged. make_checkpoint appends only the replacement that its holders have written.
  std::vector<OverlappingPart> list_overlapping_parts() const;
  void replace_overlapping_part(const OverlappingPart& overlapping, ReducedPart reduced);
  // The kept log, then a StartEpoch entry, then the blocks of other branches that can be appended
  // as they are. The replicas that hold other branches recover their remaining blocks; see BranchRecovery.
  Checkpoint make_checkpoint(const EpochSettings& settings) const;

 private:
  // A log of the kept epoch that contradicts the kept log.
  struct Branch {
    ChainPoint fork_point;
    // The parts after the fork, of the kept log and of the branch. Both are empty unless all are inserted parts.
    std::vector<LoggedPart> kept_parts;
    std::vector<LoggedPart> parts;
  };

  bool may_lack_deletions() const { return !check_log_count() || find_later_retirement(); }
  std::optional<ChainPoint> find_agreed_point(Epoch epoch) const;
  bool contains_current_quorum(const LogChain& chain) const;
  bool is_extended(const LogChain& chain) const;
  // True if `chain` has a block after its fork from another log.
  bool has_contested_block(const LogChain& chain) const;
  bool are_parts_held(const LogChain& chain) const { return list_lost_ranges(chain).empty(); }
  std::vector<BlockRange> list_lost_ranges(const LogChain& chain) const;
  std::vector<Branch> list_branches() const;
  // Returns false, and adds none, if the keys of `part` are unknown or one of them is in `keys`.
  bool add_distinct_keys(const LoggedPart& part, std::set<BatchKey>& keys) const;

  std::map<NodeId, LogReport> reports_;
  std::map<NodeId, LogChain> chains_;
  NodeId source_;
  // By the id of the overlapping part.
  std::map<PartId, ReducedPart> reduced_parts_;
};

}  // namespace wintrail
