#include "simulation/scenario.h"

namespace wintrail {
namespace {

class Retention : public Scenario {
 protected:
  Retention() { options.replica.retention = 20s; }

  void insert_with_future_clock() {
    cluster->set_wall_clock_offset(kNodeA, std::chrono::days(3650));
    insert_pieces(kNodeA, 1);
    cluster->set_wall_clock_offset(kNodeA, 0s);
  }
};

TEST_F(Retention, FuturePartDoesNotBlockLaterPartsAcrossRestarts) {
  start_cluster();
  set_merges_paused(true);
  insert_with_future_clock();
  cluster->run_for(5s);
  insert_pieces(kNodeA, 3);
  // No process lives for a whole retention.
  for (int round = 0; round < 3; ++round) {
    for (const NodeId node : cluster->get_nodes()) {
      restart_node(node);
      cluster->run_for(4s);
    }
  }
  EXPECT_EQ(get_status(kNodeA).target_part_count, 0);
}

TEST_F(Retention, FuturePartExpiresOnAnIdleShardAndIsCounted) {
  start_cluster();
  insert_with_future_clock();
  const uint64_t row_count = get_status(kNodeA).target_row_count;
  cluster->run_for(30s);
  EXPECT_EQ(get_status(kNodeA).target_part_count, 0);
  uint64_t expired_row_count = 0;
  for (const NodeId node : cluster->get_nodes()) expired_row_count += get_statistics(node).expired.row_count;
  EXPECT_EQ(expired_row_count, row_count);
}

TEST_F(Retention, ReadingOfAStoppedSlowClockDoesNotAgeNewParts) {
  start_cluster();
  set_merges_paused(true);
  // One clock is wrong at a time.
  for (const NodeId node : {kNodeC, kNodeB}) {
    cluster->set_wall_clock_offset(node, -1h);
    for (int second = 0; second < 8; ++second) {
      insert_pieces(kNodeA, 1);
      cluster->run_for(1s);
    }
    if (node == kNodeC) cluster->kill_node(node);
    cluster->set_wall_clock_offset(node, 0s);
  }
  cluster->run_for(16s);
  EXPECT_GE(get_status(kNodeA).target_part_count, 2);
  // The checker compares each dropped block's true age with the retention.
  cluster->run_for(9s);
  EXPECT_EQ(get_status(kNodeA).target_part_count, 0);
}

TEST_F(Retention, PartFromAFastClockExpiresInTimeAfterEveryReplicaRestarts) {
  options.replica.retention = 60s;
  start_cluster();
  cluster->kill_node(kNodeC);
  cluster->set_wall_clock_offset(kNodeA, 30s);
  restart_node(kNodeA);
  wait_until([&] { return get_status(kNodeA).accepts_inserts; });
  insert_pieces(kNodeA, 1);
  cluster->set_wall_clock_offset(kNodeA, 0s);
  heal_faults();
  // The new processes see a timestamp that is no longer in the future.
  cluster->run_for(35s);
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  cluster->run_for(20s);
  ASSERT_EQ(get_status(kNodeA).target_part_count, 1);
  cluster->run_for(20s);
  EXPECT_EQ(get_status(kNodeA).target_part_count, 0);
}

TEST_F(Retention, FastClockOfAFollowerDoesNotStopMerges) {
  options.replica.merge_policy.fan_in = 8;
  start_cluster();
  cluster->set_wall_clock_offset(kNodeC, std::chrono::days(40));
  insert_pieces(kNodeA, 200);
  cluster->run_for(5s);
  EXPECT_LT(get_status(kNodeA).target_part_count, 20);
}

TEST_F(Retention, PartFromTheNearFutureDelaysNoLaterPart) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->kill_node(kNodeC);
  cluster->set_wall_clock_offset(kNodeA, 15s);
  restart_node(kNodeA);
  wait_until([&] { return get_status(kNodeA).accepts_inserts; });
  insert_pieces(kNodeA, 1);
  cluster->set_wall_clock_offset(kNodeA, 0s);
  restart_node(kNodeA);
  heal_faults();
  wait_until([&] { return get_status(kNodeA).accepts_inserts; });
  insert_pieces(kNodeA, 1);
  cluster->run_for(19s);
  EXPECT_GT(get_status(kNodeA).target_part_count, 0);
  cluster->run_for(3500ms);
  EXPECT_EQ(get_status(kNodeA).target_part_count, 0);
}

TEST_F(Retention, RollbackOfTheStoreAndOfEveryMapDoesNotReviveAShorterRetention) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->kill_node(kNodeB);
  const DiskImage old_disk = cluster->get_disk(kNodeA).take_image();
  const StoreImage old_store = cluster->get_store().get_image();
  cluster->get_disk(kNodeC).set_fault_hook([](FileOperation /*operation*/, const std::string& path) {
    return path.find("cluster_map") != std::string::npos ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) {
    map.retention = 1h;
    map.retention_version = 1;
  })));
  wait_until([&] { return get_status(kNodeA).confirmed_retention.duration == 1h; });
  cluster->cut_power(kNodeC);
  cluster->get_disk(kNodeC).set_fault_hook({});
  cluster->replace_disk(kNodeA, old_disk);
  cluster->roll_back_store(old_store);
  heal_faults();
  cluster->run_for(1min);
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
  cluster->run_for(10s);
  EXPECT_EQ(count_entries(EntryType::kDropRange), 0);
  EXPECT_EQ(cluster->get_newest_map().retention, 1h);
  expect_convergence();
}

// Gives up A, which has the only record of a change of the retention.
class GivenUpRetention : public Retention {
 protected:
  void set_retention(NodeId node, Duration retention) {
    ASSERT_TRUE(cluster->run_call(cluster->update_map(node, [retention](ClusterMap& map) {
      map.retention = retention;
      map.retention_version = get_next_retention_version(map);
      map.is_expiry_suspended = false;
    })));
    const RetentionSetting setting = cluster->find_process(node)->directory->get_map()->get_retention_setting();
    wait_until([&] { return get_status(node).confirmed_retention == setting; });
  }

  // `lost_piece_count` pieces are given up too.
  void give_up_retention(Duration retention, size_t lost_piece_count = 0) {
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
    cluster->disable_checks();
    cluster->kill_node(kNodeC);
    // It has a higher version than a first change on the other nodes.
    for (int count = 0; count < 3; ++count) set_retention(kNodeA, retention);
    insert_pieces(kNodeA, lost_piece_count);
    cluster->cut_power(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(5s);
    ASSERT_EQ(get_retention(), 20s);
  }

  Duration get_retention() const { return *cluster->find_process(kNodeC)->directory->get_map()->retention; }

  void return_machine() {
    cluster->start_node(kNodeA);
    cluster->run_for(10s);
  }
};

TEST_F(GivenUpRetention, LongerOneReturnsWithItsMachine) {
  give_up_retention(1h);
  return_machine();
  EXPECT_EQ(get_retention(), 1h);
  EXPECT_EQ(get_status(kNodeC).confirmed_retention.duration, 1h);
}

TEST_F(GivenUpRetention, LongerOneOutlastsARestartAfterTheRebuild) {
  give_up_retention(1h);
  cluster->get_store().set_interceptor([](NodeId node, const Transaction& transaction) {
    return TransactionDelays{node == kNodeA && std::ranges::count(transaction.puts, "map", &KeyValue::key) > 0 ? 1h
                                                                                                               : 0h};
  });
  return_machine();
  ASSERT_EQ(get_status(kNodeA).epoch, get_status(kNodeC).epoch);
  ASSERT_EQ(get_retention(), 20s);
  cluster->kill_node(kNodeA);
  cluster->get_store().set_interceptor({});
  return_machine();
  EXPECT_EQ(get_retention(), 1h);
}

TEST_F(GivenUpRetention, LongerOneKeepsTheLinesOfItsMachine) {
  give_up_retention(1h, 3);
  cluster->run_for(1min);
  return_machine();
  EXPECT_EQ(read_pieces(kNodeC)->size(), 4);
}

TEST_F(GivenUpRetention, LinesOfItsMachineExpireUnderALaterCommand) {
  give_up_retention(1h, 3);
  set_retention(kNodeC, 30s);
  cluster->run_for(1min);
  return_machine();
  EXPECT_TRUE(read_pieces(kNodeC)->empty());
}

TEST_F(GivenUpRetention, NoLineExpiresWhileTheMachineIsAway) {
  give_up_retention(1h);
  cluster->run_for(1min);
  EXPECT_EQ(get_status(kNodeC).target_part_count, 1);
  set_retention(kNodeC, 20s);
  wait_until([&] { return get_status(kNodeC).target_part_count == 0; });
}

TEST_F(GivenUpRetention, ShorterOneDoesNotReturn) {
  give_up_retention(15s);
  return_machine();
  EXPECT_EQ(get_retention(), 20s);
}

TEST_F(GivenUpRetention, LaterCommandOutranksIt) {
  give_up_retention(1h);
  set_retention(kNodeC, 1min);
  return_machine();
  EXPECT_EQ(get_retention(), 1min);
}

TEST_F(Retention, NodeThatMissedAnExtensionDropsNothing) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->kill_node(kNodeA);
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) { map.retention = 1h; })));
  cluster->run_for(1min);
  cluster->intercept_transactions([](NodeId node, const Transaction& transaction) {
    const bool reads_map = std::ranges::any_of(transaction.reads, [](const auto& read) { return read.begin == "map"; });
    return node == kNodeA && reads_map ? TransactionDelays{.request = 4s} : TransactionDelays{};
  });
  cluster->start_node(kNodeA);
  cluster->run_for(20s);
  EXPECT_EQ(count_entries(EntryType::kDropRange), 0);
}

}  // namespace
}  // namespace wintrail
