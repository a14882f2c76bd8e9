#include "query/shard/row_groups.h"

#include <absl/container/flat_hash_map.h>

namespace wintrail {
namespace {

// Up to this many combinations of values are numbered by multiplication, and more through a hash table.
constexpr uint64_t kMaxDirectGroupCount = 1 << 15;

}  // namespace

RowGroups group_rows(OpenGranule& granule, std::span<const LabelColumn> columns, const RowList& rows) {
  static constexpr uint32_t kFirstGroup = 0;
  EntryValues<uint32_t> groups{{}, {&kFirstGroup, 1}};
  uint64_t group_count = 1;
  // Columns of records are combined while that takes no pass over the rows.
  for (const EntryKind kind : {EntryKind::kRecord, EntryKind::kTemplate, EntryKind::kRow}) {
    for (const LabelColumn& column : columns) {
      if (column.codes.scope != kind) continue;
      const auto value_count = static_cast<uint32_t>(column.values.size());
      group_count *= value_count;
      if (!groups.scope) {
        groups = column.codes;
      } else if (group_count <= kMaxDirectGroupCount) {
        groups = granule.combine_entries(groups, column.codes,
                                         [=](uint32_t group, uint32_t code) { return (group * value_count) + code; });
      } else {
        const EntryScope scope = intersect_scopes(groups.scope, kind);
        const std::span previous = granule.expand_entries(groups, scope);
        const std::span codes = granule.expand_entries(column.codes, scope);
        const std::span numbered = granule.allocate_array<uint32_t>(codes.size());
        const size_t entry_count = scope == EntryKind::kRow ? rows.size() : codes.size();
        absl::flat_hash_map<uint64_t, uint32_t> numbers;
        for (size_t index = 0; index < entry_count; ++index) {
          const size_t entry = scope == EntryKind::kRow ? rows[index] : index;
          numbered[entry] =
              numbers.try_emplace((uint64_t{previous[entry]} << 32) | codes[entry], numbers.size()).first->second;
        }
        groups = {scope, numbered};
        group_count = numbers.size();
      }
    }
  }
  return {groups, static_cast<uint32_t>(group_count)};
}

}  // namespace wintrail
