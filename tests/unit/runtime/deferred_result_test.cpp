#include <gtest/gtest.h>

#include <thread>

#include "runtime/async.h"
#include "runtime/event_loop.h"

namespace wintrail {
namespace {

// Returns true if the item's result arrived no earlier than a timer that is due after `timer_delay`.
bool waits_for_timer(EventLoop& loop, WorkClass work_class, Duration timer_delay) {
  const TimePoint deadline = loop.get_time() + timer_delay;
  const TimerId timer = loop.schedule_timer(deadline, [] {});
  // The loop is usually asleep by the end of the work.
  EXPECT_TRUE(loop.run_task(run_work(loop, work_class, [] { std::this_thread::sleep_for(1ms); })));
  loop.cancel_timer(timer);
  return loop.get_time() >= deadline;
}

// One attempt proves nothing on a busy machine.
int count_waits(EventLoop& loop, WorkClass work_class) {
  int count = 0;
  for (int attempt = 0; attempt < 20; ++attempt) count += waits_for_timer(loop, work_class, 10ms) ? 1 : 0;
  return count;
}

TEST(DeferredResultTest, QueryResultWaitsForTheNextWakeUp) {
  EventLoop loop;
  loop.set_query_results_deferred(true);
  EXPECT_GE(count_waits(loop, WorkClass::kQuery), 10);
}

TEST(DeferredResultTest, QueryResultWakesALoopWithoutAnEarlyTimer) {
  EventLoop loop;
  loop.set_query_results_deferred(true);
  EXPECT_FALSE(waits_for_timer(loop, WorkClass::kQuery, 1min));
}

}  // namespace
}  // namespace wintrail
