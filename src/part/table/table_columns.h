// A column table holds the values of a granule's distinct records, or of its structured templates, by key. Those are
// its entries. A key's column lists the entries that have it, its distinct values, and which of them each entry has.
//
// A table takes one section for its directory (key_directory.h), and one for each page of columns (column_page.h).
#pragma once

#include <cstdint>
#include <span>

#include "part/codec/short_text_dictionary.h"

namespace wintrail::columnar {

// One occurrence of a key.
struct Cell {
  uint32_t entry;
  // Of the value, in the entries' bytes. For a hex key, `offset` is its rank among the hex values of a row instead.
  uint32_t offset;
  uint32_t size;
};

// Finds the distinct values of one column at a time.
class ValueInterner {
 public:
  // Sets an index for each cell of padded `bytes`. The result is valid until the next call.
  const StringList& intern_cells(const char* bytes, std::span<const Cell> cells, uint32_t* indexes);

 private:
  WINTRAIL_KERNEL const StringList* intern_values(const char* bytes, std::span<const Cell> cells, uint32_t* indexes);

  StringDictionary dictionary_;
  ShortTextDictionary short_dictionary_;
  StringList short_values_;
};

// The columns of a table that is being written, in the writer's order of keys.
struct TableColumns {
  size_t size() const { return cell_offsets.size() - 1; }
  std::span<const Cell> get_cells(size_t key) const {
    return cells.get_span(cell_offsets[key], cell_offsets[key + 1] - cell_offsets[key]);
  }
  std::span<const uint32_t> get_value_indexes(size_t key) const {
    return value_indexes.get_span(cell_offsets[key], get_cells(key).size());
  }
  size_t get_value_count(size_t key) const { return value_offsets[key + 1] - value_offsets[key]; }
  std::string_view get_value_bytes(size_t key) const {
    return {values.bytes.data() + values.offsets[value_offsets[key]],
            values.bytes.data() + values.offsets[value_offsets[key + 1]]};
  }

  // Makes room for `cell_counts` cells of each key, and returns where each key's first one belongs.
  Buffer<uint32_t> allocate_cells(Buffer<uint32_t> cell_counts);
  // Sets value_indexes, value_offsets and values from the cells. `kinds` are those of field_record.h.
  void intern_values(const char* bytes, std::span<const uint32_t> kinds, bool may_repeat_long_values);

  Buffer<uint32_t> cell_offsets;
  Buffer<Cell> cells;
  // For each cell, an index among its key's values, or the rank of a hex value.
  Buffer<uint32_t> value_indexes;
  Buffer<uint32_t> value_offsets;
  StringList values;
  ValueInterner interner;
};

// A column that has been read.
struct ColumnValues {
  // Ascending. An entry that has the key twice is listed twice.
  std::span<const uint32_t> entries;
  // As in TableColumns.
  std::span<const uint32_t> value_indexes;
  std::span<const std::string_view> values;
};

// Returns the concatenation of a table column's `values`, which are adjacent.
inline std::string_view join_adjacent_values(std::span<const std::string_view> values) {
  return values.empty() ? std::string_view() : std::string_view(values.front().begin(), values.back().end());
}

WINTRAIL_KERNEL bool has_repeated_entry(std::span<const uint32_t> entries) {
  uint32_t repeat_count = 0;
  for (size_t index = 1; index < entries.size(); ++index)
    repeat_count += static_cast<uint32_t>(entries[index] == entries[index - 1]);
  return repeat_count > 0;
}

// Makes a column of cells that were found outside a table.
class ColumnBuilder {
 public:
  // The spans are valid until the next call, and the values refer to padded `bytes`.
  ColumnValues build_column(const char* bytes, std::span<const Cell> cells);
  // The same without values: the value indexes are the cells' offsets.
  ColumnValues list_cells(std::span<const Cell> cells);

 private:
  Buffer<uint32_t> entries_;
  Buffer<uint32_t> value_indexes_;
  Buffer<std::string_view> values_;
  ValueInterner interner_;
};

}  // namespace wintrail::columnar
