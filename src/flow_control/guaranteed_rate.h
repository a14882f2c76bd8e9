// The rate at which some traffic has recently flowed without being throttled. It needs no credit at that rate, because
// a delay then has another cause, which less traffic would not remove. See journal/byte-credits.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/time.h"

namespace wintrail {

// A token bucket that learns its rate.
class GuaranteedRate {
 public:
  // Call this for all of the traffic, with or without credit. Returns true if the guarantee covers these bytes.
  bool take_bytes(TimePoint now, uint64_t byte_count) {
    if (now >= epoch_start_time_ + kEpoch) start_epoch(now);
    const double refill = kHeadroom * bytes_per_second_ * convert_to_seconds(now - std::exchange(take_time_, now));
    const auto bytes = static_cast<double>(byte_count);
    tokens_ = std::min(tokens_ + refill, kBurstSeconds * bytes_per_second_);
    epoch_bytes_ += bytes;
    if (tokens_ < bytes) return false;
    tokens_ -= bytes;
    return true;
  }
  // The present rate may be more than the path carries, so the guarantee does not rise to it.
  void record_throttling(TimePoint now) { throttling_time_ = now; }

 private:
  static constexpr Duration kEpoch = 1s;
  static constexpr double kRiseGain = 0.3;
  static constexpr double kDecaySeconds = 60;
  // Drains a backlog.
  static constexpr double kHeadroom = 1.25;
  static constexpr double kBurstSeconds = 3;

  void start_epoch(TimePoint now) {
    const double seconds = convert_to_seconds(now - epoch_start_time_);
    const double excess = (std::exchange(epoch_bytes_, 0) / seconds) - bytes_per_second_;
    if (excess < 0) {
      bytes_per_second_ += excess * std::min(seconds / kDecaySeconds, 1.0);
    } else if (throttling_time_ + kEpoch < epoch_start_time_) {
      bytes_per_second_ += excess * kRiseGain;
    }
    epoch_start_time_ = now;
  }

  double bytes_per_second_ = 0;
  double tokens_ = 0;
  TimePoint take_time_;
  double epoch_bytes_ = 0;
  TimePoint epoch_start_time_;
  TimePoint throttling_time_ = TimePoint::min();
};

}  // namespace wintrail
