#pragma once

#include <atomic>
#include <vector>

#include "replica/shard_core.h"

namespace wintrail {

struct MergeSize {
  void add_source(const PartSummary& source) {
    ++source_count;
    byte_count += source.byte_count;
    row_count += source.row_count;
  }
  // Other merges run in their own lane, at background priority. No part count depends on the rewrite of one source.
  // Rows that compress to almost nothing still take CPU time.
  bool is_small() const {
    return source_count > 1 && byte_count <= uint64_t{128} << 20 && row_count <= uint64_t{16} << 20;
  }

  size_t source_count = 0;
  uint64_t byte_count = 0;
  uint64_t row_count = 0;
};

// The disk space that the results of a node's running merges will take. Thread-safe.
class MergeSpaceReservation {
 public:
  // Throws Failure(kDiskFull) if `free_bytes` are too few for the merge alone, and Failure(kOverloaded) if they are too
  // few beside the merges in `total_bytes`.
  MergeSpaceReservation(std::atomic<uint64_t>& total_bytes, const MergeSize& size, uint64_t free_bytes,
                        uint64_t reserved_disk_bytes, std::string_view path);
  MergeSpaceReservation(const MergeSpaceReservation&) = delete;
  MergeSpaceReservation& operator=(const MergeSpaceReservation&) = delete;
  ~MergeSpaceReservation() { total_bytes_ -= byte_count_; }

 private:
  std::atomic<uint64_t>& total_bytes_;
  uint64_t byte_count_;
};

struct MergedFile {
  PartSummary summary;
  // Durable. It is deleted unless it is added to the PartSet.
  std::shared_ptr<OwnedFile> file;
};

// Merges `sources`, without their masked rows, into a new file for part `id`. If a source cannot be read, the sources
// are verified. Fails with kConflict if the result differs from `expected`. Sets `has_started` once it has a core.
// Fails with kOverloaded unless `space_factor` times the sources' bytes are free above the disk reserve.
Task<Result<MergedFile>> write_merged_file(ShardCore& core, PartId id, std::vector<VisiblePart> sources,
                                           std::optional<PartSummary> expected = std::nullopt,
                                           std::shared_ptr<std::atomic<bool>> has_started = nullptr,
                                           uint64_t space_factor = 0);

}  // namespace wintrail
