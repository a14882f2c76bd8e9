#include "part/rollup/table_builder.h"

#include "part/codec/integer_codec.h"

namespace wintrail::columnar {
namespace {

// Rows are counted, and the tables chosen, once this many are pending.
constexpr size_t kPendingRowCount = 1 << 15;
constexpr size_t kMaxTableCount = 6;
// A key gets a table if it has at most the first many values, or the second many rows for each.
constexpr size_t kFreeValueCount = 16;
constexpr size_t kMinRowsPerValue = 8;
// It takes further keys within these limits, and every key that adds no tuple.
constexpr size_t kMinRowsPerJointTuple = 4;
constexpr size_t kMaxJointTupleCount = 1024;

}  // namespace

size_t TableBuilder::get_max_value_count(uint64_t row_count) {
  return std::max(kFreeValueCount, row_count / kMinRowsPerValue);
}

void TableBuilder::begin_service(AggregateWriter& writer) {
  writer_ = &writer;
  for (KeyColumn& column : columns_) spare_buffers_.push_back(std::move(column.values));
  columns_.clear();
  tables_.clear();
  slots_.clear();
  classes_.clear();
  are_tables_chosen_ = false;
}

void TableBuilder::add_rows(std::span<const MinuteSlot> slots, std::span<const uint32_t> classes) {
  slots_.append(slots);
  classes_.append(classes);
  new_row_count_ = slots.size();
  for (KeyColumn& column : columns_) std::fill_n(column.values.extend(new_row_count_), new_row_count_, 0);
}

std::span<uint32_t> TableBuilder::find_new_values(uint32_t key) {
  auto column = std::ranges::find(columns_, key, &KeyColumn::key);
  if (column == columns_.end()) {
    if (!accepts_new_keys()) return {};
    if (spare_buffers_.empty()) spare_buffers_.emplace_back();
    column = columns_.insert(column, {key, std::move(spare_buffers_.back())});
    spare_buffers_.pop_back();
    column->values.assign(slots_.size(), 0);
  }
  return column->values.get_span(slots_.size() - new_row_count_, new_row_count_);
}

std::span<const uint32_t> TableBuilder::count_rows(bool is_last) {
  rejected_keys_.clear();
  if (slots_.size() < (is_last ? 1 : kPendingRowCount)) return {};
  for (KeyColumn& column : columns_) {
    const std::span values(column.values);
    column.is_constant = std::ranges::equal(values.subspan(1), values.first(values.size() - 1));
  }
  class_groups_.row_groups.assign(classes_.size(), 0);
  class_groups_.first_rows.assign(1, 0);
  refine_groups(class_groups_, classes_, SIZE_MAX);
  if (std::exchange(are_tables_chosen_, true)) {
    for (const OpenTable& open : tables_) {
      reset_groups();
      for (const uint32_t column : open.columns) {
        if (!columns_[column].is_constant) refine_groups(groups_, columns_[column].values, SIZE_MAX);
      }
      count_groups(open, groups_);
    }
  } else {
    choose_tables();
  }
  std::erase_if(tables_, [](const OpenTable& open) { return open.table->is_too_large(); });
  remove_unused_columns();
  slots_.clear();
  classes_.clear();
  for (KeyColumn& column : columns_) column.values.clear();
  return rejected_keys_;
}

void TableBuilder::reset_groups() {
  groups_.row_groups.clear();
  groups_.row_groups.append(class_groups_.row_groups);
  groups_.first_rows.clear();
  groups_.first_rows.append(class_groups_.first_rows);
}

// Splits each group by `values`. Returns false, having changed nothing, if that gives over `max_group_count` groups.
bool TableBuilder::refine_groups(Groups& groups, std::span<const uint32_t> values, size_t max_group_count) {
  const size_t old_count = groups.first_rows.size();
  group_values_.resize(old_count);
  std::ranges::transform(groups.first_rows, group_values_.begin(), [&](uint32_t row) { return values[row]; });
  const uint32_t* const row_groups = groups.row_groups.data();
  const uint32_t* const group_values = group_values_.data();
  size_t first_row = 0;
  while (first_row < values.size() && values[first_row] == group_values[row_groups[first_row]]) ++first_row;
  if (first_row == values.size()) return true;
  if (max_group_count <= old_count) return false;

  const unsigned slot_bits = std::bit_width(std::min(values.size(), max_group_count)) + 1;
  const size_t slot_mask = (size_t{1} << slot_bits) - 1;
  if (refinements_.size() <= slot_mask) refinements_.assign(slot_mask + 1, {});
  Refinement* const refinements = refinements_.data();
  const uint32_t stamp = ++stamp_;
  const uint64_t multiplier = load_unaligned<uint64_t>(get_hash_seeds()) | 1;
  refined_groups_.resize(values.size());
  uint32_t* const refined_groups = refined_groups_.data();
  std::copy_n(row_groups, first_row, refined_groups);
  for (size_t row = first_row; row < values.size(); ++row) {
    const uint64_t key = (uint64_t{row_groups[row]} << 32) | values[row];
    size_t slot = (key * multiplier) >> (64 - slot_bits);
    while (refinements[slot].stamp == stamp && refinements[slot].key != key) slot = (slot + 1) & slot_mask;
    if (refinements[slot].stamp != stamp) [[unlikely]] {
      uint32_t group = row_groups[row];
      if (values[row] != group_values[group]) {
        group = groups.first_rows.size();
        groups.first_rows.push_back(row);
      }
      if (groups.first_rows.size() > max_group_count) {
        groups.first_rows.resize(old_count);
        return false;
      }
      refinements[slot] = {key, group, stamp};
    }
    refined_groups[row] = refinements[slot].group;
  }
  groups.row_groups.swap(refined_groups_);
  return true;
}

uint32_t TableBuilder::count_values(std::span<const uint32_t> values) {
  for (const uint32_t max_value = find_max_value(values); value_stamps_.size() <= max_value;)
    value_stamps_.push_back(0);
  const uint32_t stamp = ++stamp_;
  uint32_t count = 0;
  for (uint32_t* const stamps = value_stamps_.data(); const uint32_t value : values)
    count += static_cast<uint32_t>(std::exchange(stamps[value], stamp) != stamp);
  return count;
}

// Each table starts from the key with the fewest values that is in no table yet.
void TableBuilder::choose_tables() {
  const size_t row_count = slots_.size();
  const size_t max_value_count = get_max_value_count(row_count);
  const size_t max_tuple_count = std::clamp(row_count / kMinRowsPerJointTuple, kFreeValueCount, kMaxJointTupleCount);
  for (KeyColumn& column : columns_) column.value_count = column.is_constant ? 1 : count_values(column.values);
  std::ranges::sort(columns_, {}, [](const KeyColumn& column) { return std::pair(column.value_count, column.key); });
  const uint32_t column_count =
      std::ranges::upper_bound(columns_, max_value_count, {}, &KeyColumn::value_count) - columns_.begin();
  std::array<bool, kMaxKeyCount> is_used{};
  std::array<uint32_t, kMaxKeyCount> keys{};
  for (uint32_t first = 0; first < column_count && tables_.size() < kMaxTableCount; ++first) {
    if (is_used[first]) continue;
    reset_groups();
    OpenTable& open = tables_.emplace_back();
    const auto try_column = [&](uint32_t column, size_t max_group_count) {
      if (columns_[column].value_count > 1 && !refine_groups(groups_, columns_[column].values, max_group_count)) return;
      keys[open.columns.size()] = columns_[column].key;
      open.columns.push_back(column);
      is_used[column] = true;
    };
    try_column(first, SIZE_MAX);
    for (uint32_t column = first + 1; column < column_count; ++column) {
      if (!is_used[column]) try_column(column, columns_[column].value_count <= max_tuple_count ? max_tuple_count : 0);
    }
    for (uint32_t column = 0; column < column_count; ++column) {
      if (std::ranges::find(open.columns, column) == open.columns.end()) try_column(column, 0);
    }
    open.table = &writer_->add_table(std::span(keys).first(open.columns.size()));
    count_groups(open, groups_);
  }
}

void TableBuilder::count_groups(const OpenTable& open, const Groups& groups) {
  group_tuples_.resize(groups.first_rows.size());
  tuple_.resize(1 + open.columns.size());
  for (size_t group = 0; group < group_tuples_.size(); ++group) {
    const uint32_t row = groups.first_rows[group];
    tuple_[0] = classes_[row];
    for (size_t index = 0; index < open.columns.size(); ++index)
      tuple_[index + 1] = columns_[open.columns[index]].values[row];
    group_tuples_[group] = open.table->intern_tuple(tuple_);
  }
  for (size_t row = 0; row < slots_.size(); ++row)
    open.table->add_count(slots_[row], group_tuples_[groups.row_groups[row]], 1);
}

void TableBuilder::remove_unused_columns() {
  for (uint32_t column = columns_.size(); column-- > 0;) {
    const auto has_column = [&](const OpenTable& open) { return std::ranges::count(open.columns, column) > 0; };
    if (std::ranges::any_of(tables_, has_column)) continue;
    rejected_keys_.push_back(columns_[column].key);
    spare_buffers_.push_back(std::move(columns_[column].values));
    columns_.erase(columns_.begin() + column);
    for (OpenTable& open : tables_) {
      for (uint32_t& other : open.columns) other -= other > column ? 1 : 0;
    }
  }
}

}  // namespace wintrail::columnar
