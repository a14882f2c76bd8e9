#include "runtime/event_loop.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <latch>
#include <set>
#include <thread>

#include "support/loopback_support.h"

namespace wintrail {
namespace {

TEST(EventLoopTest, RunsTimersInDeadlineOrderAndSkipsCancelledOnes) {
  EventLoop loop;
  std::vector<int> order;
  const TimePoint start = loop.get_time();
  loop.schedule_timer(start + 30ms, [&] { order.push_back(4), loop.stop_loop(); });
  loop.schedule_timer(start + 10ms, [&] { order.push_back(2); });
  loop.schedule_timer(start + 10ms, [&] { order.push_back(3); });
  loop.cancel_timer(loop.schedule_timer(start + 5ms, [&] { order.push_back(-1); }));
  loop.schedule_timer(TimePoint::min(), [&] { order.push_back(1); });
  loop.run_loop();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3, 4));
  EXPECT_GE(loop.get_time(), start + 30ms);
}

TEST(EventLoopTest, RunsPostedCallbacksInOrderBeforeTheEndOfTheTurn) {
  EventLoop loop;
  std::vector<int> order;
  loop.post_after_turn([&] { order.push_back(4), loop.stop_loop(); });
  loop.post_callback([&] {
    loop.post_callback([&] { order.push_back(3); });
    order.push_back(1);
  });
  loop.post_callback([&] { order.push_back(2); });
  loop.run_loop();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3, 4));
}

TEST(EventLoopTest, EndlessPostingDoesNotStarveTimers) {
  EventLoop loop;
  size_t post_count = 0;
  std::function<void()> post_again = [&] { ++post_count, loop.post_callback(post_again); };
  post_again();
  loop.run_task(sleep_for(loop, 5ms));
  EXPECT_GT(post_count, 1);
}

TEST(EventLoopTest, StopFromAnotherThreadCancelsRunTask) {
  EventLoop loop;
  const std::jthread stopper([&] { loop.stop_loop(); });
  EXPECT_EQ(capture_failure([&] { loop.run_task(sleep_for(loop, 1h)); }).get_error().code, ErrorCode::kCancelled);
}

TEST(EventLoopTest, DeliversEachSignal) {
  EventLoop loop;
  int signal_count = 0;
  loop.set_signal_handler(SIGUSR1, [&] { ++signal_count; });
  for (int expected = 1; expected <= 2; ++expected) {
    raise(SIGUSR1);
    EXPECT_TRUE(run_until(loop, [&] { return signal_count == expected; }));
  }
}

TEST(EventLoopTest, LimitsWorkerThreadsAndCompletesOnTheLoop) {
  EventLoop loop({.thread_count = 3});
  std::vector<pid_t> threads(2000);
  size_t done_count = 0;
  for (pid_t& thread : threads) {
    loop.submit_work(
        WorkClass::kDecode, [&thread] { thread = gettid(); },
        [&, loop_thread = gettid()] { done_count += gettid() == loop_thread; });
  }
  ASSERT_TRUE(run_until(loop, [&] { return done_count == threads.size(); }));
  EXPECT_LE(std::set(threads.begin(), threads.end()).size(), 3);
  EXPECT_THAT(threads, testing::Each(testing::Ne(gettid())));
}

TEST(EventLoopTest, ABlockedWorkClassDoesNotDelayAnother) {
  EventLoop loop({.thread_count = 1});
  std::latch released(1);
  loop.submit_work(WorkClass::kLargeMerge, [&] { released.wait(); }, [] {});
  EXPECT_TRUE(loop.run_task(run_work(loop, WorkClass::kDisk, [&] { released.count_down(); })));
  loop.join_workers();
}

TEST(EventLoopTest, QueryItemsGetThreadsOfTheirOwnWhileTheOthersBlock) {
  constexpr int kItemCount = 7;
  EventLoop loop({.thread_count = kItemCount});
  std::latch running(kItemCount);
  int finished_count = 0;
  for (int index = 0; index < kItemCount; ++index) {
    loop.submit_work(
        WorkClass::kQuery, [&] { running.arrive_and_wait(); },
        [&] {
          if (++finished_count == kItemCount) loop.stop_loop();
        });
  }
  loop.run_loop();
  EXPECT_EQ(finished_count, kItemCount);
}

TEST(EventLoopTest, AResultArrivesWhileItsThreadBlocksInTheNextItem) {
  EventLoop loop({.thread_count = 2});
  std::latch delivered(1);
  std::atomic<bool> has_second_finished = false;
  loop.submit_work(
      WorkClass::kQuery, [] {},
      [&] {
        EXPECT_FALSE(has_second_finished);
        delivered.count_down();
      });
  loop.submit_work(
      WorkClass::kQuery,
      [&] {
        delivered.wait();
        has_second_finished = true;
      },
      [&] { loop.stop_loop(); });
  loop.run_loop();
  EXPECT_TRUE(has_second_finished);
}

TEST(EventLoopTest, BackgroundWorkHasALowerPriority) {
  EventLoop loop;
  const auto get_nice_value = [] { return getpriority(PRIO_PROCESS, gettid()); };
  const int loop_nice_value = get_nice_value();
  EXPECT_EQ(*loop.run_task(run_work(loop, WorkClass::kLargeMerge, get_nice_value)), std::min(19, loop_nice_value + 12));
  EXPECT_EQ(*loop.run_task(run_work(loop, WorkClass::kSeal, get_nice_value)), loop_nice_value);
  EXPECT_EQ(*loop.run_task(run_work(loop, WorkClass::kQuery, get_nice_value)), std::min(19, loop_nice_value + 5));
  loop.set_machine_node_count(2);
  EXPECT_EQ(*loop.run_task(run_work(loop, WorkClass::kQuery, get_nice_value)), std::min(19, loop_nice_value + 8));
  EXPECT_EQ(*loop.run_task(run_work(loop, WorkClass::kLargeMerge, get_nice_value)), std::min(19, loop_nice_value + 15));
  EXPECT_EQ(*loop.run_task(run_work(loop, WorkClass::kSeal, get_nice_value)), loop_nice_value);
}

TEST(EventLoopTest, IdleWorkersExitAndAreReplaced) {
  EventLoop loop({.thread_count = 1, .worker_idle_timeout = 5ms});
  for (int round = 0; round < 3; ++round) {
    const pid_t thread = *loop.run_task(run_work(loop, WorkClass::kQuery, [] { return gettid(); }));
    EXPECT_TRUE(run_until(loop, [&] { return !std::filesystem::exists(fmt::format("/proc/self/task/{}", thread)); }));
  }
}

TEST(EventLoopTest, JoinWorkersWaitsForRunningWorkAndDiscardsCompletions) {
  EventLoop loop({.thread_count = 1});
  std::latch started(1);
  bool has_finished = false;
  const auto work = [&] {
    started.count_down();
    std::this_thread::sleep_for(20ms);
    has_finished = true;
  };
  loop.submit_work(WorkClass::kSeal, work, [] { FAIL(); });
  started.wait();
  loop.join_workers();
  EXPECT_TRUE(has_finished);
  loop.run_task(sleep_for(loop, 1ms));
}

}  // namespace
}  // namespace wintrail
