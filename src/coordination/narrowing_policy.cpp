#include "coordination/narrowing_policy.h"

#include <algorithm>
#include <cmath>

namespace wintrail {
namespace {

// A longer gap may hide a peak.
constexpr Duration kMaxCallGap = 1min;

}  // namespace

std::vector<ServiceSpread> NarrowingPolicy::plan_spreads(TimePoint now, const ShardRouter& router,
                                                         std::span<const ServiceRate> services, double min_shard_rate) {
  if (router.get_history_bytes() >= kMaxHistoryBytesForNarrowing) return {};
  if (!last_call_time_ || now - *last_call_time_ > kMaxCallGap) start_period(now, router);
  last_call_time_ = now;

  double total_rate = 0;
  for (const ServiceRate& service : services) total_rate += service.average_rate;
  // No service is widened at this rate.
  const double shard_rate = std::max(min_shard_rate / 2, kMinServiceLoad * total_rate / router.get_shard_count());
  for (const ServiceRate& service : services) {
    const auto demand = demands_.find(service.service_hash);
    if (demand == demands_.end()) continue;
    const double width = std::min<double>(std::ceil(service.average_rate / shard_rate), router.get_shard_count());
    demand->second.max_width = std::max(demand->second.max_width, static_cast<uint32_t>(width));
  }
  if (now < period_end_time_) return {};

  std::vector<ServiceSpread> spreads;
  for (const auto& [service_hash, demand] : demands_) {
    const ShardGroup& group = router.get_group(router.select_group_by_hash(service_hash));
    const uint32_t width = std::max(demand.max_width, router.get_shards_per_group());
    if (group != demand.group || width > group.shard_count / 2) continue;
    // Inside the old group, so that no query asks further shards. The hash keeps such services apart.
    const auto offset = static_cast<uint32_t>(service_hash % (group.shard_count - width + 1));
    spreads.push_back({service_hash, group.first_shard + offset, width});
    if (spreads.size() == RoutingChange::kMaxSpreadCount) break;
  }
  if (spreads.empty()) start_period(now, router);
  return spreads;
}

void NarrowingPolicy::start_period(TimePoint now, const ShardRouter& router) {
  period_end_time_ = now + kPeriod;
  demands_.clear();
  for (const auto& [service_hash, index] : router.get_spread_indexes())
    demands_[service_hash] = {router.get_group(index)};
}

}  // namespace wintrail
