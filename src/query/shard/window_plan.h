// Decides which cached buckets a count reuses, which rows it scans, and into which buckets. Those divide the query's
// buckets further at the predicted bounds of its next windows, and may extend past its end.
#pragma once

#include <optional>
#include <vector>

#include "query/shard/cached_results.h"
#include "query/shard/open_granule.h"

namespace wintrail {

// The rows of one part to count.
struct PartScope {
  const VisiblePart* part = nullptr;
  TimeRange time_range;
  BlockRange blocks = kAllBlocks;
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
