#include "runtime/async.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

Task<int> return_after_delay(Runtime& runtime, Duration delay, int value) {
  co_await sleep_for(runtime, delay);
  co_return value;
}

Task<> hold_permit(Runtime& runtime, Semaphore& semaphore, std::vector<int>& order, int index) {
  const auto permit = co_await semaphore.acquire_permit();
  order.push_back(index);
  co_await sleep_for(runtime, 1s);
}

TEST(TaskGroup, YieldsResultsInCompletionOrder) {
  SimulatedRuntime runtime;
  TaskGroup<int> group(runtime);
  group.spawn_task(return_after_delay(runtime, 2s, 2));
  group.spawn_task(return_after_delay(runtime, 1s, 1));
  EXPECT_EQ(runtime.run_task(group.wait_for_result(runtime.get_time() + 10ms)), std::nullopt);
  EXPECT_EQ(runtime.run_task(group.wait_for_result()), 1);
  EXPECT_EQ(runtime.run_task(group.wait_for_result()), 2);
  EXPECT_TRUE(group.empty());
}

TEST(RunWork, ConvertsFailureToResult) {
  SimulatedRuntime runtime;
  const Status status =
      runtime.run_task(run_work(runtime, WorkClass::kDisk, [] { throw_failure(ErrorCode::kDiskFull, "no space"); }));
  EXPECT_EQ(status.get_error().code, ErrorCode::kDiskFull);
}

TEST(Semaphore, SkipsCancelledWaiters) {
  SimulatedRuntime runtime;
  Semaphore semaphore(runtime, 1);
  std::vector<int> order;
  TaskScope kept_tasks;
  TaskScope cancelled_tasks;
  kept_tasks.spawn_task(hold_permit(runtime, semaphore, order, 1));
  cancelled_tasks.spawn_task(hold_permit(runtime, semaphore, order, 2));
  kept_tasks.spawn_task(hold_permit(runtime, semaphore, order, 3));
  cancelled_tasks.cancel_tasks();
  runtime.run_for(5s);
  EXPECT_EQ(order, (std::vector{1, 3}));
}

}  // namespace
}  // namespace wintrail
