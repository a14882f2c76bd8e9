// Decides when a replica that has started, or has lost its log, is current, and keeps the store's evidence for the next
// start. Any one disk may be old, and the store may have been rolled back with it. See docs/internals/replication.md.
#pragma once

#include <string>

#include "replica/log/log_follower.h"

namespace wintrail {

class StartVerifier {
 public:
  StartVerifier(NodeContext& context, ShardLog& log, LogFollower& follower);

  // The log must be open. `retirement` is this node's; see read_retirement.
  void start_verifying(EpochPosition retirement, ShardRecovery& recovery);
  EpochPosition get_retirement() const { return retirement_; }

  // Random for each start. restore-log records it in the store, as evidence for this run of the replica alone.
  uint64_t get_run_id() const { return run_id_; }
  // The nodes without whose answer the replica cannot become current. Empty if it is current.
  const ReplicaSet& get_awaited_nodes() const { return awaited_nodes_; }
  // True if the last attempt found logs deleted or lost, and a matching store without evidence. restore-log ends this.
  bool lacks_evidence() const { return lacks_evidence_; }
  // Why the last attempt to become current failed, if that needs attention.
  const std::string& get_problem() const { return problem_; }

 private:
  // What the other replicas' logs hold.
  struct PeerSurvey {
    // See ShardLog::list_predecessors.
    ReplicaSet predecessors;
    // See ShardLog::may_have_retired.
    bool needs_every_node = false;
    ReplicaSet silent_nodes;
    // A node holds no replica. It may have deleted the only record of the changes that superseded this log's voters.
    bool has_retired_node = false;
    // The latest among the nodes that hold a replica again. A log that ends before it has the same problem.
    EpochPosition retirement;
    // A peer has entries that this log cannot follow: kReplicaBehind or kLogDiverged.
    std::optional<Error> conflict;
    // A peer's map and this node's differ in a replica's address, so one of them may rely on a superseded process.
    bool has_other_address = false;
    size_t log_count = 0;
    ReplicaSet current_peers;
    // Voters whose disk was found empty or damaged.
    size_t incomplete_count = 0;
  };

  Task<> run_verification();
  Task<> verify_log();
  Task<> finish_start();
  ReplicaSet list_possible_confirmers() const;
  Task<PeerSurvey> survey_peers(ReplicaSet peers);
  Task<Ok> survey_peer(NodeId peer, bool has_held_shard, PeerSurvey& survey);
  // True if one of `survey`'s current peers has each acknowledged entry.
  bool has_current_quorum(const PeerSurvey& survey) const;
  Task<bool> find_store_evidence();
  Task<> maintain_store_evidence();
  Task<> record_new_replicas();
  Task<bool> record_store_evidence(StoreIncarnation incarnation);
  Task<Status> rebuild_log();
  Task<Status> install_genesis();
  Task<Status> install_checkpoint(Checkpoint checkpoint);

  NodeContext& context_;
  ShardLog& log_;
  LogFollower& follower_;
  ShardRecovery* recovery_ = nullptr;
  LogStore store_;
  EpochPosition retirement_;
  uint64_t run_id_;
  TimePoint creation_time_;
  ReplicaSet recorded_replicas_;
  ReplicaSet awaited_nodes_;
  bool lacks_evidence_ = false;
  std::string problem_;
  TaskScope tasks_;
};

}  // namespace wintrail
