#include "server/outage_monitor.h"

#include <gtest/gtest.h>

#include "support/memory_file_system.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"

namespace wintrail {
namespace {

constexpr uint32_t kNodeCount = 40;

class Outage : public testing::Test {
 protected:
  Outage() {
    ClusterMap map{.cluster_id = ClusterId(1), .nodes = std::vector<NodeRecord>(kNodeCount)};
    for (NodeId node; node.value < kNodeCount; node = node + 1) {
      map.nodes[node.value].machine = std::to_string(node.value / 2);
      if (node.value > 0) peers.push_back(network.attach_node(node, runtime));
    }
    runtime.run_task(initialize_cluster(store, map)).throw_if_error();
    disk.create_directories("/data");
    directory.start_polling();
    runtime.run_for(100ms);
    monitor.emplace(NodeId(0), runtime, *endpoint, directory);
  }

  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store{runtime};
  SimulatedNetwork network{runtime};
  ClusterDirectory directory{runtime, disk, store, ClusterId(1), "/data"};
  std::unique_ptr<Network> endpoint = network.attach_node(NodeId(0), runtime);
  std::vector<std::unique_ptr<Network>> peers;
  std::optional<OutageMonitor> monitor;
};

TEST_F(Outage, NeedsTheLossOfBothTheStoreAndAllOtherMachines) {
  store.set_quorum(false);
  runtime.run_for(5s);
  EXPECT_TRUE(monitor->check_connections());
  peers.resize(kNodeCount / 3);
  runtime.run_for(5s);
  EXPECT_TRUE(monitor->check_connections());
  peers.resize(1);
  runtime.run_for(5s);
  EXPECT_FALSE(monitor->check_connections());
  store.set_quorum(true);
  ASSERT_TRUE(runtime.run_task(directory.get_change_signal().wait_for_notification(runtime.get_time() + 5s)));
  EXPECT_TRUE(monitor->check_connections());
}

}  // namespace
}  // namespace wintrail
