#pragma once

#include <cmath>

#include "common/time.h"

namespace wintrail {

// A sum whose terms decay exponentially. At a steady rate it equals the terms of one time constant.
class DecayingSum {
 public:
  explicit DecayingSum(Duration time_constant) : time_constant_seconds_(convert_to_seconds(time_constant)) {}

  void add_term(TimePoint now, double term) {
    value_ = get_value(now) + term;
    update_time_ = now;
  }

  double get_value(TimePoint now) const {
    return value_ == 0 ? 0 : value_ * std::exp(convert_to_seconds(update_time_ - now) / time_constant_seconds_);
  }

 private:
  double time_constant_seconds_;
  double value_ = 0;
  TimePoint update_time_;
};

}  // namespace wintrail
