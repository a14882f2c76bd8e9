#pragma once

#include <deque>
#include <vector>

#include "query/count_merger.h"
#include "query/metric/metric_plan.h"

namespace wintrail {

// Evaluates plan.expression. `results` holds all the shards' results for each of plan.scans, and is emptied. The series
// are sorted by their labels, or by value for one point of topk, bottomk, sort or sort_desc. Throws Failure, which is
// kLimitExceeded for more than `max_series_count` series, and kCancelled soon after `is_cancelled` is set.
std::vector<Series> evaluate_metric(const MetricPlan& plan, std::deque<CountMerger>& results, uint64_t max_series_count,
                                    QueryMemory& memory, const CancellationFlag& is_cancelled);

// Throws Failure(kLimitExceeded) if an answer has more than `max_series_count` series.
void check_series_limit(uint64_t series_count, uint64_t max_series_count);

}  // namespace wintrail
