// The jobs that make_count_job chooses from and combines.
#pragma once

#include "query/shard/plan_pool.h"
#include "query/shard/window_plan.h"

namespace wintrail {

// True if the scan may end before it has counted every row.
inline bool may_stop_early(const CountScan& scan) {
  return scan.labels.mode == LabelSelection::Mode::kLabelNames || scan.sufficient_series_count > 0;
}

// Covers all that decides the counts of given rows.
BatchKey hash_count_query(const ScanContext& context, const PlanPool& plans, CountScan scan);
// Returns the key of the scan's CachedWindow.
BatchKey make_window_key(const ScanContext& context, BatchKey query_hash, const CountScan& scan);
// Returns the value of `key`, or null. Throws Failure(kRestartCode) if the request should use a newer snapshot with it.
std::shared_ptr<const CachedWindow> find_cached_window(const ScanContext& context, BatchKey key);

// Counts the rows of `scopes`, which are in block order, or without them the scan's window through its CachedWindow.
std::unique_ptr<ScanJob> make_bucket_count_job(Slice& slice, CountScan scan,
                                               std::optional<std::vector<PartScope>> scopes = std::nullopt);
// The same for a SummaryBuilder. It uses no cached counts and no summary.
std::unique_ptr<ScanJob> make_summary_count_job(Slice& slice, CountScan scan, std::vector<PartScope> scopes);

}  // namespace wintrail
