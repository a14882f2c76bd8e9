// Cuts a CountScan's time range at every start and end of a window, so that each line is counted once, in one bucket,
// however the windows overlap. That takes one bucket per step, or two if the range is no multiple of the step.
#pragma once

#include <algorithm>

#include "query/messages.h"

namespace wintrail {

class WindowBuckets {
 public:
  struct Bucket {
    uint64_t index = 0;
    int64_t min_ns = 1;
    int64_t max_ns = 0;
  };

  // The step and the range must be positive, and the time range shorter than 2^63 ns.
  explicit WindowBuckets(const CountScan& scan)
      : time_range_(scan.time_range),
        step_(scan.step.count()),
        remainder_(scan.range.count() % step_),
        stride_(remainder_ == 0 ? 1 : 2),
        window_length_(stride_ * (scan.range.count() / step_) + stride_ - 1) {}

  // `timestamp_ns` must be in the time range.
  Bucket find_bucket(int64_t timestamp_ns) const {
    const int64_t elapsed = timestamp_ns - time_range_.min_ns;
    const int64_t phase = elapsed % step_;
    const bool is_second = remainder_ != 0 && phase >= remainder_;
    const int64_t last_phase = (remainder_ == 0 || is_second ? step_ : remainder_) - 1;
    return {stride_ * (elapsed / step_) + (is_second ? 1 : 0), timestamp_ns - phase + (is_second ? remainder_ : 0),
            timestamp_ns + std::min(last_phase - phase, time_range_.max_ns - timestamp_ns)};
  }

  // Window i is the sum of the buckets in [get_first_bucket(i), get_end_bucket(i)).
  uint64_t get_first_bucket(uint64_t window) const { return window * stride_; }
  uint64_t get_end_bucket(uint64_t window) const { return get_first_bucket(window) + window_length_; }
  // Returns the first window that ends after `bucket`.
  uint64_t find_first_window(uint64_t bucket) const {
    return bucket < window_length_ ? 0 : (bucket - window_length_) / stride_ + 1;
  }

 private:
  TimeRange time_range_;
  int64_t step_;
  int64_t remainder_;
  uint64_t stride_;
  uint64_t window_length_;
};

}  // namespace wintrail
