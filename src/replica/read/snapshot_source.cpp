#include "replica/read/snapshot_source.h"

namespace wintrail {
namespace {

// The other peer is asked too once a probe has taken this much longer than nine in ten do, and after 10 ms at most.
constexpr Duration kProbeHedgeMargin = 1ms;
constexpr Duration kMaxProbeLatency = 9ms;
// A probe gets this long even if the read would not wait for missing parts at all.
constexpr Duration kMinProbeTimeout = 1500ms;
// With one, most queries of several shards would wait for a probe that started too early for them.
constexpr int kMaxConcurrentProbeCount = 2;
constexpr Duration kTailConfirmationTimeout = 200ms;
// About a day and a half of a busy shard's entries, in 2 MiB.
constexpr size_t kMaxRememberedPointCount = size_t{1} << 17;

// Of two failed probes, the error with the higher severity is reported.
int get_severity(const Error& error) {
  if (error.code == ErrorCode::kLogDiverged) return 2;
  return error.code == ErrorCode::kReplicaBehind ? 1 : 0;
}

// An old disk may hold the stub of a rewritten part, whose object has been deleted since. Only a rewrite after
// `start_position` is known to have found the stub here, which keeps the object.
Status check_superseded_objects(const ShardCore& core, std::span<const VisiblePart> parts, Position start_position) {
  if (core.parts.get_missing_parts().empty()) return Ok{};
  const ShardState& state = core.log.get_state();
  for (const auto& [first_block, missing] : core.parts.get_missing_parts()) {
    const auto held = std::ranges::lower_bound(parts, first_block, {},
                                               [](const VisiblePart& visible) { return visible.part.blocks.first; });
    for (auto source = held; source != parts.end() && missing.part.blocks.contains(source->part.blocks); ++source) {
      const auto is_kept = [&](const ObsoleteObject& object) {
        return object.id == source->part.id && object.position > start_position;
      };
      if (!source->part.is_remote() || std::ranges::any_of(state.tier.obsolete_objects, is_kept)) continue;
      return make_error(ErrorCode::kReplicaBehind, "node {} has yet to fetch the rewrite of part {} of shard {}",
                        core.context.node, format_part_name(source->part), core.shard);
    }
  }
  return Ok{};
}

}  // namespace

SnapshotSource::SnapshotSource(ShardCore& core)
    : core_(core), probe_latency_(kMaxProbeLatency), probes_changed_(core.context.runtime) {
  for (int index = 0; index < kMaxConcurrentProbeCount; ++index) tasks_.spawn_task(run_probes());
  tasks_.spawn_task(remember_points());
}

Task<Result<std::shared_ptr<const Snapshot>>> SnapshotSource::acquire_snapshot(ReadRequirement requirement) {
  const TimePoint start_time = core_.context.get_time();
  if (const Status status = check_readability(); !status) co_return status.get_error();
  if (!requirement.is_probe) core_.directory.record_query();
  has_hedged_read_ |= requirement.urgency == ReadUrgency::kHedge && !requirement.allows_stale;
  const uint64_t generation = core_.log.get_generation();
  Position required_position = requirement.min_position;
  if (!requirement.allows_stale) {
    const Status status = co_await wait_for_probe(start_time + std::max(requirement.timeout, kMinProbeTimeout));
    if (!status) co_return status.get_error();
    required_position = std::max(required_position, core_.log.get_position());
  }
  co_await core_.changed.wait_until(start_time + requirement.timeout, [&] {
    const auto point = find_visible_point();
    if (!point || point->position < required_position) return !check_readability();
    // A mask may still be loading.
    return !core_.log.get_state().deletion_log.is_pending() || get_snapshot();
  });
  // This replica's entry at the requested position may be on a fork, where the client's is the acknowledged one.
  if (requirement.allows_stale && requirement.purpose != ReadPurpose::kNotification && !requirement.min_position_hash &&
      required_position > core_.log.get_quorum_durable_position() && required_position <= core_.log.get_position()) {
    const Status status = co_await wait_for_probe(core_.context.get_time() + kMinProbeTimeout);
    if (!status) co_return status.get_error();
  }
  if (requirement.purpose == ReadPurpose::kTail) co_await confirm_head();
  for (const Status& status : {check_readability(), check_min_position(requirement)}) {
    if (!status) co_return status.get_error();
  }
  auto snapshot = get_snapshot();
  if (!snapshot || ((*snapshot)->position >= required_position && generation == core_.log.get_generation())) {
    co_return snapshot;
  }
  const auto gaps = core_.parts.find_gaps(core_.log.get_state().blocks, 1);
  co_return make_error(ErrorCode::kReplicaBehind, "shard {}: requested position {}, current position {}{}", core_.shard,
                       required_position, (*snapshot)->position,
                       gaps.empty() ? "" : fmt::format("; blocks {} to {} are missing", gaps[0].first, gaps[0].last));
}

Result<Snapshot> SnapshotSource::find_visible_point() {
  BlockRange blocks = core_.log.get_state().blocks;
  const uint64_t generation = core_.log.get_generation();
  const auto gaps = core_.parts.find_gaps(blocks, 1);
  if (!gaps.empty()) blocks.last = gaps.front().first - 1;
  if (std::pair(generation, blocks.last) < highest_visible_) {
    return make_error(ErrorCode::kDataUnavailable, "blocks {} to {} of shard {} are damaged on node {}",
                      gaps.front().first, gaps.front().last, core_.shard, core_.context.node);
  }
  const auto position = core_.log.get_chain().find_position_of_blocks(blocks.last);
  if (!position) {
    return make_error(ErrorCode::kReplicaBehind, "blocks {} to {} of shard {} are missing on node {}",
                      gaps.front().first, gaps.front().last, core_.shard, core_.context.node);
  }
  highest_visible_ = {generation, blocks.last};
  return Snapshot{core_.shard, *position, blocks};
}

Result<std::shared_ptr<const Snapshot>> SnapshotSource::get_snapshot() {
  release_stale_snapshot();
  if (!snapshot_) {
    auto snapshot = find_visible_point();
    if (!snapshot) return snapshot.get_error();
    snapshot->parts = list_visible_parts(snapshot->blocks);
    if (const Status status = core_.masks.attach_current_masks(snapshot->parts); !status) return status.get_error();
    if (!start_position_ && core_.log.is_current()) start_position_ = core_.log.get_position();
    const Position start_position = start_position_.value_or(core_.log.get_position());
    if (const Status status = check_superseded_objects(core_, snapshot->parts, start_position); !status)
      return status.get_error();
    if (snapshot->position > core_.log.get_quorum_durable_position()) {
      snapshot->unconfirmed_hash = core_.log.get_chain().find_point(snapshot->position)->hash;
      const WriterSessions& sessions = core_.log.get_state().writer_sessions;
      const auto session = std::ranges::lower_bound(sessions, snapshot->blocks.last, {}, &WriterSession::last_block);
      snapshot->unconfirmed_session = {session == sessions.end() ? ChainHash() : session->id, snapshot->blocks.last};
    } else if (snapshot->position == core_.log.get_position()) {
      snapshot->fence_horizons = list_fence_horizons(core_.log.get_state());
    }
    snapshot->tenant_mask_positions = core_.log.get_state().deletion_log.tenant_mask_positions;
    snapshot->fence_restore_count = core_.log.get_state().routing.fence_restore_count;
    snapshot->lineage_id = core_.context.directory.get_map()->lineage.get_id();
    snapshot->mask_horizons = core_.log.get_state().deletion_log.horizons;
    snapshot->history_id = core_.start_verifier.get_run_id() + core_.log.get_generation();
    snapshot->fence_version = core_.log.get_state().routing.get_fence_version();
    snapshot_ = std::make_shared<Snapshot>(std::move(*snapshot));
    snapshot_revision_ = core_.parts.get_revision();
  }
  return std::shared_ptr<const Snapshot>(snapshot_);
}

std::vector<VisiblePart> SnapshotSource::list_visible_parts(BlockRange blocks) {
  std::vector<VisiblePart> parts = std::exchange(unchanged_parts_, {});
  if (!parts.empty()) blocks.first = parts.back().part.blocks.last + 1;
  for (VisiblePart& visible : core_.parts.find_cover(blocks)) {
    visible.running_max_timestamp_ns = std::max(visible.part.summary.max_timestamp_ns,
                                                parts.empty() ? INT64_MIN : parts.back().running_max_timestamp_ns);
    parts.push_back(std::move(visible));
  }
  return parts;
}

void SnapshotSource::release_stale_snapshot() {
  const bool is_confirmed =
      snapshot_ && snapshot_->unconfirmed_hash && snapshot_->position <= core_.log.get_quorum_durable_position();
  if (snapshot_ && (is_confirmed || snapshot_revision_ != core_.parts.get_revision())) {
    const bool is_unused = snapshot_.use_count() == 1;
    // Releasing a reference orders this thread after the workers that have released theirs; use_count does not.
    const std::shared_ptr<Snapshot> stale_snapshot = snapshot_;
    snapshot_.reset();
    if (is_unused) unchanged_parts_ = std::move(stale_snapshot->parts);
  }
  const BlockNumber first_changed_block = core_.parts.take_first_changed_block();
  while (!unchanged_parts_.empty() && unchanged_parts_.back().part.blocks.last >= first_changed_block) {
    unchanged_parts_.pop_back();
  }
}

Status SnapshotSource::check_readability() const {
  const ShardLog& log = core_.log;
  if (log.is_lost() && log.get_epoch() != Epoch(0)) {
    const auto gaps = core_.parts.find_gaps(log.get_state().blocks, 1);
    return make_error(ErrorCode::kReplicaLost, "node {} is rebuilding shard {}{}", core_.context.node, core_.shard,
                      gaps.empty() ? "" : fmt::format("; blocks {} to {} are missing", gaps[0].first, gaps[0].last));
  }
  if (log.is_member() && !contains_node(get_voters(log.get_state()), core_.context.node)) {
    return make_error(ErrorCode::kReplicaStarting, "node {} is still joining shard {}", core_.context.node,
                      core_.shard);
  }
  // A fence stops the log, but what the log holds stays readable.
  const Status status = log.check_participation();
  return status || status.get_error().code == ErrorCode::kLogDiverged ? Status(Ok{}) : status;
}

Status SnapshotSource::check_min_position(const ReadRequirement& requirement) const {
  if (requirement.purpose == ReadPurpose::kNotification) return Ok{};
  const Position position = requirement.min_position;
  if (const EpochStart* const restore = find_invalidating_restore(core_.log.get_state(), position)) {
    // A tail repeats its cursor after any transient error, so its error is final.
    return make_error(requirement.purpose == ReadPurpose::kTail ? ErrorCode::kBadRequest : ErrorCode::kLogDiverged,
                      "position {} of shard {} is invalid since restore-log, which kept those up to {}; repeat the "
                      "request without its cursor or min_positions",
                      position, core_.shard, restore->last_valid_position);
  }
  if (!requirement.min_position_hash || position > core_.log.get_position()) return Ok{};
  const ChainRelation relation = relate_point({position, *requirement.min_position_hash});
  if (relation == ChainRelation::kContained) return Ok{};
  if (relation == ChainRelation::kTooOld) {
    // A tail skips nothing if the blocks that its cursor names are this log's, or have expired.
    const ShardState& state = core_.log.get_state();
    if (const std::optional<WriterSession>& session = requirement.min_position_session;
        session && (session->last_block < state.blocks.first ||
                    find_last_shared_block({*session}, state.writer_sessions) == session->last_block)) {
      return Ok{};
    }
    // Another replica may have run for longer.
    return make_error(kUnknownPointCode, "node {} no longer knows the entry at position {} of shard {}",
                      core_.context.node, position, core_.shard);
  }
  // Without a probe, this replica may be the one on the fork.
  return make_error(requirement.allows_stale ? ErrorCode::kLogDiverged : ErrorCode::kBadRequest,
                    "the cursor names an unconfirmed entry at position {} of shard {}, which the log does not hold; "
                    "repeat the request without the cursor",
                    position, core_.shard);
}

ChainRelation SnapshotSource::relate_point(ChainPoint point) const {
  const ChainRelation relation = core_.log.get_chain().relate_point(point);
  if (relation != ChainRelation::kTooOld || points_generation_ != core_.log.get_generation()) return relation;
  const auto own_point = std::ranges::lower_bound(points_, point.position, {}, &ChainPoint::position);
  if (own_point == points_.end() || own_point->position != point.position) return relation;
  return *own_point == point ? ChainRelation::kContained : ChainRelation::kForked;
}

Task<> SnapshotSource::remember_points() {
  while (true) {
    co_await core_.changed.wait_for_notification(kNoDeadline);
    if (std::exchange(points_generation_, core_.log.get_generation()) != core_.log.get_generation()) points_.clear();
    const std::deque<EncodedEntry>& entries = core_.log.get_chain().get_recent_entries();
    auto entry = entries.end();
    while (entry != entries.begin() && (points_.empty() || entry[-1].entry.previous.position > points_.back().position))
      --entry;
    for (; entry != entries.end(); ++entry) points_.push_back(entry->entry.previous);
    while (points_.size() > kMaxRememberedPointCount) points_.pop_front();
  }
}

Task<> SnapshotSource::confirm_head() {
  ShardLog& log = core_.log;
  const Position position = log.get_position();
  const TimePoint deadline = core_.context.get_time() + kTailConfirmationTimeout;
  const NodeId peer = preferred_peer_;
  co_await core_.changed.wait_until(deadline, [&] { return log.get_durable_position() >= position; });
  if (log.get_quorum_durable_position() >= position || !contains_node(log.list_peers(), peer)) co_return;
  const auto reply =
      co_await call_node(core_.context.network, peer, ConfirmRequest{core_.shard, log.make_request_exchange(peer)},
                         {.timeout = kTailConfirmationTimeout});
  if (reply) log.apply_peer_log_state(peer, *reply);
}

Task<Status> SnapshotSource::wait_for_probe(TimePoint deadline) {
  const uint64_t required_count = started_probe_count_ + 1;
  if (std::exchange(requested_probe_count_, required_count) != required_count) probes_changed_.notify_all();
  if (co_await probes_changed_.wait_until(deadline, [&] { return finished_probe_count_ >= required_count; })) {
    co_return probe_status_;
  }
  co_return make_error(ErrorCode::kNotEnoughReplicas, "shard {} reached neither a peer nor the store in time",
                       core_.shard);
}

Task<> SnapshotSource::run_probes() {
  while (true) {
    co_await probes_changed_.wait_until(kNoDeadline, [this] { return requested_probe_count_ > started_probe_count_; });
    const uint64_t probe_number = ++started_probe_count_;
    Status status = co_await probe_log();
    if (probe_number < finished_probe_count_) continue;
    probe_status_ = std::move(status);
    finished_probe_count_ = probe_number;
    probes_changed_.notify_all();
  }
}

// On success the log contains every entry that was acknowledged before the call.
Task<Status> SnapshotSource::probe_log() {
  while (true) {
    const ReplicaSet replicas = core_.log.get_state().replicas;
    Status status = co_await probe_peers();
    if (!status && status.get_error().code != ErrorCode::kLogDiverged) {
      if (!core_.context.directory.has_quorum()) {
        co_return make_error(ErrorCode::kNoQuorum, "shard {} reached no peer, and the store has no quorum: {}",
                             core_.shard, status.get_error().message);
      }
      if (status.get_error().code != ErrorCode::kReplicaBehind) {
        co_return co_await core_.follower.sync_with_verified_store();
      }
      // A peer is too far ahead to follow. The store can close the distance, but only the peer proves freshness.
      status = co_await core_.follower.sync_with_store();
      if (status) status = co_await probe_peers();
    }
    // Entries after a change are acknowledged by the new set, which the peer may not belong to.
    if (!status || replicas == core_.log.get_state().replicas) co_return status;
  }
}

ReplicaSet SnapshotSource::list_voting_peers() const {
  ReplicaSet peers = core_.log.list_peers();
  std::erase_if(peers, [this](NodeId peer) { return !contains_node(get_voters(core_.log.get_state()), peer); });
  std::ranges::partition(peers, [this](NodeId peer) { return peer == preferred_peer_; });
  return peers;
}

// Any two replicas include one that knows each acknowledged entry, so one answer is enough.
Task<Status> SnapshotSource::probe_peers() {
  const ReplicaSet peers = list_voting_peers();
  const TimePoint start_time = core_.context.get_time();
  const Duration hedge_delay =
      std::exchange(has_hedged_read_, false) ? 0s : probe_latency_.get_value() + kProbeHedgeMargin;
  TaskGroup<Status> calls(core_.context.runtime);
  Status failure = make_error(ErrorCode::kNotEnoughReplicas, "shard {} has no peer", core_.shard);
  for (auto next_peer = peers.begin(); next_peer != peers.end() || !calls.empty();) {
    if (next_peer != peers.end()) calls.spawn_task(probe_peer(*next_peer++));
    const auto status =
        co_await calls.wait_for_result(next_peer == peers.end() ? kNoDeadline : core_.context.get_time() + hedge_delay);
    if (!status) continue;
    if (*status) {
      probe_latency_.record_latency(core_.context.get_time() - start_time);
      co_return Ok{};
    }
    if (get_severity(status->get_error()) >= get_severity(failure.get_error())) failure = *status;
  }
  co_return failure;
}

Task<Status> SnapshotSource::probe_peer(NodeId peer) {
  const auto reply = co_await core_.follower.sync_with_peer(peer);
  if (!reply) co_return reply.get_error();
  if (!reply->is_current) co_return make_error(ErrorCode::kReplicaStarting, "node {} is still catching up", peer);
  preferred_peer_ = peer;
  co_return Ok{};
}

std::optional<SnapshotSource::SharedProbe> SnapshotSource::start_shared_probe() const {
  // Without the lease, LogFollower::sync_with_peer first verifies the addresses.
  if (!check_readability() || !core_.log.is_current() || !core_.context.directory.has_map_lease()) return std::nullopt;
  for (const NodeId peer : list_voting_peers()) {
    if (core_.context.network.is_responsive(peer))
      return SharedProbe{peer, core_.log.get_generation(), core_.log.get_state().replicas};
  }
  return std::nullopt;
}

Task<std::shared_ptr<const Snapshot>> SnapshotSource::finish_shared_probe(const SharedProbe& probe,
                                                                          const LogExchange& reply) {
  ShardLog& log = core_.log;
  if (log.apply_peer_log_state(probe.peer, reply) != ChainRelation::kContained || !reply.is_current ||
      !log.check_own_address(reply) || log.get_state().replicas != probe.replicas ||
      log.get_generation() != probe.generation) {
    co_return nullptr;
  }
  const auto snapshot = co_await acquire_snapshot(
      {.min_position = log.get_position(), .allows_stale = true, .timeout = 0s, .purpose = ReadPurpose::kNotification});
  co_return snapshot ? *snapshot : nullptr;
}

}  // namespace wintrail
