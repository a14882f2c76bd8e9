// A give-up loses every record of an earlier one, so both histories have a second epoch.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "replica/log/log_messages.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

// The parameter is the number of restores in the history that is given up.
class RepeatedGiveUp : public Scenario, public testing::WithParamInterface<int> {
 protected:
  // Leaves A stopped, with a far longer log than that of B and C.
  void SetUp() override {
    options.replica.log_retention_entries = 16;
    start_cluster();
    // The checker's model has one history in each epoch.
    cluster->disable_checks();
    cluster->set_wall_clock_offset(kNodeA, first_clock_offset);
    insert_pieces(kNodeA, 2);
    cluster->run_for(2s);
    cluster->kill_node(kNodeC);
    for (int count = 0; count < GetParam(); ++count) give_up_node(kNodeC);
    insert_pieces(kNodeA, 5);
    old_position = get_status(kNodeA).position;
    insert_pieces(kNodeA, 100);
    if (deletes_common_piece) delete_pieces(kNodeA, "", {PieceId(2)});
    if (adds_abandoned_shard) {
      ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, 1)));
      cluster->run_for(3s);
    }
    first_history_store = cluster->get_store().get_image();
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->set_wall_clock_offset(kNodeC, second_clock_offset);
    give_up_node(kNodeA);
    insert_pieces(kNodeB, second_piece_count);
  }

  void give_up_node(NodeId node) {
    cluster->roll_back_store({});
    cluster->run_for(15s);
    const bool lacks_second_clock = is_first_give_up_alone && node == kNodeC;
    if (lacks_second_clock) cluster->kill_node(kNodeB);
    const auto restore_logs = [&] {
      return cluster->run_call(cluster->restore_logs(node == kNodeA ? kNodeC : kNodeA, {{node}, allows_data_loss}));
    };
    if (const Status status = restore_logs(); !status) {
      ASSERT_THAT(status.get_error().message, testing::HasSubstr("correct the wrong clock"));
      ASSERT_NE(first_clock_offset + second_clock_offset, 0s);
      cluster->set_wall_clock_offset(node == kNodeA ? kNodeC : kNodeA, 0s);
      ASSERT_TRUE(restore_logs());
    }
    if (lacks_second_clock) cluster->start_node(kNodeB);
    cluster->run_for(10s);
  }

  // Returns true if restore-log keeps the second history once A has returned.
  bool keeps_second_history(const ReplicaSet& restarted_nodes) {
    // Neither blocks nor deletions are recovered, so the result is the kept log alone.
    for (const NodeId node : cluster->get_nodes()) drop_requests(MessageType::kAppendBlock, node);
    delete_pieces(kNodeB, "", {PieceId(2)});
    const auto expected_pieces = read_pieces(kNodeB);
    cluster->start_node(kNodeA);
    cluster->run_for(3s);
    for (const NodeId node : restarted_nodes) restart_node(node);
    cluster->run_for(10s);
    EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
    cluster->run_for(30s);
    return *read_pieces(kNodeA) == *expected_pieces;
  }

  void expect_second_history(const ReplicaSet& restarted_nodes) { EXPECT_TRUE(keeps_second_history(restarted_nodes)); }

  // Of the node that runs each history's give-up.
  Duration first_clock_offset{};
  Duration second_clock_offset{};
  bool allows_data_loss = false;
  bool is_first_give_up_alone = false;
  bool deletes_common_piece = false;
  bool adds_abandoned_shard = false;
  size_t second_piece_count = 10;
  Position old_position;
  StoreImage first_history_store;
};

TEST_P(RepeatedGiveUp, PositionOfTheFirstHistoryIsRefused) {
  EXPECT_FALSE(read_pieces(kNodeB, {}, {.min_position = old_position}));
}

TEST_P(RepeatedGiveUp, RestoreKeepsTheLogOfTheLaterGiveUpAfterAnUnusedRestore) {
  for (const NodeId node : cluster->get_nodes()) drop_requests(MessageType::kAppendBlock, node);
  const auto expected_pieces = read_pieces(kNodeB);
  for (int count = 0; count < GetParam(); ++count) give_up_node(kNodeA);
  for (const NodeId node : {kNodeB, kNodeC}) cluster->kill_node(node);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  cluster->run_for(30s);
  EXPECT_EQ(*read_pieces(kNodeC), *expected_pieces);
}

TEST_P(RepeatedGiveUp, RestoreKeepsTheLogOfTheRunningReplicas) { expect_second_history({}); }

TEST_P(RepeatedGiveUp, RestoreKeepsTheLogOfTheLaterGiveUpAfterARestart) { expect_second_history({kNodeB, kNodeC}); }

TEST_P(RepeatedGiveUp, ReturningMachineAdoptsTheLaterMap) {
  set_merges_paused(true, kNodeB);
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  for (const NodeId node : cluster->get_nodes())
    EXPECT_TRUE(cluster->find_process(node)->directory->get_map()->are_merges_paused);
}

TEST_P(RepeatedGiveUp, StoreThatReturnsToTheEarlierGiveUpDoesNotOutrankTheLaterMap) {
  set_merges_paused(true, kNodeB);
  cluster->roll_back_store(first_history_store);
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  for (const NodeId node : cluster->get_nodes())
    EXPECT_TRUE(cluster->find_process(node)->directory->get_map()->are_merges_paused);
}

INSTANTIATE_TEST_SUITE_P(RestoreCount, RepeatedGiveUp, testing::Values(1, 2));

class DrainAfterRepeatedGiveUp : public RepeatedGiveUp {
 protected:
  DrainAfterRepeatedGiveUp() {
    options.node_count = 4;
    deletes_common_piece = true;
  }

  void expect_recovery_after_drain(int restore_count = 0) {
    ASSERT_TRUE(cluster->run_call(
        cluster->update_map(kNodeB, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeA, kNodeD}); })));
    wait_until([&] { return cluster->get_newest_map().shards[0].retiring_replicas.empty(); });
    for (int count = 0; count < restore_count; ++count) {
      cluster->roll_back_store({});
      cluster->run_for(15s);
      ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
      cluster->run_for(10s);
    }
    cluster->start_node(kNodeA);
    cluster->run_for(1min);
    EXPECT_FALSE(cluster->get_replica_status(kNodeA));
    EXPECT_TRUE(std::ranges::equal(*read_pieces(kNodeB), acknowledged_pieces[{}]));
  }
};

TEST_P(DrainAfterRepeatedGiveUp, ReplacedNodeRecoversItsBlocksAndRetires) { expect_recovery_after_drain(); }

TEST_P(DrainAfterRepeatedGiveUp, ReplacedNodeRecoversAfterTheShardHasReachedItsEpoch) {
  expect_recovery_after_drain(GetParam() - 1);
}

INSTANTIATE_TEST_SUITE_P(RestoreCount, DrainAfterRepeatedGiveUp, testing::Values(1, 2, 3));

class GiveUpUnderFastClock : public RepeatedGiveUp {
 protected:
  GiveUpUnderFastClock() { first_clock_offset = 1h; }

  bool adopts_later_map() {
    set_merges_paused(true, kNodeB);
    cluster->start_node(kNodeA);
    cluster->run_for(10s);
    return cluster->find_process(kNodeA)->directory->get_map()->are_merges_paused;
  }
};

TEST_P(GiveUpUnderFastClock, ReturningMachineAdoptsTheLaterMap) { EXPECT_TRUE(adopts_later_map()); }

INSTANTIATE_TEST_SUITE_P(RestoreCount, GiveUpUnderFastClock, testing::Values(1));

class DataLossUnderFastClock : public GiveUpUnderFastClock {
 protected:
  DataLossUnderFastClock() { allows_data_loss = true; }
};

TEST_P(DataLossUnderFastClock, ReturningMachineAdoptsTheLaterMap) { EXPECT_TRUE(adopts_later_map()); }

INSTANTIATE_TEST_SUITE_P(RestoreCount, DataLossUnderFastClock, testing::Values(1));

class DataLossUnderOnlyClock : public DataLossUnderFastClock {
 protected:
  DataLossUnderOnlyClock() { is_first_give_up_alone = true; }
};

TEST_P(DataLossUnderOnlyClock, ReturningMachineAdoptsTheLaterMap) { EXPECT_TRUE(adopts_later_map()); }

TEST_P(DataLossUnderOnlyClock, RestoreKeepsTheLogOfTheRunningReplicas) { expect_second_history({}); }

TEST_P(DataLossUnderOnlyClock, RestoreKeepsTheLogOfTheLaterGiveUpAfterARestart) {
  const bool has_later_log = keeps_second_history({kNodeB, kNodeC});
  EXPECT_KNOWN_BUG(EXPECT_TRUE(has_later_log), "has_later_log");
}

TEST_P(DataLossUnderOnlyClock, ReturningMachineAdoptsTheLaterMapAfterAColdStartOfTheStore) {
  cluster->roll_back_store(cluster->get_store().get_image());
  cluster->run_for(15s);
  const bool has_later_map = adopts_later_map();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(has_later_map), "has_later_map");
}

INSTANTIATE_TEST_SUITE_P(RestoreCount, DataLossUnderOnlyClock, testing::Values(1));

// The offset is below the 60 s that a give-up refuses, and above the time between the two give-ups.
class GiveUpWithinClockTolerance : public GiveUpUnderFastClock {
 protected:
  GiveUpWithinClockTolerance() { first_clock_offset = 55s; }
};

TEST_P(GiveUpWithinClockTolerance, ReturningMachineAdoptsTheLaterMap) { EXPECT_TRUE(adopts_later_map()); }

INSTANTIATE_TEST_SUITE_P(RestoreCount, GiveUpWithinClockTolerance, testing::Values(1));

class GiveUpUnderSlowClock : public RepeatedGiveUp {
 protected:
  GiveUpUnderSlowClock() { second_clock_offset = -1h; }
};

TEST_P(GiveUpUnderSlowClock, RestoreKeepsTheLogOfTheLaterGiveUp) { expect_second_history({kNodeB, kNodeC}); }

INSTANTIATE_TEST_SUITE_P(RestoreCount, GiveUpUnderSlowClock, testing::Values(1));

// The first history has a second shard, and the map of the second history is kept.
class GiveUpOfAddedShard : public RepeatedGiveUp {
 protected:
  GiveUpOfAddedShard() {
    options.max_shard_count = 3;
    adds_abandoned_shard = true;
  }

  void restore_after_power_cut() {
    cluster->start_node(kNodeA);
    cluster->run_for(10s);
    for (const NodeId node : cluster->get_nodes()) cluster->cut_power(node);
    // The store keeps its keys, and starts another incarnation.
    cluster->roll_back_store(cluster->get_store().get_image());
    for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
    cluster->run_for(15s);
    // The disks could be the same if the map were the abandoned one, so only the operator may drop the best log.
    const Status refusal = cluster->run_call(cluster->restore_logs(kNodeB));
    ASSERT_FALSE(refusal);
    EXPECT_THAT(refusal.get_error().message, testing::HasSubstr("different give-ups"));
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.allows_data_loss = true})));
    cluster->run_for(30s);
  }

  RoutingState read_routing(ShardId shard) {
    const auto report = cluster->run_call(cluster->run_on_node<LogReport>(
        kNodeB, [&](NodeProcess& process) { return call_node(*process.network, kNodeA, FenceLogRequest{shard}); }));
    return (*report).checkpoint.state.routing;
  }

  void expect_routing_of_map() {
    const ClusterMap map = cluster->get_newest_map();
    for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
      EXPECT_EQ(read_routing(shard).last_fence_change,
                map.routing_changes.empty() ? std::nullopt : std::optional(map.routing_changes.back()));
    }
  }
};

class UnusedGiveUpOfAddedShard : public GiveUpOfAddedShard {
 protected:
  UnusedGiveUpOfAddedShard() { second_piece_count = 0; }
};

TEST_P(UnusedGiveUpOfAddedShard, RestoreKeepsTheLogThatMatchesTheMap) {
  restore_after_power_cut();
  expect_routing_of_map();
  insert_pieces(kNodeB, 1);
  EXPECT_THAT(*read_pieces(kNodeA), testing::ElementsAreArray(acknowledged_pieces[{}]));
}

TEST_P(UnusedGiveUpOfAddedShard, RestoreKeepsAUsableLogIfOnlyTheAbandonedOneRemains) {
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  for (const NodeId node : {kNodeB, kNodeC}) {
    cluster->replace_disk(node);
    cluster->start_node(node);
  }
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true})));
  cluster->run_for(30s);
  const bool has_fence_in_map = read_routing({}).get_fence_version() <= cluster->get_newest_map().get_routing_version();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(has_fence_in_map), "has_fence_in_map");
}

INSTANTIATE_TEST_SUITE_P(RestoreCount, UnusedGiveUpOfAddedShard, testing::Values(1, 2));

class AddedShardUnderOnlyClock : public GiveUpOfAddedShard {
 protected:
  AddedShardUnderOnlyClock() {
    first_clock_offset = 1h;
    allows_data_loss = is_first_give_up_alone = true;
  }
};

TEST_P(AddedShardUnderOnlyClock, RestoreKeepsTheLogThatMatchesTheMap) {
  restore_after_power_cut();
  expect_routing_of_map();
  insert_pieces(kNodeB, 1);
  EXPECT_THAT(*read_pieces(kNodeA), testing::ElementsAreArray(acknowledged_pieces[{}]));
}

TEST_P(AddedShardUnderOnlyClock, RestoreKeepsOneMeaningOfARoutingVersion) {
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeC, 3, 1)));
  cluster->run_for(3s);
  restore_after_power_cut();
  expect_routing_of_map();
}

INSTANTIATE_TEST_SUITE_P(RestoreCount, AddedShardUnderOnlyClock, testing::Values(1, 2));

using GiveUpBesideThirdClock = Scenario;

TEST_F(GiveUpBesideThirdClock, TakesTheTimeOfTheTwoThatAgree) {
  options.node_count = 4;
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  cluster->set_wall_clock_offset(kNodeD, 1h);
  cluster->kill_node(kNodeC);
  cluster->roll_back_store({});
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeD, {{kNodeC}})));
  EXPECT_NEAR(cluster->get_newest_map().restore_count, Duration(cluster->get_clock().get_unix_time_ns()) / 1s, 30);
}

}  // namespace
}  // namespace wintrail
