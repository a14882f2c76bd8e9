#pragma once

#include <algorithm>

#include "common/time.h"

namespace wintrail {

// A running estimate of the 90th percentile of recent latencies. A sample moves it by at most a ninth, so one pause of
// any length has little effect.
class LatencyQuantile {
 public:
  // The estimate starts at `max_value`, and never exceeds it.
  explicit LatencyQuantile(Duration max_value) : max_value_(max_value), value_(max_value) {}

  void record_latency(Duration latency) {
    // The steps cancel out when one sample in ten is above the estimate.
    const Duration step = (value_ / 81) + 1us;
    value_ = std::clamp<Duration>(latency > value_ ? value_ + (9 * step) : value_ - step, 0s, max_value_);
  }
  Duration get_value() const { return value_; }

 private:
  Duration max_value_;
  Duration value_;
};

}  // namespace wintrail
