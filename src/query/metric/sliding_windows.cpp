#include "query/metric/sliding_windows.h"

#include <algorithm>
#include <cmath>

namespace wintrail {
namespace {

// Prometheus extrapolates to the end of a window that is within this many mean intervals of a sample.
constexpr double kMaxExtrapolatedIntervals = 1.1;

}  // namespace

CounterWindow::CounterCells::CounterCells(std::span<const BucketEntry> cells, const EvaluationContext& context)
    : charge_(context.memory) {
  // SlidingSummary may hold as many.
  charge_.add_bytes(2 * cells.size() * sizeof(Summary));
  summaries_.resize(cells.size());
  for (size_t first = 0, end = 0; first < cells.size(); first = end) {
    while (end < cells.size() && cells[end].bucket == cells[first].bucket) ++end;
    MemoryCharge charge(context.memory);
    for (const TimedValue& sample :
         read_reply_sequence(cells.subspan(first, end - first), charge, context.is_cancelled))
      summaries_[first] = merge_summaries(summaries_[first], {sample, sample, 1});
  }
}

auto CounterWindow::CounterCells::merge_summaries(const Summary& earlier, const Summary& later) -> Summary {
  if (earlier.sample_count == 0 || later.sample_count == 0) return earlier.sample_count == 0 ? later : earlier;
  const double reset = later.first.value < earlier.last.value ? earlier.last.value : 0;
  return {earlier.first, later.last, earlier.sample_count + later.sample_count,
          earlier.reset_total + reset + later.reset_total};
}

CounterWindow::CounterWindow(std::span<const BucketEntry> cells, const EvaluationContext& context)
    : summaries_(CounterCells(cells, context)) {}

double CounterWindow::get_rate(CellRange window, int64_t end_ns, Duration range) {
  const auto [first, last, sample_count, reset_total] = summaries_.get_summary(window);
  if (sample_count == 1) return 0;
  const double increase = last.value - first.value + reset_total;
  const double sampled_seconds = convert_to_seconds(Duration(last.key.timestamp_ns - first.key.timestamp_ns));
  const double mean_interval = sampled_seconds / static_cast<double>(sample_count - 1);
  const auto limit_extrapolation = [&](Duration gap) {
    const double seconds = convert_to_seconds(gap);
    return seconds < kMaxExtrapolatedIntervals * mean_interval ? seconds : mean_interval / 2;
  };
  double seconds_before = limit_extrapolation(range - Duration(end_ns - first.key.timestamp_ns));
  // A counter was never below zero.
  if (increase > 0 && first.value >= 0)
    seconds_before = std::min(seconds_before, sampled_seconds * first.value / increase);
  const double covered_seconds =
      seconds_before + sampled_seconds + limit_extrapolation(Duration(end_ns - last.key.timestamp_ns));
  return increase * (covered_seconds / sampled_seconds) / convert_to_seconds(range);
}

}  // namespace wintrail
