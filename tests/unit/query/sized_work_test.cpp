#include "query/gateway/sized_work.h"

#include <gtest/gtest.h>

#include <latch>

#include "runtime/event_loop.h"

namespace wintrail {
namespace {

TEST(SizedWorkTest, RunsWhileEveryScanWaitsForAStalledDisk) {
  std::latch disk_resumed(1);
  EventLoop loop({.thread_count = 2});
  for (int index = 0; index < 10; ++index) {
    for (const WorkClass work_class : {WorkClass::kQuery, WorkClass::kLongQuery}) {
      loop.submit_work(work_class, [&] { disk_resumed.wait(); }, [] {});
    }
  }
  for (const size_t byte_count : {1 << 20, 8 << 20}) {
    TaskGroup<Result<int>> work(loop);
    work.spawn_task(run_sized_work(loop, byte_count, [] { return 1; }));
    EXPECT_TRUE(loop.run_task(work.wait_for_result(loop.get_time() + 30s))) << byte_count;
  }
  disk_resumed.count_down();
  loop.join_workers();
}

}  // namespace
}  // namespace wintrail
