// Identifies rows by their contents, because a merge or a rewrite changes their indexes.
#pragma once

#include <functional>

#include "part/row.h"
#include "replica/read/snapshot.h"

namespace wintrail {

// Both inclusive, by service key.
using ServiceTimeRanges = std::map<std::string, std::pair<int64_t, int64_t>, std::less<>>;

struct RowScope {
  BlockRange blocks;
  // Both inclusive.
  int64_t min_time_ns = 0;
  int64_t max_time_ns = 0;
  // Without a value, every tenant.
  std::optional<std::string> tenant;
  // If set, the granules without a row in these ranges are skipped.
  const ServiceTimeRanges* services = nullptr;
};

struct RowChecksum {
  BlockNumber block;
  uint32_t granule_index = 0;
  uint32_t row_index = 0;
  uint64_t value = 0;
};

// `buffer` is scratch space.
uint64_t compute_row_checksum(const Row& row, std::string& buffer);

// Calls `visit` for each unmasked row of `held` in `scope`, in row order. It blocks, and throws Failure.
void visit_row_checksums(FileSystem& file_system, const VisiblePart& held, const RowScope& scope,
                         const std::function<void(const RowChecksum&)>& visit);

}  // namespace wintrail
