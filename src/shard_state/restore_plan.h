// Chooses the history that restore-log writes into the store. See docs/replication.md.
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

// What a replica tells restore-log. A node of format version 1 sends only the first two fields.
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
  // 0 from an earlier release.
  int64_t unix_time_ns = 0;
};

// The acknowledged lines that the operator accepts to do without.
struct RestoreConsent {
  // Those that only these nodes hold.
  std::set<NodeId> given_up_nodes;
  // All that the answering replicas lack.
  bool allows_data_loss = false;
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

// Returns std::nullopt if `kept` contains every block of `chain`.
std::optional<BranchPoint> find_branch_point(const LogChain& chain, const LogChain& kept);

class RestorePlan {
 public:
  // `reports` is from each node that answered; one without a log has epoch 0. Throws Failure if none has a log.
  explicit RestorePlan(std::map<NodeId, LogReport> reports);

  // The node whose log is kept.
  NodeId get_source() const { return source_; }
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
  // The kept log, then a StartEpoch entry if `skips_positions`, then the blocks of other branches that can be appended
  // as they are. The replicas that hold other branches recover their remaining blocks; see BranchRecovery.
  Checkpoint make_checkpoint(Epoch epoch, bool skips_positions, bool allows_data_loss = false,
                             uint64_t unix_time_ms = 0) const;

 private:
  // A log of the kept epoch that contradicts the kept log.
  struct Branch {
    ChainPoint fork_point;
    // The parts after the fork, of the kept log and of the branch. Both are empty unless all are inserted parts.
    std::vector<LoggedPart> kept_parts;
    std::vector<LoggedPart> parts;
  };

  const LogChain& get_kept_chain() const { return chains_.at(source_); }
  std::optional<ChainPoint> find_agreed_point(Epoch epoch) const;
  bool contains_current_quorum(const LogChain& chain) const;
  bool is_extended(const LogChain& chain) const;
  bool are_parts_held(const LogChain& chain) const { return list_lost_ranges(chain).empty(); }
  std::vector<BlockRange> list_lost_ranges(const LogChain& chain) const;
  std::vector<Branch> list_branches() const;
  // Returns false, and adds none, if the keys of `part` are unknown or one of them is in `keys`.
  bool add_distinct_keys(const LoggedPart& part, std::set<BatchKey>& keys) const;

  std::map<NodeId, LogReport> reports_;
  std::map<NodeId, LogChain> chains_;
  NodeId source_;
};

}  // namespace wintrail
