#include "coordination/spread_policy.h"

#include <gtest/gtest.h>

#include <random>

namespace wintrail {
namespace {

constexpr double kMinShardRate = 2e6;

ClusterMap make_map(uint32_t shard_count, uint32_t shards_per_group = 2) {
  return {.shards_per_group = shards_per_group, .shards = std::vector<ShardPlacement>(shard_count)};
}

// 30,000 services by Zipf's law, which put 10 MB/s on the mean shard.
std::vector<ServiceRate> make_zipf_services(uint32_t shard_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<ServiceRate> services;
  for (int rank = 1; rank <= 30'000; ++rank) {
    const double rate = 10e6 * shard_count / 10.886 / rank;
    services.push_back({random(), rate, rate});
  }
  return services;
}

// Returns the number of changes.
size_t apply_plans(ClusterMap& map, const std::vector<ServiceRate>& services) {
  for (size_t count = 0;; ++count) {
    const auto spreads = plan_spreads(ShardRouter(map), services, kMinShardRate);
    if (spreads.empty() || count == 100) return count;
    EXPECT_LE(spreads.size(), RoutingChange::kMaxSpreadCount);
    for (const ServiceSpread& spread : spreads)
      EXPECT_LE(spread.first_shard.value + spread.shard_count, map.shards.size());
    map.routing_changes.push_back({.spreads = spreads});
  }
}

ShardGroup get_group(const ShardRouter& router, const ServiceRate& service) {
  return router.get_group(router.select_group_by_hash(service.service_hash));
}

uint32_t plan_width(ClusterMap map, std::vector<ServiceRate> services, ServiceRate service) {
  services.push_back(service);
  apply_plans(map, services);
  return get_group(ShardRouter(map), service).shard_count;
}

TEST(SpreadPolicy, WidensOnlyAServiceThatIsBusyBothAbsolutelyAndRelatively) {
  const ClusterMap map = make_map(60);
  EXPECT_EQ(plan_width(map, {}, {1, 3.9e6, 1e9}), 2);
  EXPECT_EQ(plan_width(map, {}, {1, 4.1e6, 4.1e6}), 5);
  std::vector<ServiceRate> even_services;
  for (uint64_t index = 1; index <= 3000; ++index) even_services.push_back({index * (UINT64_MAX / 3001), 2e5, 2e5});
  EXPECT_EQ(plan_width(map, even_services, {1, 5e6, 5e6}), 2);
  EXPECT_GT(plan_width(map, even_services, {1, 9e6, 9e6}), 2);
}

TEST(SpreadPolicy, StormTakesOneChange) {
  ClusterMap map = make_map(60);
  std::vector<ServiceRate> services = make_zipf_services(60, 1);
  apply_plans(map, services);
  services.push_back({1, 20e6, 600e6});
  const auto spreads = plan_spreads(ShardRouter(map), services, kMinShardRate);
  ASSERT_EQ(spreads.size(), 1);
  EXPECT_GE(spreads[0].shard_count, 30);
}

TEST(SpreadPolicy, BalancesZipfTrafficInFewChangesAndKeepsQueriesNarrow) {
  for (const uint32_t shard_count : {60, 600}) {
    for (uint64_t seed = 0; seed < 5; ++seed) {
      ClusterMap map = make_map(shard_count);
      const std::vector<ServiceRate> services = make_zipf_services(shard_count, seed);
      EXPECT_LE(apply_plans(map, services), 5);
      const ShardRouter router(map);
      std::vector<double> shard_rates(shard_count);
      for (const ServiceRate& service : services) {
        const ShardGroup group = get_group(router, service);
        for (uint32_t index = 0; index < group.shard_count; ++index) {
          shard_rates[group.first_shard.value + index] += service.average_rate / group.shard_count;
        }
      }
      EXPECT_LT(std::ranges::max(shard_rates), 1.65 * 10e6);
      EXPECT_LT(router.list_service_shards(services.front().service_hash).size(), 0.3 * shard_count);
      EXPECT_EQ(router.list_service_shards(services.back().service_hash).size(), 2);
    }
  }
}

TEST(SpreadPolicy, StartOfAllTrafficGivesTheWidthsOfSteadyTraffic) {
  const std::vector<ServiceRate> services = make_zipf_services(600, 1);
  std::vector<ServiceRate> starting_services = services;
  for (ServiceRate& service : starting_services) service.average_rate /= 30;
  const ShardRouter router(make_map(600));
  EXPECT_EQ(plan_spreads(router, starting_services, kMinShardRate), plan_spreads(router, services, kMinShardRate));
}

TEST(SpreadPolicy, OwnGroupGrowsInPlaceAndThePlanSettles) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    ClusterMap map = make_map(1 + (random() % 100), 1 + (random() % 7));
    ServiceRate service{random()};
    const uint32_t shared_width = get_group(ShardRouter(map), service).shard_count;
    for (int step = 0; step < 3; ++step) {
      service.average_rate += static_cast<double>(random() % 40'000'000);
      EXPECT_LE(apply_plans(map, {service}), 1);
      const ShardRouter router(map);
      EXPECT_LE(router.list_service_shards(service.service_hash).size(),
                get_group(router, service).shard_count + shared_width);
    }
  }
}

TEST(SpreadPolicy, LimitsTheSpreadsOfTheMap) {
  ClusterMap map = make_map(8);
  for (uint64_t hash = 0; hash < kMaxSpreadServiceCount; ++hash) {
    map.routing_changes.push_back({.spreads = {{hash, ShardId(0), 2}}});
  }
  EXPECT_EQ(plan_width(map, {}, {kMaxSpreadServiceCount, 9e6}), 2);
  EXPECT_GE(plan_width(map, {}, {1, 9e6}), 7);
}

}  // namespace
}  // namespace wintrail
