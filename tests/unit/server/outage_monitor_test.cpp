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
    const ClusterMap map{.cluster_id = ClusterId(1), .nodes = std::vector<NodeRecord>(kNodeCount)};
    runtime.run_task(initialize_cluster(store, map)).throw_if_error();
    disk.create_directories("/data");
    directory.start_polling();
    runtime.run_for(100ms);
    monitor.emplace(runtime, *endpoint, directory);
  }

  void lose_peers() {
    for (NodeId node(1); node.value < kNodeCount / 2; node = node + 1) {
      ASSERT_FALSE(runtime.run_task(endpoint->send_request(node, MessageType::kSyncLog, {}, {})));
    }
  }

  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store{runtime};
  SimulatedNetwork network{runtime};
  ClusterDirectory directory{runtime, disk, store, ClusterId(1), "/data"};
  std::unique_ptr<Network> endpoint = network.attach_node(NodeId(0), runtime);
  std::optional<OutageMonitor> monitor;
};

TEST_F(Outage, NeedsTheLossOfBothTheStoreAndManyPeers) {
  store.set_quorum(false);
  runtime.run_for(5s);
  EXPECT_TRUE(monitor->check_connections());
  lose_peers();
  runtime.run_for(5s);
  EXPECT_FALSE(monitor->check_connections());
  store.set_quorum(true);
  ASSERT_TRUE(runtime.run_task(directory.get_change_signal().wait_for_notification(runtime.get_time() + 5s)));
  EXPECT_FALSE(monitor->check_connections());
  runtime.run_for(3s);
  EXPECT_TRUE(monitor->check_connections());
}

}  // namespace
}  // namespace wintrail
