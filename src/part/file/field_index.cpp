#include "part/file/field_index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <numeric>

#include "part/codec/integer_codec.h"
#include "part/granule/id_hash.h"

namespace wintrail::columnar {
namespace {

// A rarer value is about as selective as its key, or is an id token anyway.
constexpr size_t kMinRowsPerValue = 4;
// An entry takes about 18 bits, so this keeps the values of wide rows to about a byte for each row.
constexpr size_t kMinGranuleRowsPerValue = 2;

bool has_recurring_values(const TableColumns& columns, size_t key, std::span<const uint32_t> entry_row_counts,
                          size_t max_entry_row_count) {
  const size_t min_row_count = kMinRowsPerValue * columns.get_value_count(key);
  if (columns.get_cells(key).size() >= min_row_count) return true;
  if (columns.get_cells(key).size() * max_entry_row_count < min_row_count) return false;
  size_t row_count = 0;
  return std::ranges::any_of(columns.get_cells(key), [&](const Cell& cell) {
    return (row_count += entry_row_counts[cell.entry]) >= min_row_count;
  });
}

}  // namespace

uint32_t hash_field_value(NameCode name, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), static_cast<uint64_t>(name)) >> (64 - kIdHashBits);
}

uint32_t hash_field_key(NameCode name, bool has_indexed_values) {
  constexpr uint32_t kFlag = 1U << kExtraIdHashBits;
  return (hash_field_value(name, "\xff") & ~kFlag) | (has_indexed_values ? kFlag : 0);
}

void collect_field_hashes(const TableKeys& keys, const TableColumns& columns,
                          std::span<const uint32_t> entry_row_counts, Buffer<uint32_t>& hashes) {
  // The keys with the fewest values come first, in classes of equal bit width.
  std::array<size_t, 33> budgets{};
  const size_t max_entry_row_count = find_max_value(entry_row_counts);
  const Buffer<bool> is_eligible(columns.size());
  for (size_t key = 0; key < columns.size(); ++key) {
    is_eligible[key] =
        !is_hex_kind(keys.kinds[key]) && has_recurring_values(columns, key, entry_row_counts, max_entry_row_count);
    if (is_eligible[key]) budgets[std::bit_width(columns.get_value_count(key))] += columns.get_value_count(key);
  }
  size_t remaining_count = std::reduce(entry_row_counts.begin(), entry_row_counts.end()) / kMinGranuleRowsPerValue;
  for (size_t& budget : budgets) remaining_count -= budget = std::min(budget, remaining_count);
  const std::span<const NameCode> codes = keys.table.list_name_codes();
  for (size_t key = 0; key < columns.size(); ++key) {
    const NameCode name = codes[keys.ids[key]];
    const size_t value_count = columns.get_value_count(key);
    size_t& budget = budgets[std::bit_width(value_count)];
    const bool has_indexed_values = is_eligible[key] && value_count <= budget;
    hashes.push_back(hash_field_key(name, has_indexed_values));
    if (!has_indexed_values) continue;
    budget -= value_count;
    for (size_t index = columns.value_offsets[key]; index < columns.value_offsets[key + 1]; ++index) {
      hashes.push_back(hash_field_value(name, columns.values[index]));
    }
  }
}

}  // namespace wintrail::columnar
