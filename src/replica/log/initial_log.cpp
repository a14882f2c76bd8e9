#include "replica/log/initial_log.h"

#include <ranges>

namespace wintrail {

bool is_initial_log(const LogChain& chain, const ClusterMap& map) {
  for (const EncodedEntry& encoded : chain.get_recent_entries() | std::views::reverse) {
    if (!encoded.entry.epoch_start) return false;
    if (encoded.entry.id == map.cluster_id.value || encoded.entry.previous.position == Position(0)) return true;
  }
  return chain.get_state().head.position == Position(0);
}

Task<Status> check_seeded(const LogStore& store, std::shared_ptr<const ClusterMap> map, ShardId shard) {
  if (map->first_position == Position(0)) co_return Ok{};
  const auto head = co_await store.read_head(0s);
  if (!head || !*head || (*head)->point.position != map->first_position) co_return Ok{};
  co_return make_error(
      ErrorCode::kNotEnoughReplicas,
      "no replica of shard {} holds the backup that the cluster was restored from; stop each node, run "
      "wintrail cluster restore-node for it, and start it again",
      shard);
}

}  // namespace wintrail
