// Identifies rows by their contents, because a merge or a rewrite changes their indexes.
#pragma once

#include <functional>

#include "replica/read/snapshot.h"

namespace wintrail {

struct RowScope {
  BlockRange blocks;
  // Both inclusive.
  int64_t min_time_ns = 0;
  int64_t max_time_ns = 0;
  // Without a value, every tenant.
  std::optional<std::string> tenant;
};

struct RowChecksum {
  BlockNumber block;
  uint32_t granule_index = 0;
  uint32_t row_index = 0;
  uint64_t value = 0;
};

// Calls `visit` for each unmasked row of `held` in `scope`, in row order. It blocks, and throws Failure.
void visit_row_checksums(FileSystem& file_system, const VisiblePart& held, const RowScope& scope,
                         const std::function<void(const RowChecksum&)>& visit);

}  // namespace wintrail
