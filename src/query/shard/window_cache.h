// Remembers, for each metric query and shard, what the query counted in each time bucket of a range of blocks. Merges
// change neither, so a dashboard's refresh reads only newer blocks and the times that no cached bucket covers. See
// journal/query-window-cache.md. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/ids.h"
#include "replication/logged_part.h"

namespace wintrail {

// How a query has moved and what it has cost, from which its next windows are predicted.
struct WindowHistory {
  int64_t start_ns = 0;
  int64_t shift_ns = 0;  // The last advance of start_ns, or 0.
  bool is_shift_irregular = false;
  uint32_t unaligned_count = 0;  // Advances that were no multiple of the step.
  int64_t max_cost_ns = 0;
  uint64_t bytes_per_bucket = 0;
};

struct CachedWindow {
  WindowHistory history;
  uint64_t history_id = 0;  // Of the snapshot.
  BlockRange blocks;
  // Bucket i is [bounds[i], bounds[i + 1]). Empty if the counts were too large to keep.
  std::vector<int64_t> bounds;
  std::string counts;  // From SeriesTable::encode_counts.
};

class WindowCache {
 public:
  explicit WindowCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Larger counts would evict most others.
  uint64_t get_max_value_bytes() const { return capacity_bytes_ / 2; }
  std::shared_ptr<const CachedWindow> find_window(const BatchKey& key);
  void insert_window(const BatchKey& key, CachedWindow window);

 private:
  using EntryList = std::list<std::pair<BatchKey, std::shared_ptr<const CachedWindow>>>;

  void evict_entry(EntryList::iterator entry, EntryList& evicted);

  uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  EntryList entries_;  // Most recently inserted first.
  absl::flat_hash_map<BatchKey, EntryList::iterator> entries_by_key_;
};

}  // namespace wintrail
