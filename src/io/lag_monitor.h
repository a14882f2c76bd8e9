#pragma once

#include <algorithm>

#include "common/time.h"

namespace wintrail {

// Detects a saturated event loop from how late its timers fire. It needs no timer of its own, so an idle node stays
// asleep. See journal/overload.md.
class LagMonitor {
 public:
  static constexpr Duration kSaturatedLag = 40ms;

  void record_lag(TimePoint now, Duration lag) {
    if (is_stale(now - lag)) average_lag_ = 0s;
    average_lag_ += (std::clamp<Duration>(lag, 0s, kMaxSample) - average_lag_) / kSmoothingDivisor;
    last_sample_time_ = now;
  }

  Duration get_lag(TimePoint now) const { return is_stale(now) ? Duration() : average_lag_; }
  bool is_saturated(TimePoint now) const { return get_lag(now) >= kSaturatedLag; }

 private:
  static constexpr int kSmoothingDivisor = 8;
  // With this cap it takes three late samples to reach kSaturatedLag, so a process that was paused is not saturated.
  static constexpr Duration kMaxSample = 4 * kSaturatedLag;
  static constexpr Duration kSampleLifetime = 1s;

  bool is_stale(TimePoint now) const { return now - last_sample_time_ > kSampleLifetime; }

  Duration average_lag_{};
  TimePoint last_sample_time_;
};

}  // namespace wintrail
