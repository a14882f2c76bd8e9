#include "query/gateway/query_credits.h"

#include <gmock/gmock.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

class QueryCreditsTest : public testing::Test {
 protected:
  struct QueryKind {
    uint64_t tenant_hash = 0;
    uint64_t shape = 0;
    size_t request_count = 6;
    Duration run_time = 10ms;
    std::vector<Duration> start_delays;
    std::vector<Duration> refusal_delays;
  };

  Task<> run_query(QueryKind& kind) {
    const TimePoint arrival_time = runtime.get_time();
    QueryCredits::Holder holder(credits, kind.tenant_hash, kind.shape);
    const Status status = co_await holder.acquire_credits(kind.request_count);
    (status ? kind.start_delays : kind.refusal_delays).push_back(runtime.get_time() - arrival_time);
    if (status) co_await sleep_for(runtime, kind.run_time);
  }
  void start_queries(QueryKind& kind, int query_count) {
    for (int index = 0; index < query_count; ++index) scope.spawn_task(run_query(kind));
  }

  SimulatedRuntime runtime;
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
