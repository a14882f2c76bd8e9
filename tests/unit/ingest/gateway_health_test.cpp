#include "ingest/gateway_health.h"

#include <gtest/gtest.h>

#include "busy_runtime.h"
#include "support/memory_file_system.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"

namespace wintrail {
namespace {

constexpr uint32_t kNodeCount = 40;
// The last nodes. With the local one there are twelve gateways.
constexpr uint32_t kPeerGatewayCount = 11;

class GatewayHealthTest : public testing::Test {
 protected:
  explicit GatewayHealthTest(uint32_t node_count = kNodeCount) {
    ClusterMap map{.cluster_id = ClusterId(1), .nodes = std::vector<NodeRecord>(node_count), .format_version = 2};
    for (NodeId node; node.value < node_count; node = node + 1) {
      map.nodes[node.value].machine = std::to_string(node.value / 2);
      if (node.value > 0) peers.push_back(network.attach_node(node, runtime));
      if (node.value < kNodeCount - kPeerGatewayCount) continue;
      map.nodes[node.value].is_gateway_only = true;
      const auto serve = [](GatewayHealthReply reply) -> Task<Result<GatewayHealthReply>> { co_return reply; };
      serve_requests<GatewayHealthRequest>(*peers.back(), [this, node, serve](NodeId, GatewayHealthRequest) {
        ++request_count;
        return serve(replies[kNodeCount - 1 - node.value]);
      });
    }
    runtime.run_task(initialize_cluster(store, map)).throw_if_error();
    disk.create_directories("/data");
    directory.start_polling();
    runtime.run_for(100ms);
    health.emplace(NodeEnvironment{NodeId(0), runtime, disk, *endpoint, store, directory, flow_control});
    serve_clients(2s, 0s);
  }

  void serve_clients(Duration duration, Duration busy_time) {
    runtime.busy_time = busy_time;
    health->record_insert(/*is_saturated=*/false);
    runtime.run_for(duration);
  }

  BusyRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store{runtime};
  SimulatedNetwork network{runtime};
  ClusterDirectory directory{runtime, disk, store, ClusterId(1), "/data"};
  std::unique_ptr<Network> endpoint = network.attach_node(NodeId(0), runtime);
  FlowControl flow_control{NodeId(0), runtime, *endpoint, [this] { return directory.get_map(); }};
  std::vector<GatewayHealthReply> replies{kPeerGatewayCount, {.mean_delay = 5ms}};
  std::vector<std::unique_ptr<Network>> peers;
  size_t request_count = 0;
  std::optional<GatewayHealth> health;
};

TEST_F(GatewayHealthTest, SlowGatewayIsDemotedWithinTwoSecondsAndReturns) {
  const TimePoint start_time = runtime.get_time();
  serve_clients(1500ms, 800ms);
  EXPECT_GT(health->get_demotion_start_time(), start_time);
  EXPECT_FALSE(health->check_health());
  serve_clients(HealthScore::kMinDemotionTime, 0s);
  EXPECT_EQ(health->get_demotion_start_time(), std::nullopt);
  EXPECT_TRUE(health->check_health());
}

TEST_F(GatewayHealthTest, ShortBacklogDemotesNothing) {
  serve_clients(400ms, 1600ms);
  serve_clients(2s, 0s);
  EXPECT_TRUE(health->check_health());
}

TEST_F(GatewayHealthTest, StaysWhileTheOthersAreNotMuchFaster) {
  std::ranges::fill(replies, GatewayHealthReply{.mean_delay = 280ms});
  serve_clients(5s, 800ms);
  EXPECT_TRUE(health->check_health());
}

TEST_F(GatewayHealthTest, RarelyAsksTheOthersWhileAllAreSlow) {
  std::ranges::fill(replies, GatewayHealthReply{.mean_delay = 800ms});
  serve_clients(9s, 800ms);
  EXPECT_LE(request_count, 2 * kPeerGatewayCount);
}

TEST_F(GatewayHealthTest, StaysWhileItsDelayCostsLessThanAMove) {
  serve_clients(10s, 200ms);
  EXPECT_TRUE(health->check_health());
}

TEST_F(GatewayHealthTest, StaysUnlessClientsUseTwoOtherGateways) {
  std::fill(replies.begin() + 1, replies.end(), GatewayHealthReply{});
  serve_clients(5s, 800ms);
  EXPECT_TRUE(health->check_health());
  replies[1] = replies[0];
  serve_clients(1s, 800ms);
  EXPECT_FALSE(health->check_health());
}

TEST_F(GatewayHealthTest, AtMostAFifthOfTheGatewaysAreDemoted) {
  replies[0] = replies[1] = {.is_overloaded = true};
  serve_clients(5s, 800ms);
  EXPECT_TRUE(health->check_health());
  replies[1] = replies[2];
  serve_clients(1s, 800ms);
  EXPECT_FALSE(health->check_health());
}

TEST_F(GatewayHealthTest, PromptGatewayReportsThatItsInsertsHaveRecentlyWaited) {
  const auto fetch_reply = [this] {
    return *runtime.run_task(call_node(*peers[0], NodeId(0), GatewayHealthRequest{}));
  };
  EXPECT_FALSE(fetch_reply().is_overloaded);
  health->record_insert(/*is_saturated=*/true);
  serve_clients(2s, 0s);
  EXPECT_TRUE(fetch_reply().is_overloaded);
  EXPECT_TRUE(health->check_health());
  serve_clients(4s, 0s);
  EXPECT_FALSE(fetch_reply().is_overloaded);
}

TEST_F(GatewayHealthTest, IsolationNeedsTheLossOfBothTheStoreAndAllOtherMachines) {
  store.set_quorum(false);
  runtime.run_for(5s);
  EXPECT_TRUE(health->check_health());
  peers.resize(kNodeCount / 3);
  runtime.run_for(5s);
  EXPECT_TRUE(health->check_health());
  peers.resize(1);
  runtime.run_for(5s);
  EXPECT_FALSE(health->check_health());
  store.set_quorum(true);
  ASSERT_TRUE(runtime.run_task(directory.get_change_signal().wait_until(
      runtime.get_time() + 5s, [check_count = 0]() mutable { return check_count++ > 0; })));
  EXPECT_TRUE(health->check_health());
}

class SmallClusterHealthTest : public GatewayHealthTest {
 protected:
  SmallClusterHealthTest() : GatewayHealthTest(3) {}
};

TEST_F(SmallClusterHealthTest, IsolationIsReported) {
  store.set_quorum(false);
  peers.clear();
  runtime.run_for(5s);
  EXPECT_FALSE(health->check_health());
}

}  // namespace
}  // namespace wintrail
