#include "query/shard/window_cache.h"

namespace wintrail {
namespace {

constexpr uint64_t kEntryOverheadBytes = 256;

uint64_t get_byte_count(const CachedWindow& window) {
  return kEntryOverheadBytes + (window.bounds.size() * sizeof(int64_t)) + window.counts.size();
}

}  // namespace

std::shared_ptr<const CachedWindow> WindowCache::find_window(const BatchKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_by_key_.find(key);
  return found == entries_by_key_.end() ? nullptr : found->second->second;
}

void WindowCache::insert_window(const BatchKey& key, CachedWindow window) {
  window.bounds.shrink_to_fit();
  window.counts.shrink_to_fit();
  // Destroyed after the lock is released.
  EntryList evicted;
  const std::scoped_lock lock(mutex_);
  if (const auto found = entries_by_key_.find(key); found != entries_by_key_.end()) evict_entry(found->second, evicted);
  used_bytes_ += get_byte_count(window);
  entries_by_key_[key] =
      entries_.emplace(entries_.begin(), key, std::make_shared<const CachedWindow>(std::move(window)));
  while (used_bytes_ > capacity_bytes_) evict_entry(std::prev(entries_.end()), evicted);
}

void WindowCache::evict_entry(EntryList::iterator entry, EntryList& evicted) {
  used_bytes_ -= get_byte_count(*entry->second);
  entries_by_key_.erase(entry->first);
  evicted.splice(evicted.begin(), entries_, entry);
}

}  // namespace wintrail
