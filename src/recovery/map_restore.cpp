#include "recovery/map_restore.h"

#include <ranges>

#include "coordination/placement.h"
#include "coordination/settings_negotiator.h"
#include "recovery/history_selection.h"
#include "replica/log/log_messages.h"
#include "replica/map_exchange.h"

namespace wintrail {
namespace {

// Longer than the delay before a node tries again to save its map.
constexpr Duration kSaveTimeout = 8s;
// More than the restores that only a given-up machine can have counted.
constexpr uint32_t kRestoreCountPerGiveUp = 1000;

// Yields the reply of each node of `map`.
template <class Request>
Task<std::map<NodeId, Result<typename Request::Reply>>> call_all_nodes(NodeEnvironment environment,
                                                                       std::shared_ptr<const ClusterMap> map,
                                                                       Request request, CallOptions options = {}) {
  TaskGroup<std::pair<NodeId, Result<typename Request::Reply>>> calls(environment.runtime);
  for (const NodeId node : list_present_nodes(*map))
    calls.spawn_task(call_identified_node(environment.network, node, request, options));
  std::map<NodeId, Result<typename Request::Reply>> replies;
  while (auto reply = co_await calls.wait_for_result()) replies.insert(std::move(*reply));
  co_return replies;
}

// A map below format version 4 has no lineage, so a give-up raises its version. A given-up node does not hold that
// back: it is refused until it has been upgraded.
Task<Status> prepare_format_raise(NodeEnvironment environment, RestoreConsent consent,
                                  std::shared_ptr<const ClusterMap> map) {
  if (map->has_supported_format()) co_return Ok{};
  for (const bool prepares_raise : {false, true}) {
    const auto replies = co_await call_all_nodes(
        environment, map,
        NodeSettingsRequest{.prepares_raise = prepares_raise, .format_version = kClusterFormatVersion});
    for (const auto& [node, reply] : replies) {
      if (reply ? reply->max_format_version >= kClusterFormatVersion : consent.excuses_node(node)) continue;
      const NodeRecord& record = map->nodes[node.value];
      co_return make_error(
          ErrorCode::kConflict,
          "a give-up completes the upgrade to format version {}, but {} {}, and repeat the command",
          kClusterFormatVersion, record.name,
          reply ? "runs an earlier release; upgrade it"
                : fmt::format("does not answer; start it with this release, or add --give-up {}", record.machine));
    }
  }
  co_return Ok{};
}

// The store's map is the result of a restore-log, so what it drops has been given up already.
bool has_own_routing(const ClusterMap& map, const std::vector<ClusterMap>& maps,
                     const std::optional<ClusterMap>& store_map) {
  const Lineage lineage = get_lineage(map);
  const auto is_descendant = [&lineage](const ClusterMap& other) {
    return get_lineage(other) != lineage && get_lineage(other).descends_from(lineage);
  };
  auto descendants = maps | std::views::filter(is_descendant);
  return !descendants.empty() && !(store_map && is_descendant(*store_map)) &&
         std::ranges::all_of(descendants, [&map](const ClusterMap& other) { return drops_routing(other, map); });
}

// Merges the maps of the history that the operator has chosen, and gives the result `lineage`, which records the
// choice.
ClusterMap make_chosen_map(const std::vector<ClusterMap>& maps, const Lineage& lineage) {
  const GiveUpId chosen_id = lineage.kept_ids.size() > 1 ? lineage.kept_ids.rbegin()[1] : GiveUpId();
  std::optional<ClusterMap> chosen;
  for (const ClusterMap& map : maps) {
    if (get_lineage(map).get_id() == chosen_id) chosen = chosen ? merge_maps(std::move(*chosen), map) : map;
  }
  WINTRAIL_CHECK(chosen.has_value(), "no map has the lineage that {:016x} continues", lineage.get_id());
  chosen->lineage = get_lineage(*chosen);
  chosen->restore_count = std::ranges::max(maps, {}, &ClusterMap::restore_count).restore_count + kRestoreCountPerGiveUp;
  chosen->epoch = std::ranges::max(maps, {}, &ClusterMap::epoch).epoch;
  chosen->quarantine_run_count = std::ranges::max(maps, {}, &ClusterMap::quarantine_run_count).quarantine_run_count;
  // A log ignores a replica change from a map version below its own.
  chosen->version = std::ranges::max(maps, {}, &ClusterMap::version).version;
  enter_lineage(*chosen, lineage);
  return *chosen;
}

}  // namespace

Task<Result<MapRestoreResult>> restore_cluster_map(NodeEnvironment environment, RestoreConsent consent,
                                                   GiveUpId give_up_id) {
  ClusterDirectory& directory = environment.directory;
  PeerMaps peer_maps = co_await collect_cluster_maps(environment);
  const auto known_map = directory.get_map();
  const auto store_map = co_await directory.read_store_map();
  if (!store_map) co_return store_map.get_error();
  if (known_map) peer_maps[environment.node] = known_map;
  std::vector<ClusterMap> maps;
  std::vector<HeldLineage> held;
  MapRestoreResult result{.previous_epoch = known_map ? known_map->epoch : Epoch(0)};
  for (const auto& [node, map] : peer_maps) {
    result.source_nodes.insert(node);
    if (std::ranges::count(maps, *map) == 0) maps.push_back(*map);
  }
  if (*store_map) maps.push_back(**store_map);
  for (const auto& [node, map] : peer_maps)
    held.push_back({get_lineage(*map), get_node_name(*map, node), has_own_routing(*map, maps, *store_map)});
  if (*store_map)
    held.push_back({get_lineage(**store_map), "the store", has_own_routing(**store_map, maps, *store_map)});
  const Result<Lineage> lineage = held.empty() ? Lineage() : select_lineage(held, consent, give_up_id);
  if (!lineage) co_return lineage.get_error();
  if (lineage->get_id() == give_up_id) {
    for (const ClusterMap& map : maps) {
      const GiveUpId id = map.collection_lineage_id;
      if (const Status status = check_rejected_collection(map, id, consent); !status && !lineage->has_kept(id))
        co_return status.get_error();
    }
    if (const Status status = co_await prepare_format_raise(environment, consent, known_map); !status)
      co_return status.get_error();
    maps.push_back(make_chosen_map(maps, *lineage));
  }
  if (const Status status = co_await directory.restore_map(std::move(maps)); !status) co_return status.get_error();
  co_await collect_cluster_maps(environment);
  co_return result;
}

Task<Status> record_lineage(NodeEnvironment environment, RestoreConsent consent, Lineage lineage) {
  const std::shared_ptr<const ClusterMap> known_map = environment.directory.get_map();
  if (const Status status = co_await prepare_format_raise(environment, consent, known_map); !status) co_return status;
  co_return co_await environment.directory.update_map([&](ClusterMap& map) {
    if (get_lineage(map).descends_from(lineage)) return;
    if (!lineage.descends_from(get_lineage(map)) || (!map.has_supported_format() && map.nodes != known_map->nodes))
      throw_failure(ErrorCode::kConflict, "the cluster map changed during the restore; repeat the command");
    enter_lineage(map, lineage);
    map.restore_count += kRestoreCountPerGiveUp;
    // An added shard starts in the map's epoch, which must differ from that of a given-up shard with its number.
    map.epoch = map.epoch + 1;
  });
}

Task<Status> publish_lineage(NodeEnvironment environment, RestoreConsent consent) {
  // A node that polls from now on reads the lineage.
  const TimePoint lease_expiry_time = environment.runtime.get_time() + ClusterDirectory::kMapLeaseTime;
  const std::shared_ptr<const ClusterMap> map = environment.directory.get_map();
  const auto replies = co_await call_all_nodes(
      environment, map, ClusterMapRequest{.map = *map, .save_timeout = kSaveTimeout}, {.timeout = kSaveTimeout + 1s});
  for (const auto& [node, reply] : replies) {
    if (!reply && reply.get_error().code == ErrorCode::kDiskFailure && !consent.excuses_node(node)) {
      co_return make_error(ErrorCode::kDiskFailure,
                           "{} cannot save the cluster map; repair its disk, or add --give-up {}",
                           map->nodes[node.value].name, map->nodes[node.value].name);
    }
  }
  co_await sleep_until(environment.runtime, lease_expiry_time);
  co_return Ok{};
}

bool has_completed_restore(const ClusterMap& map, uint32_t earlier_count) {
  return map.restore_count > earlier_count && (map.restore_count - earlier_count) % kRestoreCountPerGiveUp != 0;
}

Task<Status> record_restore(NodeEnvironment environment, Epoch min_epoch, bool is_complete) {
  const uint32_t restore_count = environment.directory.get_map()->restore_count + 1;
  const Status status = co_await environment.directory.update_map([&](ClusterMap& map) {
    // A rollback can leave the map intact, and the cluster's epoch must show that restore too.
    map.epoch = std::max(map.epoch, min_epoch);
    if (is_complete) raise_restore_count(map, restore_count);
  });
  if (status) co_await collect_cluster_maps(environment);
  co_return status;
}

}  // namespace wintrail
