// The range aggregations of one series. Each class takes the series' sorted entries as its cells, and then gives the
// value of each window, as the cells [first, end). Neither bound may decrease, and no window may be empty. All cost
// about as much for overlapping windows as for disjoint ones.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "query/metric/series_stream.h"
#include "query/sample_payload.h"

namespace wintrail {

struct CellRange {
  size_t first = 0;
  size_t end = 0;
};

class CountWindow {
 public:
  explicit CountWindow(std::span<const BucketEntry> cells) : cells_(cells) {}

  uint64_t get_count(CellRange window) {
    for (; window_.end < window.end; ++window_.end) count_ += cells_[window_.end].count;
    for (; window_.first < window.first; ++window_.first) count_ -= cells_[window_.first].count;
    return count_;
  }

 private:
  std::span<const BucketEntry> cells_;
  CellRange window_;
  uint64_t count_ = 0;
};

// Never subtracts, which a minimum cannot, and which would leave the rounding error of a large value in later sums.
class SummaryWindow {
 public:
  SummaryWindow(std::span<const BucketEntry> cells, Accumulation accumulation)
      : cells_(cells), accumulation_(accumulation) {}

  SampleSummary get_summary(CellRange window);

 private:
  std::span<const BucketEntry> cells_;
  Accumulation accumulation_;
  // The window is split at tail_cells_.first. Element i covers the i + 1 cells before that.
  absl::InlinedVector<SampleSummary, 1> head_suffixes_;
  CellRange tail_cells_;
  SampleSummary tail_;
};

// Prometheus's rate of a counter, with its resets and its extrapolation to the ends of the window.
class CounterWindow {
 public:
  CounterWindow(std::span<const BucketEntry> cells, const EvaluationContext& context);

  double get_rate(CellRange window, int64_t end_ns, Duration range) const;

 private:
  // The last two are totals from the first sample of the series.
  struct Reading {
    int64_t timestamp_ns = 0;
    double value = 0;
    uint64_t sample_count = 0;
    double reset_total = 0;
  };

  // The first and the last reading of each cell's bucket.
  std::vector<std::pair<Reading, Reading>> readings_;
};

}  // namespace wintrail
