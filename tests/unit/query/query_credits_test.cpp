#include "query/gateway/query_credits.h"

#include <gmock/gmock.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

class SaturableRuntime : public SimulatedRuntime {
 public:
  bool has_spare_time() override { return !is_saturated; }
  Duration get_thread_cpu_time() const override { return get_time().time_since_epoch() / slowdown; }

  bool is_saturated = false;
  int slowdown = 1;  // Of a saturated event loop, by other threads on its core.
};

class QueryCreditsTest : public testing::Test {
 protected:
  struct QueryKind {
    uint64_t tenant_hash = 0;
    uint64_t host_hash = 0;
    uint64_t shape = 0;
    size_t request_count = 6;
    Duration run_time = 10ms;
    std::vector<Duration> start_delays;
    std::vector<Duration> refusal_delays;
  };

  Task<> run_query(QueryKind& kind) {
    const TimePoint arrival_time = runtime.get_time();
    QueryCredits::Holder holder(credits, kind.tenant_hash, kind.host_hash, kind.shape);
    const Status status = co_await holder.acquire_credits(kind.request_count);
    (status ? kind.start_delays : kind.refusal_delays).push_back(runtime.get_time() - arrival_time);
    if (status) co_await sleep_for(runtime, kind.run_time);
  }
  void start_queries(QueryKind& kind, int query_count) {
    for (int index = 0; index < query_count; ++index) scope.spawn_task(run_query(kind));
  }

  SaturableRuntime runtime;
  QueryCredits credits{runtime};
  QueryKind cheap;
  QueryKind flood{.shape = 1, .request_count = 60, .run_time = 1s};
  TaskScope scope;
};

TEST_F(QueryCreditsTest, ABurstWaitsAndIsNotRefused) {
  start_queries(cheap, 2000);
  EXPECT_EQ(cheap.start_delays.size(), (QueryCredits::kCreditCount / 6) + 1);
  runtime.run_for(1s);
  EXPECT_EQ(cheap.start_delays.size(), 2000);
}

TEST_F(QueryCreditsTest, AFloodIsRefusedAtOnceAndDoesNotDelayAnotherShape) {
  for (int step = 0; step < 1000; ++step) {
    start_queries(flood, 40);
    start_queries(cheap, 3);
    runtime.run_for(10ms);
    ASSERT_LT(scope.get_task_count(), QueryCredits::kMaxWaiterCount + 200);
  }
  EXPECT_THAT(cheap.refusal_delays, testing::IsEmpty());
  EXPECT_LE(std::ranges::max(cheap.start_delays), QueryCredits::kMaxHoldTime);
  EXPECT_THAT(flood.start_delays.size(), testing::AllOf(testing::Gt(600), testing::Le(1000)));
  EXPECT_GT(std::ranges::count(flood.refusal_delays, 0s), 36'000);
}

TEST_F(QueryCreditsTest, ASaturatedEventLoopThrottlesAFloodButRefusesNoOtherHost) {
  cheap.host_hash = 1000;
  runtime.is_saturated = true;
  for (int step = 0; step < 1000; ++step) {
    flood.shape = 1 + (step % 10);
    start_queries(flood, 40);
    start_queries(cheap, step % 5 == 0 ? 1 : 0);
    runtime.run_for(10ms);
  }
  EXPECT_LT(flood.start_delays.size(), 100);
  EXPECT_THAT(cheap.refusal_delays, testing::IsEmpty());
  EXPECT_LE(std::ranges::max(cheap.start_delays), QueryCredits::kMaxHoldTime);
}

TEST_F(QueryCreditsTest, ASaturatedEventLoopThrottlesEveryShapeOfTheFloodingHostOnly) {
  runtime.is_saturated = true;
  QueryKind other_host{.host_hash = 1000};
  for (int step = 0; step < 1000; ++step) {
    start_queries(flood, 40);
    start_queries(cheap, 10);
    start_queries(other_host, 4);
    runtime.run_for(10ms);
  }
  EXPECT_LT(cheap.start_delays.size(), 1000);
  EXPECT_EQ(other_host.start_delays.size(), 4000);
}

// The share of a host is measured in shard requests, not in queries.
TEST_F(QueryCreditsTest, ASaturatedEventLoopStartsEveryQueryOfAHostThatSendsManyNarrowOnes) {
  runtime.is_saturated = true;
  QueryKind other_host{.host_hash = 1000, .request_count = 2};
  for (int step = 0; step < 1000; ++step) {
    start_queries(flood, 40);
    start_queries(cheap, 10);
    start_queries(other_host, 10);
    runtime.run_for(10ms);
  }
  EXPECT_LT(cheap.start_delays.size(), 1000);
  EXPECT_EQ(other_host.start_delays.size(), 10'000);
}

TEST_F(QueryCreditsTest, ThrottlingEndsWithTheFloodAlthoughTheLoopStaysSaturated) {
  runtime.is_saturated = true;
  for (int step = 0; step < 1500; ++step) {
    if (step == 900) cheap.start_delays = cheap.refusal_delays = {};
    start_queries(flood, step < 500 ? 40 : 0);
    start_queries(cheap, 5);
    runtime.run_for(10ms);
  }
  EXPECT_THAT(cheap.refusal_delays, testing::IsEmpty());
  EXPECT_THAT(cheap.start_delays, testing::AllOf(testing::SizeIs(3000), testing::Each(0s)));
}

TEST_F(QueryCreditsTest, ASaturatedEventLoopDelaysNoQueryWithoutABacklog) {
  runtime.is_saturated = true;
  cheap.run_time = 1s;
  for (int step = 0; step < 100; ++step) {
    start_queries(cheap, 5);
    runtime.run_for(10ms);
  }
  EXPECT_THAT(cheap.start_delays, testing::AllOf(testing::SizeIs(500), testing::Each(0s)));
}

TEST_F(QueryCreditsTest, ASaturatedEventLoopRefusesNoOrdinaryQueryAfterAStall) {
  runtime.is_saturated = true;
  cheap.request_count = 15;
  start_queries(cheap, 100);
  for (int step = 0; step < 1000; ++step) {
    start_queries(cheap, 1);
    runtime.run_for(18ms);
  }
  EXPECT_THAT(cheap.refusal_delays, testing::IsEmpty());
  EXPECT_THAT(cheap.start_delays, testing::Each(testing::Lt(1500ms)));
}

TEST_F(QueryCreditsTest, ALongBacklogOnASaturatedEventLoopDelaysNoLaterQuery) {
  runtime.is_saturated = true;
  start_queries(flood, 400);
  runtime.run_for(200ms);
  for (int step = 0; step < 500; ++step) {
    start_queries(cheap, 5);
    runtime.run_for(10ms);
  }
  EXPECT_THAT(cheap.start_delays, testing::AllOf(testing::SizeIs(2500), testing::Each(0s)));
}

TEST_F(QueryCreditsTest, AHostsShareShrinksWithTheCpuTimeOfTheEventLoop) {
  runtime.is_saturated = true;
  runtime.slowdown = 6;
  cheap.run_time = 100ms;
  for (int step = 0; step < 500; ++step) {
    start_queries(cheap, 5);
    runtime.run_for(10ms);
  }
  EXPECT_THAT(cheap.start_delays.size(), testing::AllOf(testing::Ge(50), testing::Lt(150)));
}

TEST_F(QueryCreditsTest, ManyFloodingHostsShareOneEventLoop) {
  runtime.is_saturated = true;
  std::vector<QueryKind> hosts(10, flood);
  for (size_t index = 0; index < hosts.size(); ++index) hosts[index].host_hash = 1000 * (index + 1);
  for (int step = 0; step < 500; ++step) {
    for (QueryKind& host : hosts) start_queries(host, 1);
    start_queries(cheap, step % 5 == 0 ? 1 : 0);
    runtime.run_for(20ms);
  }
  for (const QueryKind& host : hosts) EXPECT_LT(host.start_delays.size(), 20);
  EXPECT_EQ(cheap.start_delays.size(), 100);
  scope.cancel_tasks();
}

TEST_F(QueryCreditsTest, AFloodOfNewShapesDoesNotDelayAnotherTenant) {
  cheap.tenant_hash = 1;
  for (int step = 0; step < 8000; ++step) {
    ++flood.shape;
    start_queries(flood, 1);
    start_queries(cheap, step % 20 == 0 ? 1 : 0);
    runtime.run_for(500us);
    ASSERT_LT(scope.get_task_count(), QueryCredits::kMaxWaiterCount + 200);
  }
  EXPECT_THAT(cheap.refusal_delays, testing::IsEmpty());
  EXPECT_LE(std::ranges::max(cheap.start_delays), QueryCredits::kMaxHoldTime);
}

TEST_F(QueryCreditsTest, CancelledQueriesLeaveNothingBehind) {
  start_queries(flood, 100);
  scope.cancel_tasks();
  start_queries(cheap, 40);
  EXPECT_EQ(cheap.start_delays.size(), 40);
}

}  // namespace
}  // namespace wintrail
