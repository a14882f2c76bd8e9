// Give-ups while the cluster has format version 2, and those that release 0.3.0 has left on disk.
#include <gmock/gmock.h>

#include "coordination/settings_negotiator.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

Task<Result<NodeSettings>> report_settings(uint32_t max_format_version, NodeId /*sender*/,
                                           NodeSettingsRequest /*request*/) {
  co_return NodeSettings{max_format_version};
}

class GiveUpDuringUpgrade : public Scenario {
 protected:
  void SetUp() override {
    options.node_count = 4;
    options.format_version = 2;
    start_cluster();
    insert_pieces(kNodeA, 2);
    expect_convergence();
  }

  // Each of `nodes` reads format versions up to its value. The others stay down.
  void restart_with_empty_store(const std::map<NodeId, uint32_t>& nodes) {
    for (const NodeId node : cluster->get_nodes()) cluster->kill_node(node);
    cluster->roll_back_store({});
    for (const auto& [node, version] : nodes) cluster->start_node(node);
    cluster->run_for(15s);
    for (const auto& [node, version] : nodes)
      serve_requests<NodeSettingsRequest>(*cluster->find_process(node)->network,
                                          std::bind_front(report_settings, version));
  }

  std::string restore_logs(RestoreConsent consent) {
    const Status status = cluster->run_call(cluster->restore_logs(kNodeA, std::move(consent)));
    return status ? "" : status.get_error().message;
  }

  // As release 0.3.0 recorded it, on a stopped node.
  void add_timed_give_up(NodeId node, uint32_t unix_seconds, ClusterMap map) {
    cluster->kill_node(node);
    map.restore_count = unix_seconds;
    save_cluster_map(cluster->get_disk(node), kDataDirectory, map);
  }
};

TEST_F(GiveUpDuringUpgrade, RaisesTheFormatVersionWithoutTheGivenUpMachine) {
  restart_with_empty_store({{kNodeA, 5}, {kNodeB, 5}, {kNodeD, 5}});
  ASSERT_EQ(restore_logs({{kNodeC}}), "");
  EXPECT_TRUE(cluster->get_newest_map().has_newest_format());
  cluster->run_for(5s);
  insert_pieces(kNodeA, 1);
  heal_faults();
  expect_convergence();
}

TEST_F(Scenario, GiveUpBesideThePreviousReleaseKeepsItsFormatVersion) {
  options.node_count = 4;
  options.format_version = kPreviousClusterFormatVersion;
  start_cluster();
  insert_pieces(kNodeA, 2);
  expect_convergence();
  cluster->kill_node(kNodeC);
  cluster->roll_back_store({});
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {{kNodeC}})));
  EXPECT_NE(cluster->get_newest_map().lineage, Lineage());
  EXPECT_EQ(cluster->get_newest_map().format_version, kPreviousClusterFormatVersion);
}

TEST_F(GiveUpDuringUpgrade, IsRefusedWhileAnotherNodeMayRunAnEarlierRelease) {
  restart_with_empty_store({{kNodeA, 5}, {kNodeB, 2}, {kNodeD, 5}});
  EXPECT_THAT(restore_logs({{kNodeC}}), HasSubstr("node-1 runs an earlier release"));
  restart_with_empty_store({{kNodeA, 5}, {kNodeB, 5}});
  EXPECT_THAT(restore_logs({{kNodeC}}), HasSubstr("--give-up machine-3"));
  EXPECT_EQ(cluster->get_newest_map().format_version, 2);
  EXPECT_EQ(restore_logs({{kNodeC, kNodeD}}), "");
}

TEST_F(GiveUpDuringUpgrade, RestoreWithEveryNodeKeepsTheFormatVersionAndAnEarlierGiveUp) {
  const ClusterMap map = cluster->get_newest_map();
  for (const NodeId node : {kNodeA, kNodeB}) add_timed_give_up(node, 1'790'000'000, map);
  restart_with_empty_store({{kNodeA, 5}, {kNodeB, 2}, {kNodeC, 2}, {kNodeD, 5}});
  ASSERT_EQ(restore_logs({}), "");
  expect_convergence();
  EXPECT_EQ(cluster->get_newest_map().format_version, 2);
  EXPECT_EQ(cluster->get_newest_map().lineage, Lineage());
}

TEST_F(GiveUpDuringUpgrade, OperatorChoosesBetweenMapsOfTwoEarlierGiveUps) {
  ClusterMap map = cluster->get_newest_map();
  add_timed_give_up(kNodeC, 1'790'003'600, map);
  map.are_merges_paused = true;
  for (const NodeId node : {kNodeA, kNodeB, kNodeD}) add_timed_give_up(node, 1'790'000'000, map);
  restart_with_empty_store({{kNodeA, 5}, {kNodeB, 5}, {kNodeC, 5}, {kNodeD, 5}});
  EXPECT_THAT(restore_logs({}), HasSubstr(fmt::format("lineage {:016x} is on node-2", 1'790'003'600)));
  ASSERT_EQ(restore_logs({.kept_lineages = {GiveUpId(1'790'000'000)}}), "");
  expect_convergence();
  EXPECT_TRUE(cluster->get_newest_map().are_merges_paused);
}

}  // namespace
}  // namespace wintrail
