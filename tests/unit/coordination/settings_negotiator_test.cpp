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

class SettingsNegotiatorTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(clock.run_task(initialize_cluster(store, initial_map))); }

  // It has no handler for NodeSettingsRequest.
  NegotiatingNode& start_old_node(uint32_t index) {
    nodes[index].reset();
    nodes[index] = std::make_unique<NegotiatingNode>(NodeId(index), clock, network, store, initial_map);
    return *nodes[index];
  }
  void start_new_node(uint32_t index, Duration retention = 24h) {
    NegotiatingNode& node = start_old_node(index);
    node.negotiator.emplace(NodeId(index), clock, *node.network, node.directory, retention,
                            [this, index] { marked_nodes.insert(index); });
    clock.run_for(5s);
  }
  const ClusterMap& get_map(uint32_t index = 0) const { return *nodes[index]->directory.get_map(); }

  const ClusterMap initial_map = make_placed_map(kNodeCount, kNodeCount, 4);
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
  EXPECT_TRUE(marked_nodes.empty());
  start_new_node(3, 1h);
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    EXPECT_EQ(get_map(index).format_version, 2);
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
  EXPECT_EQ(get_map().format_version, 2);
}

// Nothing expires while the map has no retention. Two promises conflict; see
// journal/bug-absent-node-suspends-expiry.md.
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

TEST_F(SettingsNegotiatorTest, NodeThatMissedTheRaiseNeverConfirmsTheOldVersion) {
  for (uint32_t index = 0; index < kNodeCount; ++index) start_new_node(index);
  start_new_node(2);
  ASSERT_EQ(get_map(2).format_version, 1);
  store.set_quorum(false);
  EXPECT_FALSE(clock.run_task(nodes[2]->directory.confirm_format_version()));
  EXPECT_EQ(*clock.run_task(nodes[1]->directory.confirm_format_version()), 2);
  store.set_quorum(true);
  EXPECT_EQ(*clock.run_task(nodes[2]->directory.confirm_format_version()), 2);
}

TEST_F(SettingsNegotiatorTest, NodeThatRestartsBetweenItsConsentAndTheRaiseNeverConfirmsTheOldVersion) {
  // Node 3 is absent, so only this test raises the version.
  for (uint32_t index = 0; index < 3; ++index) start_new_node(index);
  ASSERT_TRUE(clock.run_task(call_node(*nodes[0]->network, NodeId(2), NodeSettingsRequest{.prepares_raise = true})));
  ASSERT_TRUE(marked_nodes.contains(2));
  start_new_node(2);
  ASSERT_EQ(*clock.run_task(nodes[2]->directory.confirm_format_version()), 1);
  ASSERT_TRUE(clock.run_task(nodes[0]->directory.update_map([](ClusterMap& map) { map.format_version = 2; })));
  const uint32_t confirmed_version = *clock.run_task(nodes[2]->directory.confirm_format_version());
  EXPECT_KNOWN_BUG(EXPECT_EQ(confirmed_version, 2), "confirmed_version");
}

TEST_F(SettingsNegotiatorTest, LaterMapOfTheOldFormatIsIgnored) {
  for (uint32_t index = 0; index < kNodeCount; ++index) start_new_node(index);
  ClusterMap rolled_back_map = initial_map;
  rolled_back_map.version = 100;
  nodes[0]->directory.adopt_map(rolled_back_map);
  EXPECT_EQ(get_map().format_version, 2);
}

}  // namespace
}  // namespace wintrail
