#include "replica/log/give_up.h"

#include <algorithm>
#include <set>

#include "coordination/map_ancestry.h"
#include "shard_state/log_report.h"

namespace wintrail {

Status check_give_up_recorded(const ShardState& state, const ClusterMap& map) {
  const Lineage lineage = get_lineage(map);
  // Before format version 4, the map recorded a give-up last.
  const bool is_interrupted =
      lineage.get_id() == GiveUpId() && !state.epoch_starts.empty() && state.epoch_starts.back().is_give_up;
  if (!is_interrupted && lineage.descends_from(find_log_lineage(state.epoch_starts))) return Ok{};
  return make_error(ErrorCode::kLogDiverged,
                    "the routing cannot change after an incomplete give-up; repeat wintrail admin restore-log");
}

std::vector<RoutingChange> list_restorable_changes(const ClusterMap& map, const RoutingState& routing) {
  if (routing.get_fence_version() <= map.get_routing_version() || !routing.last_fence_change) return {};
  const ptrdiff_t earlier_count = routing.get_fence_version().value - map.get_routing_version().value - 1;
  if (earlier_count > std::ssize(routing.earlier_changes)) return {};
  std::vector changes(routing.earlier_changes.end() - earlier_count, routing.earlier_changes.end());
  changes.push_back(*routing.last_fence_change);
  if (std::ranges::max(changes, {}, &RoutingChange::shard_count).shard_count > map.shards.size()) return {};
  return changes;
}

bool contradicts_routing(const ClusterMap& map, const RoutingState& routing) {
  for (size_t index = 0; index < routing.changes.size(); ++index) {
    const RoutingChange& change = routing.changes[index];
    if (index < map.routing_changes.size() ? change != map.routing_changes[index]
                                           : change.shard_count > map.shards.size())
      return true;
  }
  size_t version = routing.get_fence_version().value;
  if (version > map.routing_changes.size() && list_restorable_changes(map, routing).empty()) return true;
  if (!routing.last_fence_change) return false;
  std::vector<RoutingChange> changes = routing.earlier_changes;
  changes.push_back(*routing.last_fence_change);
  for (; version > 0 && !changes.empty(); --version, changes.pop_back()) {
    if (version <= map.routing_changes.size() && changes.back() != map.routing_changes[version - 1]) return true;
  }
  return false;
}

std::string describe_missing_nodes(const ClusterMap& map, const ReplicaSet& nodes) {
  std::vector<std::string> names;
  std::set<std::string> options;
  for (const NodeId node : nodes) {
    // A rolled-back map may not know the node.
    const NodeRecord* const record = node.value < map.nodes.size() ? &map.nodes[node.value] : nullptr;
    names.push_back(record != nullptr ? fmt::format("{} on machine {}", record->name, record->machine)
                                      : fmt::format("node {}", node));
    options.insert(record != nullptr ? "--give-up " + record->machine : "--allow-data-loss");
  }
  return fmt::format(
      "no answer from {}, which may hold the only copy of acknowledged lines; start it, or if it is "
      "permanently lost, run: wintrail admin restore-log {}",
      fmt::join(names, " and "), fmt::join(options, " "));
}

}  // namespace wintrail
