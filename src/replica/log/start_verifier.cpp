#include "replica/log/start_verifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordination/placement.h"
#include "replica/log/give_up.h"
#include "replica/log/initial_log.h"
#include "rpc/paged_reply.h"

namespace wintrail {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kPeerTimeout = 1s;
constexpr Duration kCheckpointTimeout = 5s;
constexpr Duration kSaveTimeout = 30s;
// A bootstrap writes the cluster map first, and then the logs, in a transaction for every few shards.
constexpr Duration kBootstrapTimeout = 15s;
// A delayed write can replace the evidence with that of an earlier incarnation, so it is recorded again, ever less
// often.
constexpr Duration kMinEvidenceCheckDelay = 5s;
constexpr Duration kMaxEvidenceCheckDelay = 1h;

Task<std::pair<NodeId, Result<ReplicaStatus>>> read_peer_status(Network& network, NodeId peer, ShardId shard) {
  co_return std::pair(peer, co_await call_node(network, peer, ReplicaStatusRequest{shard}, {.timeout = kPeerTimeout}));
}

// The restores of `checkpoint`, and those that follow it in the store.
std::vector<EpochStart> list_epoch_starts(const Checkpoint& checkpoint, const LogSlice& slice) {
  std::vector<EpochStart> starts = checkpoint.state.epoch_starts;
  for (const EncodedEntry& encoded : slice.entries) {
    if (encoded.entry.epoch_start) starts.push_back(*encoded.entry.epoch_start);
  }
  return starts;
}

}  // namespace

StartVerifier::StartVerifier(NodeContext& context, ShardLog& log, LogFollower& follower)
    : context_(context),
      log_(log),
      follower_(follower),
      store_(context.store, log.get_shard()),
      run_id_(context.runtime.draw_random() | 1),
      creation_time_(context.get_time()) {}

void StartVerifier::start_verifying(EpochPosition retirement, ShardRecovery& recovery) {
  recovery_ = &recovery;
  retirement_ = retirement;
  tasks_.spawn_task(run_verification());
  tasks_.spawn_task(maintain_store_evidence());
}

Task<> StartVerifier::run_verification() {
  while (true) {
    const bool was_awaiting_checkpoint = log_.get_phase() == ReplicaPhase::kAwaitingCheckpoint;
    if (!log_.is_current()) co_await verify_log();
    // That is progress, not a failure. Until the log is current, a lone peer's reads must ask the store.
    if (!was_awaiting_checkpoint && log_.get_phase() == ReplicaPhase::kAwaitingCheckpoint) continue;
    if (log_.is_current()) {
      co_await context_.tick.wait_for_notification(kNoDeadline);
      if (log_.get_state().replicas != recorded_replicas_) co_await record_new_replicas();
    } else {
      co_await sleep_for(context_.runtime, kRetryDelay);
    }
  }
}

// The replica may have lost entries that it confirmed. Each of those is known to another replica, but which one is
// unknown, so all must answer. The store has them too, but only if it has not been rolled back.
Task<> StartVerifier::verify_log() {
  if (log_.get_phase() == ReplicaPhase::kAwaitingCheckpoint) {
    if (!context_.directory.has_quorum() || !co_await rebuild_log()) co_return;
  }
  // Only answers after the registration of this process show that the peers know its address.
  const bool is_registered = context_.directory.may_start_replicas();
  // Peers come first: if the store was rolled back, theirs is the acknowledged history.
  const ReplicaSet peers = list_possible_confirmers();
  PeerSurvey survey = co_await survey_peers(peers);
  const bool has_store_matched = context_.directory.has_quorum() && co_await follower_.sync_with_store();
  // The store can close a distance that the peer's recent entries do not span.
  if (survey.conflict && has_store_matched) survey = co_await survey_peers(peers);

  survey.has_retired_node |=
      std::max(survey.retirement, retirement_) > EpochPosition(log_.get_epoch(), log_.get_position());
  const bool is_peer_ahead = survey.conflict && survey.conflict->code == ErrorCode::kReplicaBehind;
  // With two disks known to have lost entries, only the store can still have them, and it may have been rolled back.
  // All logs of a new shard count as incomplete, whether they are empty or seeded from a backup.
  const bool needs_store = survey.incomplete_count + (log_.is_incomplete() ? 1 : 0) > 1 &&
                           (!has_store_matched || !is_initial_log(log_.get_chain(), *context_.directory.get_map()));
  const bool have_all_answered =
      survey.silent_nodes.empty() && !survey.has_retired_node && survey.log_count > 0 && !needs_store;
  // One of any two current voters has each acknowledged entry. So a dead node can be replaced without the store's
  // evidence, which an external etcd never has.
  const bool has_peer_evidence = (have_all_answered || has_current_quorum(survey)) && !survey.conflict &&
                                 !survey.has_other_address && peers == list_possible_confirmers();
  const bool has_evidence =
      has_peer_evidence || (has_store_matched && !is_peer_ahead && co_await find_store_evidence());

  awaited_nodes_.clear();
  problem_.clear();
  lacks_evidence_ = false;
  if (log_.get_phase() == ReplicaPhase::kAwaitingCheckpoint) co_return;
  // Two current voters hold whatever this node confirmed before it left the shard, and it has confirmed nothing since.
  if (log_.is_incomplete() && has_current_quorum(survey) && !survey.has_other_address &&
      peers == list_logged_nodes(log_.get_state())) {
    log_.mark_complete();
  }
  lacks_evidence_ = !has_evidence && has_store_matched && (survey.has_retired_node || needs_store);
  if (has_evidence) {
    if (is_registered && context_.directory.may_start_replicas()) co_await finish_start();
  } else if (!survey.silent_nodes.empty()) {
    awaited_nodes_ = std::move(survey.silent_nodes);
    problem_ = fmt::format(
        "shard {} cannot rule out that this disk and the store were rolled back, or that this node also runs at "
        "another address: {}",
        log_.get_shard(), describe_missing_nodes(*context_.directory.get_map(), awaited_nodes_));
  } else if (survey.conflict) {
    problem_ = survey.conflict->message;
  } else if (survey.has_other_address && !lacks_evidence_) {
    problem_ = fmt::format("shard {} waits until its replicas have the same addresses in their cluster maps",
                           log_.get_shard());
  } else if (lacks_evidence_) {
    problem_ = fmt::format(
        "shard {} cannot rule out that the store was rolled back, because {}; if this persists with every node "
        "running, run wintrail admin restore-log",
        log_.get_shard(),
        survey.has_retired_node ? "a node that its log names has retired from it"
                                : "two local logs were empty or damaged");
  }
}

Task<> StartVerifier::finish_start() {
  // A new shard's third log may still be empty. If this one were empty after a restart too, the shard could not start.
  if (log_.is_lost() && log_.get_state().blocks.last == BlockNumber(0)) {
    log_.mark_complete();
    if (!co_await log_.wait_for_save(context_.get_time() + kSaveTimeout)) co_return;
  }
  if (log_.get_phase() != ReplicaPhase::kAwaitingCheckpoint) log_.mark_current();
}

ReplicaSet StartVerifier::list_possible_confirmers() const {
  ReplicaSet nodes = list_logged_nodes(log_.get_state());
  std::erase(nodes, context_.node);
  return nodes;
}

Task<StartVerifier::PeerSurvey> StartVerifier::survey_peers(ReplicaSet peers) {
  PeerSurvey survey;
  TaskGroup<Ok> calls(context_.runtime);
  std::set<NodeId> asked_nodes{context_.node};
  survey.predecessors = log_.list_predecessors();
  survey.needs_every_node = log_.may_have_retired();
  const auto ask_nodes = [&](const ReplicaSet& nodes, bool has_held_shard) {
    for (const NodeId node : nodes) {
      if (asked_nodes.insert(node).second) calls.spawn_task(survey_peer(node, has_held_shard, survey));
    }
  };
  ask_nodes(peers, /*has_held_shard=*/true);
  do {
    // One of any two current voters has recorded every change that superseded them.
    if (!calls.empty() || has_current_quorum(survey)) continue;
    ask_nodes(ReplicaSet(survey.predecessors), /*has_held_shard=*/true);
    if (calls.empty() && survey.needs_every_node)
      ask_nodes(list_storage_nodes(*context_.directory.get_map()), /*has_held_shard=*/false);
  } while (co_await calls.wait_for_result());
  std::ranges::sort(survey.silent_nodes);
  co_return survey;
}

Task<Ok> StartVerifier::survey_peer(NodeId peer, bool has_held_shard, PeerSurvey& survey) {
  const auto reply = co_await follower_.sync_with_peer(peer);
  const ErrorCode code = reply ? ErrorCode::kInternal : reply.get_error().code;
  bool is_incomplete = false;
  if (reply) {
    // An old disk may also lack the fence of restore-log.
    log_.fence_epoch(reply->fenced_epoch);
    survey.log_count += reply->epoch == Epoch(0) ? 0 : 1;
    is_incomplete = reply->epoch == Epoch(0) || reply->is_incomplete;
    survey.retirement = std::max(survey.retirement, reply->retirement);
    std::ranges::copy(reply->predecessors, std::back_inserter(survey.predecessors));
    survey.needs_every_node |= reply->may_have_retired;
    survey.has_other_address |=
        has_other_address(reply->addresses, *context_.directory.get_map(), list_logged_nodes(log_.get_state()));
    if (reply->is_current) survey.current_peers.push_back(peer);
  } else if (code == ErrorCode::kNotReplica) {
    survey.has_retired_node |= has_held_shard;
  } else if (code == ErrorCode::kReplicaLost) {
    ++survey.log_count;
  } else if (code == ErrorCode::kReplicaBehind || code == ErrorCode::kLogDiverged) {
    if (!survey.conflict || code == ErrorCode::kReplicaBehind) survey.conflict = reply.get_error();
  } else {
    survey.silent_nodes.push_back(peer);
  }
  survey.incomplete_count += is_incomplete && contains_node(get_voters(log_.get_state()), peer) ? 1 : 0;
  co_return Ok{};
}

// During a replica change, the new set may already have completed it and acknowledged entries, unknown to two voters.
bool StartVerifier::has_current_quorum(const PeerSurvey& survey) const {
  const auto has_two_of = [&](const ReplicaSet& nodes) {
    return std::ranges::count_if(survey.current_peers, [&](NodeId peer) { return contains_node(nodes, peer); }) >= 2;
  };
  return has_two_of(get_voters(log_.get_state())) && has_two_of(log_.get_state().replicas);
}

Task<bool> StartVerifier::find_store_evidence() {
  const auto evidence = co_await store_.read_evidence();
  if (!evidence || !co_await follower_.sync_with_committed_store()) co_return false;
  // An epoch that began during this run holds nothing that an earlier run confirmed in it.
  if (std::ranges::count(evidence->restored_run_ids, run_id_) > 0) co_return true;
  if (has_other_address(evidence->addresses, *context_.directory.get_map(), {context_.node})) co_return false;
  co_return co_await context_.directory.get_store_lease().prove_incarnation(evidence->incarnation);
}

Task<> StartVerifier::maintain_store_evidence() {
  StoreLease& lease = context_.directory.get_store_lease();
  StoreIncarnation incarnation;
  Duration check_delay = kMaxEvidenceCheckDelay;
  while (true) {
    if (co_await lease.get_change_signal().wait_until(context_.get_time() + check_delay, [&] {
          return lease.get_incarnation().value_or(incarnation) != incarnation;
        })) {
      incarnation = *lease.get_incarnation();
      check_delay = kMinEvidenceCheckDelay;
    } else {
      check_delay = std::min(2 * check_delay, kMaxEvidenceCheckDelay);
    }
    while (incarnation != StoreIncarnation(0) && incarnation == lease.get_incarnation() &&
           !co_await record_store_evidence(incarnation)) {
      check_delay = kMinEvidenceCheckDelay;
      co_await sleep_for(context_.runtime, kRetryDelay);
    }
  }
}

// Evidence that lacks a replica's address would count for a process at any, so it must follow each replica change.
Task<> StartVerifier::record_new_replicas() {
  const ReplicaSet replicas = log_.get_state().replicas;
  const StoreIncarnation incarnation =
      context_.directory.get_store_lease().get_incarnation().value_or(StoreIncarnation(0));
  // maintain_store_evidence covers this process's first replica set, and each later incarnation.
  if (recorded_replicas_.empty() || incarnation == StoreIncarnation(0) || co_await record_store_evidence(incarnation))
    recorded_replicas_ = replicas;
}

// Every acknowledgement needs one of any two current replicas. What they confirmed before they saw `incarnation` is in
// their logs, and since then they confirm only entries that the store has shown in it; see ShardLog::is_stored.
Task<bool> StartVerifier::record_store_evidence(StoreIncarnation incarnation) {
  const ReplicaSet peers = log_.list_peers();
  for (const NodeId peer : peers) {
    if (!log_.check_participation() || !follower_.check_store() || !context_.network.is_responsive(peer)) continue;
    const auto reply = co_await follower_.sync_with_peer(peer);
    if (!reply || !reply->is_current || reply->store_incarnation != incarnation) continue;
    const AddressChecksums addresses =
        compute_address_checksums(*context_.directory.get_map(), log_.get_state().replicas);
    co_return co_await follower_.sync_with_store() && log_.is_current() && peers == list_possible_confirmers() &&
        co_await store_.record_evidence(incarnation, addresses, context_.node);
  }
  co_return false;
}

Task<Status> StartVerifier::rebuild_log() {
  // restore-log may have kept this replica's own log, and then no peer has a checkpoint of the new epoch.
  if (log_.get_epoch() != Epoch(0) && co_await follower_.sync_with_store()) {
    log_.finish_checkpoint();
    co_return Ok{};
  }
  const ShardId shard = log_.get_shard();
  const ShardPlacement placement = context_.get_placement(shard);
  TaskGroup<std::pair<NodeId, Result<ReplicaStatus>>> calls(context_.runtime);
  for (const ReplicaSet& nodes : {placement.replicas, placement.retiring_replicas}) {
    for (const NodeId node : nodes) {
      if (node != context_.node) calls.spawn_task(read_peer_status(context_.network, node, shard));
    }
  }
  std::vector<std::pair<NodeId, ReplicaStatus>> peers;
  bool have_all_answered = true;
  while (auto reply = co_await calls.wait_for_result()) {
    have_all_answered &= static_cast<bool>(reply->second);
    if (reply->second && reply->second->epoch != Epoch(0)) peers.emplace_back(reply->first, std::move(*reply->second));
  }
  std::ranges::sort(peers, std::greater(), [](const auto& peer) {
    return std::tuple(peer.second.epoch, peer.second.log_position, ~peer.second.pending_byte_count, peer.first);
  });
  for (const auto& [node, status] : peers) {
    auto checkpoint = co_await call_node_paged(context_.runtime, context_.network, node, ReadCheckpointRequest{shard},
                                               {.timeout = kCheckpointTimeout});
    if (!checkpoint) continue;
    const Status installed = co_await install_checkpoint(std::move(*checkpoint));
    if (installed) co_return Ok{};
    if (installed.get_error().code != ErrorCode::kLogDiverged) continue;
    problem_ = installed.get_error().message;
    co_return installed;
  }
  const Status status = co_await install_genesis();
  const bool are_logs_missing =
      !status && status.get_error().code == ErrorCode::kConflict && have_all_answered && peers.empty();
  Status seeded = Ok{};
  if (are_logs_missing) seeded = co_await check_seeded(store_, context_.directory.get_map(), shard);
  problem_ = seeded ? "" : seeded.get_error().message;
  if (are_logs_missing && seeded) {
    problem_ = fmt::format(
        "no replica of shard {} has a local log that the store's continues; check that their disks are mounted, then "
        "run wintrail admin restore-log",
        shard);
  }
  co_return status;
}

// Until it is first trimmed, the store alone holds the whole log.
Task<Status> StartVerifier::install_genesis() {
  auto genesis = co_await store_.read_genesis(context_.directory.get_map());
  if (!genesis) co_return genesis.get_error();
  // A log that was restored from a backup has no genesis.
  if (!*genesis && !co_await check_seeded(store_, context_.directory.get_map(), log_.get_shard()))
    co_return make_error(ErrorCode::kConflict, "the store's log of shard {} starts at a backup", log_.get_shard());
  if (!*genesis && !context_.directory.get_loaded_map() && context_.get_time() < creation_time_ + kBootstrapTimeout)
    co_return make_error(ErrorCode::kReplicaStarting, "the store has no log of shard {} yet", log_.get_shard());
  if (!*genesis) co_return follower_.record_store_mismatch("it is missing");
  // restore-log may have started an epoch before the shard's first start, from a log that has been lost since.
  const auto slice = co_await store_.read_entries_after(Position(0));
  if (slice && !slice->entries.empty() && slice->head->is_epoch_confirmed((*genesis)->epoch) &&
      log_.get_position() == Position(0) &&
      std::ranges::all_of(slice->entries, [](const auto& encoded) { return encoded.entry.epoch_start.has_value(); })) {
    (*genesis)->epoch = slice->head->epoch;
  }
  co_return co_await install_checkpoint(**genesis);
}

Task<Status> StartVerifier::install_checkpoint(Checkpoint checkpoint) {
  auto chain = capture_failure([&] { return LogChain(checkpoint); });
  if (!chain) co_return chain.get_error();
  const ChainPoint head = checkpoint.state.head;
  const ChainPoint own_head = log_.get_state().head;
  const auto branch_point = co_await recovery_->locate_branch(*chain);
  const auto slice = co_await store_.read_entries_after(head.position);
  if (!slice) co_return slice.get_error();
  const bool is_earlier_epoch = checkpoint.epoch < std::max(log_.get_epoch(), log_.get_fenced_epoch());
  const std::vector<EpochStart> starts = list_epoch_starts(checkpoint, *slice);
  const std::vector<EpochStart>& own_starts = log_.get_state().epoch_starts;
  const Lineage lineage = get_lineage(*context_.directory.get_map());
  const bool is_kept = lineage.has_kept(find_log_lineage(starts).get_id());
  // A history replaces another only if it descends from it, or the operator has chosen it.
  const bool may_replace =
      log_.is_empty() ||
      (is_kept && (descends_from(starts, own_starts) || lineage.has_abandoned(find_log_lineage(own_starts))));
  // restore-log does not ask a replaced node, so the shard's epoch may never reach this log's.
  const bool is_given_up = !context_.is_placed_here(log_.get_shard()) &&
                           !contains_node(list_logged_nodes(checkpoint.state), context_.node) && may_replace &&
                           find_history_id(starts) != find_history_id(own_starts);
  if (!slice->head || slice->head->epoch != checkpoint.epoch || (is_earlier_epoch && !is_given_up) ||
      slice->relate_point(head) != ChainRelation::kContained) {
    co_return make_error(ErrorCode::kConflict, "the store's log does not contain position {} of epoch {} of shard {}",
                         head.position, checkpoint.epoch, log_.get_shard());
  }
  if (!may_replace) {
    // restore-log asks a replaced node only with that option.
    const std::string option = is_kept ? fmt::format(" --keep-lineage {:016x}", find_history_id(starts)) : "";
    co_return make_error(ErrorCode::kLogDiverged,
                         "the store's log of shard {} (lineage {:016x}) may not replace this one (lineage {:016x}); "
                         "run: wintrail admin restore-log{}",
                         log_.get_shard(), find_history_id(starts), find_history_id(own_starts), option);
  }
  // The entries that have arrived from peers meanwhile may have been confirmed, so the log must never move back. That
  // does not apply to another genesis, or to the fork of a replica that has been replaced.
  const bool is_replaceable = log_.is_empty() || !context_.is_placed_here(log_.get_shard());
  // A replaced replica that forgot a replica change would let the superseded set start again.
  const ShardState& own_state = log_.get_state();
  const bool has_same_membership = !log_.is_member() && checkpoint.state.replicas == own_state.replicas &&
                                   checkpoint.state.map_version == own_state.map_version &&
                                   checkpoint.state.previous_replicas.empty();
  const bool is_forked = log_.get_chain().relate_point(head) == ChainRelation::kForked ||
                         (has_same_membership && slice->head->point.position < own_head.position);
  const bool is_known = log_.get_epoch() == checkpoint.epoch && log_.get_position() >= head.position &&
                        !(is_replaceable && is_forked) && !is_given_up;
  if (!is_known && log_.get_state().head != own_head) {
    co_return make_error(ErrorCode::kConflict, "the log of shard {} moved during a comparison", log_.get_shard());
  }
  if (slice->head->point.position > Position(0)) {
    ++context_.statistics.rebuild_count;
    spdlog::warn("shard {}: rebuilding from position {}, with {} parts", log_.get_shard(), head.position,
                 checkpoint.state.parts.size());
  }
  if (!is_known) log_.replace_chain(std::move(*chain), branch_point);
  if (is_earlier_epoch) log_.clear_fence();
  log_.finish_checkpoint();
  co_return Ok{};
}

}  // namespace wintrail
