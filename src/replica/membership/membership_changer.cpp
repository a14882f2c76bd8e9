#include "replica/membership/membership_changer.h"

#include <spdlog/spdlog.h>

#include "coordination/first_position.h"

namespace wintrail {
namespace {

constexpr Duration kChangeSaveTimeout = 1s;
constexpr int kChangeSyncAttempts = 20;
constexpr Duration kChangeSyncDelay = 20ms;

// The logged replicas that the map does not list, so that nobody would ask them for the parts that they hold.
ReplicaSet list_unplaced_replicas(const ClusterMap& map, ShardId shard, const ShardState& state) {
  const ShardPlacement& placement = get_placement(map, shard);
  ReplicaSet nodes = state.replicas;
  std::erase_if(nodes, [&](NodeId node) {
    return contains_node(placement.replicas, node) || contains_node(placement.retiring_replicas, node) ||
           node.value >= map.nodes.size();
  });
  return nodes;
}

// The node that the log's next change adds. The log and `placement` must differ in their replicas.
NodeId find_joining_node(const ShardPlacement& placement, const ShardState& state) {
  return *std::ranges::find_if(placement.replicas, [&](NodeId node) { return !contains_node(state.replicas, node); });
}

// True if the log has followed a version of the map that `map` does not descend from. A store that was wiped or rolled
// back can take the only copy of that version with it.
bool is_map_behind_log(const ClusterMap& map, ShardId shard, const ShardState& state) {
  if (shard.value >= map.shards.size()) return false;
  const ShardPlacement& placement = map.shards.at(shard.value);
  if (have_same_nodes(placement.replicas, state.replicas)) return map.version < state.map_version;
  // A repair can leave the log two moves away. Only the move to the incoming replica can be redirected if it stalls.
  return map.version <= state.map_version || !list_unplaced_replicas(map, shard, state).empty() ||
         (placement.is_moving() && placement.incoming_replica != find_joining_node(placement, state));
}

// Only a process that has seen the raise appends it. Every replica runs at that time.
std::optional<EpochStart> find_start_to_append(const ShardCore& core) {
  const ClusterDirectory& directory = core.context.directory;
  const auto& old_map = directory.get_loaded_map();
  if (!old_map || old_map->has_supported_format() || !directory.get_map()->has_supported_format()) return std::nullopt;
  return find_missing_start(*old_map, core.shard, core.log.get_state());
}

Task<> append_missing_start(ShardCore& core, Quorum& quorum) {
  const auto start = find_start_to_append(core);
  if (start && co_await quorum.propose_entry(core.log.get_state().head,
                                             {.type = EntryType::kStartEpoch, .epoch_start = start})) {
    spdlog::info(
        "shard {}: positions before {} are now refused, because the cluster of a restored backup may have used them",
        core.shard, start->position);
  }
}

}  // namespace

MembershipChanger::MembershipChanger(ShardCore& core, Quorum& quorum) : core_(core), quorum_(quorum) {
  tasks_.spawn_task(follow_placement());
}

Task<> MembershipChanger::follow_placement() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    if (!has_work()) continue;
    co_await sleep_for(core_.context.runtime, core_.get_proposal_delay());
    co_await repair_map();
    co_await start_replica_change();
    co_await complete_replica_change();
    co_await record_finished_move();
    co_await append_missing_start(core_, quorum_);
  }
}

bool MembershipChanger::has_work() const {
  return core_.check_proposal() &&
         (needs_map_repair() || find_next_replicas() || !core_.log.get_state().previous_replicas.empty() ||
          is_move_finished() || find_start_to_append(core_));
}

bool MembershipChanger::needs_map_repair() const {
  return is_map_behind_log(*core_.context.directory.get_map(), core_.shard, core_.log.get_state());
}

// Usually only this node's copy of the map is old, and reading the store's is the whole repair.
Task<> MembershipChanger::repair_map() {
  if (!needs_map_repair() || !co_await core_.follower.sync_with_store()) co_return;
  const ShardState& state = core_.log.get_state();
  const Status status = co_await core_.context.directory.update_map(
      [shard = core_.shard,
       logged = ShardState{.replicas = state.replicas, .map_version = state.map_version}](ClusterMap& map) {
        if (!is_map_behind_log(map, shard, logged)) return;
        map.version = std::max(map.version, logged.map_version + 1);
        ShardPlacement& placement = map.shards.at(shard.value);
        if (have_same_nodes(placement.replicas, logged.replicas)) return;
        const ReplicaSet unplaced_nodes = list_unplaced_replicas(map, shard, logged);
        const NodeId joining_node = find_joining_node(placement, logged);
        if (unplaced_nodes.empty() && (!placement.is_moving() || placement.incoming_replica == joining_node)) return;
        // The log may be more than one move away, and only a permanent move can follow it.
        placement.absent_replica.reset();
        std::ranges::copy(unplaced_nodes, std::back_inserter(placement.retiring_replicas));
        placement.incoming_replica = joining_node;
      });
  if (!status) spdlog::warn("shard {}: cannot repair the cluster map: {}", core_.shard, status.get_error().message);
}

std::optional<ReplicaSet> MembershipChanger::find_next_replicas() const {
  const ShardState& state = core_.log.get_state();
  const ReplicaSet& placed = core_.context.get_placement(core_.shard).replicas;
  const auto leaving = std::ranges::find_if(state.replicas, [&](NodeId node) { return !contains_node(placed, node); });
  const auto joining = std::ranges::find_if(placed, [&](NodeId node) { return !contains_node(state.replicas, node); });
  // The node that is leaving cannot complete the change, so it does not start it either.
  if (leaving == state.replicas.end() || joining == placed.end() || *leaving == core_.context.node ||
      !state.previous_replicas.empty() || needs_map_repair()) {
    return std::nullopt;
  }
  ReplicaSet replicas = state.replicas;
  std::ranges::replace(replicas, NodeId(*leaving), *joining);
  return replicas;
}

Task<> MembershipChanger::start_replica_change() {
  const auto replicas = find_next_replicas();
  if (!replicas) co_return;
  // A voter without a log would count as a lost disk, so that the loss of a real one could stop the shard.
  const NodeId joining = *std::ranges::find_if(
      *replicas, [this](NodeId node) { return !contains_node(core_.log.get_state().replicas, node); });
  const auto reply = co_await core_.follower.sync_with_peer(joining);
  if (!reply || reply->epoch == Epoch(0) || reply->lacks_saved_log || replicas != find_next_replicas()) co_return;
  spdlog::info("shard {}: changing replicas to nodes {}", core_.shard, fmt::join(*replicas, ", "));
  co_await quorum_.propose_entry(core_.log.get_state().head,
                                 {.type = EntryType::kChangeReplicas,
                                  .replicas = *replicas,
                                  .map_version = core_.context.directory.get_map()->version});
}

// The completing entry proves to every later reader of the log that two of the old replicas recorded the change.
Task<> MembershipChanger::complete_replica_change() {
  const ShardLog& log = core_.log;
  if (log.get_state().previous_replicas.empty()) co_return;
  const ChainPoint head = log.get_state().head;
  const ReplicaSet old_replicas = log.get_state().previous_replicas;
  const auto is_recorded = [&] { return log.count_durable_copies(old_replicas, head.position) >= 2; };
  co_await core_.log.wait_for_save(core_.context.get_time() + kChangeSaveTimeout);
  for (int attempt = 0; attempt < kChangeSyncAttempts && !is_recorded(); ++attempt) {
    if (attempt > 0) co_await sleep_for(core_.context.runtime, kChangeSyncDelay);
    for (const NodeId node : core_.order_by_responsiveness(old_replicas)) {
      if (node != core_.context.node && !is_recorded()) (void)co_await core_.follower.sync_with_peer(node);
    }
  }
  if (!is_recorded()) co_return;
  co_await quorum_.propose_entry(head, {.type = EntryType::kChangeReplicas, .replicas = log.get_state().replicas});
}

bool MembershipChanger::is_move_finished() const {
  const ShardPlacement& placement = core_.context.get_placement(core_.shard);
  const ShardState& state = core_.log.get_state();
  return placement.is_moving() && !placement.absent_replica && placement.incoming_replica == core_.context.node &&
         have_same_nodes(placement.replicas, state.replicas) && state.previous_replicas.empty() &&
         !core_.log.is_lost() && core_.parts.get_missing_parts().empty() && core_.masks.has_target_masks();
}

Task<> MembershipChanger::record_finished_move() {
  if (!is_move_finished()) co_return;
  // A stale log may name the same replicas from before this node left the shard, and then lacks no part.
  const ShardPlacement finished = core_.context.get_placement(core_.shard);
  if (!co_await core_.follower.sync_with_store() || !is_move_finished()) co_return;
  // A site's return finishes a move of every shard at once, and each update of the map conflicts with all others.
  NodeContext& context = core_.context;
  context.finished_moves[core_.shard] = finished;
  const auto lock = co_await context.finished_moves_lock.acquire_permit();
  if (context.finished_moves.empty()) co_return;
  const Status status =
      co_await context.directory.update_map([moves = std::exchange(context.finished_moves, {})](ClusterMap& map) {
        for (const auto& [shard, placement] : moves) {
          if (get_placement(map, shard) == placement) map.shards[shard.value].retiring_replicas.clear();
        }
      });
  if (!status) spdlog::warn("shard {}: cannot record the finished move: {}", core_.shard, status.get_error().message);
}

}  // namespace wintrail
