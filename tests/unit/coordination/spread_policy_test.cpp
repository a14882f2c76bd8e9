#include "coordination/spread_policy.h"

#include <gtest/gtest.h>

#include <random>

namespace wintrail {
namespace {

constexpr double kMinShardRate = 2e6;

ClusterMap make_map(uint32_t shard_count, uint32_t shards_per_group = 2) {
  return {.shards_per_group = shards_per_group, .shards = std::vector<ShardPlacement>(shard_count)};
}

uint32_t plan_width(const ClusterMap& map, ServiceRate service, double total_rate) {
  const auto spreads = plan_spreads(ShardRouter(map), {service}, total_rate, kMinShardRate);
  return spreads.empty() ? 0 : spreads.front().shard_count;
}

TEST(SpreadPolicy, WidensOnlyAServiceThatIsBusyBothAbsolutelyAndRelatively) {
  const ClusterMap map = make_map(60);
  EXPECT_EQ(plan_width(map, {1, 3.9e6, 1e9}, 3.9e6), 0);
  EXPECT_EQ(plan_width(map, {1, 4.1e6, 4.1e6}, 4.1e6), 4);
  EXPECT_EQ(plan_width(map, {1, 9e6, 9e6}, 600e6), 0);
  EXPECT_EQ(plan_width(map, {1, 41e6, 41e6}, 600e6), 16);
  EXPECT_EQ(plan_width(map, {1, 11e6, 500e6}, 600e6), 60);
}

TEST(SpreadPolicy, NewGroupContainsTheOldOneAndThePlanSettles) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    ClusterMap map = make_map(1 + (random() % 100), 1 + (random() % 7));
    ServiceRate service{random()};
    for (int step = 0; step < 3; ++step) {
      service.average_rate += static_cast<double>(random() % 40'000'000);
      const auto spreads = plan_spreads(ShardRouter(map), {service}, 0, kMinShardRate);
      if (spreads.empty()) continue;
      ASSERT_LE(spreads[0].first_shard.value + spreads[0].shard_count, map.shards.size());
      map.routing_changes.push_back({.spreads = spreads});
      EXPECT_EQ(ShardRouter(map).list_service_shards(service.service_hash).size(), spreads[0].shard_count);
      EXPECT_EQ(plan_width(map, service, 0), 0);
    }
  }
}

TEST(SpreadPolicy, LimitsTheSpreadsOfAChangeAndOfTheMap) {
  ClusterMap map = make_map(8);
  std::vector<ServiceRate> services(2000);
  for (uint64_t hash = 0; hash < services.size(); ++hash) services[hash] = {hash, 5e6 + static_cast<double>(hash)};
  while (true) {
    const auto spreads = plan_spreads(ShardRouter(map), services, 0, kMinShardRate);
    if (spreads.empty()) break;
    ASSERT_EQ(spreads.size(), RoutingChange::kMaxSpreadCount);
    map.routing_changes.push_back({.spreads = spreads});
  }
  EXPECT_EQ(ShardRouter(map).get_spread_count(), kMaxSpreadServiceCount);
  EXPECT_EQ(map.routing_changes.front().spreads.front().service_hash, 1999);
  EXPECT_EQ(plan_width(map, {1999, 9e6}, 0), 8);
}

}  // namespace
}  // namespace wintrail
