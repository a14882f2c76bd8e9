#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>

#include "part/reader.h"

namespace wintrail {

// Evicted values stay alive for the queries that hold them.
struct PartCache::State {
  // The second member is the index of an index page, or one of the constants. FragmentCache has those above them.
  using Key = std::pair<PartId, uint64_t>;
  static constexpr uint32_t kFooterSlot = UINT32_MAX;
  static constexpr uint32_t kTimeHistogramSlot = UINT32_MAX - 1;
  static constexpr uint32_t kTieGapsSlot = UINT32_MAX - 2;
  static constexpr uint32_t kRollupDirectorySlot = UINT32_MAX - 3;
  static constexpr uint32_t kIdIndexSlot = UINT32_MAX - 4;

  // Returns null if absent.
  std::shared_ptr<const void> find_value(Key key);
  // If `key` has a value already, that value stays, and `byte_count` replaces its size.
  void insert_value(Key key, std::shared_ptr<const void> value, size_t byte_count);

  struct Entry {
    Key key;
    std::shared_ptr<const void> value;
    size_t byte_count = 0;
  };

  uint64_t capacity_bytes = 0;
  std::mutex mutex;
  uint64_t used_bytes = 0;
  // Most recently used first.
  std::list<Entry> entries;
  absl::flat_hash_map<Key, std::list<Entry>::iterator> entries_by_key;
};

}  // namespace wintrail
