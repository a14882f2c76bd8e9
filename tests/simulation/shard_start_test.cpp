// Shards that must start again: after a first start that faults interrupted, and after a restore from a retired node.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "replica/log/log_messages.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

constexpr ShardId kAddedShard{1};

class ShardStart : public Scenario {
 protected:
  ShardStart() {
    options.max_shard_count = 2;
    options.replica.log_retention_entries = 8;
  }

  void fail_writes(NodeId node, const std::string& path_prefix) {
    cluster->get_disk(node).set_fault_hook([path_prefix](FileOperation operation, const std::string& path) {
      return operation != FileOperation::kRead && path.starts_with(path_prefix) ? std::optional(ErrorCode::kDiskFull)
                                                                                : std::nullopt;
    });
  }

  // Leaves A with the only log of kAddedShard, since a node opens an added shard only after it has saved the map.
  void add_unstarted_shard() {
    start_cluster();
    for (const NodeId node : {kNodeB, kNodeC}) fail_writes(node, fmt::format("{}/cluster_map", kDataDirectory));
    ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) { append_shards(map, 2, {}); })));
    cluster->run_for(3s);
  }

  void restore_unstarted_shard() {
    add_unstarted_shard();
    cluster->kill_node(kNodeC);
    // B answers, but cannot save the record of the give-up.
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {{kNodeB, kNodeC}})));
    ASSERT_EQ(cluster->get_store_head(kAddedShard)->epoch, Epoch(2));
  }

  // It ends the store's incarnation, and with it the evidence.
  void cut_all_power() {
    for (const NodeId node : cluster->get_nodes()) {
      cluster->cut_power(node);
      cluster->get_disk(node).set_fault_hook({});
    }
    cluster->get_store().set_quorum(false);
    cluster->run_for(10s);
    heal_faults();
  }
};

TEST_F(ShardStart, NodeThatReadsTheMapDuringTheBootstrapAsksForNoRestore) {
  cluster.emplace(options);
  StoreImage image = cluster->get_store().get_image();
  std::erase_if(image, [](const auto& pair) { return pair.first.ends_with("/000000"); });
  cluster->get_store().restore_image(image, 0s);
  cluster->run_for(5s);
  EXPECT_FALSE(get_status(kNodeA).needs_restore);
  // The bootstrap was interrupted.
  cluster->run_for(15s);
  EXPECT_TRUE(get_status(kNodeA).needs_restore);
  ASSERT_TRUE(cluster->run_call(initialize_cluster(cluster->get_store(), cluster->get_initial_map())));
  expect_convergence();
}

TEST_F(ShardStart, RestoreLeavesAShardWhoseNodesHaveNotOpenedIt) {
  add_unstarted_shard();
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
  EXPECT_EQ(cluster->get_store_head(kAddedShard)->epoch, Epoch(1));
  cut_all_power();
  expect_convergence();
}

TEST_F(ShardStart, RestoreBeforeTheFirstStartNeedsNoSecondOneAfterAPowerCut) {
  restore_unstarted_shard();
  cut_all_power();
  expect_convergence();
}

TEST_F(ShardStart, RestoreBeforeTheFirstStartSurvivesTheLossOfItsSource) {
  restore_unstarted_shard();
  cluster->replace_disk(kNodeA);
  cut_all_power();
  expect_convergence();
}

TEST_F(ShardStart, ReplicaThatCannotSaveItsFirstLogDoesNotVote) {
  start_cluster();
  fail_writes(kNodeB, get_shard_directory(kAddedShard) + "/log");
  fail_writes(kNodeC, fmt::format("{}/cluster_map", kDataDirectory));
  (void)cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2));
  cluster->run_for(5s);
  cut_all_power();
  expect_convergence();
}

TEST_F(ShardStart, GrowthWithoutCoordinatorsAddsNoShardThatCannotStart) {
  options.has_coordinators = false;
  options.node_count = 3;
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->kill_node(kNodeC);
  cluster->run_for(5s);
  const Status status = cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("which is unreachable, so none was added"));
  EXPECT_EQ(cluster->get_newest_map().shards.size(), 1);
  heal_faults();
  cluster->run_for(5s);
  EXPECT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2)));
}

TEST_F(ShardStart, ReplicaRestartsBesideADeadOneJustAfterAColdStart) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  cut_all_power();
  // The replicas become current with each other's evidence, before they record the store's.
  cluster->intercept_transactions([](NodeId /*node*/, const Transaction& transaction) {
    const bool reads_evidence = !transaction.reads.empty() && transaction.reads[0].begin.starts_with("evidence/");
    return TransactionDelays{.request = reads_evidence ? 10s : 0s};
  });
  cluster->run_for(10s);
  insert_pieces(kNodeA, 1);
  cluster->kill_node(kNodeB);
  cluster->kill_node(kNodeC);
  cluster->run_for(15s);
  cluster->intercept_transactions({});
  cluster->start_node(kNodeB);
  cluster->run_for(15s);
  const ReplicaSet awaited_nodes = get_status(kNodeB).awaited_nodes;
  heal_faults();
  expect_convergence();
  EXPECT_KNOWN_BUG(EXPECT_THAT(awaited_nodes, testing::IsEmpty()), "awaited_nodes");
}

Task<> start_late_coordinator(CheckedCluster& cluster, Duration delay) {
  co_await sleep_for(cluster.get_clock(), delay);
  StoreLease lease(cluster.get_clock(), cluster.get_store());
  co_await lease.maintain_heartbeat(/*starts_incarnation=*/true);
}

TEST_F(ShardStart, ShardIsAddedBesideADeadNodeWhileCoordinatorsStillStart) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 1);
  cluster->run_for(10s);
  // After a cold start, each coordinator begins an incarnation. B starts the new shard only after the last has.
  cluster->intercept_transactions([](NodeId node, const Transaction& transaction) {
    const bool reads_evidence = !transaction.reads.empty() && transaction.reads[0].begin == "evidence/000001";
    return TransactionDelays{.request = node == kNodeB && reads_evidence ? 700ms : 0ms};
  });
  TaskScope coordinators;
  coordinators.spawn_task(start_late_coordinator(*cluster, 0s));
  coordinators.spawn_task(start_late_coordinator(*cluster, 600ms));
  cluster->run_for(100ms);
  EXPECT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2)));
  heal_faults();
  expect_convergence();
}

TEST_F(ShardStart, StatusAdvisesARestoreIfNoLogIsLeft) {
  start_cluster();
  insert_pieces(kNodeA, 30);
  cluster->disable_checks();
  for (const NodeId node : cluster->get_nodes()) cluster->replace_disk(node);
  heal_faults();
  cluster->run_for(10s);
  EXPECT_THAT(get_status(kNodeA).problem, testing::HasSubstr("restore-log"));
}

// A cluster with nodes of format version 1 has no evidence in the store either.
TEST_F(ShardStart, ReplacementOfADeadNodeStartsWithoutTheStoresEvidence) {
  options.node_count = 4;
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->kill_node(kNodeC);
  cluster->intercept_transactions([](NodeId /*node*/, const Transaction& transaction) {
    const bool reads_evidence = !transaction.reads.empty() && transaction.reads[0].begin.starts_with("evidence/");
    return TransactionDelays{.request = reads_evidence ? 10s : 0s};
  });
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
  expect_convergence(kNodeC);
}

TEST_F(ShardStart, ReplicasRebuildFromARestoredLogOfARetiredNode) {
  options.node_count = 4;
  start_cluster();
  cluster->kill_node(kNodeB);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
  wait_until([&] { return cluster->get_newest_map().shards[0].retiring_replicas.empty(); });
  insert_pieces(kNodeA, 30);
  // C keeps its replica, and follows the log, until B is complete.
  cluster->run_for(10s);
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeD);
  cluster->roll_back_store({});
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeD);
  cluster->run_for(10s);
  const Status status = cluster->run_call(cluster->restore_logs(kNodeB, {{kNodeA}}));
  ASSERT_TRUE(status) << status.get_error().message;
  wait_until([&] { return get_status(kNodeD).state == ReplicaState::kActive; });
  heal_faults();
  expect_convergence();
}

TEST_F(ShardStart, IncomingReplicaThatAloneWasFencedAsksForRestoreLog) {
  options.node_count = 4;
  start_cluster();
  insert_pieces(kNodeA, 30);
  drop_requests(MessageType::kReadCheckpoint, kNodeD);
  cluster->get_store().cut_off_node(kNodeD);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
  cluster->find_process(kNodeD)->directory->adopt_map(cluster->get_newest_map());
  cluster->run_for(1s);
  ASSERT_TRUE(cluster->run_call(cluster->run_on_node<LogReport>(kNodeA, [](NodeProcess& process) {
    return call_node(*process.network, kNodeD, FenceLogRequest{ShardId(0), Epoch(2)});
  })));
  heal_faults();
  cluster->run_for(10s);
  EXPECT_NE(get_status(kNodeD).problem.find("restore-log"), std::string::npos) << get_status(kNodeD).problem;
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
  expect_convergence();
}

// A give-up fences every node that it asks. It may then fail, and no later restore-log asks a replaced node.
TEST_F(ShardStart, ReplacedNodeRetiresDespiteTheFenceOfAFailedRestore) {
  options.node_count = 4;
  start_cluster();
  isolate_node(kNodeB);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
  wait_until([&] { return cluster->get_newest_map().shards[0].retiring_replicas.empty(); });
  ASSERT_TRUE(cluster->run_call(cluster->run_on_node<LogReport>(kNodeA, [](NodeProcess& process) {
    return call_node(*process.network, kNodeC, FenceLogRequest{ShardId(0), Epoch(2)});
  })));
  insert_pieces(kNodeA, 30);
  heal_faults();
  expect_convergence();
}

}  // namespace
}  // namespace wintrail
