#pragma once

#include <vector>

#include "query/logql/ast.h"
#include "query/requests.h"

namespace wintrail {

struct MetricPlan {
  logql::MetricExpression expression;
  uint32_t point_count = 0;
  // One for each range aggregation, in the order of a depth-first, left-to-right walk of `expression`.
  std::vector<CountScan> scans;
};

// Throws Failure with kBadRequest, kUnsupported or kLimitExceeded.
MetricPlan make_metric_plan(const MetricRequest& request);

}  // namespace wintrail
