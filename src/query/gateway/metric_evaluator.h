#pragma once

#include <vector>

#include "query/gateway/metric_plan.h"
#include "query/query_memory.h"

namespace wintrail {

// Evaluates plan.expression. `counts` holds the sums over all shards for each of plan.scans. The series are sorted by
// their labels, or by value for one point of topk, bottomk, sort or sort_desc. Throws Failure.
std::vector<Series> evaluate_metric(const MetricPlan& plan, std::vector<std::vector<SeriesCounts>> counts,
                                    QueryMemory& memory);

}  // namespace wintrail
