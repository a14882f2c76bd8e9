// Limits the rate of a gateway's shard requests while queries saturate the node. A limit on running queries is not
// enough: every gateway has its own, so together they admit more than the replicas can serve. See
// journal/query-overload.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "common/time.h"

namespace wintrail {

class QueryThrottle {
 public:
  // The throttle admits everything until this is called, and again after kReleaseTime without a refusal.
  void engage(TimePoint now) {
    if (now >= release_time_) {
      requests_per_second_ = kMinRequestsPerSecond;
      credit_ = 0;
      update_time_ = now;
    }
    release_time_ = now + kReleaseTime;
  }

  // A query may take the credit below zero, so that one over many shards is delayed but never excluded.
  bool admit_requests(uint64_t request_count, TimePoint now, bool is_saturated) {
    if (now >= release_time_) return true;
    const double seconds = std::min(convert_to_seconds(now - update_time_), 1.0);
    update_time_ = now;
    requests_per_second_ *= std::exp2(seconds * (is_saturated ? -kHalvingsPerSecond : kDoublingsPerSecond));
    requests_per_second_ = std::clamp(requests_per_second_, kMinRequestsPerSecond, kMaxRequestsPerSecond);
    credit_ = std::min(credit_ + (seconds * requests_per_second_), kBurstSeconds * requests_per_second_);
    if (credit_ < 0) {
      release_time_ = now + kReleaseTime;
      return false;
    }
    credit_ -= static_cast<double>(request_count);
    return true;
  }

 private:
  static constexpr Duration kReleaseTime = 3s;
  static constexpr double kMinRequestsPerSecond = 60;
  static constexpr double kMaxRequestsPerSecond = 1e6;
  static constexpr double kHalvingsPerSecond = 4;
  static constexpr double kDoublingsPerSecond = 0.5;
  static constexpr double kBurstSeconds = 0.25;

  TimePoint release_time_;
  TimePoint update_time_;
  double requests_per_second_ = 0;
  double credit_ = 0;
};

}  // namespace wintrail
