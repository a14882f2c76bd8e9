#include "coordination/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "common/result.h"
#include "support/known_bug.h"
#include "unit/coordination/test_maps.h"

namespace wintrail {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

size_t count_domains(const ClusterMap& map, const ShardPlacement& shard, std::string NodeRecord::* domain) {
  std::set<std::string> domains;
  for (const NodeId node : shard.replicas) domains.insert(map.nodes[node.value].*domain);
  return domains.size();
}

bool has_separate_domains(const ClusterMap& map, size_t site_count) {
  return std::ranges::all_of(map.shards, [&](const ShardPlacement& shard) {
    return shard.replicas.size() == 3 && count_domains(map, shard, &NodeRecord::machine) == 3 &&
           count_domains(map, shard, &NodeRecord::site) == std::clamp<size_t>(site_count, 1, 3);
  });
}

std::vector<int> count_writers(const ClusterMap& map) {
  std::vector<int> counts(map.nodes.size());
  for (const ShardPlacement& shard : map.shards) ++counts[shard.replicas.front().value];
  return counts;
}

// Returns the number of moves.
size_t run_moves_to_completion(ClusterMap& map, const MovePolicy& policy = {}) {
  size_t move_count = 0;
  for (complete_moves(map); !plan_moves(map, policy).empty(); complete_moves(map)) {
    std::map<std::string, uint32_t> incoming_counts;
    for (const ReplicaMove& move : plan_moves(map, policy)) {
      EXPECT_LE(++incoming_counts[map.nodes[move.target.value].machine], policy.max_moves_per_machine);
      ++move_count;
    }
    advance_moves(map, policy);
  }
  advance_moves(map, policy);
  return move_count;
}

RC_GTEST_PROP(Placement, SeparatesReplicasInAnyCluster, ()) {
  const auto machine_count = *rc::gen::inRange<size_t>(3, 12);
  const auto site_count = std::min(machine_count, *rc::gen::inRange<size_t>(0, 6));
  const ClusterMap map = make_placed_map(*rc::gen::inRange<size_t>(machine_count, 40), machine_count,
                                         *rc::gen::inRange<uint32_t>(1, 80), site_count);
  RC_ASSERT(has_separate_domains(map, site_count));
}

RC_GTEST_PROP(Placement, SpreadsReplicasAndWritersOverEqualMachines, ()) {
  const auto machine_count = *rc::gen::inRange<size_t>(3, 12);
  const ClusterMap map = make_placed_map(machine_count * *rc::gen::inRange<size_t>(1, 6), machine_count,
                                         *rc::gen::inRange<uint32_t>(1, 80));
  RC_ASSERT(get_spread(count_replicas(map)) <= 1);
  RC_ASSERT(get_spread(count_writers(map)) <= 1);
}

TEST(Placement, SpreadsPeersAndWritersOfALargeCluster) {
  const ClusterMap map = make_placed_map(600, 30, 600, 3);
  EXPECT_TRUE(has_separate_domains(map, 3));
  EXPECT_THAT(count_replicas(map), testing::Each(3));
  EXPECT_THAT(count_writers(map), testing::Each(1));
  std::set<std::string> peer_machines;
  for (const ShardPlacement& shard : map.shards) {
    if (std::ranges::none_of(shard.replicas, [&](NodeId node) { return map.nodes[node.value].machine == "machine-0"; }))
      continue;
    for (const NodeId node : shard.replicas) peer_machines.insert(map.nodes[node.value].machine);
  }
  EXPECT_EQ(peer_machines.size(), 5U) << "machine-0 must be in two copysets";
}

TEST(Placement, RefusesFewerThanThreeMachines) {
  EXPECT_THAT([] { make_placed_map(6, 2, 4); }, ThrowsMessage<Failure>(HasSubstr("need 3 machines")));
}

RC_GTEST_PROP(Placement, DrainEmptiesTheNodeWithOneMovePerReplica, ()) {
  const auto site_count = *rc::gen::element<size_t>(0, 3);
  ClusterMap map = make_placed_map(*rc::gen::inRange<size_t>(6, 30), 6, *rc::gen::inRange<uint32_t>(1, 60), site_count);
  const NodeId node(*rc::gen::inRange<uint32_t>(0, 6));
  const size_t replica_count = count_replicas(map)[node.value];
  drain_node(map, node);
  RC_ASSERT(run_moves_to_completion(map) == replica_count);
  RC_ASSERT(count_replicas(map)[node.value] == 0);
  RC_ASSERT(has_separate_domains(map, site_count));
  remove_node(map, node);
  RC_ASSERT_THROWS_AS(find_node(map, map.nodes[node.value].name), Failure);
}

RC_GTEST_PROP(Placement, RebalanceEndsWithEvenCounts, ()) {
  const auto node_count = *rc::gen::inRange<size_t>(3, 12);
  ClusterMap map = make_placed_map(node_count, node_count, *rc::gen::inRange<uint32_t>(1, 60));
  for (size_t index = node_count + *rc::gen::inRange<size_t>(1, 6); map.nodes.size() < index;) {
    add_node(map, make_node_record(map.nodes.size(), map.nodes.size()));
  }
  RC_ASSERT(plan_moves(map, {}).empty());
  start_rebalance(map);
  run_moves_to_completion(map);
  RC_ASSERT(get_spread(count_replicas(map)) <= 1);
  RC_ASSERT(has_separate_domains(map, 0));
  RC_ASSERT(!map.is_rebalancing);
}

TEST(Placement, RebalanceRestoresTheThirdSite) {
  ClusterMap map = make_placed_map(4, 4, 8, 2);
  add_node(map, {.name = "new", .machine = "new", .site = "new"});
  start_rebalance(map);
  run_moves_to_completion(map);
  EXPECT_TRUE(has_separate_domains(map, 3));
}

TEST(Placement, RefusesToDrainOrRemoveANodeThatIsNeeded) {
  ClusterMap map = make_placed_map(3, 3, 2);
  const ClusterMap original_map = map;
  EXPECT_THAT([&] { drain_node(map, NodeId(0)); }, ThrowsMessage<Failure>(HasSubstr("add a node first")));
  EXPECT_THAT([&] { remove_node(map, NodeId(0)); }, ThrowsMessage<Failure>(HasSubstr("drain it first")));
  EXPECT_EQ(map, original_map);
}

TEST(Placement, ReplacementTakesEveryReplicaInPlaceAndIsIdempotent) {
  ClusterMap map = make_placed_map(4, 4, 8);
  const std::vector<int> writer_counts = count_writers(map);
  const NodeId new_node = add_node(map, make_node_record(4, 4));
  replace_node(map, NodeId(1), new_node);
  const ClusterMap replaced_map = map;
  replace_node(map, NodeId(1), new_node);
  EXPECT_EQ(map, replaced_map);
  EXPECT_THAT(count_replicas(map), testing::ElementsAre(6, 0, 6, 6, 6));
  EXPECT_EQ(count_writers(map)[4], writer_counts[1]);
}

TEST(Placement, KeepsTheOnlyCompleteReplicaUntilAPeerHasRebuilt) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  drain_node(map, replicas[0]);
  MovePolicy policy{.incomplete_replicas = {{replicas[1], ShardId(0)}, {replicas[2], ShardId(0)}}};
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
  policy.unwritable_nodes = policy.abandoned_targets = {replicas[1], replicas[2]};
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
  // The other peer cannot finish, so it is not waited for.
  policy.incomplete_replicas.erase({replicas[1], ShardId(0)});
  EXPECT_THAT(plan_moves(map, policy), testing::SizeIs(1));
}

TEST(Placement, KeepsBothCompleteReplicasWhileTheThirdRebuilds) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  drain_node(map, replicas[0]);
  EXPECT_THAT(plan_moves(map, {.incomplete_replicas = {{replicas[1], ShardId(0)}}}), testing::IsEmpty());
  EXPECT_THAT(plan_moves(map, {.incomplete_replicas = {{replicas[0], ShardId(0)}, {replicas[1], ShardId(0)}}}),
              testing::SizeIs(1));
  EXPECT_THAT(plan_moves(map, {}), testing::SizeIs(1));
}

TEST(Placement, AbsentSourceDoesNotWaitForAFullPeer) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  drain_node(map, replicas[0]);
  MovePolicy policy{.unreachable_nodes = {replicas[0]},
                    .unwritable_nodes = {replicas[1]},
                    .lagging_replicas = {{replicas[1], ShardId(0)}},
                    .disk_problem_nodes = {replicas[1]},
                    .interrupted_replicas = {{replicas[0], ShardId(0)}}};
  EXPECT_THAT(plan_moves(map, policy), testing::SizeIs(1));
  // A peer can also refuse inserts without a disk problem.
  policy.unwritable_nodes = policy.disk_problem_nodes = {};
  EXPECT_THAT(plan_moves(map, policy), testing::SizeIs(1));
  // It may be the last complete replica.
  policy.lagging_replicas.emplace(replicas[2], ShardId(0));
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
}

TEST(Placement, BrieflyAbsentSourceWaitsForARebuildingPeer) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  drain_node(map, replicas[0]);
  const auto moves = plan_moves(map, {.unreachable_nodes = {replicas[0]},
                                      .incomplete_replicas = {{replicas[1], ShardId(0)}},
                                      .interrupted_replicas = {{replicas[0], ShardId(0)}}});
  EXPECT_KNOWN_BUG(EXPECT_THAT(moves, testing::IsEmpty()), "moves");
}

TEST(Placement, WaitsForAPeerThatIsUnwritableOnlyBriefly) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  drain_node(map, replicas[0]);
  MovePolicy policy{.incomplete_replicas = {{replicas[1], ShardId(0)}}, .unwritable_nodes = {replicas[0], replicas[1]}};
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
  policy.disk_problem_nodes = {replicas[1]};
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
  // With two full disks the shard refuses inserts, and this move is the remedy.
  policy.disk_problem_nodes.insert(replicas[0]);
  EXPECT_THAT(plan_moves(map, policy), testing::SizeIs(1));
}

TEST(Placement, UnwritableReplicaDoesNotWaitForAnUnwritablePeerButForACompleteOne) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  const std::pair source(replicas[0], ShardId(0));
  const std::pair peer(replicas[1], ShardId(0));
  drain_node(map, replicas[0]);
  MovePolicy policy{.lagging_replicas = {peer}};
  for (const auto& replica : {source, peer}) {
    policy.unwritable_replicas = {replica, {replicas[0], ShardId(1)}, {replicas[1], ShardId(1)}};
    EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
  }
  policy.unwritable_replicas = {source, peer};
  EXPECT_THAT(plan_moves(map, policy), testing::SizeIs(1));
  for (const auto& [full_replica, unwritable_replica] : {std::pair(source, peer), std::pair(peer, source)}) {
    policy.unwritable_nodes = policy.disk_problem_nodes = {full_replica.first};
    policy.unwritable_replicas = {unwritable_replica};
    EXPECT_THAT(plan_moves(map, policy), testing::SizeIs(1));
  }
  // The source is the last complete replica.
  policy.lagging_replicas.emplace(replicas[2], ShardId(0));
  policy.unwritable_replicas = {source, peer, {replicas[2], ShardId(0)}};
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
}

TEST(Placement, UnwritableReplicaWaitsForItsPeerUnlessTwoLogsAreWritable) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  const std::pair source(replicas[0], ShardId(0));
  const std::pair peer(replicas[1], ShardId(0));
  drain_node(map, replicas[0]);
  MovePolicy policy{.lagging_replicas = {peer}, .unwritable_replicas = {source, peer}};
  for (const auto& replica : {source, peer}) {
    policy.unwritable_logs = {replica, {replicas[2], ShardId(1)}};
    EXPECT_THAT(plan_moves(map, policy), testing::SizeIs(1));
  }
  policy.unwritable_logs = {source, peer};
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
}

TEST(Placement, MoveBesideCompletePeersWaitsForTwoWritableLogs) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  drain_node(map, replicas[0]);
  MovePolicy policy{.unwritable_replicas = {{replicas[0], ShardId(0)}, {replicas[1], ShardId(0)}}};
  policy.unwritable_logs = policy.unwritable_replicas;
  const auto moves = plan_moves(map, policy);
  EXPECT_KNOWN_BUG(EXPECT_THAT(moves, testing::IsEmpty()), "moves");
}

TEST(Placement, MoveBesideTwoFullDisksWaitsForTwoWritableLogs) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ReplicaSet replicas = map.shards[0].replicas;
  const std::pair source(replicas[0], ShardId(0));
  const std::pair peer(replicas[1], ShardId(0));
  drain_node(map, replicas[0]);
  MovePolicy policy{.lagging_replicas = {peer}, .unwritable_replicas = {source, peer}};
  policy.unwritable_nodes = policy.disk_problem_nodes = {replicas[0], replicas[1]};
  policy.unwritable_logs = {peer};
  EXPECT_THAT(plan_moves(map, policy), testing::SizeIs(1));
  policy.unwritable_logs = {source, peer};
  const auto moves = plan_moves(map, policy);
  EXPECT_KNOWN_BUG(EXPECT_THAT(moves, testing::IsEmpty()), "moves");
}

TEST(Placement, RebalanceOutlastsAnAbsenceButNotTheFailureOfItsTarget) {
  ClusterMap map = make_placed_map(3, 3, 12);
  const NodeId new_node = add_node(map, make_node_record(3, 3));
  start_rebalance(map);
  ClusterMap map_with_failed_target = map;
  run_moves_to_completion(map_with_failed_target, {.failed_nodes = {new_node}});
  EXPECT_FALSE(map_with_failed_target.is_rebalancing);

  for (const NodeId node : {NodeId(1), new_node}) run_moves_to_completion(map, {.unreachable_nodes = {node}});
  EXPECT_TRUE(map.is_rebalancing);
  run_moves_to_completion(map);
  EXPECT_THAT(count_replicas(map), testing::Each(9));
  EXPECT_FALSE(map.is_rebalancing);
}

TEST(Placement, OnlyTheIncomingReplicaOfAMovingShardMovesAgain) {
  ClusterMap map = make_placed_map(6, 6, 1);
  const ReplicaSet original_replicas = map.shards[0].replicas;
  drain_node(map, original_replicas[0]);
  advance_moves(map, {});
  const NodeId incoming_node = map.shards[0].incoming_replica;
  drain_node(map, original_replicas[1]);
  EXPECT_THAT(plan_moves(map, {}), testing::IsEmpty());

  advance_moves(map, {.failed_nodes = {incoming_node}});
  EXPECT_THAT(map.shards[0].retiring_replicas, testing::ElementsAre(original_replicas[0], incoming_node));
  EXPECT_THAT(map.shards[0].replicas,
              testing::ElementsAre(map.shards[0].incoming_replica, original_replicas[1], original_replicas[2]));
}

TEST(Placement, CompleteTemporaryReplicaStaysUntilTheReturningOneHasRebuilt) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ShardId shard(0);
  const NodeId absent_node = map.shards[0].replicas[0];
  start_move(map, {shard, absent_node, NodeId(3), /*is_temporary=*/true});
  MovePolicy policy{.incomplete_replicas = {{absent_node, shard}},
                    .current_replicas = {{absent_node, shard}, {NodeId(3), shard}},
                    .returned_nodes = {absent_node}};
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
  policy.incomplete_replicas.emplace(NodeId(3), shard);
  EXPECT_THAT(plan_moves(map, policy), testing::ElementsAre(ReplicaMove{shard, NodeId(3), absent_node}));
}

TEST(Placement, AbsentReplicaThatMayBeTheLastCompleteOneIsNotDrainedAndReturnsAtOnce) {
  ClusterMap map = make_placed_map(4, 4, 1);
  const ShardId shard(0);
  const ReplicaSet replicas = map.shards[0].replicas;
  start_move(map, {shard, replicas[0], NodeId(3), /*is_temporary=*/true});
  drain_node(map, replicas[0]);
  MovePolicy policy{.unreachable_nodes = {replicas[0]},
                    .incomplete_replicas = {{NodeId(3), shard}},
                    .lagging_replicas = {{replicas[1], shard}, {replicas[2], shard}},
                    .current_replicas = {{replicas[0], shard}, {NodeId(3), shard}}};
  EXPECT_THAT(plan_moves(map, policy), testing::IsEmpty());
  policy.failed_nodes = {replicas[0]};
  EXPECT_THAT(plan_moves(map, policy), testing::ElementsAre(ReplicaMove{shard, NodeId(3), NodeId(3)}));
  policy.failed_nodes = policy.unreachable_nodes = {};
  EXPECT_THAT(plan_moves(map, policy), testing::ElementsAre(ReplicaMove{shard, NodeId(3), replicas[0]}));
}

TEST(Placement, KeepsAShardWhoseOtherReplicaIsUnreachable) {
  const ClusterMap map = make_placed_map(6, 6, 1);
  const ReplicaSet& replicas = map.shards[0].replicas;
  EXPECT_THAT(plan_moves(map, {.failed_nodes = {replicas[0]}}), testing::SizeIs(1));
  EXPECT_THAT(plan_moves(map, {.unreachable_nodes = {replicas[1]}, .failed_nodes = {replicas[0]}}), testing::IsEmpty());
}

}  // namespace
}  // namespace wintrail
