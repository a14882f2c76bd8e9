#include <gmock/gmock.h>

#include <atomic>
#include <set>
#include <thread>

#include "runtime/event_loop.h"
#include "runtime/periodic.h"
#include "support/loopback_support.h"
#include "support/simulated_runtime.h"
#include "support/thread_sleeps.h"

namespace wintrail {
namespace {

TEST(WakeUps, WorkWithoutACallbackIsDestroyedAtALaterWakeUp) {
  constexpr int kItemCount = 20;
  EventLoop loop({.thread_count = kItemCount});
  const auto finished_count = std::make_shared<std::atomic<int>>(0);
  for (int index = 1; index <= kItemCount; ++index) {
    const auto work = [finished_count, index] {
      std::this_thread::sleep_for(index * 5ms);
      ++*finished_count;
    };
    loop.submit_work(WorkClass::kDisk, work, nullptr);
  }
  EXPECT_LT(count_thread_sleeps([&] { loop.run_task(sleep_for(loop, 150ms)); }), kItemCount / 2);
  EXPECT_TRUE(run_until(loop, [&] { return finished_count.use_count() == 1; }));
  EXPECT_EQ(*finished_count, kItemCount);
}

// After short sleeps, the kernel timer keeps the deadline of a cancelled timer.
TEST(WakeUps, TimersFireBeforeAndAfterACancelledDeadline) {
  EventLoop loop;
  for (const Duration delay : {10ms, 60ms}) {
    const TimerId cancelled = loop.schedule_timer(loop.get_time() + 30ms, [] {});
    loop.run_task(run_work(loop, WorkClass::kDisk, [] { std::this_thread::sleep_for(1ms); })).throw_if_error();
    loop.cancel_timer(cancelled);
    const TimePoint deadline = loop.get_time() + delay;
    loop.run_task(sleep_until(loop, deadline));
    EXPECT_GE(loop.get_time(), deadline);
  }
}

TEST(WakeUps, SlotsAreAtMultiplesOnTheWallClock) {
  SimulatedRuntime runtime;
  std::set<int64_t> offsets_ms;
  for (int index = 0; index < 200; ++index) {
    runtime.run_for(1'234'567ns);
    const TimePoint time = get_next_multiple(runtime.get_time(), 1s, draw_slot_phase(runtime, 1s, 4));
    const Duration offset = (Duration(runtime.get_unix_time_ns()) + (time - runtime.get_time())) % 1s;
    EXPECT_EQ(offset % 1ms, 0s);
    offsets_ms.insert(offset / 1ms);
  }
  EXPECT_THAT(offsets_ms, testing::ElementsAre(0, 250, 500, 750));
}

}  // namespace
}  // namespace wintrail
