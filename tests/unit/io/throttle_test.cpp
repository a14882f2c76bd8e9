#include "io/throttle.h"

#include <gmock/gmock.h>

#include "io/throttle.h"
#include "support/node_runtime.h"

namespace wintrail {
namespace {

using testing::ElementsAre;

class ThrottleTest : public testing::Test {
 protected:
  void start_work(uint64_t rank, Duration cost) { scope.spawn_task(record_outcome(rank, cost)); }

  Task<> record_outcome(uint64_t rank, Duration cost) {
    const Status status = co_await throttle.admit_work(rank, cost);
    (status ? admitted_ranks : refused_ranks).push_back(rank);
  }

  // Offers 1 ms of work each millisecond for 10 s, and returns the admitted cores.
  double measure_rate(Duration lag) {
    runtime.set_lag(lag);
    clock.run_for(10s);
    admitted_ranks.clear();
    for (int index = 0; index < 10'000; ++index) {
      start_work(runtime.draw_random() % 1000, 1ms);
      clock.run_for(1ms);
    }
    return static_cast<double>(admitted_ranks.size()) / 10'000;
  }

  SimulatedRuntime clock{1};
  NodeRuntime runtime{clock, 1};
  Throttle throttle{runtime, {.reference_cores = 0.1, .may_refuse = true}};
  std::vector<uint64_t> admitted_ranks;
  std::vector<uint64_t> refused_ranks;
  TaskScope scope;
};

TEST_F(ThrottleTest, RateFollowsTheLag) {
  EXPECT_EQ(measure_rate(1ms), 1);
  EXPECT_NEAR(measure_rate(Throttle::kReferenceLag), 0.1, 0.005);
  EXPECT_NEAR(measure_rate(2 * Throttle::kReferenceLag), 0.1 / 8, 0.001);
  EXPECT_NEAR(measure_rate(1s), 0.1 / 16, 0.001);
  EXPECT_EQ(measure_rate(0s), 1);
}

TEST_F(ThrottleTest, FloodIsServedByRank) {
  measure_rate(Throttle::kReferenceLag);
  EXPECT_GT(std::ranges::min(refused_ranks), 50);
  EXPECT_LT(std::ranges::count_if(admitted_ranks, [](uint64_t rank) { return rank > 150; }), 50);
}

TEST_F(ThrottleTest, BurstWaitsAndOverloadIsRefusedQuickly) {
  runtime.set_lag(Throttle::kReferenceLag);
  clock.run_for(1s);
  start_work(1, 50ms);
  start_work(2, 1h);
  clock.run_for(Throttle::kMaxWait / 4);
  EXPECT_THAT(admitted_ranks, ElementsAre(1, 2));
  start_work(5, 1ms);
  clock.run_for((Throttle::kMaxWait / 4) + 20ms);
  EXPECT_THAT(refused_ranks, ElementsAre(5));

  start_work(4, 1ms);
  clock.run_for(Throttle::kMaxOverloadWait / 2);
  start_work(6, 1ms);
  start_work(3, 1ms);
  EXPECT_THAT(refused_ranks, ElementsAre(5, 6));
  clock.run_for(Throttle::kMaxOverloadWait + 10ms);
  EXPECT_THAT(refused_ranks, ElementsAre(5, 6, 4, 3));
}

TEST_F(ThrottleTest, CancelledWorkIsNotCharged) {
  runtime.set_lag(Throttle::kReferenceLag);
  start_work(1, 10ms);
  start_work(2, 1h);
  scope.cancel_tasks();
  start_work(3, 1ms);
  clock.run_for(100ms);
  EXPECT_THAT(admitted_ranks, ElementsAre(1, 3));
}

}  // namespace
}  // namespace wintrail
