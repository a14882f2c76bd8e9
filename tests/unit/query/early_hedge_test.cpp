#include <gmock/gmock.h>

#include <cmath>

#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

class EarlyHedgeTest : public testing::Test {
 protected:
  EarlyHedgeTest() {
    for (int index = 0; index < 32; ++index) cluster.insert_rows({{1, fmt::format("service-{}", index), "info", "x"}});
  }

  // Each query differs, so that it needs a worker.
  Duration measure_query() {
    const TimePoint start_time = cluster.clock.get_time();
    const LogScan scan{.query = fmt::format("{{}} != `y{}`", ++query_count), .limit = 10};
    EXPECT_TRUE(cluster.run_query(cluster.get_gateway().query_logs(scan, {.shard = ShardId(0)})));
    return cluster.clock.get_time() - start_time;
  }
  void run_queries(int count) {
    for (int index = 0; index < count; ++index) measure_query();
  }
  uint64_t count_hedges() { return cluster.get_gateway_statistics().hedged_request_count; }

  // Stops the node for `share` of the time, in pauses with a median of 5 ms and a 99th percentile of 45 ms.
  Task<> pause_repeatedly(TestNode& node, double share) {
    while (true) {
      const Duration pause = draw_pause();
      node.runtime.halt_process();
      co_await sleep_for(cluster.clock, pause);
      node.runtime.resume_process();
      co_await sleep_for(cluster.clock, duration_cast<Duration>(draw_pause() * (1 - share) / share));
    }
  }
  Duration draw_pause() {
    double sum = 0;  // Nearly a standard normal variable.
    for (int index = 0; index < 12; ++index)
      sum += (static_cast<double>(cluster.random.draw_integer(0, 1000)) / 1000) - 0.5;
    return duration_cast<Duration>(5.5ms * std::exp(0.9 * sum));
  }

  TestCluster cluster;
  int query_count = 0;
};

TEST_F(EarlyHedgeTest, PromptReplicaGetsNoProbeAndNoHedge) {
  int probe_count = 0;
  cluster.get_network().set_interceptor([&](const NetworkMessage& message) {
    probe_count += message.type == MessageType::kShardProgress ? 1 : 0;
    return 0s;
  });
  run_queries(300);
  cluster.get_network().set_interceptor({});
  EXPECT_EQ(probe_count, 0);
  EXPECT_EQ(count_hedges(), 0);
}

TEST_F(EarlyHedgeTest, PausedReplicaIsHedgedAfterTheObservedRoundTrips) {
  run_queries(300);
  std::optional<ReadUrgency> hedge_urgency;
  cluster.get_network().set_interceptor([&](const NetworkMessage& message) {
    if (message.type == MessageType::kShardQuery && message.receiver == NodeId(1) && !message.is_reply)
      hedge_urgency = decode_value<ShardQueryRequest>(message.bytes).requirement.urgency;
    return 0s;
  });
  cluster.get_node(0).runtime.halt_process();
  EXPECT_LT(measure_query(), 12ms);
  cluster.get_network().set_interceptor({});
  EXPECT_EQ(hedge_urgency, ReadUrgency::kHedge);
  // So short a silence does not move the next query away from the replica's caches.
  cluster.get_node(0).runtime.resume_process();
  const uint64_t request_count = cluster.get_node(1).context.statistics.shard_query_count;
  run_queries(1);
  EXPECT_EQ(cluster.get_node(1).context.statistics.shard_query_count, request_count);
}

TEST_F(EarlyHedgeTest, FreshnessCheckIsHedgedOnlyAfterTheFullHedgeDelay) {
  run_queries(300);
  cluster.get_node(0).probe_delay = 9ms;
  measure_query();
  EXPECT_EQ(count_hedges(), 0);
  cluster.get_node(0).probe_delay = 100ms;
  EXPECT_LT(measure_query(), 16ms);
}

TEST_F(EarlyHedgeTest, RequestThatWaitsForAWorkerIsHedgedWithinTheBudget) {
  run_queries(300);
  cluster.get_node(0).runtime.set_work_delays({.stall_probability = 1, .max_stall = 100ms});
  for (int index = 0; index < 10; ++index) EXPECT_LT(measure_query(), 11ms);
  run_queries(290);
  // The 16 of a full budget, and one for ten further requests.
  EXPECT_THAT(count_hedges(), testing::AllOf(testing::Ge(30), testing::Le(46)));
}

TEST_F(EarlyHedgeTest, ShortPausesOfReplicasCostFewHedges) {
  constexpr int kQueryCount = 5000;
  cluster.get_network().set_conditions({.min_delay = 1500us, .max_delay = 1700us});
  for (const uint32_t index : {0, 1, 2}) cluster.get_node(index).probe_delay = 3200us;
  run_queries(300);
  TaskScope pauses;
  pauses.spawn_task(pause_repeatedly(cluster.get_node(0), 0.26));
  pauses.spawn_task(pause_repeatedly(cluster.get_node(1), 0.1));
  std::vector<Duration> latencies;
  for (int index = 0; index < kQueryCount; ++index) {
    latencies.push_back(measure_query());
    cluster.clock.run_for(1ms * cluster.random.draw_integer(0, 100));
  }
  std::ranges::sort(latencies);
  // The 99th percentile of a query of three shards.
  EXPECT_LT(latencies[kQueryCount * 997 / 1000], 33ms);
  EXPECT_LT(count_hedges(), kQueryCount / 10);
}

TEST_F(EarlyHedgeTest, ScanThatAdvancesIsNotHedged) {
  run_queries(300);
  for (int batch = 0; batch < 8; ++batch)
    cluster.insert_rows(std::vector<TestRow>(30'000, {0, "service-1", "info", std::string(100, 'x')}));
  const TimePoint start_time = cluster.clock.get_time();
  const LogScan scan{.query = "{service=`service-1`} | logfmt --strict | absent = `1`", .limit = 1};
  EXPECT_TRUE(cluster.run_query(cluster.get_gateway().query_logs(scan, {})));
  EXPECT_GT(cluster.clock.get_time() - start_time, 8ms);
  EXPECT_EQ(count_hedges(), 0);
}

}  // namespace
}  // namespace wintrail
