// CommitWindow on virtual time, in front of writers that commit one request after another.
#include "ingest/commit_window.h"

#include <gtest/gtest.h>

#include "runtime/async.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

constexpr Duration kPartInterval = 900ms;
constexpr Duration kDeliveryTimeout = 5s;
constexpr Duration kCommitCpuTime = 1ms;
constexpr uint64_t kRequestBytes = 100'000;

class CommitWindowTest : public testing::Test {
 protected:
  Task<> send_request(bool needs_failed_shard) {
    CommitWindow::Reservation reservation = window.reserve_bytes(kRequestBytes);
    const TimePoint start_time = runtime.get_time();
    const TimePoint deadline = start_time + kDeliveryTimeout;
    // A writer drops the rows of an expired delivery.
    queue_end_time = std::min(std::max(queue_end_time, start_time) + kCommitCpuTime, deadline);
    const TimePoint commit_time = needs_failed_shard ? kNoDeadline : queue_end_time + kPartInterval + store_delay;
    const TimePoint response_time = std::min({commit_time, start_time + client_timeout, deadline});
    co_await sleep_until(runtime, response_time);
    window.record_response(reservation, response_time == commit_time);
    acknowledged_count += response_time == commit_time ? 1 : 0;
    co_await sleep_until(runtime, std::min(commit_time, deadline));
  }

  void run_load(int requests_per_second, Duration duration) {
    acknowledged_count = refused_count = 0;
    for (int index = 0; index < requests_per_second * duration / 1s; ++index) {
      if (window.has_capacity(0)) {
        requests.spawn_task(send_request(index % 10 < failed_tenths));
      } else {
        ++refused_count;
      }
      runtime.run_for(Duration(1s) / requests_per_second);
    }
  }

  SimulatedRuntime runtime;
  CommitWindow window{runtime, kPartInterval};
  Duration store_delay{};
  Duration client_timeout = 5s;
  int failed_tenths = 0;
  TimePoint queue_end_time;
  int acknowledged_count = 0;
  int refused_count = 0;
  TaskScope requests;
};

TEST_F(CommitWindowTest, KeepsGoodputAtTwoAndFourTimesTheCapacityAndThenEnds) {
  for (const Duration timeout : {Duration(5s), Duration(1500ms)}) {
    for (const int rate : {2000, 4000}) {
      SCOPED_TRACE(fmt::format("{} requests/s, timeout {} ms", rate, timeout / 1ms));
      client_timeout = timeout;
      run_load(rate, 15s);
      run_load(rate, 60s);
      EXPECT_GT(acknowledged_count, 0.8 * 1000 * 60);
      run_load(800, 10s);
      EXPECT_FALSE(window.is_limited());
    }
  }
}

TEST_F(CommitWindowTest, HoldsNothingBackAfterAStall) {
  run_load(300, 5s);
  queue_end_time += 3s;
  run_load(300, 4500ms);
  run_load(300, 10s);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(CommitWindowTest, PauseOfThisProcessSetsNoLimit) {
  run_load(100, 5s);
  queue_end_time += 3s;
  run_load(100, 1500ms);
  runtime.run_for(3s);
  run_load(900, 5s);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(CommitWindowTest, SlowStoreSetsNoLimit) {
  store_delay = 1500ms;
  run_load(500, 20s);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(CommitWindowTest, RequestsOfAFailedShardSetNoLimit) {
  failed_tenths = 9;
  for (const Duration timeout : {Duration(5s), Duration(1500ms)}) {
    client_timeout = timeout;
    run_load(500, 20s);
    EXPECT_EQ(refused_count, 0);
  }
}

TEST_F(CommitWindowTest, LimitEndsWhileNoRequestArrives) {
  run_load(4000, 15s);
  ASSERT_TRUE(window.is_limited());
  runtime.run_for(6s);
  run_load(900, 2s);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(CommitWindowTest, OpensWithinTenSecondsFromItsMinimum) {
  store_delay = 1min;
  run_load(900, 1min);
  ASSERT_GT(refused_count, 900 * 30);
  store_delay = 0s;
  requests.cancel_tasks();
  run_load(900, 10s);
  run_load(900, 2s);
  EXPECT_EQ(refused_count, 0);
}

}  // namespace
}  // namespace wintrail
