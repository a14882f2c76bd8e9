#include "part/row_mask.h"

#include <algorithm>

#include "part/granule/limits.h"

namespace wintrail {

static_assert(columnar::kMaxGranuleRows <= UINT16_MAX);

void RowMask::add_rows(uint32_t granule_index, std::span<const uint32_t> rows) {
  if (rows.empty()) return;
  const std::vector<uint32_t> old_rows = list_rows(granule_index);
  std::vector<uint32_t> all_rows;
  std::ranges::set_union(old_rows, rows, std::back_inserter(all_rows));
  row_count += all_rows.size() - old_rows.size();
  std::vector<uint16_t> bounds;
  for (const uint32_t row : all_rows) {
    if (bounds.empty() || bounds.back() != row) bounds.insert(bounds.end(), 2, static_cast<uint16_t>(row));
    ++bounds.back();
  }
  run_bounds[granule_index].assign(bounds.begin(), bounds.end());
}

std::vector<uint32_t> RowMask::list_rows(uint32_t granule_index) const {
  std::vector<uint32_t> rows;
  const auto granule = run_bounds.find(granule_index);
  if (granule == run_bounds.end()) return rows;
  const std::vector<uint16_t>& bounds = granule->second;
  for (size_t index = 0; index + 1 < bounds.size(); index += 2) {
    for (uint32_t row = bounds[index]; row < bounds[index + 1]; ++row) rows.push_back(row);
  }
  return rows;
}

}  // namespace wintrail
