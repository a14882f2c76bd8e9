// Decides which rows of a part are outliers in time; see TimeSegment.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "part/file/footer.h"

namespace wintrail::columnar {

// Shippers buffer lines for several seconds, so rows this close to the others are never outliers.
inline constexpr int64_t kMinOutlierDistanceNs = 10'000'000'000;

// Both ends are inclusive.
struct TimeWindow {
  int64_t min_ns = INT64_MAX;
  int64_t max_ns = INT64_MIN;
};

// Returns the narrowest range with `core_count` of the ascending `timestamps`, widened by several times its width.
// Unlike quartiles, it ignores outliers on one side until they are half of all.
TimeWindow find_ordinary_window(std::span<const int64_t> timestamps, size_t core_count);

struct SourceSegment {
  uint32_t source_index = 0;
  uint32_t segment_index = 0;
  SegmentEntry entry;
};

struct MergedSegment {
  bool is_outlying = false;
  // In the order of `segments`. Two of one source never overlap in time, so no rows tie between them.
  std::vector<SourceSegment> sources;
};

// Divides the `segments` of a merge's sources, which are in source order, among at most `max_count` results.
// No source may have more.
std::vector<MergedSegment> plan_merged_segments(std::span<const SourceSegment> segments, size_t max_count);

}  // namespace wintrail::columnar
