#include "coordination/copysets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "coordination/placement_planner.h"
#include "unit/coordination/test_maps.h"

namespace wintrail {
namespace {

size_t count_pairs(const ClusterMap& map) { return count_machine_pairs(map, list_layout(map.shards)); }

// As release 0.3.0 placed it.
ClusterMap make_scattered_map(size_t node_count, size_t machine_count, uint32_t shard_count, size_t site_count) {
  ClusterMap map = make_placed_map(node_count, machine_count, 0, site_count);
  map.shards = PlacementPlanner(map, {.max_moves_per_machine = UINT32_MAX}).place_shards(shard_count);
  map.format_version = kClusterFormatVersion;
  return map;
}

std::vector<size_t> count_domains(const ClusterMap& map, std::string NodeRecord::* domain) {
  std::vector<size_t> counts;
  for (const ShardPlacement& shard : map.shards) {
    std::set<std::string> domains;
    for (const NodeId node : shard.replicas) domains.insert(map.nodes[node.value].*domain);
    counts.push_back(domains.size());
  }
  return counts;
}

struct RebalanceRecord {
  size_t move_count = 0;
  int max_replica_count = 0;
};

// Expects every step to keep each shard's machines and sites apart, and to replace at most one of its replicas.
RebalanceRecord finish_rebalance(ClusterMap& map, const MovePolicy& policy = {}) {
  RebalanceRecord record;
  const std::vector<size_t> site_counts = count_domains(map, &NodeRecord::site);
  for (int round = 0; round < 1000 && map.is_rebalancing; ++round) {
    record.move_count += plan_moves(map, policy).size();
    advance_moves(map, policy);
    for (const ShardPlacement& shard : map.shards) EXPECT_LE(shard.retiring_replicas.size(), 1U);
    EXPECT_THAT(count_domains(map, &NodeRecord::machine), testing::Each(3U));
    EXPECT_THAT(count_domains(map, &NodeRecord::site), testing::Pointwise(testing::Ge(), site_counts));
    record.max_replica_count = std::max(record.max_replica_count, std::ranges::max(count_replicas(map)));
    complete_moves(map);
  }
  return record;
}

RebalanceRecord run_rebalance(ClusterMap& map) {
  start_rebalance(map);
  return finish_rebalance(map);
}

TEST(Copysets, FewPairsShareAShardInNewAndInConvertedClusters) {
  for (const auto& [machine_count, shard_count, divisor] : {std::tuple(24U, 60U, 3U), std::tuple(100U, 600U, 5U)}) {
    for (const size_t site_count : {0, 3}) {
      ClusterMap map = make_scattered_map(machine_count, machine_count, shard_count, site_count);
      const size_t max_pair_count = count_pairs(map) / divisor;
      EXPECT_LE(count_pairs(make_placed_map(machine_count, machine_count, shard_count, site_count)), max_pair_count);
      const int replica_count = std::ranges::max(count_replicas(map));
      const RebalanceRecord record = run_rebalance(map);
      EXPECT_LE(count_pairs(map), max_pair_count);
      EXPECT_LE(record.max_replica_count, replica_count + 1);
      EXPECT_LT(record.move_count, 2 * shard_count);
      EXPECT_EQ(run_rebalance(map).move_count, 0U);
    }
  }
}

TEST(Copysets, StandbysOfAMachineAreOnAllOfItsPeers) {
  const ClusterMap map = make_placed_map(24, 24, 600, 3);
  std::map<std::pair<NodeId, NodeId>, int> standby_counts;
  for (const ShardPlacement& shard : map.shards) ++standby_counts[{shard.replicas[0], shard.replicas[1]}];
  EXPECT_THAT(standby_counts, testing::Each(testing::Pair(testing::_, testing::Le(7))));
}

TEST(Copysets, AdjacentShardsAreInDifferentOnes) {
  const ClusterMap map = make_placed_map(24, 24, 60, 3);
  for (size_t index = 1; index < map.shards.size(); ++index)
    EXPECT_FALSE(have_same_nodes(map.shards[index - 1].replicas, map.shards[index].replicas));
}

RC_GTEST_PROP(Copysets, RebalanceOfAnyClusterEndsAndKeepsTheDomainsApart, ()) {
  const auto machine_count = *rc::gen::inRange<size_t>(3, 30);
  const auto site_count = std::min(machine_count, *rc::gen::inRange<size_t>(0, 6));
  ClusterMap map = make_scattered_map(*rc::gen::inRange<size_t>(machine_count, 60), machine_count,
                                      *rc::gen::inRange<uint32_t>(1, 120), site_count);
  for (size_t count = *rc::gen::inRange<size_t>(0, 5); count > 0; --count)
    add_node(map, make_node_record(map.nodes.size(), *rc::gen::inRange<size_t>(0, machine_count + 4), site_count));
  run_rebalance(map);
  RC_ASSERT(!map.is_rebalancing);
  RC_ASSERT(!testing::Test::HasFailure());
}

TEST(Copysets, OneNewMachineTakesOnlyItsOwnShare) {
  ClusterMap map = make_placed_map(24, 24, 60, 3);
  map.format_version = kClusterFormatVersion;
  const NodeId new_node = add_node(map, make_node_record(24, 24, 3));
  const size_t move_count = run_rebalance(map).move_count;
  EXPECT_GT(move_count, 0U);
  EXPECT_EQ(move_count, count_replicas(map)[new_node.value]);
}

TEST(Copysets, AddedShardsUseTheExistingOnes) {
  ClusterMap map = make_placed_map(24, 24, 60, 3);
  const ClusterMap old_map = map;
  append_shards(map, 120, {});
  EXPECT_EQ(count_pairs(map), count_pairs(old_map));
  EXPECT_TRUE(std::equal(old_map.shards.begin(), old_map.shards.end(), map.shards.begin()));
  EXPECT_LE(get_spread(count_replicas(map)), 1);
}

TEST(Copysets, ConversionWaitsForAnAbsentNodeAndOutlastsAFailedOne) {
  ClusterMap map = make_scattered_map(24, 24, 60, 3);
  start_rebalance(map);
  EXPECT_LE(finish_rebalance(map, {.unreachable_nodes = {NodeId(5)}}).max_replica_count, 9);
  EXPECT_TRUE(map.is_rebalancing);
  finish_rebalance(map, {.unreachable_nodes = {NodeId(5)}, .failed_nodes = {NodeId(5)}});
  EXPECT_FALSE(map.is_rebalancing);
  EXPECT_EQ(count_replicas(map)[5], 0);
}

TEST(Copysets, ConversionOmitsDrainingNodesAndUnreachableSpareOnes) {
  ClusterMap map = make_scattered_map(24, 24, 60, 3);
  const NodeId spare_node = add_node(map, make_node_record(24, 24, 3));
  drain_node(map, NodeId(5));
  start_rebalance(map, {spare_node});
  for (const ShardPlacement& shard : map.shards) {
    EXPECT_THAT(shard.planned_replicas,
                testing::AllOf(testing::SizeIs(3), testing::Each(testing::Not(testing::AnyOf(spare_node, NodeId(5))))));
  }
}

TEST(Copysets, NoPlanIsStoredBeforeFormatVersionFour) {
  ClusterMap map = make_scattered_map(24, 24, 60, 3);
  map.format_version = 2;
  const std::vector<ShardPlacement> shards = map.shards;
  start_rebalance(map);
  EXPECT_EQ(map.shards, shards);
}

}  // namespace
}  // namespace wintrail
