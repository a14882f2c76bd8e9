#include "ingest/batch_key_pool.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

constexpr Duration kGenerationDuration = 60s;

class BatchKeyPoolTest : public testing::Test {
 protected:
  static constexpr BatchKey kContentHash{1, 2, 3};

  BatchKey run_failed_request(BatchKey content_hash = kContentHash) {
    return BatchKeyLease(pool, content_hash, false).get_key();
  }

  SimulatedRuntime runtime;
  BatchKeyPool pool{runtime, kGenerationDuration};
};

TEST_F(BatchKeyPoolTest, ReusesAKeyForOneRequestAtATimeUntilItIsAcknowledged) {
  const BatchKey key = run_failed_request();
  EXPECT_EQ(run_failed_request(), key);
  EXPECT_NE(run_failed_request({4, 5, 6}), key);
  {
    BatchKeyLease retry(pool, kContentHash, false);
    BatchKeyLease concurrent_request(pool, kContentHash, false);
    EXPECT_EQ(retry.get_key(), key);
    EXPECT_NE(concurrent_request.get_key(), key);
    retry.discard_key();
    concurrent_request.discard_key();
  }
  EXPECT_NE(run_failed_request(), key);
}

TEST(PausedBatchKeyPoolTest, KeepsAKeyThroughAPauseOfTheProcess) {
  struct PausableRuntime : SimulatedRuntime {
    TimePoint get_time() const override { return SimulatedRuntime::get_time() + paused_time; }
    Duration paused_time{};
  } runtime;
  BatchKeyPool pool(runtime, kGenerationDuration);
  const BatchKey key = BatchKeyLease(pool, {1, 2, 3}, false).get_key();
  runtime.paused_time = 10min;
  runtime.run_for(1s);
  EXPECT_EQ(pool.acquire_key({1, 2, 3}), key);
}

TEST_F(BatchKeyPoolTest, ExpiresAKeyThatIsNotRetried) {
  const BatchKey key = run_failed_request();
  for (int retry_count = 0; retry_count < 5; ++retry_count) {
    runtime.run_for(kGenerationDuration);
    EXPECT_EQ(run_failed_request(), key);
  }
  runtime.run_for(2 * kGenerationDuration);
  EXPECT_NE(run_failed_request(), key);
}

}  // namespace
}  // namespace wintrail
