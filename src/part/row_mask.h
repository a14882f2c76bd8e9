// A set of rows of one part file.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace wintrail {

// Stored in the encoding of common/encoding.h.
struct RowMask {
  // `rows` are in ascending order.
  void add_rows(uint32_t granule_index, std::span<const uint32_t> rows);
  // In ascending order.
  std::vector<uint32_t> list_rows(uint32_t granule_index) const;
  bool contains_granule(uint32_t granule_index) const { return run_bounds.contains(granule_index); }

  // For each granule with a row in the set: the first row and the end of each run of consecutive rows.
  std::map<uint32_t, std::vector<uint16_t>> run_bounds;
  uint64_t row_count = 0;
};

}  // namespace wintrail
