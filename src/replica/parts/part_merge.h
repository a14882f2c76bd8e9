#pragma once

#include <vector>

#include "replica/shard_core.h"

namespace wintrail {

// Other merges run in their own lane, at background priority. No part count depends on the rewrite of one source.
inline bool is_small_merge(size_t source_count, uint64_t source_bytes) {
  return source_count > 1 && source_bytes <= uint64_t{128} << 20;
}

struct MergedFile {
  PartSummary summary;
  // Durable. It is deleted unless it is added to the PartSet.
  std::shared_ptr<OwnedFile> file;
};

// Merges `sources`, without their masked rows, into a new file for part `id`. If a source cannot be read, the sources
// are verified. Fails with kConflict if the result differs from `expected`.
Task<Result<MergedFile>> write_merged_file(ShardCore& core, PartId id, std::vector<VisiblePart> sources,
                                           std::optional<PartSummary> expected = std::nullopt);

}  // namespace wintrail
