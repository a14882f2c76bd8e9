#include "replica/log_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace wintrail {
namespace {

constexpr Duration kCatchUpRetryDelay = 200ms;
constexpr Duration kPeerTimeout = 1s;
constexpr Duration kCheckpointTimeout = 5s;
// A committed entry is as good as a poll, so a busy shard does not poll.
constexpr Duration kPollSilence = 1500ms;

Error make_fork_error(ShardId shard, NodeId peer) {
  return make_error(ErrorCode::kLogDiverged,
                    "the log of shard {} disagrees with node {}'s, so the store was rolled back; run wintrail admin "
                    "restore-log",
                    shard, peer);
}

Task<std::pair<NodeId, Result<ReplicaStatus>>> read_peer_status(Network& network, NodeId peer, ShardId shard) {
  co_return std::pair(peer, co_await call_node(network, peer, ReplicaStatusRequest{shard}, {.timeout = kPeerTimeout}));
}

}  // namespace

LogFollower::LogFollower(NodeContext& context, ShardLog& log)
    : context_(context), log_(log), store_(context.store, log.get_shard()), append_lock_(context.runtime, 1) {}

void LogFollower::start_following() {
  tasks_.spawn_task(follow_log());
  tasks_.spawn_task(verify_store());
}

Task<Result<LogExchange>> LogFollower::sync_with_peer(NodeId peer) {
  while (true) {
    const Position position = log_.get_position();
    const SyncLogRequest request{log_.get_shard(), log_.make_request_exchange(peer)};
    auto reply = co_await call_node(context_.network, peer, request, {.timeout = kPeerTimeout});
    if (!reply || reply->epoch == Epoch(0)) co_return reply;
    const auto relation = log_.absorb_exchange(peer, *reply);
    if (relation == ChainRelation::kContained) co_return reply;
    if (relation == ChainRelation::kForked) co_return make_fork_error(log_.get_shard(), peer);
    if (relation != ChainRelation::kAhead || log_.get_position() == position) {
      const bool is_peer_behind = reply->epoch < log_.get_epoch() || relation == ChainRelation::kTooOld;
      co_return make_error(is_peer_behind ? ErrorCode::kReplicaStarting : ErrorCode::kReplicaBehind,
                           "shard {} is at position {} of epoch {}, too far from node {} at position {} of epoch {}",
                           log_.get_shard(), log_.get_position(), log_.get_epoch(), peer, reply->head.position,
                           reply->epoch);
    }
  }
}

Task<Status> LogFollower::catch_up_with(NodeId peer, LogExchange exchange) {
  auto relation = log_.absorb_exchange(peer, exchange);
  if (relation == ChainRelation::kAhead) {
    if (const auto synced = co_await sync_with_peer(peer); !synced) co_return synced.get_error();
    relation = log_.absorb_exchange(peer, exchange);
  }
  if (relation == ChainRelation::kContained) co_return Ok{};
  if (relation == ChainRelation::kForked) co_return make_fork_error(log_.get_shard(), peer);
  co_return make_error(ErrorCode::kReplicaBehind, "shard {} cannot verify position {} of epoch {} from node {}",
                       log_.get_shard(), exchange.head.position, exchange.epoch, peer);
}

Task<Status> LogFollower::sync_with_store() {
  const auto request = log_.track_store_request();
  while (true) {
    const Baseline baseline = get_baseline();
    auto slice = co_await store_.read_entries_after(baseline.head.point.position);
    if (!slice) co_return slice.get_error();
    const auto store_head = slice->head;
    if (const Status status = absorb_slice(baseline, std::move(*slice)); !status) co_return status;
    if (log_.get_position() >= store_head->point.position) co_return Ok{};
    if (log_.get_position() == baseline.head.point.position) {
      co_return record_store_problem("its next entry cannot be applied");
    }
  }
}

Task<Status> LogFollower::sync_with_verified_store() {
  const uint64_t verified_generation = verified_store_generation_;
  if (const Status status = co_await sync_with_store(); !status) co_return status;
  if (const auto polled = co_await context_.directory.poll_map_version(); !polled) co_return polled.get_error();
  if (verified_generation == context_.directory.get_store_generation()) co_return Ok{};
  co_return make_error(ErrorCode::kNotEnoughReplicas,
                       "shard {} reaches no peer, and cannot rule out that the store was rolled back since it last "
                       "reached both; allow_stale=true reads what this replica has",
                       log_.get_shard());
}

Status LogFollower::check_store() const {
  if (!context_.directory.has_quorum()) {
    return make_error(ErrorCode::kNoQuorum, "the coordination store has no quorum");
  }
  if (store_problem_) return *store_problem_;
  return Ok{};
}

Task<Result<bool>> LogFollower::append_entry(LogEntry entry, Duration max_delay) {
  entry.previous = log_.get_state().head;
  entry.id = context_.runtime.draw_random();
  for (const Status& status : {log_.check_participation(), check_store(), validate_entry(log_.get_state(), entry)}) {
    if (!status) co_return status.get_error();
  }
  const Baseline baseline = get_baseline();
  const EncodedEntry encoded = encode_entry(entry);
  const auto request = log_.track_store_request();
  auto conflict = co_await store_.append_entry(baseline.head.epoch, encoded, select_trim_position(), max_delay);
  Status status = Ok{};
  if (!conflict) {
    status = conflict.get_error();
  } else {
    // A success tells what a read would have.
    status =
        absorb_slice(baseline, conflict->value_or(LogSlice{StoreHead{baseline.head.epoch, encoded.point}, {encoded}}));
  }
  const ChainRelation relation = log_.get_chain().relate_point(encoded.point);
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

Task<> LogFollower::follow_log() {
  while (true) {
    if (log_.is_current()) {
      co_await context_.tick.wait_for_notification(kNoDeadline);
      co_await poll_for_entries();
    } else {
      co_await catch_up_after_start();
      if (!log_.is_current()) co_await sleep_for(context_.runtime, kCatchUpRetryDelay);
    }
  }
}

// The disk may be old or empty, so the replica may have forgotten entries that it confirmed. Each of those is in the
// store, and is known to the writer that asked for the confirmation.
Task<> LogFollower::catch_up_after_start() {
  if (log_.get_epoch() == Epoch(0) || needs_checkpoint_) {
    if (!context_.directory.has_quorum() || !co_await rebuild_log()) co_return;
  }
  // Peers come first: if the store was rolled back, theirs is the acknowledged history.
  const ReplicaSet peers = log_.list_peers();
  const bool have_all_answered = co_await sync_with_peers(peers) == peers.size();
  const bool has_store_answered = context_.directory.has_quorum() && co_await sync_with_store();
  if (!needs_checkpoint_ && (has_store_answered || (have_all_answered && peers == log_.list_peers()))) {
    log_.mark_current();
  }
}

Task<> LogFollower::poll_for_entries() {
  const bool is_silent = context_.get_time() - log_.get_last_entry_time() >= kPollSilence;
  if (is_silent || store_problem_ || !has_matched_store()) {
    if (context_.directory.has_quorum()) {
      const auto head = co_await store_.read_head(ClusterDirectory::kPollDelay);
      if (head && (*head != get_baseline().head || store_problem_ || !has_matched_store())) {
        (void)co_await sync_with_store();
      }
    }
    if (log_.get_agreed_position() < log_.get_position() || !check_store()) {
      co_await sync_with_peers(log_.list_peers());
    }
  }
}

// An entry that a rollback took from the store can be acknowledged only by a replica that knows it or is about to. So a
// store that contains all three logs, taken while no peer awaits a reply, lacks nothing until its generation changes.
Task<> LogFollower::verify_store() {
  while (true) {
    const uint64_t generation = context_.directory.get_store_generation();
    const ReplicaSet peers = log_.list_peers();
    if (log_.is_current() && (generation == verified_store_generation_ || !check_store())) {
      co_await context_.tick.wait_for_notification(kNoDeadline);
      continue;
    }
    bool is_verified = log_.is_current() && log_.is_member() && log_.get_state().previous_replicas.empty() &&
                       std::ranges::all_of(peers, [this](NodeId peer) { return context_.network.is_responsive(peer); });
    for (const NodeId peer : peers) {
      if (!is_verified) break;
      const auto reply = co_await sync_with_peer(peer);
      is_verified = reply && reply->is_current && !reply->is_awaiting_store;
    }
    if (is_verified && co_await sync_with_store() && peers == log_.list_peers()) {
      verified_store_generation_ = generation;
    } else {
      // Random, because the peers verify at the same moment and would keep finding each other busy.
      co_await sleep_for(context_.runtime, kCatchUpRetryDelay / 2 +
                                               Duration(context_.runtime.draw_random() % kCatchUpRetryDelay.count()));
    }
  }
}

// Yields the number of peers whose log is now known to hold nothing that this one lacks, forks aside.
Task<size_t> LogFollower::sync_with_peers(ReplicaSet peers) {
  TaskGroup<Result<LogExchange>> calls(context_.runtime);
  for (const NodeId peer : peers) calls.spawn_task(sync_with_peer(peer));
  size_t agreeing_count = 0;
  size_t forked_count = 0;
  while (const auto reply = co_await calls.wait_for_result()) {
    agreeing_count += *reply ? 1 : 0;
    forked_count += !*reply && reply->get_error().code == ErrorCode::kLogDiverged ? 1 : 0;
  }
  // A peer that is alone on its fork holds no acknowledged entry there.
  co_return agreeing_count > 0 ? agreeing_count + forked_count : 0;
}

Task<Status> LogFollower::rebuild_log() {
  const ShardId shard = log_.get_shard();
  const ShardPlacement placement = context_.get_placement(shard);
  TaskGroup<std::pair<NodeId, Result<ReplicaStatus>>> calls(context_.runtime);
  for (const ReplicaSet& nodes : {placement.replicas, placement.retiring_replicas}) {
    for (const NodeId node : nodes) {
      if (node != context_.node) calls.spawn_task(read_peer_status(context_.network, node, shard));
    }
  }
  std::vector<std::pair<NodeId, ReplicaStatus>> peers;
  while (auto reply = co_await calls.wait_for_result()) {
    if (reply->second && reply->second->epoch != Epoch(0)) peers.emplace_back(reply->first, std::move(*reply->second));
  }
  std::ranges::sort(peers, std::greater(), [](const auto& peer) {
    return std::tuple(peer.second.epoch, peer.second.log_position, ~peer.second.pending_byte_count, peer.first);
  });
  for (const auto& [node, status] : peers) {
    auto checkpoint =
        co_await call_node(context_.network, node, ReadCheckpointRequest{shard}, {.timeout = kCheckpointTimeout});
    if (checkpoint && co_await install_checkpoint(std::move(*checkpoint))) co_return Ok{};
  }
  // Until it is first trimmed, the store alone holds the whole log.
  const auto replicas = co_await store_.read_genesis_replicas();
  if (!replicas) co_return replicas.get_error();
  if (!*replicas) co_return record_store_problem("it is missing");
  const ChainPoint genesis = make_genesis_point(context_.directory.get_map()->cluster_id, shard);
  co_return co_await install_checkpoint({Epoch(1), {.head = genesis, .replicas = **replicas}});
}

Task<Status> LogFollower::install_checkpoint(Checkpoint checkpoint) {
  const auto request = log_.track_store_request();
  auto chain = capture_failure([&] { return LogChain(checkpoint); });
  if (!chain) co_return chain.get_error();
  const ChainPoint head = checkpoint.state.head;
  const auto slice = co_await store_.read_entries_after(head.position);
  if (!slice) co_return slice.get_error();
  if (!slice->head || slice->head->epoch != checkpoint.epoch ||
      checkpoint.epoch < std::max(log_.get_epoch(), log_.get_fenced_epoch()) ||
      slice->relate_point(head) != ChainRelation::kContained) {
    co_return make_error(ErrorCode::kConflict, "the store does not vouch for position {} of epoch {} of shard {}",
                         head.position, checkpoint.epoch, log_.get_shard());
  }
  if (slice->head->point.position > Position(0)) {
    ++context_.statistics.rebuild_count;
    spdlog::warn("shard {}: rebuilding from position {}, with {} parts", log_.get_shard(), head.position,
                 checkpoint.state.parts.size());
  }
  // Entries may have arrived from peers meanwhile. They may have been confirmed, so the log must never move back.
  const bool is_known = log_.get_epoch() == checkpoint.epoch && log_.get_position() >= head.position;
  if (!is_known) log_.replace_chain(std::move(*chain));
  needs_checkpoint_ = false;
  co_return Ok{};
}

Status LogFollower::absorb_slice(const Baseline& baseline, LogSlice slice) {
  if (baseline.generation != log_.get_generation() || baseline.head.epoch != log_.get_epoch()) {
    return make_error(ErrorCode::kReplicaBehind, "the log of shard {} was replaced during a read", log_.get_shard());
  }
  if (!slice.head) return record_store_problem("it is missing");
  const StoreHead head = *slice.head;
  if (head.epoch < std::max(log_.get_epoch(), log_.get_fenced_epoch())) {
    return record_store_problem(fmt::format("it is still in epoch {}", head.epoch));
  }
  const ChainRelation relation = slice.relate_point(baseline.head.point);
  const bool has_moved = log_.get_state().head != baseline.head.point;
  const bool is_new_epoch = head.epoch > log_.get_epoch();
  if (has_moved && (is_new_epoch || relation == ChainRelation::kTooOld)) {
    return make_error(ErrorCode::kReplicaBehind, "the log of shard {} moved during a read", log_.get_shard());
  }
  if (relation == ChainRelation::kTooOld || (is_new_epoch && relation != ChainRelation::kContained)) {
    needs_checkpoint_ = true;
    log_.mark_lost();
    return make_error(ErrorCode::kReplicaLost, "the store's log of shard {} no longer follows position {}",
                      log_.get_shard(), baseline.head.point.position);
  }
  if (relation == ChainRelation::kAhead) {
    return record_store_problem(fmt::format("it ends at position {}", head.point.position));
  }
  if (is_new_epoch) log_.enter_epoch(head.epoch);
  for (EncodedEntry& entry : slice.entries) log_.apply_committed_entry(std::move(entry));
  if (relation == ChainRelation::kForked || log_.get_chain().relate_point(head.point) == ChainRelation::kForked) {
    return record_store_problem("its hash chain differs");
  }
  store_problem_.reset();
  matched_generation_ = log_.get_generation();
  return Ok{};
}

Error LogFollower::record_store_problem(std::string_view problem) {
  Error error = make_error(ErrorCode::kLogDiverged,
                           "the store's log of shard {} does not match this replica's at position {} of epoch {}: {}; "
                           "run wintrail admin restore-log",
                           log_.get_shard(), log_.get_position(), log_.get_epoch(), problem);
  if (!store_problem_) spdlog::error("{}", error.message);
  store_problem_ = error;
  return error;
}

Position LogFollower::select_trim_position() {
  const uint64_t kept_count = std::max<uint64_t>(context_.options.log_retention_entries, 1);
  // A range deletion costs the store more than an append, so only some appends carry one.
  if (log_.get_position().value % std::max<uint64_t>(kept_count / 16, 1) != 0) return Position(0);
  return std::min(log_.get_position() + 1 - kept_count, log_.get_agreed_position());
}

}  // namespace wintrail
