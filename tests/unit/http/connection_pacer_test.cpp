#include "http/connection_pacer.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

class StarvedRuntime final : public SimulatedRuntime {
 public:
  TimerId schedule_timer(TimePoint time, Callback callback) override {
    return SimulatedRuntime::schedule_timer(time > get_time() ? time + timer_delay : time, std::move(callback));
  }

  Duration timer_delay{};
};

class ConnectionPacerTest : public testing::Test {
 protected:
  // 1,000 connections arrive each second. Returns how many were served in the last second.
  int run_load(Duration duration, int abandoned_per_second, int answered_per_second) {
    for (int64_t step = 0; step < duration / 100ms; ++step) {
      if (step % 10 == 0) served_count = 0;
      for (int index = 0; index < abandoned_per_second / 10; ++index) pacer.record_abandoned_insert();
      for (int index = 0; index < answered_per_second / 10; ++index) pacer.record_answered_insert();
      for (int index = 0; index < 100; ++index) connections.spawn_task(serve_connection());
      runtime.run_for(100ms);
    }
    return served_count;
  }

  Task<> serve_connection() {
    if (co_await pacer.wait_for_turn(runtime.get_time() + 4s)) ++served_count;
  }

  StarvedRuntime runtime;
  ConnectionPacer pacer{runtime};
  TaskScope connections;
  int served_count = 0;
};

TEST_F(ConnectionPacerTest, LimitsConnectionsUntilTheLoopGetsItsCoreAgain) {
  runtime.timer_delay = 100ms;
  EXPECT_NEAR(run_load(3s, 100, 0), 4, 2);
  // The backlog keeps the limit, although no client leaves any more.
  EXPECT_NEAR(run_load(20s, 0, 100), 4, 2);
  runtime.timer_delay = 0s;
  EXPECT_EQ(run_load(7s, 0, 100), 1000);
}

TEST_F(ConnectionPacerTest, LimitEndsOnAHostThatStaysSlow) {
  runtime.timer_delay = 100ms;
  ASSERT_LT(run_load(3s, 100, 0), 10);
  EXPECT_EQ(run_load(45s, 0, 100), 1000);
}

TEST_F(ConnectionPacerTest, NeitherSignAloneLimitsConnections) {
  EXPECT_EQ(run_load(3s, 100, 0), 1000);
  run_load(10s, 0, 1000);
  runtime.timer_delay = 100ms;
  EXPECT_EQ(run_load(3s, 20, 1000), 1000);
}

}  // namespace
}  // namespace wintrail
