#pragma once

#include "query/shard/label_reader.h"

namespace wintrail {

struct RowGroups {
  EntryValues<uint32_t> groups;
  uint32_t count = 0;  // Some may have no row.
};

// Gives two rows the same group if they have the same code in each of `columns`. With the scope kRow, only the groups
// of `rows` are defined.
RowGroups group_rows(OpenGranule& granule, std::span<const LabelColumn> columns, const RowList& rows);

}  // namespace wintrail
