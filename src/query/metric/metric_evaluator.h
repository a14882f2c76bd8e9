#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "query/metric/metric_plan.h"
#include "query/series_table.h"

namespace wintrail {

// Evaluates plan.expression. `tables` holds all the shards' results for each of plan.scans, and is emptied. The series
// are sorted by their labels, or by value for one point of topk, bottomk, sort or sort_desc. Throws Failure, which is
// kCancelled soon after `is_cancelled` is set.
std::vector<Series> evaluate_metric(const MetricPlan& plan, std::deque<SeriesTable>& tables, QueryMemory& memory,
                                    const std::atomic<bool>& is_cancelled);

}  // namespace wintrail
