#include "coordination/spread_policy.h"

#include <algorithm>

namespace wintrail {

std::vector<ServiceSpread> plan_spreads(const ShardRouter& router, std::vector<ServiceRate> services, double total_rate,
                                        double min_shard_rate) {
  const uint32_t shard_count = router.get_shard_count();
  const double max_shard_rate = std::max(min_shard_rate, total_rate / shard_count / 2);
  std::ranges::sort(services, std::greater(),
                    [](const ServiceRate& service) { return std::pair(service.average_rate, service.service_hash); });
  std::vector<ServiceSpread> spreads;
  uint32_t spread_count = router.get_spread_count();
  for (const ServiceRate& service : services) {
    const uint32_t group_index = router.select_group_by_hash(service.service_hash);
    const ShardGroup& group = router.get_group(group_index);
    if (service.average_rate <= max_shard_rate * group.shard_count || group.shard_count == shard_count) continue;
    if (!router.is_spread(group_index) && spread_count++ >= kMaxSpreadServiceCount) continue;
    const double rate = std::max(service.average_rate, service.recent_rate);
    uint32_t width = group.shard_count;
    while (width < shard_count && rate > max_shard_rate * width) width = std::min(2 * width, shard_count);
    // The new group contains the old one, so queries ask no further shards for the old lines.
    const uint32_t old_first = group.first_shard.value;
    const uint32_t min_first = std::max(old_first + group.shard_count, width) - width;
    const uint32_t first = std::clamp(old_first / width * width, min_first, shard_count - width);
    spreads.push_back({service.service_hash, ShardId(first), width});
    if (spreads.size() == RoutingChange::kMaxSpreadCount) break;
  }
  return spreads;
}

}  // namespace wintrail
