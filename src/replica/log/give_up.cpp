#include "replica/log/give_up.h"

#include <set>

namespace wintrail {
namespace {

// Keeps a wrong clock from overflowing ClusterMap::restore_count.
constexpr uint64_t kMaxTimedRestoreCount = 4'000'000'000;

}  // namespace

uint64_t find_give_up_time(const ShardState& state) {
  return !state.epoch_starts.empty() && state.epoch_starts.back().is_give_up ? state.epoch_starts.back().unix_time_ms
                                                                             : 0;
}

uint32_t convert_to_restore_count(uint64_t give_up_time_ms) {
  return static_cast<uint32_t>(std::min(give_up_time_ms / 1000, kMaxTimedRestoreCount));
}

Status check_give_up_recorded(const ShardState& state, const ClusterMap& map) {
  if (map.restore_count >= convert_to_restore_count(find_give_up_time(state))) return Ok{};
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
