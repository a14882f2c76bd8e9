// A give-up that may lose entries, also if it is refused for one shard or is interrupted.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "replica/log/log_messages.h"
#include "simulation/routed_client.h"
#include "simulation/saved_state.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class IncompleteGiveUp : public Scenario {
 protected:
  void SetUp() override {
    options.shard_count = 2;
    options.max_shard_count = 3;
    start_cluster();
    cluster->disable_checks();
  }

  void insert_piece_and_lose_disks() {
    insert_piece(kNodeA, cluster->make_piece(ShardId(1)));
    cluster->run_for(5s);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    heal_faults();
    cluster->kill_node(kNodeA);
    cluster->run_for(15s);
  }

  void give_up_without_last_step() {
    cluster->intercept_transactions([&](NodeId /*node*/, const Transaction& transaction) {
      const bool is_last_step =
          cluster->get_store_head({}) && std::ranges::count(transaction.puts, "map", &KeyValue::key) > 0;
      return is_last_step ? TransactionDelays{1h} : TransactionDelays{};
    });
    ASSERT_FALSE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->intercept_transactions({});
    cluster->run_for(10s);
  }
};

TEST_F(IncompleteGiveUp, NoShardTakesInsertsWhileAnotherWaitsForTheMachine) {
  for (const MessageType type : {MessageType::kStagePart, MessageType::kFetchPart}) drop_requests(type, kNodeC);
  insert_piece_and_lose_disks();
  ASSERT_FALSE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
  cluster->run_for(10s);
  EXPECT_FALSE(try_insert(kNodeC, cluster->make_piece()));
  cluster->start_node(kNodeA);
  cluster->run_for(5s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  expect_convergence();
}

// The given-up node may hold another change of the next version, and only restore_count tells the two apart.
TEST_F(IncompleteGiveUp, MapHasRecordedItBeforeTheRoutingCanChange) {
  insert_piece_and_lose_disks();
  give_up_without_last_step();
  ASSERT_TRUE(get_status(kNodeC).accepts_inserts);
  EXPECT_EQ(cluster->get_newest_map().lineage.kept_ids.size(), 1);
  EXPECT_GT(cluster->get_newest_map().restore_count, 0);
  EXPECT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeC, 3, 2)));
}

TEST_F(IncompleteGiveUp, NoShardIsRewrittenUntilEveryRunningNodeHasSavedTheRecord) {
  insert_piece_and_lose_disks();
  cluster->get_disk(kNodeB).set_fault_hook([](FileOperation /*operation*/, const std::string& path) {
    return path.find("cluster_map") != std::string::npos ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  const Status status = cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}}));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("node-1 cannot save the cluster map"));
  EXPECT_FALSE(cluster->get_store_head({}));
  cluster->get_disk(kNodeB).set_fault_hook({});
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
}

class GiveUpOfAddedShard : public Scenario {
 protected:
  void SetUp() override {
    options.max_shard_count = 2;
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 1);
    cluster->run_for(2s);
  }

  void expect_start_after_give_up() {
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->intercept_transactions({});
    cluster->run_for(30s);
    for (const NodeId node : {kNodeB, kNodeC}) EXPECT_TRUE(get_status(node, ShardId(1)).accepts_inserts);
  }
};

TEST_F(GiveUpOfAddedShard, StartsAnUnroutedShardWithoutAnyLog) {
  for (const NodeId node : {kNodeB, kNodeC}) cluster->kill_node(node);
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) { append_shards(map, 2, {}); })));
  cluster->roll_back_store({});
  for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
  cluster->run_for(15s);
  cluster->kill_node(kNodeA);
  expect_start_after_give_up();
}

TEST_F(GiveUpOfAddedShard, StartsAReplicaThatItsNodeIsAboutToOpen) {
  const StoreImage old_store = cluster->get_store().get_image();
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, 1)));
  cluster->run_for(3s);
  for (const NodeId node : cluster->get_nodes()) cluster->cut_power(node);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store(old_store);
  for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
  int failed_save_count = 0;
  cluster->get_disk(kNodeB).set_fault_hook([&](FileOperation, const std::string& path) -> std::optional<ErrorCode> {
    if (path.find("cluster_map.") == std::string::npos) return std::nullopt;
    ++failed_save_count;
    return ErrorCode::kDiskFailure;
  });
  // As just after the store's return, the evidence of the restore names the lost incarnation.
  cluster->intercept_transactions([](NodeId /*node*/, const Transaction& transaction) {
    return std::ranges::count(transaction.puts, kHeartbeatKey, &KeyValue::key) > 0 ? TransactionDelays{1h}
                                                                                   : TransactionDelays{};
  });
  cluster->run_for(10s);
  // B opens its replica with its next attempt to save the map, a second after the command begins.
  failed_save_count = 0;
  wait_until([&] { return failed_save_count > 0; });
  cluster->get_disk(kNodeB).set_fault_hook({});
  cluster->run_for(4s);
  expect_start_after_give_up();
}

// The previous release recorded a give-up in the map last. A shard would get the identity of one that only the given-up
// node knows.
TEST_F(IncompleteGiveUp, UnrecordedOneOfThePreviousReleaseStopsGrowthUntilRestoreLog) {
  for (const NodeId node : cluster->get_nodes()) {
    cluster->kill_node(node);
    update_saved_state(*cluster, node, {},
                       [](ShardState& state) { state.epoch_starts.push_back({.is_give_up = true}); });
    cluster->start_node(node);
  }
  expect_convergence();
  const Status status = cluster->run_call(add_shards_on_node(*cluster, kNodeC, 3));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("restore-log"));
  EXPECT_FALSE(cluster->run_call(add_shards_on_node(*cluster, kNodeC, 2, 2)));
  EXPECT_EQ(cluster->get_newest_map().shards.size(), 2);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  EXPECT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeC, 3)));
}

using GiveUp = IncompleteGiveUp;

// A backup waits for that record.
TEST_F(GiveUp, ShardZeroRecordsAChangeThatOnlyTheMapHasKept) {
  const std::string log_path = get_shard_directory({}) + "/log";
  const std::string old_log = read_whole_file(cluster->get_disk(kNodeC), log_path);
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, 2)));
  cluster->run_for(5s);
  cluster->kill_node(kNodeC);
  replace_file(cluster->get_disk(kNodeC), get_shard_directory({}), "log", old_log);
  cluster->kill_node(kNodeA);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
  cluster->run_for(15s);
  ASSERT_EQ(get_status(kNodeC).routing.change_version, RoutingVersion(0));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
  cluster->run_for(10s);
  ASSERT_EQ(cluster->get_newest_map().get_routing_version(), RoutingVersion(1));
  EXPECT_EQ(get_status(kNodeC).routing.change_version, RoutingVersion(1));
}

}  // namespace
}  // namespace wintrail
