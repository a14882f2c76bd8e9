#include "replica/routing/routing_log.h"

#include <spdlog/spdlog.h>

#include "replica/log/give_up.h"

namespace wintrail {
namespace {

// A gateway tries another replica after 2 s.
constexpr Duration kLookupTimeout = 1500ms;
constexpr Duration kChangeTimeout = 4s;
constexpr Duration kRetryDelay = 20ms;
// The filter then has 384 KiB, and takes the event loop a few milliseconds.
constexpr size_t kMaxFilterKeyCount = 256 << 10;

std::pair<Epoch, uint64_t> get_history(const ShardLog& log) { return {log.get_epoch(), log.get_generation()}; }

RoutingEntry make_fence_entry(const ClusterMap& map, RoutingVersion previous_version, RoutingVersion version) {
  RoutingEntry entry{{.fence_version = version}, map.routing_changes.at(version.value - 1)};
  for (size_t index = previous_version.value; index + 1 < version.value; ++index) {
    if (index + 1 + RoutingEntry::kMaxEarlierChangeCount >= version.value)
      entry.earlier_changes.push_back(map.routing_changes[index]);
  }
  entry.restore_count = map.restore_count;
  return entry;
}

// Succeeds once the log has every entry that was confirmed before the call: of the two replicas that hold such an
// entry, one is this replica or the peer.
Task<Status> catch_up_with_quorum(ShardCore& core) {
  const ReplicaSet replicas = core.log.get_state().replicas;
  const auto history = get_history(core.log);
  for (const NodeId peer : core.order_by_responsiveness(replicas)) {
    if (peer == core.context.node) continue;
    const auto reply = co_await core.follower.sync_with_peer(peer);
    const ShardState& state = core.log.get_state();
    if (state.replicas != replicas || !state.previous_replicas.empty() || history != get_history(core.log)) break;
    if (reply && reply->is_current && reply->epoch == core.log.get_epoch()) co_return core.log.check_participation();
  }
  co_return make_error(ErrorCode::kReplicaBehind, "node {} cannot verify that its log of shard {} is up to date",
                       core.context.node, core.shard);
}

}  // namespace

RoutingLog::RoutingLog(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator, KeyRenewer& key_renewer)
    : core_(core),
      quorum_(quorum),
      deduplicator_(deduplicator),
      key_renewer_(key_renewer),
      confirmation_lock_(core.context.runtime, 1) {
  tasks_.spawn_task(follow_routing());
}

Task<Status> RoutingLog::append_fence(RoutingVersion version, TimePoint deadline) {
  if (get_routing().get_fence_version() >= version) co_return Ok{};
  ClusterDirectory& directory = core_.context.directory;
  // After a start or a pause, the map may have a change that restore-log has given up.
  Status status = co_await directory.refresh_map();
  while (status && get_routing().get_fence_version() < version) {
    status = co_await directory.wait_for_routing(version, deadline);
    if (!status) break;
    // No later piece would name a fence that only a lost change has.
    if (core_.context.get_router().get_fence_version(core_.shard) < version) {
      co_return make_error(ErrorCode::kConflict, "routing version {} does not change shard {}", version, core_.shard);
    }
    const RoutingEntry entry = make_fence_entry(*directory.get_map(), get_routing().get_fence_version(), version);
    status = co_await propose_entry(core_.log.get_state().head, EntryType::kFenceRouting, entry, deadline);
  }
  co_return status;
}

Task<Result<std::vector<KeyLookupResult>>> RoutingLog::find_keys(std::vector<KeyLookup> lookups) {
  const TimePoint start_time = core_.context.get_time();
  const TimePoint deadline = start_time + kLookupTimeout;
  const RoutingVersion version = std::ranges::max(lookups, {}, &KeyLookup::fence_version).fence_version;
  std::vector<BatchKey> keys(lookups.size());
  std::ranges::transform(lookups, keys.begin(), &KeyLookup::key);
  ArchivedKeys archived;
  while (!has_final_keys(version) || !deduplicator_.has_searched(archived)) {
    const Status status = co_await (has_final_keys(version) ? deduplicator_.search_archive(keys, archived)
                                                            : finalize_keys(version, deadline));
    if (!status) co_return status.get_error();
  }
  std::vector<KeyLookupResult> results(lookups.size(), {.expired_version = find_expired_version()});
  std::map<BlockNumber, std::vector<BatchKey>> found_keys;
  for (size_t index = 0; index < lookups.size(); ++index) {
    const auto block = deduplicator_.find_block(lookups[index].key, archived);
    // A later piece with this key lacks the services that have left.
    if (!block || find_block_version(get_routing().fences, *block) >= lookups[index].end_version) {
      if (const Status status = check_lookup_age(lookups[index], core_.context.get_time() - start_time); !status)
        results[index].error = status.get_error();
      if (const Status status = deduplicator_.check_lost_batch(lookups[index].key, archived); !block && !status)
        results[index].error = status.get_error();
      continue;
    }
    results[index].position = core_.log.get_position();
    found_keys[*block].push_back(lookups[index].key);
  }
  // The first copy may never have been confirmed.
  const auto history = get_history(core_.log);
  TaskGroup<Status> confirmations(core_.context.runtime);
  for (auto& [block, block_keys] : found_keys)
    confirmations.spawn_task(key_renewer_.confirm_retries(block, std::move(block_keys), deadline));
  while (const auto status = co_await confirmations.wait_for_result()) {
    if (!*status) co_return status->get_error();
  }
  if (history == get_history(core_.log)) co_return results;
  co_return make_error(ErrorCode::kReplicaBehind, "the log of shard {} was replaced during a key lookup", core_.shard);
}

Task<Result<KeyFilter>> RoutingLog::read_key_filter(RoutingVersion fence_version) {
  const TimePoint deadline = core_.context.get_time() + kLookupTimeout;
  while (!has_final_keys(fence_version)) {
    if (const Status status = co_await finalize_keys(fence_version, deadline); !status) co_return status.get_error();
  }
  const std::pair source(confirmed_progress_.fence_version, confirmed_history_);
  if (std::exchange(filter_source_, source) != source) key_filter_ = deduplicator_.build_filter(kMaxFilterKeyCount);
  co_return key_filter_;
}

Task<Result<RoutingVersion>> RoutingLog::serve_change(ChangeRoutingRequest request) {
  const TimePoint deadline = core_.context.get_time() + kChangeTimeout;
  Status status = core_.check_proposal();
  if (status) status = co_await quorum_.confirm_blocks({}, deadline);
  // A confirmation can succeed on a stale head, because ShardLog::may_take_peer_entries refuses some routing entries.
  if (status) status = co_await catch_up_with_quorum(core_);
  if (status && request.prepares_growth)
    status = check_give_up_recorded(core_.log.get_state(), *core_.context.directory.get_map());
  while (status && request.change && get_routing().changes.size() < request.version.value) {
    const RoutingVersion version = get_routing().get_progress().change_version + 1;
    const std::shared_ptr<const ClusterMap> map = core_.context.directory.get_map();
    // The map has changes that the log lacks only if restore-log has given them up.
    const bool is_in_map = version <= map->get_routing_version();
    if (!is_in_map &&
        (version != request.version || request.change->shard_count > core_.context.directory.get_saved_shard_count())) {
      co_return make_error(ErrorCode::kReplicaBehind,
                           "node {} has not saved the cluster map that routing version {} needs", core_.context.node,
                           request.version);
    }
    if (const Status recorded = check_give_up_recorded(core_.log.get_state(), *map); !is_in_map && !recorded)
      co_return recorded.get_error();
    status = co_await propose_entry(
        core_.log.get_state().head, EntryType::kRecordRouting,
        {{.change_version = version}, is_in_map ? map->routing_changes[version.value - 1] : *request.change}, deadline);
  }
  const RoutingVersion version = get_routing().get_progress().change_version;
  if (status) status = co_await publish_changes(deadline);
  if (!status) co_return status.get_error();
  co_return version;
}

// Pieces and lookups also cause a fence, but an idle shard gets neither.
Task<> RoutingLog::follow_routing() {
  NodeContext& context = core_.context;
  const auto get_required_version = [&] { return context.get_router().get_fence_version(core_.shard); };
  const auto lacks_fence = [&] {
    return context.directory.has_read_store() && get_routing().confirmed.fence_version < get_required_version();
  };
  while (true) {
    co_await context.tick.wait_for_notification(kNoDeadline);
    if ((!lacks_fence() && !has_unpublished_change() && !has_unrecorded_change()) || !core_.check_proposal()) continue;
    co_await sleep_for(context.runtime, core_.get_proposal_delay());
    const TimePoint deadline = context.get_time() + kChangeTimeout;
    if (lacks_fence()) (void)co_await confirm_fence(get_required_version(), deadline);
    if (has_unpublished_change()) (void)co_await publish_changes(deadline);
    // This node's map may have a change that restore-log has given up, so only the store's counts.
    if (has_unrecorded_change() && co_await context.directory.refresh_map() && !context.directory.is_store_behind() &&
        has_unrecorded_change()) {
      const std::shared_ptr<const ClusterMap> map = context.directory.get_map();
      (void)co_await serve_change({core_.shard, map->get_routing_version(), map->routing_changes.back()});
    }
  }
}

bool RoutingLog::has_unrecorded_change() const {
  return core_.shard == ShardId(0) &&
         get_routing().get_progress().change_version < core_.context.directory.get_map()->get_routing_version();
}

bool RoutingLog::has_unpublished_change() const {
  return get_routing().get_progress().change_version > core_.context.directory.get_map()->get_routing_version();
}

// Succeeds if the caller should look at the log again, whether or not the entry was appended.
Task<Status> RoutingLog::propose_entry(ChainPoint head, EntryType type, RoutingEntry entry, TimePoint deadline) {
  if (const Status status = core_.check_proposal(); !status) co_return status;
  if (core_.context.get_time() >= deadline) {
    co_return make_error(ErrorCode::kNotEnoughReplicas, "shard {} could not append {} in time", core_.shard,
                         get_entry_type_name(type));
  }
  if (!co_await quorum_.propose_entry(head, {.type = type, .routing = std::move(entry)}) &&
      core_.log.get_state().head == head) {
    co_await sleep_for(core_.context.runtime, kRetryDelay);
  }
  co_return Ok{};
}

Task<Status> RoutingLog::confirm_progress(RoutingProgress progress, TimePoint deadline) {
  const auto history = get_history(core_.log);
  Status status = Ok{};
  while (status && !is_confirmed(progress)) {
    const ChainPoint head = core_.log.get_state().head;
    const RoutingProgress logged = get_routing().get_progress();
    const RoutingProgress confirmed = get_routing().confirmed;
    status = co_await quorum_.confirm_blocks({}, deadline);
    if (history != get_history(core_.log)) {
      co_return make_error(ErrorCode::kReplicaBehind, "the log of shard {} was replaced during a confirmation",
                           core_.shard);
    }
    if (!status) break;
    confirmed_progress_ = confirmed;
    confirmed_history_ = history;
    if (!get_routing().confirmed.covers(progress)) {
      status = co_await propose_entry(head, EntryType::kConfirmRouting, {logged}, deadline);
    }
  }
  co_return status;
}

bool RoutingLog::is_confirmed(RoutingProgress progress) const {
  return confirmed_history_ == get_history(core_.log) && confirmed_progress_.covers(progress);
}

Task<Status> RoutingLog::confirm_fence(RoutingVersion version, TimePoint deadline) {
  const auto lock = co_await confirmation_lock_.acquire_permit();
  if (const Status status = co_await append_fence(version, deadline); !status) co_return status;
  if (const Status status = core_.log.check_participation(); !status) co_return status;
  co_return co_await confirm_progress({version}, deadline);
}

Task<Status> RoutingLog::finalize_keys(RoutingVersion version, TimePoint deadline) {
  return is_confirmed({version}) ? deduplicator_.complete_index() : confirm_fence(version, deadline);
}

Status RoutingLog::check_lookup_age(const KeyLookup& lookup, Duration wait_time) const {
  if (lookup.retry_age == 0s) return Ok{};
  const auto& fences = get_routing().fences;
  const auto fence =
      std::ranges::find_if(fences, [&](const auto& other) { return other.version >= lookup.end_version; });
  const BlockNumber last_block = fence != fences.end() ? fence->last_block : core_.log.get_state().blocks.last;
  return deduplicator_.check_retry_age(lookup.retry_age + wait_time, last_block);
}

RoutingVersion RoutingLog::find_expired_version() const {
  return std::min(confirmed_progress_.fence_version,
                  find_block_version(get_routing().fences, deduplicator_.get_first_known_block()));
}

Task<Status> RoutingLog::publish_changes(TimePoint deadline) {
  if (!has_unpublished_change()) co_return Ok{};
  const std::vector<RoutingChange> changes = get_routing().changes;
  const Status status = co_await confirm_progress({.change_version = RoutingVersion(changes.size())}, deadline);
  if (!status) co_return status;
  co_return co_await core_.context.directory.update_map([&changes](ClusterMap& map) {
    for (size_t index = map.routing_changes.size(); index < changes.size(); ++index) {
      if (changes[index].shard_count > map.shards.size()) {
        throw_failure(ErrorCode::kLogDiverged,
                      "the cluster map has lost shards {} to {}; start every node, and run wintrail admin restore-log",
                      map.shards.size(), changes[index].shard_count - 1);
      }
      map.routing_changes.push_back(changes[index]);
    }
  });
}

}  // namespace wintrail
