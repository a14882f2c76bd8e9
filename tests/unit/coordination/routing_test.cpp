#include "coordination/routing.h"

#include <gtest/gtest.h>

#include <random>

#include "coordination/service_locator.h"

namespace wintrail {
namespace {

ClusterMap make_map(uint32_t shard_count, uint32_t shards_per_group) {
  return {.shards_per_group = shards_per_group,
          .shards = std::vector<ShardPlacement>(shard_count),
          .initial_shard_count = shard_count};
}

const ShardGroup& find_group(const ShardRouter& router, uint64_t hash) {
  return router.get_group(router.select_group_by_hash(hash));
}

TEST(ShardRouter, VersionZeroRoutesAsFormatVersion1) {
  const ShardRouter router(make_map(20, 6));
  EXPECT_EQ(router.get_group_count(), 3);
  const BatchKey key{1, 15, 3};
  const ShardGroup& group = find_group(router, UINT64_MAX);
  EXPECT_EQ(group.select_shard(key), ShardId(12 + (15 % 8)));
  EXPECT_EQ(group.make_piece_key(key), key);
  EXPECT_TRUE(router.get_former_groups(0).empty());
}

// Compares each version's view of the past with what the earlier routers really did.
TEST(ShardRouter, KnowsEveryGroupThatAServiceHasLeftAndFencesItsShards) {
  std::mt19937_64 random(1);
  const auto draw_count = [&](uint32_t max) { return static_cast<uint32_t>(1 + (random() % max)); };
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<uint64_t> hashes = {0, UINT64_MAX};
    while (hashes.size() < 40) hashes.push_back(random());
    ClusterMap map = make_map(draw_count(20), draw_count(4));
    std::map<uint64_t, std::vector<FormerGroup>> expected_groups;
    for (int step = 0; step < 8; ++step) {
      const ShardRouter old_router(map);
      const uint32_t shard_count = old_router.get_shard_count();
      const uint32_t first = draw_count(shard_count) - 1;
      const ServiceSpread spread{hashes[random() % 5], ShardId(first), draw_count(shard_count - first)};
      map.routing_changes.push_back(random() % 2 == 0 ? RoutingChange{.spreads = {spread}}
                                                      : RoutingChange{shard_count + draw_count(30), draw_count(4)});
      const ShardRouter router(map);
      for (const uint64_t hash : hashes) {
        const ShardGroup& old_group = find_group(old_router, hash);
        std::vector<FormerGroup>& expected = expected_groups[hash];
        if (old_group != find_group(router, hash)) {
          expected.push_back({old_group, router.get_version()});
          EXPECT_EQ(router.get_fence_version(old_group.first_shard + old_group.shard_count - 1), router.get_version());
        }
        ASSERT_EQ(router.list_former_groups_of_service(hash), expected);
        for (const FormerGroup& former : expected) {
          EXPECT_EQ(std::ranges::count(router.get_former_groups(router.select_group_by_hash(hash)), former), 1);
          EXPECT_NE(former.group.key_mask, find_group(router, hash).key_mask);
        }
        EXPECT_TRUE(std::ranges::includes(ServiceLocator().list_shards(router, hash, 0),
                                          ServiceLocator().list_shards(old_router, hash, 0)));
      }
    }
  }
}

}  // namespace
}  // namespace wintrail
