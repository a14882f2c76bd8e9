#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "query/messages.h"

namespace wintrail {

// Ascending and disjoint.
using TimeRanges = std::vector<TimeRange>;

inline bool overlaps_ranges(const TimeRanges& ranges, int64_t min_ns, int64_t max_ns) {
  const auto next = std::ranges::lower_bound(ranges, min_ns, {}, &TimeRange::max_ns);
  return next != ranges.end() && next->min_ns <= max_ns;
}

// Returns the times of `ranges` that are not in `removed`. No range may end at the greatest time.
inline TimeRanges subtract_ranges(const TimeRanges& ranges, const TimeRanges& removed) {
  TimeRanges result;
  for (auto [min_ns, max_ns] : ranges) {
    for (const TimeRange other : removed) {
      if (other.max_ns < min_ns || other.min_ns > max_ns) continue;
      if (min_ns < other.min_ns) result.push_back({min_ns, other.min_ns - 1});
      min_ns = other.max_ns + 1;
    }
    if (min_ns <= max_ns) result.push_back({min_ns, max_ns});
  }
  return result;
}

// Returns how many of ascending `times_ns` are at most `max_ns`. With short buckets, that is mostly few.
inline size_t count_leading_times(std::span<const int64_t> times_ns, int64_t max_ns) {
  constexpr size_t kShortCount = 8;
  size_t end = kShortCount;
  if (times_ns.size() > end && times_ns[end] > max_ns)
    return std::ranges::count_if(times_ns.first<kShortCount>(), [=](int64_t time_ns) { return time_ns <= max_ns; });
  while (end < times_ns.size() && times_ns[end] <= max_ns) end *= 4;
  return std::ranges::upper_bound(times_ns.first(std::min(end, times_ns.size())), max_ns) - times_ns.begin();
}

}  // namespace wintrail
