#include "coordination/service_locator.h"

#include <algorithm>

namespace wintrail {

// std::nullopt compares as less than every timestamp.
void ServiceLocator::record_horizons(ShardId shard, std::span<const FenceHorizon> horizons) {
  for (const auto& [version, max_timestamp_ns] : horizons) {
    std::optional<int64_t>& known_ns = horizons_.try_emplace({shard, version}, max_timestamp_ns).first->second;
    known_ns = std::min(known_ns, max_timestamp_ns);
  }
}

std::vector<ShardId> ServiceLocator::list_shards(const ShardRouter& router, uint64_t service_hash,
                                                 int64_t min_timestamp_ns) const {
  const ShardGroup& group = router.get_group(router.select_group_by_hash(service_hash));
  std::vector<ShardId> shards;
  shards.reserve(group.shard_count);
  for (uint32_t index = 0; index < group.shard_count; ++index) shards.push_back(group.first_shard + index);
  for (const auto& [former_group, end_version] : router.list_former_groups_of_service(service_hash)) {
    for (uint32_t index = 0; index < former_group.shard_count; ++index) {
      const ShardId shard = former_group.first_shard + index;
      if (may_hold_lines(shard, end_version, min_timestamp_ns)) shards.push_back(shard);
    }
  }
  std::ranges::sort(shards);
  shards.erase(std::ranges::unique(shards).begin(), shards.end());
  return shards;
}

// The horizon of a later fence covers the lines before an earlier one too.
bool ServiceLocator::may_hold_lines(ShardId shard, RoutingVersion end_version, int64_t min_timestamp_ns) const {
  return std::all_of(horizons_.lower_bound({shard, end_version}), horizons_.lower_bound({shard + 1, RoutingVersion(0)}),
                     [&](const auto& entry) { return entry.second >= min_timestamp_ns; });
}

}  // namespace wintrail
