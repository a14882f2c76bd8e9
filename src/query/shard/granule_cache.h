// Decoded granules of a shard's newest parts. Every query for newest lines reads those, while queries rarely share an
// older granule. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <mutex>

#include "part/reader.h"

namespace wintrail {

class GranuleCache {
 public:
  // A reader that is open on one granule, with the columns that it has decoded so far.
  struct Entry {
    std::pair<PartId, uint32_t> key;
    uint64_t byte_count = 0;
    std::shared_ptr<const PartReader> part;
    GranuleReader reader;
    bool is_used = false;
  };

  explicit GranuleCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  bool is_enabled() const { return capacity_bytes_ > 0; }
  // The caller has the entry to itself. A concurrent caller gets a new one for the same granule.
  std::unique_ptr<Entry> take_entry(PartId id, const std::shared_ptr<const PartReader>& part,
                                    const std::shared_ptr<const Granule>& granule);
  // Only for an entry whose reads all succeeded. Evicts the least recently used.
  void return_entry(std::unique_ptr<Entry> entry);
  // Drops the entries that have not been used since the previous call, which lets their files close.
  void drop_idle_entries();

 private:
  using EntryList = std::list<std::unique_ptr<Entry>>;

  void evict_last_entry(EntryList& evicted);

  uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  EntryList entries_;  // Most recently used first.
  absl::flat_hash_map<std::pair<PartId, uint32_t>, EntryList::iterator> entries_by_key_;
};

}  // namespace wintrail
