#include "io/upload_pacer.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

class UploadPacing : public testing::Test {
 protected:
  // Yields how long the body took.
  Task<Duration> read_body(uint64_t body_bytes) {
    const TimePoint start = runtime.get_time();
    UploadPacer::Upload upload(pacer);
    for (uint64_t offset = 0; offset < body_bytes; offset += kMebibyte) {
      co_await upload.wait_for_turn(body_bytes, kMebibyte);
    }
    co_return runtime.get_time() - start;
  }

  std::optional<Duration> wait_for_body() { return runtime.run_task(bodies.wait_for_result()); }

  SimulatedRuntime runtime;
  std::optional<uint64_t> limit = 8 * kMebibyte;
  UploadPacer pacer{runtime, [this] { return limit; }};
  TaskGroup<Duration> bodies{runtime};
};

TEST_F(UploadPacing, ReadsHugeBodiesInTurnAndSmallerOnesAtOnce) {
  for (const uint64_t mebibytes : {16, 16, 8}) bodies.spawn_task(read_body(mebibytes * kMebibyte));
  EXPECT_EQ(wait_for_body(), 0s);
  EXPECT_EQ(wait_for_body(), 4s);
  EXPECT_GE(wait_for_body(), 8s);
}

TEST_F(UploadPacing, SpeedsUpGraduallyAfterTheCongestionEnds) {
  for (int index = 0; index < 2; ++index) bodies.spawn_task(read_body(64 * kMebibyte));
  runtime.run_for(1s);
  limit.reset();
  EXPECT_GT(wait_for_body(), UploadPacer::kLimitHoldTime);
  EXPECT_LT(wait_for_body(), 2 * UploadPacer::kLimitHoldTime + 2s);
  runtime.run_for(UploadPacer::kLimitHoldTime);
  EXPECT_EQ(runtime.run_task(read_body(64 * kMebibyte)), 0s);
}

TEST_F(UploadPacing, StalledUploadDelaysAnotherOnlyUpToTheMaximum) {
  UploadPacer::Upload stalled(pacer);
  runtime.run_task(stalled.wait_for_turn(64 * kMebibyte, kMebibyte));
  EXPECT_EQ(runtime.run_task(read_body(16 * kMebibyte)), UploadPacer::kMaxDelay);
}

}  // namespace
}  // namespace wintrail
