#include "part/table/table_columns.h"

#include <numeric>

#include "part/granule/field_record.h"

namespace wintrail::columnar {
namespace {

// Such values are mostly what makes their entries distinct, so they rarely repeat, and zstd finds those that do.
bool has_long_values(std::span<const Cell> cells) {
  constexpr size_t kSampleSize = 8;
  constexpr size_t kMinLongValueBytes = 512;
  return cells.size() >= kSampleSize && std::ranges::all_of(cells.first(kSampleSize), [](const Cell& cell) {
           return cell.size >= kMinLongValueBytes;
         });
}

}  // namespace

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
  // Constant columns are common, and need no hash table.
  size_t equal_count = 0;
  while (equal_count < cells.size() && ShortText(get_text(equal_count)) == ShortText(get_text(0))) ++equal_count;
  const size_t skipped_count = std::max<size_t>(equal_count, 1) - 1;
  std::fill_n(indexes, skipped_count, 0);
  short_dictionary_.clear(cells.size() - skipped_count);
  short_dictionary_.intern_all(
      cells.size() - skipped_count,
      [=](size_t index) __attribute__((always_inline)) { return ShortText(get_text(skipped_count + index)); },
      indexes + skipped_count);
  short_dictionary_.copy_texts(short_values_);
  return &short_values_;
}

const StringList& ValueInterner::intern_cells(const char* bytes, std::span<const Cell> cells, uint32_t* indexes) {
  return *run_kernel<&ValueInterner::intern_values>(this, bytes, cells, indexes);
}

Buffer<uint32_t> TableColumns::allocate_cells(Buffer<uint32_t> cell_counts) {
  cell_counts.push_back(0);
  cells.resize(convert_counts_to_offsets(cell_counts));
  cell_offsets.clear();
  cell_offsets.append(cell_counts);
  return cell_counts;
}

void TableColumns::intern_values(const char* bytes, std::span<const uint32_t> kinds, bool may_repeat_long_values) {
  value_indexes.resize(cells.size());
  value_offsets.assign(1, 0);
  values.clear();
  for (size_t key = 0; key < size(); ++key) {
    uint32_t* const indexes = &value_indexes[cell_offsets[key]];
    if (is_hex_kind(kinds[key])) {
      std::ranges::transform(get_cells(key), indexes, &Cell::offset);
    } else if (may_repeat_long_values && has_long_values(get_cells(key))) {
      std::iota(indexes, indexes + get_cells(key).size(), 0);
      for (const Cell& cell : get_cells(key)) {
        values.bytes.append({bytes + cell.offset, cell.size});
        values.offsets.push_back(values.bytes.size());
      }
    } else if (!get_cells(key).empty()) {
      const StringList& distinct = interner.intern_cells(bytes, get_cells(key), indexes);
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
