#include "flow_control/guaranteed_rate.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

class GuaranteedRateTest : public testing::Test {
 protected:
  // Returns the kilobytes per second that the guarantee covered.
  uint64_t offer_traffic(uint64_t kilobytes_per_second, Duration duration, bool is_throttled) {
    uint64_t covered_bytes = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      if (is_throttled) rate.record_throttling(now);
      if (rate.take_bytes(now, 10 * kilobytes_per_second)) covered_bytes += 10 * kilobytes_per_second;
    }
    return covered_bytes / (duration / 1ms);
  }

  GuaranteedRate rate;
  TimePoint now{1h};
};

TEST_F(GuaranteedRateTest, CoversTheUsualTrafficForAsLongAsADelayLasts) {
  offer_traffic(1000, 10s, /*is_throttled=*/false);
  EXPECT_EQ(offer_traffic(1000, 10min, /*is_throttled=*/true), 1000);
}

TEST_F(GuaranteedRateTest, DoesNotRiseToAThrottledStorm) {
  EXPECT_EQ(offer_traffic(1000, 10s, /*is_throttled=*/true), 0);
  offer_traffic(1000, 20s, /*is_throttled=*/false);
  EXPECT_NEAR(offer_traffic(10'000, 10min, /*is_throttled=*/true), 1250, 20);
}

TEST_F(GuaranteedRateTest, FallsWithTheTraffic) {
  offer_traffic(10'000, 20s, /*is_throttled=*/false);
  offer_traffic(1000, 10min, /*is_throttled=*/false);
  EXPECT_NEAR(offer_traffic(10'000, 10min, /*is_throttled=*/true), 1250, 20);
}

}  // namespace
}  // namespace wintrail
