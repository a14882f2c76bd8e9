// The range aggregations of one series. Each class takes the series' cells, and then gives the value of each window,
// as the cells [first, end). Neither bound may decrease, and no window may be empty. All cost about as much for
// overlapping windows as for disjoint ones.
#pragma once

#include <span>
#include <vector>

#include "query/metric/series_stream.h"
#include "query/series_table.h"

namespace wintrail {

struct CellRange {
  size_t first = 0;
  size_t end = 0;
};

class CountWindow {
 public:
  explicit CountWindow(std::span<const BucketCount> cells) : cells_(cells) {}

  uint64_t get_count(CellRange window) {
    for (; window_.end < window.end; ++window_.end) count_ += cells_[window_.end].count;
    for (; window_.first < window.first; ++window_.first) count_ -= cells_[window_.first].count;
    return count_;
  }

 private:
  std::span<const BucketCount> cells_;
  CellRange window_;
  uint64_t count_ = 0;
};

// Never subtracts, which a minimum cannot, and which would leave the rounding error of a large value in later sums.
class SummaryWindow {
 public:
  using Summary = ValueAccumulator::Summary;

  SummaryWindow(const SeriesTable& table, std::span<const BucketCount> cells, Accumulation accumulation)
      : table_(table), cells_(cells), accumulation_(accumulation) {}

  Summary get_summary(CellRange window);

 private:
  const SeriesTable& table_;
  std::span<const BucketCount> cells_;
  Accumulation accumulation_;
  // The window is split at tail_cells_.first. Element i covers the i + 1 cells before that.
  absl::InlinedVector<Summary, 1> head_suffixes_;
  CellRange tail_cells_;
  Summary tail_;
};

// Interpolates linearly between the two nearest samples, as Loki does without sharding.
class QuantileWindow {
 public:
  QuantileWindow(const SeriesTable& table, std::span<const BucketCount> cells, const EvaluationContext& context);

  double get_quantile(CellRange window, double quantile);

 private:
  // Adds `sign` times the cell's counts.
  void add_cell(size_t index, int64_t sign);
  double find_value(uint64_t rank) const;

  const SeriesTable& table_;
  std::span<const BucketCount> cells_;
  const EvaluationContext& context_;
  MemoryCharge charge_;
  CellRange window_;
  std::vector<uint64_t> sorted_values_;  // The distinct values of all the cells, as sort keys.
  // The window's count of each of those values, and of each block of 2^block_shift_ values.
  std::vector<uint64_t> counts_;
  std::vector<uint64_t> block_counts_;
  int block_shift_ = 0;
  uint64_t total_count_ = 0;
};

// Prometheus's rate of a counter, with its resets and its extrapolation to the ends of the window.
class CounterWindow {
 public:
  CounterWindow(const SeriesTable& table, std::span<const BucketCount> cells, const EvaluationContext& context);

  double get_rate(CellRange window, int64_t end_ns, Duration range) const;

 private:
  // The last two are totals from the first sample of the series.
  struct Reading {
    int64_t timestamp_ns = 0;
    double value = 0;
    uint64_t sample_count = 0;
    double reset_total = 0;
  };

  // The first and the last reading of each cell.
  std::vector<std::pair<Reading, Reading>> readings_;
};

}  // namespace wintrail
