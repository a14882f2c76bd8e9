#include "io/lag_monitor.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

TEST(LagMonitor, OneLongStallIsNotSaturation) {
  LagMonitor monitor;
  const TimePoint now(1h);
  monitor.record_lag(now, 30s);
  EXPECT_FALSE(monitor.is_saturated(now));
}

TEST(LagMonitor, PersistentLagIsSaturationUntilTimersAreOnTimeOrAbsent) {
  LagMonitor monitor;
  TimePoint now(1h);
  for (int count = 0; count < 8; ++count) monitor.record_lag(now += 100ms, 100ms);
  EXPECT_TRUE(monitor.is_saturated(now));
  EXPECT_FALSE(monitor.is_saturated(now + 2s));
  for (int count = 0; count < 8; ++count) monitor.record_lag(now += 20ms, 0s);
  EXPECT_FALSE(monitor.is_saturated(now));
}

}  // namespace
}  // namespace wintrail
