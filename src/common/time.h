#pragma once

#include <chrono>
#include <cstdint>

namespace wintrail {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of the monotonic clock. Wall-clock times are int64_t Unix nanoseconds, in names that end in _ns.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();
// A search without an end reaches this far past the present, because another machine's clock stamped the newest lines.
inline constexpr Duration kClockSkewAllowance = 5s;

inline double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace wintrail
