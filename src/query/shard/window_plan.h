// Decides which cached buckets a count reuses, which rows it scans, and into which buckets. Those divide the query's
// buckets further at the predicted bounds of its next windows, and may extend past its end.
#pragma once

#include <optional>
#include <vector>

#include "query/shard/cached_results.h"
#include "query/shard/open_granule.h"

namespace wintrail {

// Ascending and disjoint.
using TimeRanges = std::vector<TimeRange>;

inline bool overlaps_ranges(const TimeRanges& ranges, int64_t min_ns, int64_t max_ns) {
  const auto next = std::ranges::lower_bound(ranges, min_ns, {}, &TimeRange::max_ns);
  return next != ranges.end() && next->min_ns <= max_ns;
}

// The rows of one part to count.
struct PartScope {
  const VisiblePart* part = nullptr;
  TimeRange time_range;
  BlockRange blocks = kAllBlocks;
  // If set, only the rows of these times count. Each range is made of whole buckets.
  std::shared_ptr<const TimeRanges> times;
};

struct WindowPlan {
  WindowHistory history;
  std::vector<int64_t> bounds;  // As in CachedWindow.
  // These map the cached buckets to the plan's, and the plan's to the query's; see renumber_buckets.
  std::vector<uint64_t> cached_bucket_map;
  std::vector<uint64_t> result_bucket_map;
  std::vector<PartScope> scopes;  // In block order.
};

// Appends the scope if a row of the part can be in it.
void add_part_scope(std::vector<PartScope>& scopes, const PartScope& scope);

// Returns std::nullopt if the scan has too many buckets to be cached. `cached` may be null.
std::optional<WindowPlan> plan_window(const CountScan& scan, const Snapshot& snapshot, const CachedWindow* cached);

}  // namespace wintrail
