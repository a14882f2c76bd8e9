// What a gateway does while every replica is overloaded.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace wintrail {
namespace {

class ReplicaOverloadTest : public testing::Test {
 protected:
  ReplicaOverloadTest() { cluster.insert_rows({{1, "api", "info", "text"}}); }

  Task<Result<LogResult>> start_query(std::string query) {
    return cluster.get_gateway().query_logs({.query = std::move(query), .limit = 1}, {});
  }

  TestCluster cluster;
  TaskGroup<Result<LogResult>> clients{cluster.clock};
};

TEST_F(ReplicaOverloadTest, RefusalsCauseFewRetries) {
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    cluster.get_node(index).refusal = ErrorCode::kOverloaded;
  }
  int request_count = 0;
  cluster.get_network().set_interceptor([&](const NetworkMessage& message) {
    request_count += message.type == MessageType::kShardQuery && !message.is_reply ? 1 : 0;
    return 0s;
  });
  constexpr int kQueryCount = 2000;
  for (int index = 0; index < kQueryCount; ++index) {
    clients.spawn_task(start_query("{}"));
    cluster.clock.run_for(10ms);
  }
  while (const auto result = cluster.clock.run_task(clients.wait_for_result())) {
    EXPECT_TRUE(!*result && result->get_error().code == ErrorCode::kOverloaded);
  }
  cluster.get_network().set_interceptor({});
  EXPECT_GE(request_count, kQueryCount * TestCluster::kShardCount);
  EXPECT_LT(request_count, 1.2 * kQueryCount * TestCluster::kShardCount);
}

TEST_F(ReplicaOverloadTest, LateGatewayStillTriesAnotherReplicaAfterARefusal) {
  cluster.get_node(0).refusal = ErrorCode::kOverloaded;
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    cluster.get_node(index).flow_control.health.record_own_delay(10s);
  }
  EXPECT_TRUE(cluster.run_query(start_query("{}")));
  EXPECT_GT(cluster.get_gateway_statistics().failover_count, 0);
}

}  // namespace
}  // namespace wintrail
