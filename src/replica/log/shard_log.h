// A replica's copy of its shard's log: what it knows, what it has fsynced, and what its peers have. Only committed
// entries ever enter it. LogFollower feeds it from the peers and the store.
#pragma once

#include <map>
#include <memory>

#include "replica/log/abandoned_branches.h"
#include "replica/log/log_messages.h"
#include "replica/node_context.h"
#include "shard_state/peer_clocks.h"
#include "shard_state/replica_phase.h"

namespace wintrail {

class LogObserver {
 public:
  virtual ~LogObserver() = default;
  virtual void on_entry_applied(const LogEntry& entry) = 0;
  // The state was replaced. Only the new target parts and `superseded_parts` count as logged.
  virtual void on_state_replaced(const std::vector<LoggedPart>& superseded_parts) = 0;
  virtual std::vector<LoggedPart> list_superseded_parts() const = 0;
  // The outermost held logged parts that overlap `range`, in block order.
  virtual std::vector<VisiblePart> find_cover(BlockRange range) const = 0;
  // Those, and then the logged parts inside `range` whose files have failed a read.
  virtual std::vector<LoggedPart> list_copies(BlockRange range) const = 0;
};

Error make_fence_error(ShardId shard, Epoch fenced_epoch);

class ShardLog {
 public:
  // `changed` is notified after every change, here and in the replica's other components.
  ShardLog(NodeContext& context, ShardId shard, const std::string& directory, Signal& changed);

  // Replays the file and starts to save changes. See read_retirement for `has_retirement_record`.
  Task<Status> open_log(LogObserver& observer, bool has_retirement_record);

  // Expires once this object is gone and no write of its file is running.
  std::weak_ptr<const void> get_usage() const { return file_; }
  ShardId get_shard() const { return shard_; }
  const LogChain& get_chain() const { return chain_; }
  const ShardState& get_state() const { return chain_.get_state(); }
  // True until restore-log rewrites the log, which is the only way to abandon an acknowledged block.
  bool is_in_first_epoch() const;
  // True while the log has had no entry but StartEpoch, and no block, so that it has confirmed nothing.
  bool is_empty() const;
  Position get_position() const { return get_state().head.position; }
  Epoch get_epoch() const { return chain_.get_epoch(); }
  Epoch get_fenced_epoch() const { return fenced_epoch_; }
  // Changes whenever the chain is replaced rather than extended.
  uint64_t get_generation() const { return generation_; }
  Position get_durable_position() const { return durable_position_; }
  // The highest position known to be in two current replicas' local logs. No restore-log can undo it.
  Position get_quorum_durable_position() const { return quorum_durable_position_; }
  // Only entries up to this position may cause the deletion of a file.
  Position get_gc_position() const { return std::min(quorum_durable_position_, durable_position_); }
  // While the local log cannot be written for lack of space: the highest position that the store has shown and a peer
  // has applied. Otherwise 0. Only the deletion of expired parts can make that space.
  Position get_unsaved_gc_position() const;
  // The number of `nodes` that are known to be current and to have fsynced the log up to `position`.
  size_t count_durable_copies(const ReplicaSet& nodes, Position position) const;
  // How many entries this log and the store keep: ReplicaOptions::log_retention_entries, or fewer if they are large.
  uint64_t get_retained_entry_count() const;
  TimePoint get_last_entry_time() const { return last_entry_time_; }
  // The wall-clock time, by this machine's clock and those in the peers' exchanges.
  TimeBounds get_time_bounds() const;
  bool knows_peer_clock() const { return peer_clocks_.has_reading(); }
  // Why the local log cannot be written; empty if it can.
  const std::string& get_disk_problem() const { return disk_problem_; }

  bool is_fenced() const { return fenced_epoch_ > get_epoch(); }
  bool is_member() const { return contains_node(get_state().replicas, context_.node); }
  ReplicaPhase get_phase() const { return phase_; }
  bool is_current() const { return wintrail::is_current(phase_); }
  bool is_lost() const { return wintrail::is_lost(phase_); }
  const LogProvenance& get_provenance() const { return provenance_; }
  bool is_incomplete() const { return provenance_.is_incomplete; }
  // True if the store has shown the log up to `position` since the start of the incarnation that this node last saw.
  // Nothing else may be confirmed: a rollback may have taken it from a store that other replicas have since verified.
  bool is_stored(Position position) const { return position <= get_stored_position(); }
  // Fails unless the replica may take part in staging, appending and confirming.
  Status check_participation() const;
  // Fails if the sender of `reply` takes another process for this node, and so may form a quorum with that one.
  Status check_own_address(const LogExchange& reply) const;
  // The other nodes of the logged replica set.
  ReplicaSet list_peers() const;
  // The retiring nodes, while this log is incomplete and a move to this node is in progress. The node may have held the
  // shard before and deleted its log, so their logs must answer for it. With may_have_retired, so must the replicas in
  // the node's saved map.
  ReplicaSet list_predecessors() const;
  // True if an earlier release may have deleted this node's log without a retirement record. The saved map may be a
  // fork that hides the successors, so every storage node must show that it has no later log.
  bool may_have_retired() const;

  // Ends is_incomplete without making the replica current.
  void mark_complete();
  // The transitions of ReplicaPhase.
  void mark_lost();
  void finish_checkpoint() { phase_ = ReplicaPhase::kVerifyingCheckpoint; }
  void mark_current();
  void finish_rebuild();

  // A request that was sent after this node or a peer saw `incarnation` found the log up to `position` in the store.
  void record_stored_position(std::optional<StoreIncarnation> incarnation, Position position);
  // Makes `epoch` the epoch of the chain as it stands.
  void enter_epoch(Epoch epoch);
  // The held parts with blocks after `point`, or with blocks that `chain` has lost, become abandoned parts. The
  // deletions that `chain` lacks become abandoned deletions.
  void replace_chain(LogChain chain, const std::optional<BranchPoint>& point);
  AbandonedBranches& get_branches() { return branches_; }
  const AbandonedBranches& get_branches() const { return branches_; }
  // Of this chain and of those that it has replaced.
  RetentionSetting get_latest_retention() const {
    return combine_settings(get_state().retention, abandoned_retention_);
  }
  void fence_epoch(Epoch epoch);
  // restore-log has read this log, and may record a give-up that loses the routing changes of an absent peer. Until the
  // map has that record, routing entries come only from the store.
  void hold_routing();
  // Only for a replica that has been replaced, and so confirms nothing.
  void clear_fence();
  // Applies `entry` if it directly follows the head and the log is not fenced.
  void apply_committed_entry(EncodedEntry entry);

  // The blocks up to each key existed at that time. The file keeps their ages, which omit the time between two runs.
  const std::map<BlockNumber, TimePoint>& get_block_times() const { return block_times_; }
  void set_block_times(std::map<BlockNumber, TimePoint> times, bool needs_save);
  // Unlike get_block_times, these cover every block, and only ever delay an expiry. AgeKeeper maintains them.
  AgeSamples get_block_ages() const { return block_ages_.make_samples(context_.get_time()); }
  AgeSample find_aged_sample(Duration min_age) const {
    return block_ages_.find_aged_sample(min_age, context_.get_time());
  }
  // `samples` are of a log that ends at `head`. Returns false, and ignores them, unless this log contains that.
  bool merge_block_ages(ChainPoint head, const AgeSamples& samples);
  // Does nothing if the file's ages are from the last `interval`.
  void save_block_ages(Duration interval);

  LogExchange make_request_exchange(NodeId peer) const;
  LogExchange make_reply_exchange(const LogExchange& request) const;
  // Applies the peer's entries, and returns where its head lies afterwards; std::nullopt if it is in another epoch.
  std::optional<ChainRelation> apply_peer_log_state(NodeId peer, const LogExchange& exchange);

  // Writes the file again if it is gone, with its directory. Yields true if it was.
  Task<bool> restore_missing_file();
  // Waits until every change made so far is fsynced.
  Task<bool> wait_for_save(TimePoint deadline);

 private:
  struct PeerProgress {
    Position position;
    Position durable_position;
  };

  LogExchange make_exchange(Position peer_position, size_t max_entry_count) const;
  Position get_stored_position() const;
  void request_rewrite();
  void reset_block_ages(const AgeSamples& samples);
  struct RoutingHold {
    GiveUpId lineage_id;
    TimePoint end_time;
  };

  bool may_take_peer_entries(std::span<const EncodedEntry> entries) const;
  void update_quorum_durable_position();
  Task<> save_changes();
  Task<Status> write_changes();

  NodeContext& context_;
  ShardId shard_;
  Signal& changed_;
  LogObserver* observer_ = nullptr;
  std::shared_ptr<LocalLog> file_;

  LogChain chain_;
  Epoch fenced_epoch_;
  RoutingHold routing_hold_;
  uint64_t generation_ = 0;
  ReplicaPhase phase_ = ReplicaPhase::kAwaitingCheckpoint;
  LogProvenance provenance_;
  std::optional<FormerPlacement> former_placement_;
  AbandonedBranches branches_;
  RetentionSetting abandoned_retention_;
  std::map<BlockNumber, TimePoint> block_times_;
  BlockAges block_ages_;
  TimePoint rewrite_time_;
  TimePoint last_entry_time_;
  StoreIncarnation stored_incarnation_;
  Position stored_position_;
  // Only positions that were verified to lie on this chain.
  std::map<NodeId, PeerProgress> peers_;
  Position quorum_durable_position_;
  PeerClocks peer_clocks_;

  Position durable_position_;
  // Counts changes that belong in the file.
  uint64_t revision_ = 0;
  uint64_t saved_revision_ = 0;
  bool is_saved_complete_ = false;
  bool needs_rewrite_ = true;
  Position header_position_;
  std::string disk_problem_;
  bool is_disk_full_ = false;
  TaskScope tasks_;
};

}  // namespace wintrail
