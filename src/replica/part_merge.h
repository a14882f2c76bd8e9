#pragma once

#include <vector>

#include "replica/shard_core.h"

namespace wintrail {

// Merges of more input than this run in their own lane.
inline constexpr uint64_t kSmallMergeBytes = uint64_t{128} << 20;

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
