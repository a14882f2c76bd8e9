#include "replica/log/give_up.h"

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
