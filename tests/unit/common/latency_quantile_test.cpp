#include "common/latency_quantile.h"

#include <gmock/gmock.h>

#include "support/seeded_random.h"

namespace wintrail {
namespace {

TEST(LatencyQuantileTest, OneSampleInTenExceedsTheEstimate) {
  SeededRandom random(1);
  LatencyQuantile quantile(1s);
  int excess_count = 0;
  for (int index = 0; index < 11'000; ++index) {
    const Duration latency = 1us * random.draw_integer(1000, 5000);
    excess_count += index >= 1000 && latency > quantile.get_value() ? 1 : 0;
    quantile.record_latency(latency);
  }
  EXPECT_NEAR(excess_count, 1000, 100);
}

TEST(LatencyQuantileTest, PausesMoveTheEstimateGraduallyAndUpToItsMaximum) {
  LatencyQuantile quantile(10ms);
  for (int index = 0; index < 1000; ++index) quantile.record_latency(1ms);
  quantile.record_latency(1h);
  EXPECT_LT(quantile.get_value(), 1300us);
  for (int index = 0; index < 100; ++index) quantile.record_latency(1h);
  EXPECT_EQ(quantile.get_value(), 10ms);
}

}  // namespace
}  // namespace wintrail
