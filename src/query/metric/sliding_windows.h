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
// `Cells` has summarize_cell(index) and merge_summaries(earlier, later), and an empty Summary changes no merge.
template <class Cells>
class SlidingSummary {
 public:
  using Summary = Cells::Summary;

  explicit SlidingSummary(Cells cells) : cells_(std::move(cells)) {}

  Summary get_summary(CellRange window) {
    if (window.first >= tail_cells_.first) {
      head_suffixes_.clear();
      for (size_t index = window.end; index-- > window.first;) {
        head_suffixes_.push_back(cells_.merge_summaries(cells_.summarize_cell(index),
                                                        head_suffixes_.empty() ? Summary() : head_suffixes_.back()));
      }
      tail_cells_ = {window.end, window.end};
      tail_ = {};
    }
    for (; tail_cells_.end < window.end; ++tail_cells_.end) {
      tail_ = cells_.merge_summaries(tail_, cells_.summarize_cell(tail_cells_.end));
    }
    return cells_.merge_summaries(head_suffixes_[tail_cells_.first - 1 - window.first], tail_);
  }

 private:
  Cells cells_;
  // The window is split at tail_cells_.first. Element i covers the i + 1 cells before that.
  absl::InlinedVector<Summary, 1> head_suffixes_;
  CellRange tail_cells_;
  Summary tail_;
};

struct SampleCells {
  using Summary = SampleSummary;

  Summary summarize_cell(size_t index) const { return decode_summary(accumulation, entries[index].get_payload()); }
  Summary merge_summaries(Summary earlier, const Summary& later) const {
    earlier.merge(accumulation, later);
    return earlier;
  }

  std::span<const BucketEntry> entries;
  Accumulation accumulation = Accumulation::kSum;
};

using SummaryWindow = SlidingSummary<SampleCells>;

// Prometheus's rate of a counter, with its resets and its extrapolation to the ends of the window.
class CounterWindow {
 public:
  CounterWindow(std::span<const BucketEntry> cells, const EvaluationContext& context);

  double get_rate(CellRange window, int64_t end_ns, Duration range);

 private:
  class CounterCells {
   public:
    struct Summary {
      TimedValue first;
      TimedValue last;
      uint64_t sample_count = 0;
      double reset_total = 0;  // Of the values before each reset.
    };

    CounterCells(std::span<const BucketEntry> cells, const EvaluationContext& context);

    const Summary& summarize_cell(size_t index) const { return summaries_[index]; }
    static Summary merge_summaries(const Summary& earlier, const Summary& later);

   private:
    MemoryCharge charge_;
    std::vector<Summary> summaries_;  // The first cell of a bucket has all its samples.
  };

  SlidingSummary<CounterCells> summaries_;
};

}  // namespace wintrail
