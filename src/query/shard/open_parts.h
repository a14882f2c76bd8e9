// Keeps the readers of recently queried parts, and so their file descriptors. Opening and closing a file costs more
// than most lookups in it. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>

#include "disk/file_pool.h"
#include "part/reader.h"
#include "query/options.h"
#include "query/shard/decoded_cache.h"
#include "replica/read/snapshot.h"

namespace wintrail {

struct CachingPartReader : PartReader {
  CachingPartReader(PartCache& cache, PartId id, std::unique_ptr<PartInput> input, DecodedCache::Budget budget)
      : PartReader(cache, id, std::move(input)), decoded(std::move(budget)) {}

  mutable DecodedCache decoded;
};

inline bool is_unmerged(const LoggedPart& part) { return part.blocks.first == part.blocks.last; }

class OpenParts {
 public:
  // `cache` and `file_system` must outlive the readers.
  OpenParts(PartCache& cache, FileSystem& file_system, const QueryOptions& options)
      : cache_(cache),
        files_(file_system, std::min(options.max_open_part_count, options.max_part_descriptor_count),
               options.spare_descriptors),
        remote_cache_(options.index_cache_bytes / 2),
        stubs_(file_system, kMaxStubDescriptorCount),
        unmerged_budget_(std::make_shared<std::atomic<int64_t>>(options.index_cache_bytes / 2)),
        merged_budget_(std::make_shared<std::atomic<int64_t>>(options.index_cache_bytes / 4)),
        capacity_(options.max_open_part_count),
        large_capacity_(options.max_open_large_part_count) {}

  // Beyond either capacity, and for a tiered part, the reader is not kept. The caller must hold `visible` while it
  // reads.
  std::shared_ptr<const CachingPartReader> open_part(const VisiblePart& visible);
  // Drops the readers that no query has asked for since the previous call, so that deleted files release their disk
  // space. Blocks. Returns true if any reader remains.
  bool close_idle_parts();

 private:
  static constexpr size_t kMaxStubDescriptorCount = 16;

  struct Entry {
    // A part that is fetched again has the same id and another file.
    std::weak_ptr<const PartFile> file;
    std::shared_ptr<const CachingPartReader> reader;
    bool is_used = false;
    bool is_large = false;
  };

  PartCache& cache_;
  // A query may read more parts at once than there are descriptors.
  FilePool files_;
  // Tiered parts have their own, so that one query of a month cannot displace the parts of the last hour.
  PartCache remote_cache_;
  FilePool stubs_;
  // Merged parts may stay open for hours, so they must not take the room of the others.
  DecodedCache::Budget unmerged_budget_;
  DecodedCache::Budget merged_budget_;
  size_t capacity_;
  size_t large_capacity_;
  std::mutex mutex_;
  size_t large_count_ = 0;
  absl::flat_hash_map<PartId, Entry> entries_;
};

}  // namespace wintrail
