#include "coordination/spread_policy.h"

#include <gtest/gtest.h>

#include <random>

#include "common/encoding.h"
#include "coordination/narrowing_policy.h"
#include "coordination/service_locator.h"
#include "support/known_bug.h"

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
      EXPECT_LT(ServiceLocator().list_shards(router, services.front().service_hash, 0).size(), 0.3 * shard_count);
      EXPECT_EQ(ServiceLocator().list_shards(router, services.back().service_hash, 0).size(), 2);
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
      EXPECT_LE(ServiceLocator().list_shards(router, service.service_hash, 0).size(),
                get_group(router, service).shard_count + shared_width);
    }
  }
}

// Applies the narrowings of `duration`, with the traffic of get_services(time).
template <class TrafficSource>
void run_narrowing(ClusterMap& map, Duration duration, Duration call_interval, TrafficSource get_services) {
  NarrowingPolicy policy;
  RouterCache routers;
  for (Duration time = 0s; time < duration; time += call_interval) {
    const std::vector<ServiceRate> services = get_services(time);
    const auto spreads = policy.plan_spreads(TimePoint() + time, routers.get_router(map), services, kMinShardRate);
    if (!spreads.empty()) map.routing_changes.push_back({.spreads = spreads});
  }
}

TEST(NarrowingPolicy, NarrowsQuietServicesButNotOneWithADailyPeak) {
  ClusterMap map = make_map(60);
  for (uint64_t hash = 0; hash < 50; ++hash) map.routing_changes.push_back({.spreads = {{hash, ShardId(0), 40}}});
  const auto get_services = [](Duration time) {
    return std::vector<ServiceRate>{{0, time % 24h < 5min ? 80e6 : 1e3}, {1, 7.5e6}};
  };
  const ClusterMap wide_map = map;
  run_narrowing(map, 24h, 1min, get_services);
  run_narrowing(map, 80h, 2min, get_services);
  EXPECT_EQ(map, wide_map);
  run_narrowing(map, 80h, 1min, get_services);
  EXPECT_EQ(map.routing_changes.size(), 52);
  const ShardRouter router(map);
  for (uint64_t hash = 0; hash < 50; ++hash) {
    EXPECT_EQ(get_group(router, {hash}).shard_count, hash == 0 ? 40 : (hash == 1 ? 8 : 2));
    EXPECT_EQ(ServiceLocator().list_shards(router, hash, 0).size(), 40);
  }
  EXPECT_EQ(apply_plans(map, get_services(1h)), 0);
}

TEST(NarrowingPolicy, CyclesOfWideningAndNarrowingEndBeforeTheMapExceedsTheStoresLimit) {
  ClusterMap map = make_map(60);
  const std::vector<ServiceRate> busy_service{{UINT64_MAX, 80e6, 80e6}};
  const auto extend_history = [&](size_t change_count) {
    map.routing_changes.resize(change_count, {.spreads = {{UINT64_MAX, ShardId(0), 2}}});
  };
  extend_history(25'000);
  EXPECT_EQ(apply_plans(map, busy_service), 1);
  const size_t change_count = map.routing_changes.size();
  run_narrowing(map, 26h, 1min, [](Duration /*time*/) { return std::vector<ServiceRate>{{UINT64_MAX, 1e3}}; });
  EXPECT_EQ(map.routing_changes.size(), change_count);

  extend_history(40'000);
  EXPECT_EQ(apply_plans(map, busy_service), 0);
  EXPECT_LT(encode_value(map).size(), 1'500'000);
}

TEST(SpreadPolicy, WidensABusyServiceAfterALongHistory) {
  ClusterMap map = make_map(60);
  map.routing_changes.resize(40'000, {.spreads = {{UINT64_MAX, ShardId(0), 2}}});
  const auto change_count = apply_plans(map, {{UINT64_MAX, 80e6, 80e6}});
  EXPECT_KNOWN_BUG(EXPECT_EQ(change_count, 1), "change_count");
}

TEST(NarrowingPolicy, LeavesBalancedGroupsAlone) {
  ClusterMap map = make_map(60);
  std::vector<ServiceRate> services = make_zipf_services(60, 1);
  services.resize(1000);
  apply_plans(map, services);
  const ClusterMap balanced_map = map;
  run_narrowing(map, 26h, 1min, [&](Duration /*time*/) { return services; });
  EXPECT_EQ(map, balanced_map);
}

TEST(SpreadPolicy, LimitsTheSpreadsOfTheMap) {
  ClusterMap map = make_map(8);
  for (uint64_t hash = 0; hash < kMaxSpreadServiceCount - 1; ++hash) {
    map.routing_changes.push_back({.spreads = {{hash, ShardId(0), 2}}});
  }
  // One is left, and the busiest service gets it.
  std::vector<ServiceRate> services{{2001, 8e6}, {2002, 9e6}, {2003, 7e6}};
  apply_plans(map, services);
  EXPECT_EQ(ShardRouter(map).get_spread_count(), kMaxSpreadServiceCount);
  EXPECT_TRUE(ShardRouter(map).get_spread_indexes().contains(2002));
  EXPECT_EQ(plan_width(map, {}, {kMaxSpreadServiceCount, 9e6}), 2);
  EXPECT_GE(plan_width(map, {}, {1, 9e6}), 7);
}

}  // namespace
}  // namespace wintrail
