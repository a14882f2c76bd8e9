#include "part/file/field_index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "part/granule/id_hash.h"

namespace wintrail::columnar {
namespace {

// An entry takes about 14 bits, so values add less than a byte to a row.
constexpr size_t kMinRowsPerValue = 2;

}  // namespace

uint32_t hash_field_value(NameCode name, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), static_cast<uint64_t>(name)) >> (64 - kIdHashBits);
}

uint32_t hash_field_key(NameCode name, bool has_indexed_values) {
  return (hash_field_value(name, "\xff") & ~1U) | (has_indexed_values ? 1 : 0);
}

void collect_field_hashes(const TableKeys& keys, const TableColumns& columns, size_t row_count,
                          Buffer<uint32_t>& hashes) {
  // The keys with the fewest values come first, in classes of equal bit width.
  std::array<size_t, 33> budgets{};
  for (size_t key = 0; key < columns.size(); ++key)
    budgets[std::bit_width(columns.get_value_count(key))] += columns.get_value_count(key);
  size_t remaining_count = row_count / kMinRowsPerValue;
  for (size_t& budget : budgets) remaining_count -= budget = std::min(budget, remaining_count);
  const std::span<const NameCode> codes = keys.table.list_name_codes();
  for (size_t key = 0; key < columns.size(); ++key) {
    const NameCode name = codes[keys.ids[key]];
    const size_t value_count = columns.get_value_count(key);
    size_t& budget = budgets[std::bit_width(value_count)];
    const bool has_indexed_values = !is_hex_kind(keys.kinds[key]) && value_count <= budget;
    hashes.push_back(hash_field_key(name, has_indexed_values));
    if (!has_indexed_values) continue;
    budget -= value_count;
    for (size_t index = columns.value_offsets[key]; index < columns.value_offsets[key + 1]; ++index) {
      hashes.push_back(hash_field_value(name, columns.values[index]));
    }
  }
}

}  // namespace wintrail::columnar
