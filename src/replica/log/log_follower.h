// Keeps a ShardLog up to date from the peers and the store, and appends to the store.
#pragma once

#include <optional>

#include "coordination/log_store.h"
#include "replica/log/shard_log.h"

namespace wintrail {

// What the last read of the store's log showed.
enum class StoreRelation : uint8_t {
  kUnchecked,  // There was none since the local log was opened or replaced.
  kMatching,
  kDiverged,  // The store's log is missing, behind this one, or forked from it. A later read may match again.
};

class LogFollower {
 public:
  LogFollower(NodeContext& context, ShardLog& log);

  // Polls while the log is current. The log must be open.
  void start_following();

  // Succeeds once this log contains the peer's head, and yields the peer's reply. Fails with kLogDiverged on a fork,
  // with kReplicaBehind if the peer is too far ahead to follow, and with kReplicaLost if it is too far behind.
  Task<Result<LogExchange>> sync_with_peer(NodeId peer);
  // The same for a head that `peer` has just announced in `exchange`.
  Task<Status> catch_up_with(NodeId peer, LogExchange exchange);
  // Succeeds once this log contains a head that was read from the store after the call.
  Task<Status> sync_with_store() { return read_store(/*is_committed=*/false); }
  // The same through LogStore::read_committed_entries_after. The store lease also learns of the heartbeat at that head.
  Task<Status> sync_with_committed_store() { return read_store(/*is_committed=*/true); }
  // Reads the store until ShardLog::is_stored(position) holds.
  Task<Status> confirm_stored(Position position);

  // Like sync_with_store, and on success the log contains every entry that was acknowledged before the call. That holds
  // only if the store cannot have been rolled back since two current replicas compared their logs with it.
  Task<Status> sync_with_verified_store();

  // Succeeds if no process at an address that this node lacks had started a replica of the shard at the call. That
  // takes the map lease, or an answer from every other replica.
  Task<Status> verify_addresses();
  // Fails if an append is bound to fail: no quorum, or a store that disagrees with this log.
  Status check_store() const;
  StoreRelation get_store_relation() const;
  // Enters StoreRelation::kDiverged, and returns the error that check_store will give.
  Error record_store_mismatch(std::string_view problem);

  // Hold this from choosing an entry until append_entry ends, so that the replica does not conflict with itself.
  Task<Semaphore::Permit> lock_appends() { return append_lock_.acquire_permit(); }
  // Proposes `entry` after the current head. Yields true if it was committed and applied, and false if the log moved on
  // without it. An error has is_outcome_unknown set if the entry was sent.
  Task<Result<bool>> append_entry(LogEntry entry, Duration max_delay = 0s);
  // The same for a CreatePart that counts `received`. If it has too many new tenants, this appends some of their names
  // instead, and yields false.
  Task<Result<bool>> append_block(LogEntry entry, const ReceivedByTenant& received, Duration max_delay = 0s);

 private:
  // The log as it was when a store request was sent.
  struct Baseline {
    StoreHead head;
    uint64_t generation;
    std::optional<StoreIncarnation> incarnation;
  };

  // sync_with_peer without verify_addresses.
  Task<Result<LogExchange>> exchange_logs(NodeId peer);
  Task<bool> confirm_addresses_with_peers();
  Task<Status> read_store(bool is_committed);
  bool is_epoch_confirmed(const StoreHead& head) const;
  Task<> read_peer_epochs();
  Task<> follow_log();
  Task<> poll_for_entries();
  Baseline get_baseline() const;
  Status apply_store_slice(const Baseline& baseline, LogSlice slice);
  Position select_trim_position();

  NodeContext& context_;
  ShardLog& log_;
  LogStore store_;
  Semaphore append_lock_;
  Epoch highest_peer_epoch_;
  // The last mismatch, or else the generation of the log that last matched the store.
  Result<std::optional<uint64_t>> store_comparison_{std::nullopt};
  // The WriterSession that the next block continues, if the log is still in that generation.
  std::optional<ChainHash> session_id_;
  uint64_t session_generation_ = 0;
  TaskScope tasks_;
};

}  // namespace wintrail
