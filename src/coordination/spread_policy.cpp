#include "coordination/spread_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace wintrail {
namespace {

// In multiples of the mean shard's load. The gap between the two keeps a new group from being changed again.
constexpr double kMaxLoad = 1.3;
constexpr double kTargetLoad = 1.15;

// The recent rate of a surge is still rising, and the service's present shards limit it.
double estimate_rate(double average_rate, double recent_rate) {
  constexpr double kSurgeFactor = 3;
  return recent_rate > kSurgeFactor * average_rate ? kSurgeFactor * recent_rate : std::max(average_rate, recent_rate);
}

// The rate that each shard receives.
class ShardLoads {
 public:
  explicit ShardLoads(uint32_t shard_count) : rates_(shard_count) {}

  void add_rate(const ShardGroup& group, double rate) {
    for (double& shard_rate : std::span(rates_).subspan(group.first_shard.value, group.shard_count)) {
      shard_rate += rate / group.shard_count;
    }
  }
  double compute_mean_rate(const ShardGroup& group) const {
    const auto rates = std::span(rates_).subspan(group.first_shard.value, group.shard_count);
    return std::reduce(rates.begin(), rates.end()) / group.shard_count;
  }

  // Returns the least loaded group of `width` shards. With `inner_group`, it contains that one.
  ShardGroup find_least_loaded_group(uint32_t width, std::optional<ShardGroup> inner_group) const {
    uint32_t first = 0;
    uint32_t last = static_cast<uint32_t>(rates_.size()) - width;
    if (inner_group) {
      first = std::max(inner_group->first_shard.value + inner_group->shard_count, width) - width;
      last = std::min(last, inner_group->first_shard.value);
    }
    // Squares, so that one full shard outweighs several empty ones. Relative to the first candidate.
    double square_sum = 0;
    std::pair best(square_sum, first);
    for (; first < last; ++first) {
      square_sum += std::pow(rates_[first + width], 2) - std::pow(rates_[first], 2);
      best = std::min(best, {square_sum, first + 1});
    }
    return {ShardId(best.second), width};
  }

 private:
  std::vector<double> rates_;
};

struct Move {
  uint64_t service_hash = 0;
  ShardGroup old_group;
  bool is_spread = false;
  double rate = 0;
  uint32_t max_width = 0;
};

// Returns the group within `max_shard_rate` for which queries ask the fewest shards, counting those of the old group.
ShardGroup select_new_group(const ShardLoads& loads, const Move& move, double max_shard_rate) {
  const auto is_acceptable = [&](const ShardGroup& group) {
    return group.shard_count == move.max_width ||
           loads.compute_mean_rate(group) + (move.rate / group.shard_count) <= max_shard_rate;
  };
  const auto find_narrowest_group = [&](uint32_t min_width, std::optional<ShardGroup> inner_group) {
    for (uint32_t width = min_width;; width += 1 + (width / 16)) {
      const ShardGroup group = loads.find_least_loaded_group(std::min(width, move.max_width), inner_group);
      if (is_acceptable(group)) return group;
    }
  };
  // A service's own group only grows in place, and by half, so that its changes and its shards are few.
  const uint32_t old_width = move.old_group.shard_count;
  const ShardGroup in_place = find_narrowest_group(old_width + ((old_width + 1) / 2), move.old_group);
  if (move.is_spread) return in_place;
  const ShardGroup elsewhere = find_narrowest_group(old_width, std::nullopt);
  const bool is_less_loaded =
      in_place.shard_count == move.max_width && loads.compute_mean_rate(elsewhere) < loads.compute_mean_rate(in_place);
  return is_less_loaded || elsewhere.shard_count + old_width < in_place.shard_count ? elsewhere : in_place;
}

}  // namespace

std::vector<ServiceSpread> plan_spreads(const ShardRouter& router, std::vector<ServiceRate> services,
                                        double min_shard_rate) {
  if (router.get_history_bytes() >= kMaxHistoryBytesForWidening) return {};
  const uint32_t shard_count = router.get_shard_count();
  const auto get_group = [&router](const ServiceRate& service) -> const ShardGroup& {
    return router.get_group(router.select_group_by_hash(service.service_hash));
  };
  ShardLoads loads(shard_count);
  double total_rate = 0;
  double recent_total_rate = 0;
  for (const ServiceRate& service : services) {
    loads.add_rate(get_group(service), service.average_rate);
    total_rate += service.average_rate;
    recent_total_rate += service.recent_rate;
  }
  const double mean_rate = total_rate / shard_count;
  // While all traffic grows, as after a start, a service has grown only if its share has.
  const double recent_scale = total_rate / std::max(total_rate, recent_total_rate);

  std::erase_if(services, [&](const ServiceRate& service) {
    const uint32_t width = get_group(service).shard_count;
    return width == shard_count || service.average_rate <= kMinServiceLoad * mean_rate * width ||
           std::max(service.average_rate, service.recent_rate) <= min_shard_rate * width;
  });
  std::ranges::sort(services, std::greater(),
                    [](const ServiceRate& service) { return std::pair(service.average_rate, service.service_hash); });

  // All of them leave their shards before any is placed. Those that only their recent rate qualifies join a change
  // that is due anyway, which saves one for each of them.
  std::vector<Move> moves;
  bool is_change_due = false;
  uint32_t spread_count = router.get_spread_count();
  for (const ServiceRate& service : services) {
    const ShardGroup& group = get_group(service);
    const bool is_spread = router.is_spread(router.select_group_by_hash(service.service_hash));
    if (loads.compute_mean_rate(group) <= kMaxLoad * mean_rate) continue;
    if (!is_spread && spread_count++ >= kMaxSpreadServiceCount) continue;
    const double rate = estimate_rate(service.average_rate, service.recent_rate * recent_scale);
    const double max_width = std::ceil(2 * std::max(service.average_rate, service.recent_rate) / min_shard_rate);
    moves.push_back({service.service_hash, group, is_spread, rate,
                     static_cast<uint32_t>(std::min<double>(max_width, shard_count))});
    loads.add_rate(group, -service.average_rate);
    total_rate += rate - service.average_rate;
    is_change_due |= service.average_rate > min_shard_rate * group.shard_count;
  }
  if (!is_change_due) return {};

  std::vector<ServiceSpread> spreads;
  for (const Move& move : moves) {
    const ShardGroup group = select_new_group(loads, move, kTargetLoad * total_rate / shard_count);
    loads.add_rate(group, move.rate);
    // The other moves may have made enough room.
    if (group.first_shard == move.old_group.first_shard && group.shard_count == move.old_group.shard_count) continue;
    spreads.push_back({move.service_hash, group.first_shard, group.shard_count});
    if (spreads.size() == RoutingChange::kMaxSpreadCount) break;
  }
  return spreads;
}

}  // namespace wintrail
