// A give-up loses every record of an earlier one, so both histories have a second epoch.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "replica/log/log_messages.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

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
    first_id = get_lineage_id(kNodeA);
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->set_wall_clock_offset(kNodeC, second_clock_offset);
    give_up_node(kNodeA);
    second_id = get_lineage_id(kNodeC);
    insert_pieces(kNodeB, second_piece_count);
  }

  GiveUpId get_lineage_id(NodeId node) const {
    return get_lineage(*cluster->find_process(node)->directory->get_map()).get_id();
  }

  // Expects a refusal that offers both histories, and then chooses `id`.
  void keep_lineage(GiveUpId id, NodeId node = kNodeB, bool accepts_loss = false) {
    const Status refusal = cluster->run_call(cluster->restore_logs(node, {.allows_data_loss = true}));
    ASSERT_FALSE(refusal);
    for (const std::string& text :
         {fmt::format("{:016x}", first_id), fmt::format("{:016x}", second_id), std::string("--keep-lineage")})
      EXPECT_THAT(refusal.get_error().message, testing::HasSubstr(text));
    const Status status =
        cluster->run_call(cluster->restore_logs(node, {.allows_data_loss = accepts_loss, .kept_lineages = {id}}));
    ASSERT_TRUE(status) << status.get_error().message;
    cluster->run_for(30s);
  }

  // The nodes of the second history keep their map when A returns, and A takes it only once the operator has chosen.
  void expect_later_map() {
    cluster->start_node(kNodeA);
    cluster->run_for(30s);
    for (const NodeId node : cluster->get_nodes())
      EXPECT_EQ(cluster->find_process(node)->directory->get_map()->are_merges_paused, node != kNodeA);
    keep_lineage(second_id);
    for (const NodeId node : cluster->get_nodes())
      EXPECT_TRUE(cluster->find_process(node)->directory->get_map()->are_merges_paused);
  }

  void give_up_node(NodeId node) {
    cluster->roll_back_store({});
    cluster->run_for(15s);
    const bool lacks_second_clock = is_first_give_up_alone && node == kNodeC;
    if (lacks_second_clock) cluster->kill_node(kNodeB);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(node == kNodeA ? kNodeC : kNodeA, {{node}, allows_data_loss})));
    if (lacks_second_clock) cluster->start_node(kNodeB);
    cluster->run_for(10s);
  }

  void expect_second_history(const ReplicaSet& restarted_nodes) {
    // Neither blocks nor deletions are recovered, so the result is the kept log alone.
    for (const NodeId node : cluster->get_nodes()) drop_requests(MessageType::kAppendBlock, node);
    delete_pieces(kNodeB, "", {PieceId(2)});
    const auto expected_pieces = read_pieces(kNodeB);
    cluster->start_node(kNodeA);
    cluster->run_for(3s);
    for (const NodeId node : restarted_nodes) restart_node(node);
    cluster->run_for(10s);
    keep_lineage(second_id);
    EXPECT_EQ(*read_pieces(kNodeA), *expected_pieces);
  }

  // Of the node that runs each history's give-up.
  Duration first_clock_offset{};
  Duration second_clock_offset{};
  bool allows_data_loss = false;
  bool is_first_give_up_alone = false;
  bool deletes_common_piece = false;
  bool adds_abandoned_shard = false;
  size_t second_piece_count = 10;
  GiveUpId first_id;
  GiveUpId second_id;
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
  second_id = get_lineage_id(kNodeC);
  for (const NodeId node : {kNodeB, kNodeC}) cluster->kill_node(node);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  for (const NodeId node : cluster->get_nodes()) cluster->start_node(node);
  cluster->run_for(15s);
  keep_lineage(second_id, kNodeC);
  EXPECT_EQ(*read_pieces(kNodeC), *expected_pieces);
}

TEST_P(RepeatedGiveUp, RestoreKeepsTheLogOfTheRunningReplicas) { expect_second_history({}); }

TEST_P(RepeatedGiveUp, RestoreKeepsTheLogOfTheLaterGiveUpAfterARestart) { expect_second_history({kNodeB, kNodeC}); }

TEST_P(RepeatedGiveUp, ReturningMachineAdoptsTheChosenMap) {
  set_merges_paused(true, kNodeB);
  expect_later_map();
}

TEST_P(RepeatedGiveUp, StoreThatReturnsToTheEarlierGiveUpDoesNotOutrankTheLaterMap) {
  set_merges_paused(true, kNodeB);
  cluster->roll_back_store(first_history_store);
  expect_later_map();
}

TEST_P(RepeatedGiveUp, ReturningMachineServesNothingAndKeepsItsLog) {
  cluster->start_node(kNodeA);
  cluster->run_for(1min);
  EXPECT_FALSE(read_pieces(kNodeA, {}, {.allows_stale = true}));
  EXPECT_THAT(get_status(kNodeA).problem, testing::HasSubstr(fmt::format("--keep-lineage {:016x}", second_id)));
  EXPECT_GT(get_status(kNodeA).target_row_count, get_status(kNodeB).target_row_count);
  insert_pieces(kNodeB, 1);
}

TEST_P(RepeatedGiveUp, ReplicasRefuseThePiecesOfAGatewayOfTheOtherHistory) {
  cluster->get_store().cut_off_node(kNodeA);
  cluster->start_node(kNodeA);
  cluster->run_for(5s);
  RoutedClient client(*cluster);
  const BlockNumber last_block = get_status(kNodeB).blocks.last;
  EXPECT_FALSE(cluster->run_call(client.insert_batch(kNodeA, client.make_batch({"a"}))));
  EXPECT_EQ(get_status(kNodeB).blocks.last, last_block);
}

TEST_P(RepeatedGiveUp, MapThatIsUnreadableAtTheStartIsNotOverwritten) {
  cluster->get_disk(kNodeA).set_fault_hook([](FileOperation /*operation*/, const std::string& path) {
    return path.ends_with("cluster_map") ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  cluster->start_node(kNodeA);
  cluster->run_for(5s);
  cluster->get_disk(kNodeA).set_fault_hook({});
  cluster->run_for(5s);
  restart_node(kNodeA);
  cluster->run_for(5s);
  EXPECT_EQ(get_lineage_id(kNodeA), first_id);
}

TEST_P(RepeatedGiveUp, OperatorMayKeepTheEarlierHistory) {
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  keep_lineage(first_id);
  EXPECT_THAT(*read_pieces(kNodeB), testing::ElementsAreArray(acknowledged_pieces[{}]));
  EXPECT_TRUE(cluster->get_newest_map().lineage.abandoned_ids.contains(second_id));
}

TEST_P(RepeatedGiveUp, ChoiceIsPermanent) {
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  const DiskImage first_history_disk = cluster->get_disk(kNodeA).take_image();
  keep_lineage(second_id);
  cluster->replace_disk(kNodeA, first_history_disk);
  cluster->roll_back_store(first_history_store);
  cluster->start_node(kNodeA);
  cluster->run_for(15s);
  EXPECT_FALSE(cluster->run_call(cluster->restore_logs(kNodeA, {.kept_lineages = {first_id}})));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
  cluster->run_for(30s);
  EXPECT_FALSE(read_pieces(kNodeA, {}, {.min_position = old_position}));
  EXPECT_THAT(*read_pieces(kNodeA), testing::ElementsAreArray(acknowledged_pieces[{}]));
}

TEST_P(RepeatedGiveUp, LogIsOfferedAfterItsNodeHasLostTheMap) {
  cluster->get_disk(kNodeA).remove_path(fmt::format("{}/cluster_map", kDataDirectory));
  cluster->start_node(kNodeA);
  cluster->run_for(1min);
  EXPECT_GT(get_status(kNodeA).target_row_count, get_status(kNodeB).target_row_count);
  keep_lineage(second_id);
  EXPECT_THAT(*read_pieces(kNodeA), testing::ElementsAreArray(acknowledged_pieces[{}]));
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
};

TEST_P(GiveUpUnderFastClock, ReturningMachineAdoptsTheChosenMap) {
  set_merges_paused(true, kNodeB);
  expect_later_map();
}

INSTANTIATE_TEST_SUITE_P(RestoreCount, GiveUpUnderFastClock, testing::Values(1));

class DataLossUnderFastClock : public GiveUpUnderFastClock {
 protected:
  DataLossUnderFastClock() { allows_data_loss = true; }
};

TEST_P(DataLossUnderFastClock, ReturningMachineAdoptsTheChosenMap) {
  set_merges_paused(true, kNodeB);
  expect_later_map();
}

INSTANTIATE_TEST_SUITE_P(RestoreCount, DataLossUnderFastClock, testing::Values(1));

class DataLossUnderOnlyClock : public DataLossUnderFastClock {
 protected:
  DataLossUnderOnlyClock() { is_first_give_up_alone = true; }
};

TEST_P(DataLossUnderOnlyClock, ReturningMachineAdoptsTheChosenMap) {
  set_merges_paused(true, kNodeB);
  expect_later_map();
}

TEST_P(DataLossUnderOnlyClock, RestoreKeepsTheLogOfTheRunningReplicas) { expect_second_history({}); }

TEST_P(DataLossUnderOnlyClock, RestoreKeepsTheLogOfTheLaterGiveUpAfterARestart) {
  expect_second_history({kNodeB, kNodeC});
}

TEST_P(DataLossUnderOnlyClock, ReturningMachineAdoptsTheLaterMapAfterAColdStartOfTheStore) {
  cluster->roll_back_store(cluster->get_store().get_image());
  cluster->run_for(15s);
  set_merges_paused(true, kNodeB);
  expect_later_map();
}

TEST_P(DataLossUnderOnlyClock, RestoreKeepsTheLogThatALoneReplicaHasRestoredWithoutLaterInserts) {
  cluster->kill_node(kNodeB);
  cluster->roll_back_store({});
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
  second_id = get_lineage_id(kNodeC);
  cluster->start_node(kNodeB);
  cluster->run_for(15s);
  const auto expected_pieces = read_pieces(kNodeC);
  for (const NodeId node : cluster->get_nodes()) drop_requests(MessageType::kAppendBlock, node);
  cluster->start_node(kNodeA);
  cluster->run_for(3s);
  keep_lineage(second_id);
  EXPECT_EQ(*read_pieces(kNodeA), *expected_pieces);
}

INSTANTIATE_TEST_SUITE_P(RestoreCount, DataLossUnderOnlyClock, testing::Values(1));

// The offset exceeds the time between the two give-ups.
class GiveUpWithinClockTolerance : public GiveUpUnderFastClock {
 protected:
  GiveUpWithinClockTolerance() { first_clock_offset = 55s; }
};

TEST_P(GiveUpWithinClockTolerance, ReturningMachineAdoptsTheChosenMap) {
  set_merges_paused(true, kNodeB);
  expect_later_map();
}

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
    keep_lineage(second_id);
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
  keep_lineage(second_id, kNodeA, /*accepts_loss=*/true);
  EXPECT_LE(read_routing({}).get_fence_version(), cluster->get_newest_map().get_routing_version());
  insert_pieces(kNodeB, 1);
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

using SuccessiveGiveUps = Scenario;

TEST_F(SuccessiveGiveUps, NeedNeitherAChoiceNorAgreeingClocks) {
  start_cluster();
  insert_pieces(kNodeA, 2);
  expect_convergence();
  for (const auto& [absent_node, offset] : {std::pair(kNodeC, 1h), std::pair(kNodeA, -1h)}) {
    heal_faults();
    expect_convergence();
    cluster->kill_node(absent_node);
    cluster->set_wall_clock_offset(kNodeB, offset);
    cluster->roll_back_store({});
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {{absent_node}})));
    cluster->run_for(5s);
    insert_pieces(kNodeB, 2);
  }
  heal_faults();
  expect_convergence();
  EXPECT_EQ(cluster->get_newest_map().lineage.kept_ids.size(), 2);
}

// The parameter says whether the voters restart before restore-log.
class GivenUpVoters : public Scenario, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Restart, GivenUpVoters, testing::Bool());

// B and C never see their give-up, because the store is rolled back before they reach it again.
TEST_P(GivenUpVoters, OperatorMayKeepTheHistoryThatGivenUpVotersHaveContinued) {
  start_cluster();
  cluster->disable_checks();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const StoreImage old_store = cluster->get_store().get_image();
  isolate_node(kNodeA);
  for (const NodeId node : {kNodeB, kNodeC}) cluster->get_store().cut_off_node(node);
  cluster->roll_back_store({});
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true})));
  cluster->run_for(5s);
  cluster->kill_node(kNodeA);
  cluster->roll_back_store(old_store);
  cluster->get_store().reconnect_nodes();
  cluster->run_for(15s);
  insert_pieces(kNodeB, 3);
  if (GetParam()) {
    for (const NodeId node : {kNodeB, kNodeC}) cluster->cut_power(node);
    cluster->roll_back_store({});
  }
  heal_faults();
  // No block is recovered, so the result is the kept log alone.
  for (const NodeId node : cluster->get_nodes()) drop_requests(MessageType::kAppendBlock, node);
  cluster->run_for(15s);
  const Status refusal = cluster->run_call(cluster->restore_logs(kNodeB));
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.get_error().message, testing::HasSubstr("lineage 0000000000000000 is on node-1, node-2"));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.kept_lineages = {GiveUpId()}})));
  cluster->run_for(30s);
  for (const NodeId node : cluster->get_nodes())
    EXPECT_THAT(*read_pieces(node), testing::ElementsAreArray(acknowledged_pieces[{}]));
}

// The first give-up drops the history of A and B, and the second reinstates it. No insert follows either.
TEST_F(SuccessiveGiveUps, ReinstatedHistorySurvivesAFurtherDiskLoss) {
  start_cluster();
  cluster->disable_checks();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const auto restart_with = [&](const ReplicaSet& nodes) {
    for (const NodeId node : cluster->get_nodes()) cluster->kill_node(node);
    cluster->roll_back_store({});
    for (const NodeId node : nodes) cluster->start_node(node);
    cluster->run_for(15s);
  };
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 3);
  restart_with({kNodeC});
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
    cluster->run_for(5s);
    restart_with({kNodeC});
  }
  restart_with({kNodeA, kNodeB});
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {{kNodeC}})));
  cluster->run_for(5s);
  const GiveUpId live_id = cluster->get_newest_map().lineage.get_id();
  cluster->replace_disk(kNodeB);
  restart_with(cluster->get_nodes());
  for (const NodeId node : cluster->get_nodes()) drop_requests(MessageType::kAppendBlock, node);
  ASSERT_FALSE(cluster->run_call(cluster->restore_logs(kNodeA)));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.kept_lineages = {live_id}})));
  cluster->run_for(30s);
  EXPECT_THAT(*read_pieces(kNodeC), testing::ElementsAreArray(acknowledged_pieces[{}]));
}

}  // namespace
}  // namespace wintrail
