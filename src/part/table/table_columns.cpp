#include "part/table/table_columns.h"

#include "part/granule/field_record.h"

namespace wintrail::columnar {

WINTRAIL_KERNEL const StringList* ValueInterner::intern_values(const char* bytes, std::span<const Cell> cells,
                                                               uint32_t* indexes) {
  const auto get_text = [cells, bytes](size_t index) {
    return std::string_view(bytes + cells[index].offset, cells[index].size);
  };
  uint32_t max_size = 0;
  for (const Cell& cell : cells) max_size = std::max(max_size, cell.size);
  if (max_size > ShortText::kMaxSize) {
    dictionary_.clear(cells.size());
    dictionary_.intern_all(cells.size(), [=](size_t index) { return TaggedText{get_text(index)}; }, indexes);
    return &dictionary_.get_strings();
  }
  short_dictionary_.clear(cells.size());
  short_dictionary_.intern_all(
      cells.size(), [=](size_t index) __attribute__((always_inline)) { return ShortText(get_text(index)); }, indexes);
  short_dictionary_.copy_texts(short_values_);
  return &short_values_;
}

const StringList& ValueInterner::intern_cells(const char* bytes, std::span<const Cell> cells, uint32_t* indexes) {
  return *run_kernel<&ValueInterner::intern_values>(this, bytes, cells, indexes);
}

const StringList& ValueInterner::intern_runs(const char* bytes, std::span<const Cell> cells, uint32_t* indexes) {
  run_cells_.resize(cells.size());
  Cell* const run_cells = run_cells_.data();
  uint32_t run = UINT32_MAX;
  uint64_t previous_range = UINT64_MAX;
  for (size_t index = 0; index < cells.size(); ++index) {
    const Cell cell = cells[index];
    const uint64_t range = (uint64_t{cell.size} << 32) | cell.offset;
    run += static_cast<uint32_t>(std::exchange(previous_range, range) != range);
    run_cells[indexes[index] = run] = cell;
  }
  run_indexes_.resize(run + 1);
  const StringList& values = intern_cells(bytes, {run_cells, run_indexes_.size()}, run_indexes_.data());
  for (const uint32_t* run_indexes = run_indexes_.data(); uint32_t& index : std::span(indexes, cells.size()))
    index = run_indexes[index];
  return values;
}

Buffer<uint32_t> TableColumns::allocate_cells(Buffer<uint32_t> cell_counts) {
  cell_counts.push_back(0);
  cells.resize(convert_counts_to_offsets(cell_counts));
  cell_offsets.clear();
  cell_offsets.append(cell_counts);
  return cell_counts;
}

void TableColumns::intern_values(const char* bytes, std::span<const uint32_t> kinds, bool has_shared_offsets) {
  ValueInterner interner;
  value_indexes.resize(cells.size());
  value_offsets.assign(1, 0);
  values.clear();
  for (size_t key = 0; key < size(); ++key) {
    uint32_t* const indexes = &value_indexes[cell_offsets[key]];
    if (is_hex_kind(kinds[key])) {
      std::ranges::transform(get_cells(key), indexes, &Cell::offset);
    } else if (!get_cells(key).empty()) {
      const StringList& distinct = has_shared_offsets ? interner.intern_runs(bytes, get_cells(key), indexes)
                                                      : interner.intern_cells(bytes, get_cells(key), indexes);
      values.append(distinct, 0, distinct.size());
    }
    value_offsets.push_back(values.size());
  }
}

ColumnValues ColumnBuilder::list_cells(std::span<const Cell> cells) {
  entries_.resize(cells.size());
  value_indexes_.resize(cells.size());
  std::ranges::transform(cells, entries_.begin(), &Cell::entry);
  std::ranges::transform(cells, value_indexes_.begin(), &Cell::offset);
  return {entries_, value_indexes_};
}

ColumnValues ColumnBuilder::build_column(const char* bytes, std::span<const Cell> cells) {
  list_cells(cells);
  values_.resize(interner_.intern_cells(bytes, cells, value_indexes_.data()).size());
  for (size_t index = 0; index < cells.size(); ++index)
    values_[value_indexes_[index]] = {bytes + cells[index].offset, cells[index].size};
  return {entries_, value_indexes_, values_};
}

}  // namespace wintrail::columnar
