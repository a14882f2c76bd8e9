#include "query/shard/count_cache.h"

#include <utility>

namespace wintrail {
namespace {

// A slot, at the table's lowest load factor.
constexpr uint64_t kEntryOverheadBytes = 2 * (sizeof(CountCache::Key) + sizeof(std::string));

}  // namespace

std::optional<std::string> CountCache::find_value(const Key& key) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = young_.find(key); entry != young_.end()) return entry->second;
  const auto entry = old_.extract(key);
  if (!entry) return std::nullopt;
  insert_locked(key, entry.mapped());
  return std::move(entry.mapped());
}

void CountCache::insert_value(const Key& key, std::string value) {
  const std::scoped_lock lock(mutex_);
  insert_locked(key, std::move(value));
}

void CountCache::insert_locked(const Key& key, std::string value) {
  young_bytes_ += kEntryOverheadBytes + value.size();
  young_.insert_or_assign(key, std::move(value));
  if (young_bytes_ < capacity_bytes_ / 2) return;
  old_ = std::exchange(young_, {});
  young_bytes_ = 0;
}

}  // namespace wintrail
