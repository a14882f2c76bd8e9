#pragma once

#include <absl/container/btree_set.h>

#include "query/distribution.h"
#include "query/memory_charge.h"
#include "query/metric/sliding_windows.h"

namespace wintrail {

// Interpolates linearly between the two nearest samples, as Loki does without sharding. See sliding_windows.h.
//
// Each cell is sorted already, so nothing is merged. All the window's cells are split at one value, and the split moves
// until it has the quantile's rank. Neighboring windows have similar quantiles, so that takes few moves.
class QuantileWindow {
 public:
  QuantileWindow(std::span<const BucketEntry> cells, double quantile, const EvaluationContext& context)
      : cells_(cells), quantile_(quantile), context_(context), charge_(context.memory), splits_(cells.size()) {}

  double get_quantile(CellRange window);

 private:
  // No value before `index` exceeds one from `index` on, in this or in any other cell of the window.
  struct SplitCell {
    Distribution values;  // Each count includes those before it.
    size_t index = 0;

    uint64_t get_lower_count() const { return index == 0 ? 0 : values[index - 1].count; }
  };
  // A sort key, and the index of its cell.
  using CellValue = std::pair<uint64_t, size_t>;

  void add_cells(CellRange added);
  void remove_cell(size_t cell);
  // These add or remove a cell's share of the last three members.
  void insert_split(size_t cell, size_t index);
  void erase_split(size_t cell);
  double find_value(uint64_t rank);

  std::span<const BucketEntry> cells_;
  double quantile_;
  const EvaluationContext& context_;
  MemoryCharge charge_;
  CellRange window_;
  std::vector<SplitCell> splits_;  // By cell. Empty outside the window.
  uint64_t total_count_ = 0;
  uint64_t lower_count_ = 0;
  absl::btree_set<CellValue> lower_values_;  // The last of each cell before its split.
  absl::btree_set<CellValue> upper_values_;  // The first of each cell after it.
};

}  // namespace wintrail
