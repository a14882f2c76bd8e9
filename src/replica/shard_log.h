// A replica's copy of its shard's log: what it knows, what it has fsynced, and what its peers have. Only committed
// entries ever enter it. LogFollower feeds it from the peers and the store.
#pragma once

#include <map>
#include <memory>

#include "replica/local_log.h"
#include "replica/log_messages.h"
#include "replica/node_context.h"
#include "replication/peer_clocks.h"

namespace wintrail {

class LogObserver {
 public:
  virtual ~LogObserver() = default;
  virtual void on_entry_applied(const LogEntry& entry) = 0;
  // The state jumped. The new log vouches only for its target parts and for `superseded_parts`.
  virtual void on_state_replaced(const std::vector<LoggedPart>& superseded_parts) = 0;
  virtual std::vector<LoggedPart> list_superseded_parts() const = 0;
};

class ShardLog {
 public:
  // `changed` is notified after every change, here and in the replica's other components.
  ShardLog(NodeContext& context, ShardId shard, const std::string& directory, Signal& changed);

  // Replays the file and starts to save changes.
  Task<Status> open_log(LogObserver& observer);

  // Expires once this object is gone and no write of its file is running.
  std::weak_ptr<const void> get_usage() const { return file_; }
  ShardId get_shard() const { return shard_; }
  const LogChain& get_chain() const { return chain_; }
  const ShardState& get_state() const { return chain_.get_state(); }
  Position get_position() const { return get_state().head.position; }
  Epoch get_epoch() const { return chain_.get_epoch(); }
  Epoch get_fenced_epoch() const { return fenced_epoch_; }
  // Changes whenever the chain is replaced rather than extended.
  uint64_t get_generation() const { return generation_; }
  Position get_durable_position() const { return durable_position_; }
  // The highest position known to be in two replicas' local logs. No restore-log can undo it.
  Position get_agreed_position() const { return agreed_position_; }
  // Files may be deleted on the strength of entries up to here.
  Position get_settled_position() const { return std::min(agreed_position_, durable_position_); }
  // The number of `nodes` that are known to have fsynced the log up to `position`.
  size_t count_durable_copies(const ReplicaSet& nodes, Position position) const;
  TimePoint get_last_entry_time() const { return last_entry_time_; }
  // The wall-clock time, by this machine's clock and those in the peers' exchanges.
  TimeBounds get_time_bounds() const;
  bool knows_peer_clock() const { return peer_clocks_.has_reading(); }
  // Why the local log cannot be written; empty if it can.
  const std::string& get_disk_problem() const { return disk_problem_; }

  bool is_fenced() const { return fenced_epoch_ > get_epoch(); }
  bool is_member() const { return contains_node(get_state().replicas, context_.node); }
  // True once the replica has caught up since it started or was lost.
  bool is_current() const { return is_current_; }
  // True from the loss of its place in the log until it holds every target part again.
  bool is_lost() const { return is_lost_; }
  // Fails unless the replica may take part in staging, appending and confirming.
  Status check_participation() const;
  // The other nodes of the logged replica set.
  ReplicaSet list_peers() const;

  // Hold the result for as long as a request to the store may still bring entries.
  [[nodiscard]] auto track_store_request() {
    ++store_request_count_;
    return absl::Cleanup([this] { --store_request_count_; });
  }

  void mark_current();
  void mark_lost();
  void clear_lost();
  // Makes `epoch` the epoch of the chain as it stands.
  void enter_epoch(Epoch epoch);
  void replace_chain(LogChain chain);
  void fence_epoch(Epoch epoch);
  // Applies `entry` if it directly follows the head and the log is not fenced.
  void apply_committed_entry(EncodedEntry entry);

  LogExchange make_request_exchange(NodeId peer) const;
  LogExchange make_reply_exchange(const LogExchange& request) const;
  // Applies the peer's entries, and returns where its head lies afterwards; std::nullopt if it is in another epoch.
  std::optional<ChainRelation> absorb_exchange(NodeId peer, const LogExchange& exchange);

  // Waits until every change made so far is fsynced.
  Task<bool> wait_for_save(TimePoint deadline);

 private:
  struct PeerProgress {
    Position position;
    Position durable_position;
  };

  LogExchange make_exchange(Position peer_position, size_t max_entry_count) const;
  void request_rewrite();
  void update_agreed_position();
  Task<> save_changes();
  Task<Status> write_changes();

  NodeContext& context_;
  ShardId shard_;
  Signal& changed_;
  LogObserver* observer_ = nullptr;
  std::shared_ptr<LocalLog> file_;

  LogChain chain_;
  Epoch fenced_epoch_;
  uint64_t generation_ = 0;
  bool is_current_ = false;
  bool is_lost_ = true;
  TimePoint last_entry_time_;
  size_t store_request_count_ = 0;
  // Only positions that were verified to lie on this chain.
  std::map<NodeId, PeerProgress> peers_;
  Position agreed_position_;
  PeerClocks peer_clocks_;

  Position durable_position_;
  // Counts changes that belong in the file.
  uint64_t revision_ = 0;
  uint64_t saved_revision_ = 0;
  bool needs_rewrite_ = true;
  Position header_position_;
  std::string disk_problem_;
  TaskScope tasks_;
};

}  // namespace wintrail
