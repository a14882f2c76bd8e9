#include "query/shard/request_pairing.h"

#include <gmock/gmock.h>

#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

const ReadRequirement kDeferrableRead{.urgency = ReadUrgency::kDeferrable};

class RequestPairingTest : public testing::Test {
 protected:
  Task<> run_request(ShardId shard, ReadRequirement requirement) {
    const TimePoint arrival_time = clock.get_time();
    co_await pairing.wait_for_next_request(shard, requirement);
    wait_times.push_back(clock.get_time() - arrival_time);
  }

  // Sends `count` requests, and returns the wait of each one that has started, in the order of the starts.
  std::vector<Duration> send_requests(int count, Duration interval, const ReadRequirement& requirement,
                                      ShardId shard = ShardId(0)) {
    for (int index = 0; index < count; ++index) {
      requests.spawn_task(run_request(shard, requirement));
      clock.run_for(interval);
    }
    return std::exchange(wait_times, {});
  }

  SimulatedRuntime clock{1};
  RequestPairing pairing{clock};
  std::vector<Duration> wait_times;
  TaskScope requests;
};

TEST_F(RequestPairingTest, RequestsOfAQuietShardDoNotWait) {
  send_requests(100, 10ms, {}, ShardId(1));
  EXPECT_THAT(send_requests(100, 30ms, kDeferrableRead), testing::AllOf(testing::SizeIs(100), testing::Each(0s)));
}

TEST_F(RequestPairingTest, DeferrableRequestsOfABusyShardStartInPairs) {
  EXPECT_THAT(send_requests(100, 10ms, {}), testing::Each(0s));
  EXPECT_THAT(send_requests(4, 10ms, kDeferrableRead), testing::ElementsAre(0s, 10ms, 0s, 10ms));
}

TEST_F(RequestPairingTest, OnlyAFreshReadOfTheSameShardEndsAWait) {
  send_requests(100, 10ms, {});
  EXPECT_THAT(send_requests(1, 5ms, kDeferrableRead), testing::IsEmpty());
  EXPECT_THAT(send_requests(1, 5ms, {}, ShardId(1)), testing::ElementsAre(0s));
  EXPECT_THAT(send_requests(1, 5ms, {.allows_stale = true, .urgency = ReadUrgency::kDeferrable}),
              testing::ElementsAre(0s));
  EXPECT_THAT(send_requests(1, 5ms, {}), testing::ElementsAre(0s, 15ms));
}

TEST_F(RequestPairingTest, CancelledRequestIsNoPartner) {
  send_requests(100, 10ms, {});
  send_requests(1, 5ms, kDeferrableRead);
  requests.cancel_tasks();
  EXPECT_THAT(send_requests(1, 1s, kDeferrableRead), testing::ElementsAre(RequestPairing::kMaxWaitTime));
}

TEST_F(RequestPairingTest, SequentialClientRarelyWaits) {
  while (wait_times.size() < 9000) {
    clock.run_task(yield_ok(run_request(ShardId(0), kDeferrableRead)));
    clock.run_for(1ms);
  }
  EXPECT_EQ(std::ranges::count(wait_times, RequestPairing::kMaxWaitTime), 2);
  EXPECT_EQ(std::ranges::count(wait_times, 0s), 8998);
}

TEST_F(RequestPairingTest, SequentialClientWaitsForAllShardsAtOnce) {
  const TimePoint start_time = clock.get_time();
  int slow_query_count = 0;
  for (uint32_t index = 0; clock.get_time() < start_time + 29s; ++index) {
    // The shards become busy one after the other, in the first 4 s.
    TaskGroup<Ok> query(clock);
    for (uint32_t shard = 0; shard <= std::min(index / 200, 9U); ++shard)
      query.spawn_task(yield_ok(run_request(ShardId(shard), kDeferrableRead)));
    const TimePoint query_time = clock.get_time();
    while (!query.empty()) clock.run_task(query.wait_for_result());
    slow_query_count += query_time >= start_time + 4s && clock.get_time() > query_time ? 1 : 0;
    clock.run_for(1ms);
  }
  EXPECT_EQ(slow_query_count, 5);
}

TEST(PairedQueryTest, CountWaitsForTheNextRequestAndSeesTheLinesOfItsStart) {
  TestCluster cluster;
  const ReadOptions options{.shard = ShardId(0)};
  const LogScan newest_lines{.query = "{}", .limit = 1000};
  const auto insert_lines = [&] {
    for (int index = 0; index < 32; ++index) cluster.insert_rows({{1, fmt::format("service-{}", index), "info", "x"}});
  };
  insert_lines();
  for (int index = 0; index < 100; ++index) {
    const TimePoint start_time = cluster.clock.get_time();
    ASSERT_TRUE(cluster.run_query(cluster.get_gateway().query_logs(newest_lines, options)));
    EXPECT_LT(cluster.clock.get_time() - start_time, 10ms);
  }
  TaskGroup<Result<MetricResult>> count(cluster.clock);
  count.spawn_task(cluster.get_gateway().query_metric({"sum(count_over_time({}[1s]))", 1, 1}, options));
  EXPECT_FALSE(cluster.clock.run_task(count.wait_for_result(cluster.clock.get_time() + 20ms)));
  insert_lines();
  const auto lines = cluster.run_query(cluster.get_gateway().query_logs(newest_lines, options));
  const auto result = cluster.clock.run_task(count.wait_for_result(cluster.clock.get_time() + 10ms));
  ASSERT_TRUE(result && *result);
  EXPECT_EQ((*result)->coverage.positions, lines->coverage.positions);
}

}  // namespace
}  // namespace wintrail
