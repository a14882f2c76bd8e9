// Decides which cached buckets a count reuses, which rows it scans, and into which buckets. Those divide the query's
// buckets further at the predicted bounds of its next windows, and may extend past its end.
#pragma once

#include <optional>
#include <vector>

#include "query/shard/cached_results.h"
#include "query/shard/moved_rows.h"
#include "query/shard/open_granule.h"

namespace wintrail {

inline constexpr int64_t kSecondNs = 1'000'000'000;

inline bool is_whole_seconds(int64_t time_ns) { return time_ns % kSecondNs == 0; }

// Sums of times before the year 2116 cannot overflow.
inline bool is_window_cacheable(TimeRange range) {
  return range.min_ns >= 0 && range.min_ns <= range.max_ns && range.max_ns < int64_t{1} << 62;
}

// The rows of one part to count.
struct PartScope {
  const VisiblePart* part = nullptr;
  TimeRange time_range;
  BlockRange blocks = kAllBlocks;
  // If set, only the rows of these times count. Each range is made of whole buckets.
  std::shared_ptr<const TimeRanges> times;
  RowSource row_source = RowSource::kNone;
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

// Returns, in block order, the rows of `covered` that a cached result lacks: all those of `gaps`, and the others from
// `first_new_block` on.
std::vector<PartScope> list_uncached_scopes(const Snapshot& snapshot, const TimeRanges& covered, const TimeRanges& gaps,
                                            BlockNumber first_new_block);

// Returns std::nullopt if the scan has too many buckets to be cached. `cached` may be null.
std::optional<WindowPlan> plan_window(const CountScan& scan, const Snapshot& snapshot, const CachedWindow* cached);

}  // namespace wintrail
