#include "query/metric/metric_evaluator.h"

#include <algorithm>

#include "query/metric/binary_operators.h"
#include "query/metric/key_operations.h"
#include "query/metric/vector_aggregations.h"
#include "query/metric/window_aggregator.h"
#include "query/pipeline/predicates.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using logql::MetricExpression;
using logql::Operation;

// A sample, and its text in the response.
constexpr uint64_t kSampleBytes = 32;
// An operator holds at most this many texts as long as the key that it is processing.
constexpr uint64_t kKeyCopyCount = 3;

size_t count_scans(const MetricExpression& expression) {
  size_t count = expression.is_range_aggregation() ? 1 : 0;
  for (const MetricExpression& operand : expression.operands) count += count_scans(operand);
  return count;
}

bool is_sort(Operation operation) { return operation == Operation::kSort || operation == Operation::kSortDescending; }
bool is_extreme_selection(Operation operation) {
  return operation == Operation::kTopK || operation == Operation::kBottomK;
}

bool contains_sort(const MetricExpression& expression) {
  return is_sort(expression.operation) || std::ranges::any_of(expression.operands, contains_sort);
}

// Joins neighbours that have one key and no common point, such as the two operands of `or` yield.
void join_equal_series(std::vector<Series>& series) {
  for (size_t index = 1; index < series.size(); ++index) {
    if (series[index - 1].key != series[index].key) continue;
    std::vector<Sample>& previous = series[index - 1].samples;
    std::vector<Sample> joined;
    std::ranges::set_union(previous, series[index].samples, std::back_inserter(joined), {}, &Sample::point_index,
                           &Sample::point_index);
    if (joined.size() < previous.size() + series[index].samples.size()) continue;
    series[index].samples = std::move(joined);
    std::exchange(previous, {});
  }
  std::erase_if(series, [](const Series& member) { return member.samples.empty(); });
}

class Evaluator {
 public:
  Evaluator(const MetricPlan& plan, std::deque<CountMerger>& results, const EvaluationContext& context)
      : plan_(plan), results_(results), context_(context) {}

  std::vector<Series> evaluate_plan(uint64_t max_series_count) {
    const MetricExpression& expression = plan_.expression;
    std::vector<Series> series =
        collect_series([&](SeriesSink sink) { evaluate_expression(expression, 0, sink); }, max_series_count);
    for (Series& member : series) remove_alias_marks(member.key);
    if (plan_.point_count == 1 && is_extreme_selection(expression.operation)) {
      sort_by_value(series, expression.operation);
    } else if (plan_.point_count > 1 || !contains_sort(expression)) {
      std::ranges::sort(series, {}, [&](const Series& member) {
        context_.check_cancellation();
        return std::string_view(member.key);
      });
      join_equal_series(series);
    }
    return series;
  }

 private:
  // `scan_index` is that of the expression's first range aggregation.
  void evaluate_expression(const MetricExpression& expression, size_t scan_index, SeriesSink sink) {
    MemoryCharge charge(context_.memory);
    evaluate_operation(expression, scan_index, [&](std::string_view key, std::span<Sample> samples) {
      context_.check_cancellation();
      guard_.begin_step();
      WorkGuard::add_input_bytes(key.size());
      charge.add_bytes(kKeyCopyCount * key.size());
      sink(key, samples);
      charge.remove_bytes(kKeyCopyCount * key.size());
    });
  }

  void evaluate_operation(const MetricExpression& expression, size_t scan_index, SeriesSink sink) {
    const Operation operation = expression.operation;
    const auto first_operand = [&](SeriesSink operand_sink) {
      evaluate_expression(expression.operands[0], scan_index, operand_sink);
    };
    const auto second_operand = [&](SeriesSink operand_sink) {
      evaluate_expression(expression.operands[1], scan_index + count_scans(expression.operands[0]), operand_sink);
    };
    if (operation == Operation::kVector || expression.is_scalar()) {
      std::vector<Sample> samples(plan_.point_count, {0, evaluate_scalar(expression)});
      for (uint32_t index = 0; index < plan_.point_count; ++index) samples[index].point_index = index;
      sink("", samples);
    } else if (expression.is_range_aggregation()) {
      if (plan_.removes_empty_labels[scan_index]) results_[scan_index].remove_empty_labels();
      aggregate_windows(expression, plan_.scans[scan_index], results_[scan_index], context_, sink);
      results_[scan_index].clear();
    } else if (expression.is_binary()) {
      apply_binary_operator(expression, context_, first_operand, second_operand, sink);
    } else if (operation == Operation::kLabelReplace) {
      replace_label(expression.label_replacement, regex_compiler_, context_, first_operand, sink);
    } else if (is_extreme_selection(operation)) {
      select_extremes(expression, context_, first_operand, sink);
    } else if (!is_sort(operation)) {
      aggregate_groups(expression, context_, first_operand, sink);
    } else if (plan_.point_count > 1) {
      first_operand(sink);
    } else {
      std::vector<Series> series = collect_series(first_operand);
      sort_by_value(series, operation);
      for (Series& member : series) sink(member.key, member.samples);
    }
  }

  std::vector<Series> collect_series(SeriesSource source, uint64_t max_series_count = UINT64_MAX) const {
    std::vector<Series> series;
    source([&](std::string_view key, std::span<Sample> samples) {
      context_.check_cancellation();
      check_series_limit(series.size() + 1, max_series_count);
      context_.memory.add_bytes(key.size() + (kSampleBytes * (samples.size() + 2)));
      series.push_back({std::string(key), {samples.begin(), samples.end()}});
    });
    return series;
  }

  void sort_by_value(std::vector<Series>& series, Operation operation) const {
    std::ranges::sort(series, {}, [&](const Series& member) {
      context_.check_cancellation();
      return std::pair(make_preference_key(operation, member.samples[0].value), std::string_view(member.key));
    });
  }

  const MetricPlan& plan_;
  std::deque<CountMerger>& results_;
  const EvaluationContext& context_;
  RegexCompiler regex_compiler_;
  WorkGuard guard_{context_.memory, context_.is_cancelled};
};

}  // namespace

std::vector<Series> evaluate_metric(const MetricPlan& plan, std::deque<CountMerger>& results, uint64_t max_series_count,
                                    QueryMemory& memory, const CancellationFlag& is_cancelled) {
  const EvaluationContext context{plan.point_count, plan.dialect, memory, is_cancelled};
  return Evaluator(plan, results, context).evaluate_plan(max_series_count);
}

void check_series_limit(uint64_t series_count, uint64_t max_series_count) {
  if (series_count <= max_series_count) return;
  throw_failure(ErrorCode::kLimitExceeded,
                "the answer has more than the limit of {} series; use topk, or group by fewer labels",
                max_series_count);
}

}  // namespace wintrail
