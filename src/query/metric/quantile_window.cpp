#include "query/metric/quantile_window.h"

#include <algorithm>
#include <cmath>

#include "query/sort_key.h"

namespace wintrail {

void QuantileWindow::insert_split(size_t cell, size_t index) {
  SplitCell& split = splits_[cell];
  split.index = index;
  lower_count_ += split.get_lower_count();
  if (index > 0) lower_values_.emplace(split.values[index - 1].key, cell);
  if (index < split.values.size()) upper_values_.emplace(split.values[index].key, cell);
}

void QuantileWindow::erase_split(size_t cell) {
  const SplitCell& split = splits_[cell];
  lower_count_ -= split.get_lower_count();
  if (split.index > 0) lower_values_.erase({split.values[split.index - 1].key, cell});
  if (split.index < split.values.size()) upper_values_.erase({split.values[split.index].key, cell});
}

void QuantileWindow::add_cells(CellRange added) {
  size_t largest_cell = added.first;
  for (size_t cell = added.first; cell < added.end; ++cell) {
    const size_t max_byte_count = estimate_distribution_bytes(cells_[cell].get_payload());
    charge_.add_bytes(max_byte_count);
    Distribution& values = splits_[cell].values =
        decode_distribution(cells_[cell].get_payload(), context_.is_cancelled);
    charge_.remove_bytes(max_byte_count - (values.size() * sizeof(ValueCount)));
    for (uint64_t count = 0; ValueCount & value : values) value.count = count += value.count;
    total_count_ += values.back().count;
    if (values.back().count > splits_[largest_cell].values.back().count) largest_cell = cell;
  }
  uint64_t split_key = 0;
  if (!upper_values_.empty() || !lower_values_.empty()) {
    split_key = upper_values_.empty() ? lower_values_.rbegin()->first : upper_values_.begin()->first;
  } else {
    const Distribution& values = splits_[largest_cell].values;
    const auto rank = static_cast<uint64_t>(quantile_ * static_cast<double>(values.back().count - 1));
    split_key = std::ranges::lower_bound(values, std::min(rank + 1, values.back().count), {}, &ValueCount::count)->key;
  }
  for (size_t cell = added.first; cell < added.end; ++cell) {
    const Distribution& values = splits_[cell].values;
    insert_split(cell, std::ranges::lower_bound(values, split_key, {}, &ValueCount::key) - values.begin());
  }
}

void QuantileWindow::remove_cell(size_t cell) {
  erase_split(cell);
  const Distribution values = std::move(splits_[cell].values);
  total_count_ -= values.back().count;
  charge_.remove_bytes(values.size() * sizeof(ValueCount));
}

double QuantileWindow::find_value(uint64_t rank) {
  while (true) {
    context_.check_cancellation();
    const bool moves_down = lower_count_ > rank;
    const auto [key, cell] = moves_down ? *lower_values_.rbegin() : *upper_values_.begin();
    const SplitCell& split = splits_[cell];
    if (!moves_down && rank - lower_count_ < split.values[split.index].count - split.get_lower_count()) {
      return get_sort_key_value(key);
    }
    erase_split(cell);
    insert_split(cell, moves_down ? split.index - 1 : split.index + 1);
  }
}

double QuantileWindow::get_quantile(CellRange window) {
  if (quantile_ > 1) return INFINITY;
  for (size_t cell = window_.first; cell < std::min(window.first, window_.end); ++cell) remove_cell(cell);
  add_cells({std::max(window.first, window_.end), window.end});
  window_ = window;
  const double rank = quantile_ * static_cast<double>(total_count_ - 1);
  const uint64_t lower_rank = std::min(static_cast<uint64_t>(rank), total_count_ - 1);
  const double weight = rank - std::floor(rank);
  const double lower_value = find_value(lower_rank);
  return (lower_value * (1 - weight)) + (find_value(std::min(lower_rank + 1, total_count_ - 1)) * weight);
}

}  // namespace wintrail
