// The entries that a granule with a column table adds to the id index, so that a lookup finds the granules with a key
// or a value. Each key has one of two entries, which says whether all of its values have entries too.
#pragma once

#include <cstdint>
#include <span>

#include "part/column.h"
#include "part/table/column_table.h"

namespace wintrail::columnar {

// Part of the format. The two hashes of a key differ in one low bit, so one page has both.
uint32_t hash_field_key(NameCode name, bool has_indexed_values);
uint32_t hash_field_value(NameCode name, std::string_view value);

void collect_field_hashes(const TableKeys& keys, const TableColumns& columns,
                          std::span<const uint32_t> entry_row_counts, Buffer<uint32_t>& hashes);

}  // namespace wintrail::columnar
