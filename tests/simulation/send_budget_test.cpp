#include "replica/parts/send_budget.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

constexpr uint64_t kBytesPerSecond = 1'000'000;
constexpr uint64_t kChunkBytes = 10'000;
constexpr double kToleranceBytes = 250'000;

Task<> send_chunks(SendBudget& budget, TransferPurpose purpose, uint64_t& sent_byte_count) {
  while (co_await budget.acquire_bytes(purpose, kChunkBytes, kNoDeadline)) sent_byte_count += kChunkBytes;
}

TEST(SendBudget, CatchUpGetsMostAndStarvesNoOtherPurpose) {
  SimulatedRuntime runtime(1);
  SendBudget budget(runtime, kBytesPerSecond);
  uint64_t catch_up_bytes = 0;
  uint64_t merge_bytes = 0;
  uint64_t clone_bytes = 0;
  TaskScope tasks;
  for (int index = 0; index < 4; ++index) {
    tasks.spawn_task(send_chunks(budget, TransferPurpose::kCatchUp, catch_up_bytes));
  }
  tasks.spawn_task(send_chunks(budget, TransferPurpose::kMerge, merge_bytes));
  tasks.spawn_task(send_chunks(budget, TransferPurpose::kClone, clone_bytes));
  runtime.run_for(10s);
  EXPECT_NEAR(catch_up_bytes, 6 * kBytesPerSecond, kToleranceBytes);
  EXPECT_NEAR(merge_bytes, 2 * kBytesPerSecond, kToleranceBytes);
  EXPECT_NEAR(clone_bytes, 2 * kBytesPerSecond, kToleranceBytes);
}

}  // namespace
}  // namespace wintrail
