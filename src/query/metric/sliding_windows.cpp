#include "query/metric/sliding_windows.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "query/sort_key.h"

namespace wintrail {
namespace {

// Prometheus extrapolates to the end of a window that is within this many mean intervals of a sample.
constexpr double kMaxExtrapolatedIntervals = 1.1;

}  // namespace

SummaryWindow::Summary SummaryWindow::get_summary(CellRange window) {
  if (window.first >= tail_cells_.first) {
    head_suffixes_.clear();
    for (size_t index = window.end; index-- > window.first;) {
      Summary suffix = table_.get_accumulator(cells_[index]).get_summary();
      if (!head_suffixes_.empty()) suffix.merge(accumulation_, head_suffixes_.back());
      head_suffixes_.push_back(suffix);
    }
    tail_cells_ = {window.end, window.end};
    tail_ = {};
  }
  for (; tail_cells_.end < window.end; ++tail_cells_.end) {
    tail_.merge(accumulation_, table_.get_accumulator(cells_[tail_cells_.end]).get_summary());
  }
  Summary summary = head_suffixes_[tail_cells_.first - 1 - window.first];
  summary.merge(accumulation_, tail_);
  return summary;
}

QuantileWindow::QuantileWindow(const SeriesTable& table, std::span<const BucketCount> cells,
                               const EvaluationContext& context)
    : table_(table), cells_(cells), context_(context), charge_(context.memory) {
  for (const BucketCount cell : cells) {
    const ValueAccumulator::ValueCounts& counts = table.get_accumulator(cell).get_value_counts();
    charge_.add_bytes(counts.size() * sizeof(uint64_t));
    for (const auto [bits, count] : counts) sorted_values_.push_back(make_sort_key(std::bit_cast<double>(bits)));
  }
  std::ranges::sort(sorted_values_);
  sorted_values_.erase(std::ranges::unique(sorted_values_).begin(), sorted_values_.end());
  charge_.add_bytes(sorted_values_.size() * sizeof(uint64_t));
  counts_.resize(sorted_values_.size());
  block_shift_ = static_cast<int>(std::bit_width(counts_.size()) / 2);
  block_counts_.resize((counts_.size() >> block_shift_) + 1);
}

void QuantileWindow::add_cell(size_t index, int64_t sign) {
  for (const auto [bits, count] : table_.get_accumulator(cells_[index]).get_value_counts()) {
    context_.check_cancellation();
    const size_t value_index =
        std::ranges::lower_bound(sorted_values_, make_sort_key(std::bit_cast<double>(bits))) - sorted_values_.begin();
    counts_[value_index] += sign * count;
    block_counts_[value_index >> block_shift_] += sign * count;
    total_count_ += sign * count;
  }
}

double QuantileWindow::find_value(uint64_t rank) const {
  size_t block = 0;
  for (; block + 1 < block_counts_.size() && rank >= block_counts_[block]; ++block) rank -= block_counts_[block];
  size_t index = std::min(block << block_shift_, counts_.size() - 1);
  for (; index + 1 < counts_.size() && rank >= counts_[index]; ++index) rank -= counts_[index];
  return get_sort_key_value(sorted_values_[index]);
}

double QuantileWindow::get_quantile(CellRange window, double quantile) {
  if (quantile > 1) return INFINITY;
  for (; window_.end < window.end; ++window_.end) add_cell(window_.end, 1);
  for (; window_.first < window.first; ++window_.first) add_cell(window_.first, -1);
  const double rank = quantile * static_cast<double>(total_count_ - 1);
  const auto lower_rank = static_cast<uint64_t>(rank);
  const double weight = rank - std::floor(rank);
  return (find_value(lower_rank) * (1 - weight)) + (find_value(std::min(lower_rank + 1, total_count_ - 1)) * weight);
}

CounterWindow::CounterWindow(const SeriesTable& table, std::span<const BucketCount> cells,
                             const EvaluationContext& context) {
  Reading reading;
  for (const BucketCount cell : cells) {
    context.check_cancellation();
    std::vector<ValueAccumulator::TimedValue> samples = table.get_accumulator(cell).get_sequence();
    std::ranges::sort(samples, {},
                      [](const auto& sample) { return std::pair(sample.timestamp_ns, make_sort_key(sample.value)); });
    for (bool is_first = true; const auto [timestamp_ns, value] : samples) {
      reading = {timestamp_ns, value, reading.sample_count + 1,
                 reading.reset_total + (value < reading.value ? reading.value : 0)};
      if (std::exchange(is_first, false)) readings_.emplace_back(reading, reading);
    }
    readings_.back().second = reading;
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
