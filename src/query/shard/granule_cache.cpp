#include "query/shard/granule_cache.h"

namespace wintrail {

std::unique_ptr<GranuleCache::Entry> GranuleCache::take_entry(PartId id, const std::shared_ptr<const PartReader>& part,
                                                              const std::shared_ptr<const Granule>& granule) {
  std::unique_ptr<Entry> entry;
  {
    const std::scoped_lock lock(mutex_);
    if (const auto found = entries_by_key_.extract({id, granule->index})) {
      entry = std::move(*found.mapped());
      entries_.erase(found.mapped());
      used_bytes_ -= entry->byte_count;
    }
  }
  // Another PartReader may name a file that has been deleted.
  if (entry && entry->part == part) return entry;
  entry = std::make_unique<Entry>(std::pair(id, granule->index), estimate_decoded_bytes(*granule), part);
  entry->reader.open_granule(*part, granule);
  return entry;
}

void GranuleCache::return_entry(std::unique_ptr<Entry> entry) {
  // Destroyed after the lock is released.
  EntryList evicted;
  const std::scoped_lock lock(mutex_);
  const auto [slot, is_new] = entries_by_key_.try_emplace(entry->key);
  if (!is_new) return;
  used_bytes_ += entry->byte_count;
  entry->is_used = true;
  slot->second = entries_.insert(entries_.begin(), std::move(entry));
  while (used_bytes_ > capacity_bytes_) evict_last_entry(evicted);
}

void GranuleCache::drop_idle_entries() {
  EntryList evicted;
  const std::scoped_lock lock(mutex_);
  while (!entries_.empty() && !entries_.back()->is_used) evict_last_entry(evicted);
  for (const auto& entry : entries_) entry->is_used = false;
}

void GranuleCache::evict_last_entry(EntryList& evicted) {
  used_bytes_ -= entries_.back()->byte_count;
  entries_by_key_.erase(entries_.back()->key);
  evicted.splice(evicted.begin(), entries_, std::prev(entries_.end()));
}

}  // namespace wintrail
