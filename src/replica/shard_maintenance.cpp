#include "replica/shard_maintenance.h"

#include <spdlog/spdlog.h>

#include "common/units.h"

namespace wintrail {
namespace {

constexpr Duration kDelayPerRank = 300ms;
// A part that has been staged for this long, or for the retention, is taken to be abandoned.
constexpr Duration kMaxStageTime = 10min;
constexpr Duration kChangeSaveTimeout = 1s;
constexpr int kChangeSyncAttempts = 20;
constexpr Duration kChangeSyncDelay = 20ms;

// The logged replicas that the map does not list, so that nobody would ask them for the parts that they hold.
ReplicaSet list_unplaced_replicas(const ClusterMap& map, ShardId shard, const ShardState& state) {
  const ShardPlacement& placement = map.shards.at(shard.value);
  ReplicaSet nodes = state.replicas;
  std::erase_if(nodes, [&](NodeId node) {
    return contains_node(placement.replicas, node) || contains_node(placement.retiring_replicas, node) ||
           node.value >= map.nodes.size();
  });
  return nodes;
}

// True if the log has followed a version of the map that `map` does not descend from. A store that was wiped or rolled
// back can take the only copy of that version with it.
bool is_map_behind_log(const ClusterMap& map, ShardId shard, const ShardState& state) {
  if (have_same_nodes(map.shards.at(shard.value).replicas, state.replicas)) return map.version < state.map_version;
  return map.version <= state.map_version || !list_unplaced_replicas(map, shard, state).empty();
}

}  // namespace

ShardMaintenance::ShardMaintenance(ShardCore& core, Quorum& quorum) : core_(core), quorum_(quorum) {
  tasks_.spawn_task(run_maintenance());
}

Task<> ShardMaintenance::run_maintenance() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    observe_future_parts();
    if (!has_work()) continue;
    co_await sleep_for(core_.context.runtime, core_.get_rank() * kDelayPerRank);
    co_await repair_map();
    co_await start_replica_change();
    co_await complete_replica_change();
    co_await drop_expired_parts();
    co_await expire_abandoned_stages();
    co_await record_finished_move();
  }
}

bool ShardMaintenance::has_work() const {
  return core_.check_proposal() &&
         (needs_map_repair() || find_next_replicas() || !core_.log.get_state().previous_replicas.empty() ||
          is_move_finished() || has_abandoned_stage() || !find_expired_parts().empty());
}

// Times the parts whose insert time is in the future, for a shard that gets no later part with a correct one.
void ShardMaintenance::observe_future_parts() {
  const ShardState& state = core_.log.get_state();
  if (observation_.log_generation != core_.log.get_generation()) observation_ = {};
  if (state.parts.empty() || state.parts.front().blocks.last <= observation_.last_block ||
      state.parts.front().max_insert_time_ns <= core_.context.runtime.get_unix_time_ns()) {
    return;
  }
  observation_ = {core_.context.get_time(), state.blocks.last, core_.log.get_generation()};
}

std::span<const LoggedPart> ShardMaintenance::find_expired_parts(std::optional<int64_t> peer_time_ns) const {
  const NodeContext& context = core_.context;
  const std::optional<Duration> retention = context.directory.get_map()->retention;
  if (!retention) return {};
  const int64_t own_time_ns = context.runtime.get_unix_time_ns();
  ExpiryEvidence evidence{own_time_ns, peer_time_ns.value_or(own_time_ns)};
  if (observation_.log_generation == core_.log.get_generation() &&
      context.get_time() - observation_.time >= *retention) {
    evidence.last_aged_block = observation_.last_block;
  }
  return select_expired_parts(core_.log.get_state().parts, *retention, evidence);
}

// Deletion cannot be undone, so it takes the store's retention and two machines' clocks.
Task<> ShardMaintenance::drop_expired_parts() {
  NodeContext& context = core_.context;
  if (find_expired_parts().empty() || !co_await context.directory.refresh_map()) co_return;
  for (const NodeId peer : core_.log.list_peers()) {
    const auto status = co_await call_node(context.network, peer, ReplicaStatusRequest{core_.shard});
    if (!status) continue;
    const std::span<const LoggedPart> parts = find_expired_parts(status->unix_time_ns);
    if (parts.empty()) continue;
    const BlockRange blocks{parts.front().blocks.first, parts.back().blocks.last};
    const PartTotals totals = sum_parts(parts);
    if (co_await propose_entry(core_.log.get_state().head,
                               {.type = EntryType::kDropRange, .part = {.blocks = blocks}})) {
      context.statistics.expired += totals;
      spdlog::info("shard {}: dropped {} lines ({}, blocks {} to {}) older than the retention of {}", core_.shard,
                   totals.row_count, format_byte_count(totals.byte_count), blocks.first, blocks.last,
                   format_duration(context.get_expected_retention()));
    }
    co_return;
  }
}

bool ShardMaintenance::has_abandoned_stage() const {
  const NodeContext& context = core_.context;
  return core_.parts.has_abandoned_stage(context.get_time() -
                                         std::min(context.get_expected_retention(), kMaxStageTime));
}

// A timer must not delete a staged part, because its append may still be in flight. So an idle shard advances its log
// with entries that drop nothing, until no append can commit the part.
Task<> ShardMaintenance::expire_abandoned_stages() {
  while (core_.check_proposal() && has_abandoned_stage()) {
    const ChainPoint head = core_.log.get_state().head;
    const BlockNumber first_block = core_.log.get_state().blocks.first;
    co_await propose_entry(head, {.type = EntryType::kDropRange, .part = {.blocks = {first_block, first_block - 1}}});
    if (core_.log.get_state().head == head) co_return;
  }
}

bool ShardMaintenance::needs_map_repair() const {
  return is_map_behind_log(*core_.context.directory.get_map(), core_.shard, core_.log.get_state());
}

// Usually only this node's copy of the map is old, and reading the store's is the whole repair.
Task<> ShardMaintenance::repair_map() {
  if (!needs_map_repair() || !co_await core_.follower.sync_with_store()) co_return;
  const ShardState& state = core_.log.get_state();
  const Status status = co_await core_.context.directory.update_map(
      [shard = core_.shard,
       logged = ShardState{.replicas = state.replicas, .map_version = state.map_version}](ClusterMap& map) {
        if (!is_map_behind_log(map, shard, logged)) return;
        map.version = std::max(map.version, logged.map_version + 1);
        ShardPlacement& placement = map.shards.at(shard.value);
        for (const NodeId node : list_unplaced_replicas(map, shard, logged)) {
          placement.retiring_replicas.push_back(node);
          placement.incoming_replica = *std::ranges::find_if(
              placement.replicas, [&](NodeId placed) { return !contains_node(logged.replicas, placed); });
        }
      });
  if (!status) spdlog::warn("shard {}: cannot repair the cluster map: {}", core_.shard, status.get_error().message);
}

std::optional<ReplicaSet> ShardMaintenance::find_next_replicas() const {
  const ShardState& state = core_.log.get_state();
  const ReplicaSet& placed = core_.context.get_placement(core_.shard).replicas;
  const auto leaving = std::ranges::find_if(state.replicas, [&](NodeId node) { return !contains_node(placed, node); });
  const auto joining = std::ranges::find_if(placed, [&](NodeId node) { return !contains_node(state.replicas, node); });
  // The node that is leaving cannot complete the change, so it leaves the start to the others too.
  if (leaving == state.replicas.end() || joining == placed.end() || *leaving == core_.context.node ||
      !state.previous_replicas.empty() || needs_map_repair()) {
    return std::nullopt;
  }
  ReplicaSet replicas = state.replicas;
  std::ranges::replace(replicas, NodeId(*leaving), *joining);
  return replicas;
}

Task<> ShardMaintenance::start_replica_change() {
  const auto replicas = find_next_replicas();
  if (!replicas) co_return;
  spdlog::info("shard {}: changing replicas to nodes {}", core_.shard, fmt::join(*replicas, ", "));
  co_await propose_entry(core_.log.get_state().head, {.type = EntryType::kChangeReplicas,
                                                      .replicas = *replicas,
                                                      .map_version = core_.context.directory.get_map()->version});
}

// The completing entry proves to every later reader of the log that two of the old replicas recorded the change.
Task<> ShardMaintenance::complete_replica_change() {
  const ShardLog& log = core_.log;
  if (log.get_state().previous_replicas.empty()) co_return;
  const ChainPoint head = log.get_state().head;
  const ReplicaSet old_replicas = log.get_state().previous_replicas;
  const auto is_recorded = [&] { return log.count_durable_copies(old_replicas, head.position) >= 2; };
  co_await core_.log.wait_for_save(core_.context.get_time() + kChangeSaveTimeout);
  for (int attempt = 0; attempt < kChangeSyncAttempts && !is_recorded(); ++attempt) {
    if (attempt > 0) co_await sleep_for(core_.context.runtime, kChangeSyncDelay);
    for (const NodeId node : old_replicas) {
      if (node != core_.context.node && !is_recorded()) (void)co_await core_.follower.sync_with_peer(node);
    }
  }
  if (!is_recorded()) co_return;
  co_await propose_entry(head, {.type = EntryType::kChangeReplicas, .replicas = log.get_state().replicas});
}

bool ShardMaintenance::is_move_finished() const {
  const ShardPlacement& placement = core_.context.get_placement(core_.shard);
  const ShardState& state = core_.log.get_state();
  return !placement.retiring_replicas.empty() && placement.incoming_replica == core_.context.node &&
         have_same_nodes(placement.replicas, state.replicas) && state.previous_replicas.empty() &&
         !core_.log.is_lost() && core_.parts.get_missing_parts().empty();
}

Task<> ShardMaintenance::record_finished_move() {
  if (!is_move_finished()) co_return;
  const Status status = co_await core_.context.directory.update_map(
      [index = core_.shard.value, finished = core_.context.get_placement(core_.shard)](ClusterMap& map) {
        if (map.shards.at(index) == finished) map.shards[index].retiring_replicas.clear();
      });
  if (!status) spdlog::warn("shard {}: cannot record the finished move: {}", core_.shard, status.get_error().message);
}

Task<bool> ShardMaintenance::find_agreeing_voter() {
  for (const NodeId node : ReplicaSet(get_voters(core_.log.get_state()))) {
    if (node == core_.context.node) continue;
    const auto reply = co_await core_.follower.sync_with_peer(node);
    if (reply && reply->is_current) co_return true;
  }
  co_return false;
}

Task<bool> ShardMaintenance::propose_entry(ChainPoint head, LogEntry entry) {
  // These entries stage nothing, so without this a lagging replica alone could fork a rolled-back store's log.
  if (!co_await find_agreeing_voter()) co_return false;
  const auto lock = co_await core_.follower.lock_appends();
  // An insert may slip in while the lock is awaited. That spoils none of these entries, and append_entry validates.
  if (core_.log.get_chain().relate_point(head) != ChainRelation::kContained ||
      (entry.type == EntryType::kChangeReplicas && entry.map_version == 0 && core_.log.get_state().head != head)) {
    co_return false;
  }
  const auto is_appended = co_await core_.follower.append_entry(std::move(entry));
  if (!is_appended || !*is_appended) co_return false;
  quorum_.announce_entries();
  co_return true;
}

}  // namespace wintrail
