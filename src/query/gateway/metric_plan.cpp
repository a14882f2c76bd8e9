#include "query/gateway/metric_plan.h"

#include <algorithm>

#include "query/logql/parser.h"

namespace wintrail {
namespace {

using logql::MetricExpression;
using logql::Operation;
using Mode = LabelSelection::Mode;

constexpr size_t kMaxRangeAggregationCount = 16;

// Returns the labels that the operands of `expression` must carry, if its result must carry `required`.
LabelSelection find_operand_labels(const MetricExpression& expression, LabelSelection required) {
  const logql::Grouping grouping = expression.grouping.value_or(logql::Grouping{});
  const bool merges_series = expression.operation >= Operation::kSum && expression.operation <= Operation::kCount;
  // Shards can do the work of a sum that is applied directly to their counts.
  const bool is_pushed_down = expression.operation == Operation::kSum && expression.operands[0].is_range_aggregation();
  if (grouping.is_without && !expression.is_binary()) {
    return {Mode::kAllExcept, is_pushed_down ? grouping.names : std::vector<std::string>()};
  }
  if (merges_series) return {is_pushed_down ? Mode::kNamed : Mode::kStream, grouping.names};
  if (required.mode == Mode::kStream && !grouping.is_without) {
    required.names.insert(required.names.end(), grouping.names.begin(), grouping.names.end());
  }
  return required;
}

CountScan make_count_scan(const MetricExpression& aggregation, LabelSelection labels, const MetricRequest& request,
                          uint32_t point_count) {
  for (const logql::Stage& stage : aggregation.log_query.stages) {
    const auto* projection = std::get_if<logql::ProjectionStage>(&stage);
    if (labels.mode != Mode::kStream || projection == nullptr || !projection->is_keep) continue;
    for (const logql::LabelFilter& matcher : projection->matchers) labels.names.push_back(matcher.name);
  }
  std::ranges::sort(labels.names);
  labels.names.erase(std::ranges::unique(labels.names).begin(), labels.names.end());
  labels.uses_service_alias = request.uses_service_alias;

  // The window of time t is (t - offset - range, t - offset].
  const __int128_t first_end_ns = __int128_t{request.start_ns} - aggregation.offset.count();
  const __int128_t min_ns = first_end_ns - aggregation.range.count() + 1;
  const __int128_t max_ns = first_end_ns + __int128_t{request.step.count()} * (point_count - 1);
  if (min_ns < INT64_MIN || max_ns > INT64_MAX || max_ns - min_ns > INT64_MAX) {
    throw_failure(ErrorCode::kBadRequest, "the windows must lie between the years 1678 and 2262, within 292 years");
  }
  return {.query = aggregation.log_query.text,
          .time_range = {static_cast<int64_t>(min_ns), static_cast<int64_t>(max_ns)},
          .step = point_count == 1 ? aggregation.range : request.step,
          .range = aggregation.range,
          .labels = std::move(labels),
          .counts_bytes = aggregation.operation >= Operation::kBytesOverTime};
}

void collect_scans(const MetricExpression& expression, const LabelSelection& required, const MetricRequest& request,
                   MetricPlan& plan) {
  if (expression.is_range_aggregation()) {
    if (plan.scans.size() == kMaxRangeAggregationCount) {
      throw_failure(ErrorCode::kLimitExceeded, "the query has more than {} range aggregations", plan.scans.size());
    }
    plan.scans.push_back(make_count_scan(expression, required, request, plan.point_count));
  }
  for (const MetricExpression& operand : expression.operands) {
    collect_scans(operand, find_operand_labels(expression, required), request, plan);
  }
}

uint32_t count_points(const MetricRequest& request) {
  if (request.step <= 0s) throw_failure(ErrorCode::kBadRequest, "step must be positive");
  if (request.end_ns < request.start_ns) throw_failure(ErrorCode::kBadRequest, "end must not be before start");
  const uint64_t step_count =
      (static_cast<uint64_t>(request.end_ns) - static_cast<uint64_t>(request.start_ns)) / request.step.count();
  if (step_count >= kMaxPointCount) {
    throw_failure(ErrorCode::kLimitExceeded, "the time range has {} steps; the limit is {}, so use a larger step",
                  step_count, kMaxPointCount - 1);
  }
  return static_cast<uint32_t>(step_count + 1);
}

}  // namespace

MetricPlan make_metric_plan(const MetricRequest& request) {
  logql::Query query = logql::parse_query(request.query);
  auto* expression = std::get_if<MetricExpression>(&query);
  if (expression == nullptr) throw_failure(ErrorCode::kBadRequest, "expected a metric query, but got a log query");
  MetricPlan plan{std::move(*expression), count_points(request)};
  collect_scans(plan.expression, {Mode::kStream}, request, plan);
  return plan;
}

}  // namespace wintrail
