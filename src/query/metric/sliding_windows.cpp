#include "query/metric/sliding_windows.h"

#include <algorithm>
#include <cmath>

#include "query/sort_key.h"

namespace wintrail {
namespace {

// Prometheus extrapolates to the end of a window that is within this many mean intervals of a sample.
constexpr double kMaxExtrapolatedIntervals = 1.1;

}  // namespace

SampleSummary SummaryWindow::get_summary(CellRange window) {
  if (window.first >= tail_cells_.first) {
    head_suffixes_.clear();
    for (size_t index = window.end; index-- > window.first;) {
      SampleSummary suffix = decode_summary(accumulation_, cells_[index].get_payload());
      if (!head_suffixes_.empty()) suffix.merge(accumulation_, head_suffixes_.back());
      head_suffixes_.push_back(suffix);
    }
    tail_cells_ = {window.end, window.end};
    tail_ = {};
  }
  for (; tail_cells_.end < window.end; ++tail_cells_.end) {
    tail_.merge(accumulation_, decode_summary(accumulation_, cells_[tail_cells_.end].get_payload()));
  }
  SampleSummary summary = head_suffixes_[tail_cells_.first - 1 - window.first];
  summary.merge(accumulation_, tail_);
  return summary;
}

CounterWindow::CounterWindow(std::span<const BucketEntry> cells, const EvaluationContext& context) {
  Reading reading;
  std::vector<TimedValue> samples;
  for (size_t first = 0, end = 0; first < cells.size(); first = end, samples.clear()) {
    for (; end < cells.size() && cells[end].bucket == cells[first].bucket; ++end) {
      read_sequence(cells[end].get_payload(), samples);
    }
    std::ranges::sort(samples, {}, [&](const TimedValue& sample) {
      context.check_cancellation();
      return std::pair(sample.timestamp_ns, make_sort_key(sample.value));
    });
    std::optional<Reading> first_reading;
    for (const auto [timestamp_ns, value] : samples) {
      reading = {timestamp_ns, value, reading.sample_count + 1,
                 reading.reset_total + (value < reading.value ? reading.value : 0)};
      if (!first_reading) first_reading = reading;
    }
    readings_.resize(end, {*first_reading, reading});
  }
}

double CounterWindow::get_rate(CellRange window, int64_t end_ns, Duration range) const {
  const Reading& first = readings_[window.first].first;
  const Reading& last = readings_[window.end - 1].second;
  if (first.sample_count == last.sample_count) return 0;
  const double increase = last.value - first.value + (last.reset_total - first.reset_total);
  const double sampled_seconds = convert_to_seconds(Duration(last.timestamp_ns - first.timestamp_ns));
  const double mean_interval = sampled_seconds / static_cast<double>(last.sample_count - first.sample_count);
  const auto limit_extrapolation = [&](Duration gap) {
    const double seconds = convert_to_seconds(gap);
    return seconds < kMaxExtrapolatedIntervals * mean_interval ? seconds : mean_interval / 2;
  };
  double seconds_before = limit_extrapolation(range - Duration(end_ns - first.timestamp_ns));
  // A counter was never below zero.
  if (increase > 0 && first.value >= 0)
    seconds_before = std::min(seconds_before, sampled_seconds * first.value / increase);
  const double covered_seconds =
      seconds_before + sampled_seconds + limit_extrapolation(Duration(end_ns - last.timestamp_ns));
  return increase * (covered_seconds / sampled_seconds) / convert_to_seconds(range);
}

}  // namespace wintrail
