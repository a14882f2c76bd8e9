// The benchmark's clock: Unix nanoseconds that advance with the monotonic clock. Generators on several machines can
// share a start time, and a step of the wall clock cannot reorder an acknowledgement and a query.
#pragma once

#include "common/time.h"

namespace wintrail::bench {

inline constexpr int64_t kSecondNs = 1'000'000'000;

inline Duration& get_clock_offset() {
  static Duration offset =
      std::chrono::system_clock::now().time_since_epoch() - std::chrono::steady_clock::now().time_since_epoch();
  return offset;
}

inline int64_t get_now_ns() {
  return (std::chrono::steady_clock::now().time_since_epoch() + get_clock_offset()).count();
}

// Call this before any other thread reads the clock.
inline void set_clock(int64_t now_ns) { get_clock_offset() += Duration(now_ns - get_now_ns()); }

inline TimePoint convert_to_time_point(int64_t time_ns) { return TimePoint(Duration(time_ns) - get_clock_offset()); }

}  // namespace wintrail::bench
