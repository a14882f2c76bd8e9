#include "query/metric/window_aggregator.h"

#include <cmath>

#include "common/utf8.h"
#include "query/metric/quantile_window.h"
#include "query/metric/sliding_windows.h"
#include "query/series_key.h"
#include "query/window_buckets.h"

namespace wintrail {
namespace {

using logql::Operation;

class WindowAggregator {
 public:
  WindowAggregator(const logql::MetricExpression& expression, const CountScan& scan, const EvaluationContext& context)
      : expression_(expression), scan_(scan), context_(context), buckets_(scan), samples_(context.point_count) {}

  // The result is valid until the next call.
  std::span<Sample> aggregate_series(std::span<const BucketEntry> entries) {
    cells_ = entries;
    const Operation operation = expression_.operation;
    const bool is_rate = operation == Operation::kRate || operation == Operation::kBytesRate;
    const double divisor = is_rate ? convert_to_seconds(scan_.range) : 1;
    if (scan_.accumulation == Accumulation::kCount) {
      CountWindow counts(cells_);
      return evaluate_windows(
          [&](CellRange window, uint32_t) { return static_cast<double>(counts.get_count(window)) / divisor; });
    }
    if (operation == Operation::kQuantileOverTime) {
      QuantileWindow values(cells_, expression_.number, context_);
      return evaluate_windows([&](CellRange window, uint32_t) { return values.get_quantile(window); });
    }
    if (operation == Operation::kRateCounter) {
      CounterWindow counter(cells_, context_);
      return evaluate_windows([&](CellRange window, uint32_t point_index) {
        const Duration age = scan_.step * (context_.point_count - 1 - point_index);
        return counter.get_rate(window, scan_.time_range.max_ns - age.count(), scan_.range);
      });
    }
    SummaryWindow summaries({cells_, scan_.accumulation});
    return evaluate_windows([&](CellRange window, uint32_t) {
      return get_summary_value(summaries.get_summary(window), operation) / divisor;
    });
  }

 private:
  // Takes get_value(cells, point index) for each window that has a cell.
  template <class Function>
  std::span<Sample> evaluate_windows(Function get_value) {
    const std::span<const BucketEntry> cells = cells_;
    Sample* sample = samples_.data();
    CellRange window;
    for (uint64_t point_index = 0; point_index < context_.point_count && window.first < cells.size();) {
      while (window.end < cells.size() && cells[window.end].bucket < buckets_.get_end_bucket(point_index)) ++window.end;
      while (window.first < window.end && cells[window.first].bucket < buckets_.get_first_bucket(point_index))
        ++window.first;
      if (window.first < window.end) {
        *sample++ = {static_cast<uint32_t>(point_index), get_value(window, point_index)};
        ++point_index;
      } else if (window.first < cells.size()) {
        point_index = buckets_.find_first_window(cells[window.first].bucket);
      }
    }
    return {samples_.data(), sample};
  }

  const logql::MetricExpression& expression_;
  const CountScan& scan_;
  const EvaluationContext& context_;
  WindowBuckets buckets_;
  std::span<const BucketEntry> cells_;
  std::vector<Sample> samples_;
};

// Returns the labels that the selector fixes with exactly one matcher.
std::string make_absent_key(const logql::LogQuery& query) {
  std::map<std::string, std::string> labels;
  for (const logql::Stage& stage : query.stages) {
    const auto* matcher = std::get_if<logql::LabelFilter>(&stage);
    if (matcher == nullptr || !matcher->is_in_selector) break;
    const bool is_fixed = matcher->comparison == logql::Comparison::kEqual && !labels.contains(matcher->name);
    labels[matcher->name] = is_fixed ? repair_utf8(matcher->text) : "";
  }
  std::string key;
  for (const auto& [name, value] : labels) append_key_label(key, name, value);
  return key;
}

}  // namespace

double get_summary_value(const SampleSummary& summary, Operation operation) {
  const auto count = static_cast<double>(summary.count);
  switch (operation) {
    case Operation::kCount:
      return count;
    case Operation::kAverage:
    case Operation::kAverageOverTime:
      return summary.value / count;
    case Operation::kVariance:
    case Operation::kVarianceOverTime:
      return summary.squared_deviations / count;
    case Operation::kDeviation:
    case Operation::kDeviationOverTime:
      return std::sqrt(summary.squared_deviations / count);
    default:
      return summary.value;
  }
}

void aggregate_windows(const logql::MetricExpression& expression, const CountScan& scan, const CountMerger& results,
                       const EvaluationContext& context, SeriesSink sink) {
  std::vector<Sample> absent_samples;
  for (uint32_t index = 0; expression.operation == Operation::kAbsentOverTime && index < context.point_count; ++index) {
    absent_samples.push_back({index, 1});
  }
  WindowAggregator aggregator(expression, scan, context);
  results.visit_series([&](std::string_view key, std::span<const BucketEntry> entries) {
    const std::span<Sample> samples = aggregator.aggregate_series(entries);
    if (samples.empty()) return;
    if (key.starts_with(kErrorKeyPrefix)) {
      throw_failure(ErrorCode::kBadRequest,
                    R"(pipeline error: {}; to skip such lines, end the pipeline with | __error__="")", key.substr(1));
    }
    if (absent_samples.empty()) {
      sink(key, samples);
    } else {
      for (const Sample& sample : samples) absent_samples[sample.point_index].value = 0;
    }
  });
  std::erase_if(absent_samples, [](const Sample& sample) { return sample.value == 0; });
  if (!absent_samples.empty()) sink(make_absent_key(expression.log_query), absent_samples);
}

}  // namespace wintrail
