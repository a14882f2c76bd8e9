#include "part/time_segments.h"

#include <algorithm>
#include <numeric>

namespace wintrail::columnar {
namespace {

constexpr int kWidthFactor = 4;

enum TimeClass : uint8_t { kOrdinary, kPast, kFuture };

__int128 measure_width(TimeWindow window) { return __int128{window.max_ns} - window.min_ns; }

TimeWindow widen_window(TimeWindow window, __int128 past_ns, __int128 future_ns) {
  return {static_cast<int64_t>(std::max<__int128>(window.min_ns - past_ns - kMinOutlierDistanceNs, INT64_MIN)),
          static_cast<int64_t>(std::min<__int128>(window.max_ns + future_ns + kMinOutlierDistanceNs, INT64_MAX))};
}

TimeWindow get_window(const SourceSegment& segment) {
  return {segment.entry.rows.min_timestamp_ns, segment.entry.rows.max_timestamp_ns};
}
int64_t get_midpoint(TimeWindow window) { return std::midpoint(window.min_ns, window.max_ns); }
bool do_windows_overlap(TimeWindow left, TimeWindow right) {
  return left.min_ns <= right.max_ns && right.min_ns <= left.max_ns;
}

// A whole source can be an outlier, such as a block with only a late batch. Each counts once, whatever its rows.
TimeWindow find_ordinary_sources(std::span<const SourceSegment> segments) {
  std::vector<int64_t> midpoints;
  for (const SourceSegment& segment : segments) {
    if (!segment.entry.is_outlying) midpoints.push_back(get_midpoint(get_window(segment)));
  }
  if (midpoints.empty()) return {};
  std::ranges::sort(midpoints);
  return find_ordinary_window(midpoints, (midpoints.size() / 2) + 1);
}

std::vector<TimeClass> classify_segments(std::span<const SourceSegment> segments) {
  const TimeWindow source_window = find_ordinary_sources(segments);
  TimeWindow ordinary;
  for (const SourceSegment& segment : segments) {
    const TimeWindow window = get_window(segment);
    if (segment.entry.is_outlying || !do_windows_overlap(window, source_window)) continue;
    ordinary = {std::min(ordinary.min_ns, window.min_ns), std::max(ordinary.max_ns, window.max_ns)};
  }
  // Rows that were late for their block may be ordinary in a longer part. Queries end at the present, so a range that
  // reaches into the future costs them more than one that reaches into the past.
  const __int128 width = std::max<__int128>(measure_width(ordinary), 0);
  const TimeWindow tolerated = widen_window(ordinary, width / 2, width / 64);
  std::vector<TimeClass> classes;
  for (const SourceSegment& segment : segments) {
    const TimeWindow window = get_window(segment);
    if (window.min_ns >= tolerated.min_ns && window.max_ns <= tolerated.max_ns) {
      classes.push_back(kOrdinary);
    } else {
      classes.push_back(window.max_ns > tolerated.max_ns ? kFuture : kPast);
    }
  }
  return classes;
}

bool can_join_segment(const MergedSegment& merged, const SourceSegment& segment) {
  return std::ranges::none_of(merged.sources, [&](const SourceSegment& other) {
    return other.source_index == segment.source_index && do_windows_overlap(get_window(other), get_window(segment));
  });
}

}  // namespace

TimeWindow find_ordinary_window(std::span<const int64_t> timestamps, size_t core_count) {
  TimeWindow core{timestamps.front(), timestamps.back()};
  for (size_t first = 0; first + core_count <= timestamps.size(); ++first) {
    const TimeWindow window{timestamps[first], timestamps[first + core_count - 1]};
    if (measure_width(window) < measure_width(core)) core = window;
  }
  return widen_window(core, kWidthFactor * measure_width(core), kWidthFactor * measure_width(core));
}

std::vector<MergedSegment> plan_merged_segments(std::span<const SourceSegment> segments, size_t max_count) {
  const std::vector<TimeClass> classes = classify_segments(segments);
  std::vector<MergedSegment> plan;
  for (const TimeClass time_class : {kOrdinary, kPast, kFuture}) {
    const size_t first_index = plan.size();
    for (size_t index = 0; index < segments.size(); ++index) {
      if (classes[index] != time_class) continue;
      size_t target = first_index;
      while (target < plan.size() && !can_join_segment(plan[target], segments[index])) ++target;
      if (target == plan.size()) plan.push_back({time_class != kOrdinary});
      plan[target].sources.push_back(segments[index]);
    }
  }
  if (plan.size() <= max_count) return plan;
  plan.clear();
  for (const SourceSegment& segment : segments) {
    if (segment.segment_index == plan.size()) plan.push_back({segment.segment_index > 0});
    plan[segment.segment_index].sources.push_back(segment);
  }
  return plan;
}

}  // namespace wintrail::columnar
