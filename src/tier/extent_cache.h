// The extents that a node has recently fetched, in memory, least recently used first out. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <optional>

#include "common/bytes.h"
#include "common/ids.h"

namespace wintrail {

class ExtentCache {
 public:
  // Indexes into the extents of one object.
  struct IndexRange {
    size_t first = 0;
    size_t end = 0;
  };
  // Returns each extent of the range, with one request.
  using Fetcher = std::function<std::vector<SharedBytes>(IndexRange)>;

  explicit ExtentCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Never waits for a fetch.
  std::optional<SharedBytes> find_extent(PartId object, size_t index);
  // Returns the first extent of `needed`, for which it may wait for another thread. A fetch also takes the rest of
  // `needed`. If the neighbours on one side are cached, a scan is under way, and it reads ahead on the other, within
  // `window`.
  SharedBytes load_extent(PartId object, IndexRange needed, IndexRange window, const Fetcher& fetch);

 private:
  using Key = std::pair<PartId, size_t>;
  using Entries = std::list<std::pair<Key, SharedBytes>>;

  // These need the lock.
  std::optional<SharedBytes> find_fetched_extent(Key key);
  IndexRange select_range(PartId object, IndexRange needed, IndexRange window) const;

  uint64_t capacity_bytes_;
  std::mutex mutex_;
  std::condition_variable fetch_ended_;
  uint64_t used_bytes_ = 0;
  // Most recently used first.
  Entries entries_;
  // An extent that is being fetched has no value.
  absl::flat_hash_map<Key, std::optional<Entries::iterator>> entries_by_key_;
};

}  // namespace wintrail
