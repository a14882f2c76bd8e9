#pragma once

#include <cmath>

#include "common/time.h"

namespace wintrail {

// Reports congestion while most recent attempts ended late. A majority is required so that one failed writer or shard,
// which delays nearly every mixed batch, does not count as overload. See journal/overload.md.
class CongestionMonitor {
 public:
  void record_attempt(TimePoint now, bool is_late) {
    if (now != last_time_) late_majority_ = get_late_majority(now);
    late_majority_ += is_late ? 1 : -1;
    last_time_ = now;
  }

  bool is_congested(TimePoint now) const { return get_late_majority(now) >= kMinLateMajority; }

 private:
  static constexpr double kHalfLifeSeconds = 0.4;
  static constexpr double kMinLateMajority = 4;

  double get_late_majority(TimePoint now) const {
    return late_majority_ * std::exp2(-convert_to_seconds(now - last_time_) / kHalfLifeSeconds);
  }

  // Late attempts minus punctual ones, with exponential decay, as of last_time_.
  double late_majority_ = 0;
  TimePoint last_time_;
};

}  // namespace wintrail
