// Remembers what a count query found in each granule that it had to decode. Parts never change, so an entry is never
// stale. It serves the repetitions of a query whose buckets differ from those of its CachedWindow. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>

#include "common/ids.h"

namespace wintrail {

class CountCache {
 public:
  // A hash of the query and its labels, the part, the granule, and a hash of the rows that were read.
  using Key = std::tuple<BatchKey, PartId, uint32_t, uint64_t>;

  // Larger values are from queries with many series, which would evict many others.
  static constexpr size_t kMaxGranuleValueBytes = 512;

  explicit CountCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  bool is_enabled() const { return capacity_bytes_ > 0; }
  std::optional<std::string> find_value(const Key& key);
  void insert_value(const Key& key, std::string value);

 private:
  void insert_locked(const Key& key, std::string value);

  uint64_t capacity_bytes_;
  std::mutex mutex_;
  // When the young generation fills half the capacity, it replaces the old one. A hit moves an entry back to it.
  absl::flat_hash_map<Key, std::string> young_;
  absl::flat_hash_map<Key, std::string> old_;
  uint64_t young_bytes_ = 0;
};

}  // namespace wintrail
