#pragma once

#include <vector>

#include "query/logql/ast.h"
#include "query/requests.h"

namespace wintrail {

struct MetricPlan {
  // A vector aggregation that shards compute has become the grouping of its range aggregation.
  logql::MetricExpression expression;
  uint32_t point_count = 0;
  logql::Dialect dialect = logql::Dialect::kNative;
  // One for each range aggregation, in the order of a depth-first, left-to-right walk of `expression`.
  std::vector<CountScan> scans;
  // For each of `scans`: its grouping is a vector aggregation's `without`, which removes the empty labels that the
  // shards keep.
  std::vector<bool> removes_empty_labels;
};

// Throws Failure with kBadRequest, kUnsupported or kLimitExceeded.
MetricPlan make_metric_plan(const MetricRequest& request);

}  // namespace wintrail
