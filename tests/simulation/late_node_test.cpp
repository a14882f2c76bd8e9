// A node that restore-log first hears from after it has merged the cluster maps.
#include <gmock/gmock.h>

#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

// Only C has the map with shard 1: A missed it, B has lost its disk, and the store was rolled back.
class LateNode : public Scenario {
 protected:
  void SetUp() override {
    options.max_shard_count = 2;
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 1);
    cluster->run_for(5s);
    const StoreImage old_store = cluster->get_store().get_image();
    cluster->kill_node(kNodeA);
    ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeB, 2, 1)));
    cluster->run_for(5s);
    insert_piece(kNodeC, cluster->make_piece(ShardId(1)));
    cluster->run_for(5s);
    cluster->kill_node(kNodeC);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store(old_store);
    for (const NodeId node : {kNodeA, kNodeB}) cluster->start_node(node);
    cluster->run_for(15s);
  }

  Task<> start_node_after(NodeId node, Duration delay) {
    co_await sleep_for(cluster->get_clock(), delay);
    cluster->start_node(node);
  }

  // A has never had a log of shard 1, and cannot be told from a replica that has lost one, so that shard needs consent.
  void expect_restore_of_both_shards() {
    const Status status = cluster->run_call(cluster->restore_logs(kNodeA));
    ASSERT_FALSE(status);
    EXPECT_THAT(status.get_error().message, testing::HasSubstr("2 of 3 replicas have an empty or damaged local log"));
    EXPECT_EQ(cluster->get_newest_map().shards.size(), 2);
    EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true})));
    expect_convergence();
  }
};

TEST_F(LateNode, RestoreMergesItsMap) {
  TaskScope starts;
  starts.spawn_task(start_node_after(kNodeC, 1500ms));
  expect_restore_of_both_shards();
}

TEST_F(LateNode, RestoreIsRefusedUntilItHasSentItsMap) {
  drop_requests(MessageType::kClusterMap, kNodeC);
  cluster->start_node(kNodeC);
  cluster->run_for(5s);
  const Status status = cluster->run_call(cluster->restore_logs(kNodeA));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("node-2 has sent its log but not its cluster map"));
  heal_faults();
  expect_restore_of_both_shards();
}

// The first parameter selects --allow-data-loss instead of --give-up, and the second is the time of C's start.
class NodeDuringGiveUp : public LateNode, public testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(NodeDuringGiveUp, HidesNoLineOfTheOtherReplicas) {
  const auto [allows_data_loss, delay_ms] = GetParam();
  // So that C can start between the survey and the record of the give-up.
  delay_appends(kNodeA, {.request = 400ms});
  TaskScope starts;
  starts.spawn_task(start_node_after(kNodeC, delay_ms * 1ms));
  RestoreConsent consent{.allows_data_loss = allows_data_loss};
  if (!allows_data_loss) consent.given_up_nodes = {kNodeC};
  (void)cluster->run_call(cluster->restore_logs(kNodeA, consent));
  cluster->run_for(30s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true})));
  cluster->run_for(30s);
  const std::set<PieceId>& expected = acknowledged_pieces.at(ShardId(0));
  for (const NodeId node : {kNodeA, kNodeB, kNodeC})
    EXPECT_THAT(*read_pieces(node), testing::ElementsAreArray(expected));
}

INSTANTIATE_TEST_SUITE_P(, NodeDuringGiveUp, testing::Combine(testing::Bool(), testing::Range(0, 12000, 250)));

}  // namespace
}  // namespace wintrail
