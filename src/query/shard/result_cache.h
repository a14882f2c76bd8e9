// The last result of each query on each shard, from which its repetition continues. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <mutex>

#include "common/ids.h"

namespace wintrail {

// Value has get_byte_count(). The least recently inserted or refreshed one is evicted first.
template <class Value>
class ResultCache {
 public:
  explicit ResultCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  uint64_t get_capacity_bytes() const { return capacity_bytes_; }

  std::shared_ptr<const Value> find_value(const BatchKey& key) {
    const std::scoped_lock lock(mutex_);
    const auto found = entries_by_key_.find(key);
    return found == entries_by_key_.end() ? nullptr : found->second->second;
  }

  // Like find_value, for values that are used many times without being replaced.
  std::shared_ptr<const Value> refresh_value(const BatchKey& key) {
    const std::scoped_lock lock(mutex_);
    const auto found = entries_by_key_.find(key);
    if (found == entries_by_key_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->second;
  }

  void insert_value(const BatchKey& key, Value value) {
    // Destroyed after the lock is released.
    EntryList evicted;
    const std::scoped_lock lock(mutex_);
    if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end())
      evict_entry(found->second, evicted);
    used_bytes_ += kEntryOverheadBytes + value.get_byte_count();
    entries_by_key_[key] = entries_.emplace(entries_.begin(), key, std::make_shared<const Value>(std::move(value)));
    while (used_bytes_ > capacity_bytes_) evict_entry(std::prev(entries_.end()), evicted);
  }

 private:
  using EntryList = std::list<std::pair<BatchKey, std::shared_ptr<const Value>>>;
  static constexpr uint64_t kEntryOverheadBytes = 256;

  void evict_entry(EntryList::iterator entry, EntryList& evicted) {
    used_bytes_ -= kEntryOverheadBytes + entry->second->get_byte_count();
    entries_by_key_.erase(entry->first);
    evicted.splice(evicted.begin(), entries_, entry);
  }

  uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  EntryList entries_;  // Most recently inserted first.
  absl::flat_hash_map<BatchKey, typename EntryList::iterator> entries_by_key_;
};

}  // namespace wintrail
