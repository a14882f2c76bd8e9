#include "coordination/settings_negotiator.h"

#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "support/memory_file_system.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"
#include "unit/coordination/test_maps.h"

namespace wintrail {
namespace {

constexpr uint32_t kNodeCount = 4;

struct NegotiatingNode {
  NegotiatingNode(NodeId node, SimulatedRuntime& clock, SimulatedNetwork& simulated_network,
                  SimulatedStore& simulated_store, const ClusterMap& map)
      : network(simulated_network.attach_node(node, clock)),
        store(simulated_store.connect_node(node, clock)),
        directory(clock, file_system, *store, map.cluster_id, "/data") {
    directory.adopt_map(map);
  }

  MemoryFileSystem file_system;
  std::unique_ptr<Network> network;
  std::unique_ptr<KeyValueStore> store;
  ClusterDirectory directory;
  std::optional<SettingsNegotiator> negotiator;
};

Task<Result<NodeSettings>> report_previous_settings() { co_return NodeSettings{kPreviousClusterFormatVersion, 24h}; }

class SettingsNegotiatorTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(clock.run_task(initialize_cluster(store, initial_map))); }

  // It has no handler for NodeSettingsRequest.
  NegotiatingNode& start_old_node(uint32_t index) {
    nodes[index].reset();
    nodes[index] = std::make_unique<NegotiatingNode>(NodeId(index), clock, network, store, initial_map);
    return *nodes[index];
  }
  void start_previous_node(uint32_t index) {
    serve_requests<NodeSettingsRequest>(*start_old_node(index).network,
                                        [](NodeId, auto) { return report_previous_settings(); });
  }
  void start_new_node(uint32_t index, Duration retention = 24h) {
    NegotiatingNode& node = start_old_node(index);
    node.negotiator.emplace(NodeId(index), clock, *node.network, node.directory, retention,
                            [this, index] { marked_nodes.insert(index); });
    clock.run_for(5s);
  }
  const ClusterMap& get_map(uint32_t index = 0) const { return *nodes[index]->directory.get_map(); }

  ClusterMap initial_map = make_placed_map(kNodeCount, kNodeCount, 4);
  SimulatedRuntime clock;
  SimulatedNetwork network{clock};
  SimulatedStore store{clock};
  std::set<uint32_t> marked_nodes;
  std::vector<std::unique_ptr<NegotiatingNode>> nodes{kNodeCount};
};

TEST_F(SettingsNegotiatorTest, RaisesAfterTheLastUpgradeAndAdoptsTheLongestRetention) {
  start_old_node(3);
  start_new_node(0, 30s);
  start_new_node(1, 2160h);
  start_new_node(2, 24h);
  EXPECT_EQ(get_map(), initial_map);
  EXPECT_FALSE(check_format_version(get_map()));
  EXPECT_TRUE(marked_nodes.empty());
  start_new_node(3, 1h);
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    EXPECT_EQ(get_map(index).format_version, kClusterFormatVersion);
    EXPECT_EQ(get_map(index).retention, 2160h);
  }
  EXPECT_EQ(marked_nodes.size(), kNodeCount);
}

TEST_F(SettingsNegotiatorTest, DowngradedNodeHoldsTheRaiseBack) {
  for (uint32_t index = 0; index < 3; ++index) start_new_node(index);
  start_old_node(1);
  start_new_node(3);
  EXPECT_EQ(get_map().format_version, 1);
}

TEST_F(SettingsNegotiatorTest, UnreachableNodeHoldsTheRaiseBackUntilItIsRemoved) {
  for (uint32_t index = 0; index < 3; ++index) start_new_node(index);
  EXPECT_EQ(get_map().format_version, 1);
  ASSERT_TRUE(clock.run_task(
      nodes[0]->directory.update_map([](ClusterMap& map) { map.nodes[3].state = NodeState::kRemoved; })));
  clock.run_for(5s);
  EXPECT_EQ(get_map().format_version, kClusterFormatVersion);
}

// Nothing expires while the map has no retention. Two promises conflict; see
// journal/bugs/bug-absent-node-suspends-expiry.md.
TEST_F(SettingsNegotiatorTest, NewClusterHasARetentionWhileANodeIsAbsent) {
  start_new_node(0, 1h);
  // The bootstrap writes the current format version and no retention.
  ASSERT_TRUE(clock.run_task(
      nodes[0]->directory.update_map([](ClusterMap& map) { map.format_version = kClusterFormatVersion; })));
  for (uint32_t index = 1; index < 3; ++index) start_new_node(index, 1h);
  clock.run_for(70min);
  const bool has_retention = get_map().retention.has_value();
  start_new_node(3, 1h);
  ASSERT_EQ(get_map().retention, 1h);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(has_retention), "has_retention");
}

TEST_F(SettingsNegotiatorTest, RestartsWithAnotherRetentionChangeNothing) {
  for (uint32_t index = 0; index < kNodeCount; ++index) start_new_node(index, 24h);
  for (uint32_t index = kNodeCount; index > 0; --index) start_new_node(index - 1, 30s);
  EXPECT_EQ(get_map().retention, 24h);
}

TEST_F(SettingsNegotiatorTest, NodeOfThePreviousReleaseHoldsItsVersionAndEveryNodeCanBeDowngraded) {
  start_previous_node(3);
  ASSERT_TRUE(clock.run_task(nodes[3]->directory.update_map([](ClusterMap& map) {
    map.format_version = kPreviousClusterFormatVersion;
    map.retention = 1h;
  })));
  initial_map = get_map(3);
  for (uint32_t index = 0; index < 3; ++index) start_new_node(index);
  clock.run_for(1h);
  EXPECT_EQ(get_map(), initial_map);
  EXPECT_TRUE(check_format_version(get_map()));
  EXPECT_TRUE(marked_nodes.empty());
  start_new_node(3);
  EXPECT_EQ(get_map().format_version, kClusterFormatVersion);
  EXPECT_EQ(get_map().retention, 1h);
  EXPECT_EQ(marked_nodes.size(), kNodeCount);
}

TEST_F(SettingsNegotiatorTest, RaiseByThePreviousReleaseMarksNoDirectory) {
  start_old_node(0);
  start_new_node(1);
  ASSERT_TRUE(clock.run_task(call_node(*nodes[0]->network, NodeId(1), NodeSettingsRequest{.prepares_raise = true})));
  EXPECT_TRUE(marked_nodes.empty());
}

TEST_F(SettingsNegotiatorTest, LaterMapOfTheOldFormatIsIgnored) {
  for (uint32_t index = 0; index < kNodeCount; ++index) start_new_node(index);
  ClusterMap rolled_back_map = initial_map;
  rolled_back_map.version = 100;
  nodes[0]->directory.adopt_map(rolled_back_map);
  EXPECT_EQ(get_map().format_version, kClusterFormatVersion);
}

}  // namespace
}  // namespace wintrail
