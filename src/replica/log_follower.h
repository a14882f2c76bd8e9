// Keeps a ShardLog up to date from the peers and the store, rebuilds it when it is lost, and appends to the store.
#pragma once

#include <optional>

#include "coordination/log_store.h"
#include "replica/shard_log.h"

namespace wintrail {

class LogFollower {
 public:
  LogFollower(NodeContext& context, ShardLog& log);

  // Catches up, marks the log current, and then polls. The log must be open.
  void start_following();

  // Succeeds once this log contains the peer's head, and yields what the peer said. Fails with kLogDiverged on a fork,
  // and with kReplicaBehind if the peer is too far ahead to follow.
  Task<Result<LogExchange>> sync_with_peer(NodeId peer);
  // The same for a head that `peer` has just announced in `exchange`.
  Task<Status> catch_up_with(NodeId peer, LogExchange exchange);
  // Succeeds once this log contains a head that was read from the store after the call.
  Task<Status> sync_with_store();

  // Like sync_with_store, and on success the log contains every entry that was acknowledged before the call. That holds
  // only if the store cannot have been rolled back since it was compared with both peers' logs.
  Task<Status> sync_with_verified_store();

  // Fails if an append is bound to fail: no quorum, or a store that disagrees with this log.
  Status check_store() const;
  // True once the store has been seen to agree with this log since it was opened or replaced.
  bool has_matched_store() const { return matched_generation_ == log_.get_generation(); }

  // Hold this from choosing an entry until append_entry ends, so that the replica does not conflict with itself.
  Task<Semaphore::Permit> lock_appends() { return append_lock_.acquire_permit(); }
  // Proposes `entry` after the current head. Yields true if it was committed and applied, and false if the log moved on
  // without it. An error has is_outcome_unknown set if the entry was sent.
  Task<Result<bool>> append_entry(LogEntry entry, Duration max_delay = 0s);

 private:
  // The log as it was when a store request was sent.
  struct Baseline {
    StoreHead head;
    uint64_t generation;
  };

  Task<> follow_log();
  Task<> catch_up_after_start();
  Task<> poll_for_entries();
  Task<> verify_store();
  Task<size_t> sync_with_peers(ReplicaSet peers);
  Task<Status> rebuild_log();
  Task<Status> install_checkpoint(Checkpoint checkpoint);
  Baseline get_baseline() const { return {{log_.get_epoch(), log_.get_state().head}, log_.get_generation()}; }
  Status absorb_slice(const Baseline& baseline, LogSlice slice);
  Error record_store_problem(std::string_view problem);
  Position select_trim_position();

  NodeContext& context_;
  ShardLog& log_;
  LogStore store_;
  Semaphore append_lock_;
  // Set while the store's log is missing, behind this one, or forked from it. A later read may clear it.
  std::optional<Error> store_problem_;
  std::optional<uint64_t> matched_generation_;
  // The last store generation that was seen to hold every entry of all three replicas; 0 if there was none.
  uint64_t verified_store_generation_ = 0;
  // The store's chain cannot be reached from this log.
  bool needs_checkpoint_ = false;
  TaskScope tasks_;
};

}  // namespace wintrail
