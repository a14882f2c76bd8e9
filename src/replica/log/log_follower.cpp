#include "replica/log/log_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "shard_state/received_fold.h"

namespace wintrail {
namespace {

constexpr Duration kPeerTimeout = 1s;
// A shard polls only after this long without a new entry.
constexpr Duration kPollIdleTime = 1500ms;

Error make_fork_error(ShardId shard, NodeId peer) {
  return make_error(ErrorCode::kLogDiverged,
                    "the log of shard {} disagrees with node {}'s, so the store was rolled back; run wintrail admin "
                    "restore-log",
                    shard, peer);
}

// True if `log` is empty, and the cluster map places its added shard on this node with other replicas than `log` names.
// Its replacement loses no acknowledged line.
bool has_obsolete_genesis(const NodeContext& context, const ShardLog& log) {
  const ReplicaSet& replicas = context.get_placement(log.get_shard()).replicas;
  return log.is_empty() && !context.directory.is_store_behind() &&
         log.get_shard().value >= context.directory.get_map()->get_initial_shard_count() &&
         contains_node(replicas, context.node) && replicas != log.get_state().replicas;
}

}  // namespace

LogFollower::LogFollower(NodeContext& context, ShardLog& log)
    : context_(context), log_(log), store_(context.store, log.get_shard()), append_lock_(context.runtime, 1) {}

void LogFollower::start_following() { tasks_.spawn_task(follow_log()); }

Task<Result<LogExchange>> LogFollower::sync_with_peer(NodeId peer) {
  // A replica that is not current compares the addresses itself; see StartVerifier.
  if (log_.is_current() && !context_.directory.has_map_lease()) {
    if (const Status status = co_await verify_addresses(); !status) co_return status.get_error();
  }
  auto reply = co_await exchange_logs(peer);
  if (reply && log_.is_current()) {
    if (const Status status = log_.check_own_address(*reply); !status) co_return status.get_error();
  }
  co_return reply;
}

Task<Result<LogExchange>> LogFollower::exchange_logs(NodeId peer) {
  while (true) {
    const Position position = log_.get_position();
    const SyncLogRequest request{log_.get_shard(), log_.make_request_exchange(peer)};
    auto reply = co_await call_node(context_.network, peer, request, {.timeout = kPeerTimeout});
    if (!reply || reply->epoch == Epoch(0)) co_return reply;
    const auto relation = log_.apply_peer_log_state(peer, *reply);
    if (relation == ChainRelation::kContained) co_return reply;
    if (relation == ChainRelation::kForked) co_return make_fork_error(log_.get_shard(), peer);
    // See ShardLog::may_take_peer_entry.
    if (relation == ChainRelation::kAhead && log_.get_position() == position && log_.is_current() && check_store())
      (void)co_await sync_with_store();
    if (relation != ChainRelation::kAhead || log_.get_position() == position) {
      const bool is_peer_behind = reply->epoch < log_.get_epoch() || relation == ChainRelation::kTooOld;
      co_return make_error(is_peer_behind ? ErrorCode::kReplicaLost : ErrorCode::kReplicaBehind,
                           "shard {} is at position {} of epoch {}, too far from node {} at position {} of epoch {}",
                           log_.get_shard(), log_.get_position(), log_.get_epoch(), peer, reply->head.position,
                           reply->epoch);
    }
  }
}

Task<Status> LogFollower::catch_up_with(NodeId peer, LogExchange exchange) {
  auto relation = log_.apply_peer_log_state(peer, exchange);
  if (relation == ChainRelation::kAhead) {
    if (const auto synced = co_await sync_with_peer(peer); !synced) co_return synced.get_error();
    relation = log_.apply_peer_log_state(peer, exchange);
  }
  if (relation == ChainRelation::kContained) co_return Ok{};
  if (relation == ChainRelation::kForked) co_return make_fork_error(log_.get_shard(), peer);
  co_return make_error(ErrorCode::kReplicaBehind, "shard {} cannot verify position {} of epoch {} from node {}",
                       log_.get_shard(), exchange.head.position, exchange.epoch, peer);
}

Task<Status> LogFollower::read_store(bool is_committed) {
  while (true) {
    const Baseline baseline = get_baseline();
    const Position position = baseline.head.point.position;
    const TimePoint send_time = context_.get_time();
    auto slice = co_await (is_committed ? store_.read_committed_entries_after(position, baseline.head.epoch)
                                        : store_.read_entries_after(position, baseline.head.epoch));
    if (!slice) co_return slice.get_error();
    // A store that was restored within the lease time shows it only by an earlier heartbeat.
    if (is_committed) context_.directory.get_store_lease().record_read(send_time, slice->heartbeat_values);
    const auto store_head = slice->head;
    if (store_head && !is_epoch_confirmed(*store_head)) co_await read_peer_epochs();
    if (const Status status = apply_store_slice(baseline, std::move(*slice)); !status) co_return status;
    if (log_.get_position() >= store_head->point.position) co_return Ok{};
    if (log_.get_position() == position) co_return record_store_mismatch("its next entry cannot be applied");
  }
}

bool LogFollower::is_epoch_confirmed(const StoreHead& head) const {
  return head.is_epoch_confirmed(std::max({log_.get_epoch(), log_.get_fenced_epoch(), highest_peer_epoch_}));
}

// For a replica that missed the fence of a restore without a StartEpoch.
Task<> LogFollower::read_peer_epochs() {
  const ReplicaStatusRequest request{log_.get_shard()};
  TaskGroup<Result<ReplicaStatus>> calls(context_.runtime);
  for (const NodeId node : context_.get_placement(request.shard).replicas) {
    if (node != context_.node) calls.spawn_task(call_node(context_.network, node, request, {.timeout = kPeerTimeout}));
  }
  while (const auto status = co_await calls.wait_for_result()) {
    if (*status) highest_peer_epoch_ = std::max(highest_peer_epoch_, (*status)->epoch);
  }
}

Task<Status> LogFollower::confirm_stored(Position position) {
  // The second read is for an incarnation that changed during the first.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (const Status status = co_await sync_with_store(); !status) co_return status;
    if (log_.is_stored(position)) co_return Ok{};
  }
  co_return make_error(ErrorCode::kReplicaBehind, "the store has not shown position {} of shard {}", position,
                       log_.get_shard());
}

Task<Status> LogFollower::sync_with_verified_store() {
  const auto evidence = co_await store_.read_evidence();
  if (!evidence) co_return evidence.get_error();
  if (const Status status = co_await sync_with_committed_store(); !status) co_return status;
  if (co_await context_.directory.get_store_lease().prove_incarnation(evidence->incarnation)) co_return Ok{};
  co_return make_error(ErrorCode::kNotEnoughReplicas,
                       "shard {} reaches no peer, and cannot rule out that the store was rolled back since it last "
                       "reached one; allow_stale=true reads what this replica has",
                       log_.get_shard());
}

Task<Status> LogFollower::verify_addresses() {
  ClusterDirectory& directory = context_.directory;
  if (directory.has_map_lease() || co_await confirm_addresses_with_peers()) co_return Ok{};
  co_await directory.get_change_signal().wait_until(
      context_.get_time() + kPeerTimeout, [&] { return directory.has_map_lease() || !directory.has_quorum(); });
  if (directory.has_map_lease()) co_return Ok{};
  co_return make_error(ErrorCode::kNoQuorum,
                       "node {} reaches neither the store nor every replica of shard {}, so another process may have "
                       "replaced it or a peer; allow_stale=true reads what this replica has",
                       context_.node, log_.get_shard());
}

// A process at a new address starts only once every replica knows that address, or restore-log has fenced those that
// answer. The answers grant no lease, because such a process would not know that it has to wait for one.
Task<bool> LogFollower::confirm_addresses_with_peers() {
  const ReplicaSet nodes = list_logged_nodes(log_.get_state());
  TaskGroup<Result<LogExchange>> calls(context_.runtime);
  for (const NodeId node : nodes) {
    if (node == context_.node) continue;
    // A peer that is too far behind to exchange entries still knows the addresses.
    const SyncLogRequest request{log_.get_shard(), log_.make_request_exchange(node)};
    calls.spawn_task(call_node(context_.network, node, request, {.timeout = kPeerTimeout}));
  }
  while (const auto reply = co_await calls.wait_for_result()) {
    if (!*reply || std::max((*reply)->epoch, (*reply)->fenced_epoch) > log_.get_epoch() ||
        has_other_address((*reply)->addresses, *context_.directory.get_map(), nodes)) {
      co_return false;
    }
  }
  co_return !nodes.empty() && nodes == list_logged_nodes(log_.get_state());
}

Status LogFollower::check_store() const {
  if (!context_.directory.has_quorum()) {
    return make_error(ErrorCode::kNoQuorum, "the coordination store has no quorum");
  }
  if (Status status = context_.directory.check_lineage(); !status) return status;
  if (!store_comparison_) return store_comparison_.get_error();
  return Ok{};
}

Task<Result<bool>> LogFollower::append_entry(LogEntry entry, Duration max_delay) {
  entry.previous = log_.get_state().head;
  entry.id = context_.runtime.draw_random();
  for (const Status& status : {log_.check_participation(), check_store(), validate_entry(log_.get_state(), entry)}) {
    if (!status) co_return status.get_error();
  }
  const Baseline baseline = get_baseline();
  // An append that fails ends the session, because a late copy of it may commit on a fork.
  if (entry.type == EntryType::kCreatePart && session_generation_ == baseline.generation)
    entry.session_id = std::exchange(session_id_, std::nullopt);
  const EncodedEntry encoded = encode_entry(entry);
  const Position full_store_trim_position =
      std::min(log_.get_position() - log_.get_retained_entry_count(), log_.get_quorum_durable_position());
  auto conflict = co_await store_.append_entry(baseline.head.epoch, encoded, select_trim_position(), max_delay);
  Status status = Ok{};
  if (!conflict) {
    status = conflict.get_error();
    // Otherwise a lower --log-retention-entries could free no space.
    if (status.get_error().code == ErrorCode::kDiskFull && full_store_trim_position > Position(0))
      (void)co_await store_.trim_entries(baseline.head, full_store_trim_position);
  } else {
    // A successful append shows the store's head, as a read does.
    status = apply_store_slice(baseline,
                               conflict->value_or(LogSlice{StoreHead{baseline.head.epoch, encoded.point}, {encoded}}));
  }
  const ChainRelation relation = log_.get_chain().relate_point(encoded.point);
  if (relation == ChainRelation::kContained && entry.type == EntryType::kCreatePart) {
    session_id_ = entry.session_id.value_or(encoded.point.hash);
    session_generation_ = log_.get_generation();
  }
  if (relation == ChainRelation::kContained) co_return true;
  if (status && relation == ChainRelation::kForked) {
    ++context_.statistics.append_conflict_count;
    co_return false;
  }
  Error error = status ? make_error(ErrorCode::kReplicaBehind, "the log of shard {} changed during an append at {}",
                                    log_.get_shard(), encoded.point.position)
                       : status.get_error();
  error.is_outcome_unknown = true;
  co_return error;
}

Task<Result<bool>> LogFollower::append_block(LogEntry entry, const ReceivedByTenant& received, Duration max_delay) {
  set_received(entry, log_.get_state(), received, context_.directory.get_map()->has_newest_format());
  std::optional<LogEntry> names = split_new_tenants(entry, context_.options.log_message_bytes);
  if (!names) co_return co_await append_entry(std::move(entry), max_delay);
  const auto is_appended = co_await append_entry(std::move(*names));
  co_return is_appended ? Result<bool>(false) : is_appended.get_error();
}

Task<> LogFollower::follow_log() {
  while (true) {
    co_await context_.tick.wait_for_notification(kNoDeadline);
    const bool is_idle = context_.get_time() - log_.get_last_entry_time() >= kPollIdleTime;
    if (log_.is_current() && (is_idle || get_store_relation() != StoreRelation::kMatching)) {
      co_await poll_for_entries();
    }
  }
}

Task<> LogFollower::poll_for_entries() {
  if (context_.directory.has_quorum()) {
    const auto head = co_await store_.read_head(ClusterDirectory::kPollDelay);
    if (head ? *head != get_baseline().head || get_store_relation() != StoreRelation::kMatching
             : head.get_error().code == ErrorCode::kCorrupt) {
      (void)co_await sync_with_store();
    }
  }
  if (log_.get_quorum_durable_position() == log_.get_position() && check_store()) co_return;
  TaskGroup<Result<LogExchange>> calls(context_.runtime);
  for (const NodeId peer : log_.list_peers()) calls.spawn_task(sync_with_peer(peer));
  while (co_await calls.wait_for_result()) {
  }
}

StoreRelation LogFollower::get_store_relation() const {
  if (!store_comparison_) return StoreRelation::kDiverged;
  return *store_comparison_ == log_.get_generation() ? StoreRelation::kMatching : StoreRelation::kUnchecked;
}

LogFollower::Baseline LogFollower::get_baseline() const {
  return {{log_.get_epoch(), log_.get_state().head},
          log_.get_generation(),
          context_.directory.get_store_lease().get_incarnation()};
}

Status LogFollower::apply_store_slice(const Baseline& baseline, LogSlice slice) {
  if (baseline.generation != log_.get_generation() || baseline.head.epoch != log_.get_epoch()) {
    return make_error(ErrorCode::kReplicaBehind, "the log of shard {} was replaced during a read", log_.get_shard());
  }
  if (!slice.head) return record_store_mismatch(slice.is_damaged ? "it is damaged" : "it is missing");
  const StoreHead head = *slice.head;
  if (!is_epoch_confirmed(head)) return record_store_mismatch(fmt::format("no replica knows its epoch {}", head.epoch));
  if (head.epoch < std::max(log_.get_epoch(), log_.get_fenced_epoch())) {
    return record_store_mismatch(fmt::format("it is still in epoch {}", head.epoch));
  }
  const ChainRelation relation = slice.relate_point(baseline.head.point);
  const bool has_moved = log_.get_state().head != baseline.head.point;
  const bool is_new_epoch = head.epoch > log_.get_epoch();
  if (has_moved && (is_new_epoch || relation == ChainRelation::kTooOld)) {
    return make_error(ErrorCode::kReplicaBehind, "the log of shard {} moved during a read", log_.get_shard());
  }
  // A rollback has erased an unfinished add-shards, and the shard has been added again.
  const bool is_added_again = relation == ChainRelation::kForked && has_obsolete_genesis(context_, log_);
  if (relation == ChainRelation::kTooOld || (is_new_epoch && relation != ChainRelation::kContained) || is_added_again) {
    log_.mark_lost();
    return make_error(ErrorCode::kReplicaLost, "the store's log of shard {} no longer follows position {}",
                      log_.get_shard(), baseline.head.point.position);
  }
  if (relation == ChainRelation::kAhead) {
    return record_store_mismatch(fmt::format("it ends at position {}", head.point.position));
  }
  const Position last_read_position = slice.entries.empty() ? head.point.position : slice.entries.back().point.position;
  if (is_new_epoch) log_.enter_epoch(head.epoch);
  for (EncodedEntry& entry : slice.entries) log_.apply_committed_entry(std::move(entry));
  if (relation == ChainRelation::kForked || log_.get_chain().relate_point(head.point) == ChainRelation::kForked) {
    return record_store_mismatch("its hash chain differs");
  }
  store_comparison_ = std::optional(log_.get_generation());
  log_.record_stored_position(baseline.incarnation, last_read_position);
  return Ok{};
}

Error LogFollower::record_store_mismatch(std::string_view problem) {
  Error error = make_error(ErrorCode::kLogDiverged,
                           "the store's log of shard {} does not match this replica's at position {} of epoch {}: {}; "
                           "run wintrail admin restore-log",
                           log_.get_shard(), log_.get_position(), log_.get_epoch(), problem);
  if (store_comparison_) spdlog::error("{}", error.message);
  store_comparison_ = error;
  return error;
}

Position LogFollower::select_trim_position() {
  const uint64_t kept_count = log_.get_retained_entry_count();
  // A range deletion costs the store more than an append, so only some appends carry one.
  if (log_.get_position().value % std::max<uint64_t>(kept_count / 16, 1) != 0) return Position(0);
  return std::min(log_.get_position() + 1 - kept_count, log_.get_quorum_durable_position());
}

}  // namespace wintrail
