#include "query/metric/metric_plan.h"

#include <algorithm>

#include "query/logql/literals.h"
#include "query/logql/parser.h"
#include "query/pipeline/label_names.h"
#include "query/pipeline/stages.h"

namespace wintrail {
namespace {

using logql::MetricExpression;
using logql::Operation;
using Mode = LabelSelection::Mode;

constexpr size_t kMaxRangeAggregationCount = 16;

// True if shards can do the work of the vector aggregation `expression` as they accumulate its operand.
bool is_pushed_down(const MetricExpression& expression) {
  if (expression.operands.size() != 1 || expression.operands[0].grouping) return false;
  if (expression.grouping && expression.grouping->omits_fields) return false;
  const MetricExpression& operand = expression.operands[0];
  if (expression.operation == Operation::kSum) {
    return (operand.operation >= Operation::kCountOverTime && operand.operation <= Operation::kRate) ||
           operand.operation == Operation::kSumOverTime;
  }
  const bool is_same_extreme =
      (expression.operation == Operation::kMin && operand.operation == Operation::kMinOverTime) ||
      (expression.operation == Operation::kMax && operand.operation == Operation::kMaxOverTime);
  // The operand's series lack the unwrapped label.
  return is_same_extreme &&
         (!expression.grouping ||
          std::ranges::count(expression.grouping->names, operand.log_query.find_unwrap_stage()->name) == 0);
}

bool is_vector_aggregation(const MetricExpression& expression) {
  return expression.operation >= Operation::kSum && expression.operation <= Operation::kCount;
}

bool is_text_filter(const logql::LabelFilter& filter) {
  if (!filter.operands.empty()) return std::ranges::all_of(filter.operands, is_text_filter);
  return filter.kind == logql::LabelFilter::Kind::kText && logql::fold_label_name(filter.name) == filter.name;
}

// True if `query` only compares labels with ASCII names to texts, and searches the line for texts.
bool has_only_text_filters(const logql::LogQuery& query) {
  return std::ranges::all_of(query.stages, [](const logql::Stage& stage) {
    if (const auto* filter = std::get_if<logql::LabelFilter>(&stage)) return is_text_filter(*filter);
    const auto* filter = std::get_if<logql::LineFilter>(&stage);
    return filter != nullptr && !filter->searches_fields && filter->address_ranges.empty();
  });
}

// True if the names of an enclosing `by` reach the shards, and these return each under its own spelling.
bool are_names_resolved_by_shards(const MetricExpression& expression) {
  if (expression.is_range_aggregation()) return !expression.grouping && !has_only_text_filters(expression.log_query);
  if (is_vector_aggregation(expression) ||
      (expression.grouping && !expression.is_binary() && expression.grouping->is_without))
    return false;
  return std::ranges::all_of(expression.operands, are_names_resolved_by_shards);
}

// Appends to plan.removes_empty_labels for each range aggregation.
void push_down_groupings(MetricExpression& expression, MetricPlan& plan) {
  if (expression.is_range_aggregation()) plan.removes_empty_labels.push_back(false);
  for (MetricExpression& operand : expression.operands) push_down_groupings(operand, plan);
  if (is_vector_aggregation(expression) && expression.grouping)
    expression.grouping->has_resolved_names = are_names_resolved_by_shards(expression.operands[0]);
  if (!is_pushed_down(expression)) return;
  MetricExpression operand = std::move(expression.operands[0]);
  operand.grouping = expression.grouping.value_or(logql::Grouping{});
  plan.removes_empty_labels.back() = operand.grouping->is_without && plan.dialect == logql::Dialect::kLoki;
  expression = std::move(operand);
}

// Returns the labels that the operands of `expression` must carry, if its result must carry `required`.
LabelSelection find_operand_labels(const MetricExpression& expression, size_t operand_index, LabelSelection required) {
  const logql::Grouping grouping = expression.grouping.value_or(logql::Grouping{});
  if (grouping.is_without && !expression.is_binary() && !grouping.omits_fields) {
    LabelSelection all_labels{.mode = Mode::kAllExcept, .later_excluded_names = required.later_excluded_names};
    std::ranges::copy_if(grouping.names, std::back_inserter(all_labels.later_excluded_names), has_label_alias);
    return all_labels;
  }
  if (is_vector_aggregation(expression) && !grouping.omits_fields) return {Mode::kStream, grouping.names};
  if (required.mode != Mode::kStream) return required;
  if (!grouping.is_without || grouping.omits_fields)
    std::ranges::copy(grouping.names, std::back_inserter(required.names));
  if (expression.matching && expression.matching->many_operand_index != operand_index) {
    std::ranges::copy(expression.matching->included_names, std::back_inserter(required.names));
  }
  if (expression.operation == Operation::kLabelReplace)
    required.names.push_back(expression.label_replacement.source_name);
  return required;
}

// All scans must spell a parsed label alike, and as the operations on their series do.
void collect_non_ascii_names(const MetricExpression& expression, std::set<std::string>& names) {
  const auto add_name = [&](const std::string& name) {
    if (logql::fold_label_name(name) != name) names.insert(name);
  };
  if (expression.grouping) std::ranges::for_each(expression.grouping->names, add_name);
  if (expression.matching) std::ranges::for_each(expression.matching->included_names, add_name);
  add_name(expression.label_replacement.source_name);
  if (expression.is_range_aggregation())
    std::ranges::for_each(make_parser_hints(expression.log_query).unfolded_names, add_name);
  for (const MetricExpression& operand : expression.operands) collect_non_ascii_names(operand, names);
}

Accumulation select_accumulation(const MetricExpression& aggregation) {
  switch (aggregation.operation) {
    case Operation::kRateCounter:
      return Accumulation::kSequence;
    case Operation::kMinOverTime:
      return Accumulation::kMin;
    case Operation::kMaxOverTime:
      return Accumulation::kMax;
    case Operation::kVarianceOverTime:
    case Operation::kDeviationOverTime:
      return Accumulation::kVariance;
    case Operation::kFirstOverTime:
      return Accumulation::kFirst;
    case Operation::kLastOverTime:
      return Accumulation::kLast;
    case Operation::kQuantileOverTime:
      return Accumulation::kDistribution;
    default:
      return aggregation.log_query.find_unwrap_stage() != nullptr ? Accumulation::kSum : Accumulation::kCount;
  }
}

LabelSelection select_labels(const MetricExpression& aggregation, LabelSelection labels, const MetricRequest& request) {
  if (aggregation.operation == Operation::kAbsentOverTime) labels = {Mode::kNamed};
  if (const auto& grouping = aggregation.grouping) {
    labels.mode = grouping->is_without ? Mode::kAllExcept : Mode::kNamed;
    labels.names = grouping->names;
  }
  if (labels.mode != Mode::kAllExcept || request.dialect != logql::Dialect::kLoki) labels.later_excluded_names.clear();
  for (const logql::Stage& stage : aggregation.log_query.stages) {
    const auto* projection = std::get_if<logql::ProjectionStage>(&stage);
    if (labels.mode != Mode::kStream || projection == nullptr || !projection->is_keep) continue;
    for (const logql::LabelFilter& matcher : projection->matchers) labels.names.push_back(matcher.name);
  }
  std::ranges::sort(labels.names);
  labels.names.erase(std::ranges::unique(labels.names).begin(), labels.names.end());
  labels.uses_service_alias = request.uses_service_alias;
  labels.includes_metadata = request.dialect == logql::Dialect::kLoki;
  return labels;
}

CountScan make_count_scan(const MetricExpression& aggregation, LabelSelection labels, const MetricRequest& request,
                          uint32_t point_count) {
  logql::LogQuery query = aggregation.log_query;
  if (labels.mode == Mode::kNamed) query.output_labels = labels.names;
  const ParserHints hints = make_parser_hints(query);
  // Counts are cached, so they must depend on nothing but the lines.
  if (hints.reads_clock)
    throw_failure(ErrorCode::kUnsupported, "the template function 'now' is not supported in a metric query");
  // As in Loki, a grouped query that names __error__ counts the lines that a parser failed on. A value that could not
  // be converted would distort its series, so it is counted only in a series of errors.
  const bool names_errors = query.output_labels && std::ranges::count(hints.names, kErrorLabel) > 0;
  const bool counts_errors = query.output_labels && std::ranges::count(*query.output_labels, kErrorLabel) > 0;
  const Accumulation accumulation = select_accumulation(aggregation);

  // The window of time t is (t - offset - range, t - offset].
  const Operation operation = aggregation.operation;
  const bool is_rate =
      operation == Operation::kRate || operation == Operation::kBytesRate || operation == Operation::kRateCounter;
  const Duration lookahead =
      request.start_ns == request.end_ns && aggregation.offset == 0s && !is_rate ? request.lookahead : 0s;
  const __int128_t first_end_ns = __int128_t{request.start_ns} - aggregation.offset.count() + lookahead.count();
  const __int128_t min_ns = first_end_ns - aggregation.range.count() - lookahead.count() + 1;
  const __int128_t max_ns = first_end_ns + __int128_t{request.step.count()} * (point_count - 1);
  if (min_ns < INT64_MIN || max_ns > INT64_MAX || max_ns - min_ns >= INT64_MAX) {
    throw_failure(ErrorCode::kBadRequest, "the windows must lie between the years 1678 and 2262, within 292 years");
  }
  return {.query = aggregation.log_query.text,
          .time_range = {static_cast<int64_t>(min_ns), static_cast<int64_t>(max_ns)},
          .step = point_count == 1 ? aggregation.range + lookahead : request.step,
          .range = aggregation.range + lookahead,
          .labels = std::move(labels),
          .counts_bytes =
              aggregation.operation == Operation::kBytesOverTime || aggregation.operation == Operation::kBytesRate,
          .dialect = request.dialect,
          .accumulation = accumulation,
          .fails_on_error =
              !counts_errors && (request.dialect == logql::Dialect::kLoki || accumulation != Accumulation::kCount),
          .counts_parser_errors = names_errors};
}

void collect_scans(const MetricExpression& expression, const LabelSelection& required, const MetricRequest& request,
                   MetricPlan& plan) {
  if (expression.is_range_aggregation()) {
    if (plan.scans.size() == kMaxRangeAggregationCount) {
      throw_failure(ErrorCode::kLimitExceeded, "the query has more than {} range aggregations", plan.scans.size());
    }
    plan.scans.push_back(
        make_count_scan(expression, select_labels(expression, required, request), request, plan.point_count));
  }
  for (size_t index = 0; index < expression.operands.size(); ++index) {
    collect_scans(expression.operands[index], find_operand_labels(expression, index, required), request, plan);
  }
}

uint32_t count_points(const MetricRequest& request) {
  if (request.step <= 0s) throw_failure(ErrorCode::kBadRequest, "step must be positive");
  if (request.end_ns < request.start_ns) throw_failure(ErrorCode::kBadRequest, "end must not be before start");
  const uint64_t step_count =
      (static_cast<uint64_t>(request.end_ns) - static_cast<uint64_t>(request.start_ns)) / request.step.count();
  if (step_count >= request.max_point_count) {
    throw_failure(ErrorCode::kLimitExceeded, "the time range has {} steps; the limit is {}, so use a larger step",
                  step_count, kMaxPointCount - 1);
  }
  return static_cast<uint32_t>(step_count + 1);
}

}  // namespace

MetricPlan make_metric_plan(const MetricRequest& request) {
  logql::Query query = logql::parse_query(request.query, request.dialect);
  auto* expression = std::get_if<MetricExpression>(&query);
  if (expression == nullptr) throw_failure(ErrorCode::kBadRequest, "expected a metric query, but got a log query");
  MetricPlan plan{std::move(*expression), count_points(request), request.dialect};
  push_down_groupings(plan.expression, plan);
  collect_scans(plan.expression, {Mode::kStream}, request, plan);
  std::set<std::string> names;
  if (request.dialect == logql::Dialect::kLoki) collect_non_ascii_names(plan.expression, names);
  for (CountScan& scan : plan.scans) scan.labels.non_ascii_names.assign(names.begin(), names.end());
  return plan;
}

}  // namespace wintrail
