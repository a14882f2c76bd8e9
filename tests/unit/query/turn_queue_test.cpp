#include "query/turn_queue.h"

#include <gmock/gmock.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

// Each turn of the event loop takes `turn_time`.
struct BusyRuntime : SimulatedRuntime {
  Duration get_busy_time() const override { return turn_time; }
  void post_callback(Callback callback) override { SimulatedRuntime::schedule_timer(get_time(), std::move(callback)); }
  TimerId schedule_timer(TimePoint deadline, Callback callback) override {
    return SimulatedRuntime::schedule_timer(std::max(deadline, get_time() + turn_time), std::move(callback));
  }

  Duration turn_time{};
};

class TurnQueueTest : public testing::Test {
 protected:
  Task<> run_query(uint64_t rank, size_t request_count) {
    (co_await queue.wait_for_turn(rank, request_count) ? started_ranks : refused_ranks).push_back(rank);
  }

  BusyRuntime runtime;
  TurnQueue queue{runtime};
  std::vector<uint64_t> started_ranks;
  std::vector<uint64_t> refused_ranks;
  TaskScope scope;
};

TEST_F(TurnQueueTest, AnIdleLoopDelaysNothing) {
  for (uint64_t rank = 0; rank < 100; ++rank) scope.spawn_task(run_query(rank, 60));
  EXPECT_EQ(started_ranks.size(), 100);
}

TEST_F(TurnQueueTest, ABusyLoopStartsLowRanksByTheirRequestCountsAndRefusesTheRest) {
  runtime.turn_time = 90ms;
  for (uint64_t rank = 100; rank > 0; --rank) scope.spawn_task(run_query(rank, rank <= 4 ? 1 : 20));
  runtime.run_for(100ms);
  EXPECT_THAT(started_ranks, testing::ElementsAre(1, 2, 3, 4));
  runtime.run_for(TurnQueue::kMaxWait);
  EXPECT_THAT(started_ranks, testing::ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_EQ(refused_ranks.size(), 94);
}

}  // namespace
}  // namespace wintrail
