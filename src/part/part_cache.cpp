#include "part/part_cache.h"

#include "part/file/cached_id_index.h"

namespace wintrail {
namespace {

// The list node, the map slot and the value's control block.
constexpr size_t kEntryOverheadBytes = 160;

}  // namespace

PartCache::PartCache(uint64_t capacity_bytes) : state_(std::make_unique<State>()) {
  state_->capacity_bytes = capacity_bytes;
}

PartCache::~PartCache() = default;

uint64_t PartCache::get_used_bytes() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->used_bytes;
}

std::shared_ptr<const columnar::CachedIdIndex> PartCache::find_id_index(PartId id) const {
  return std::static_pointer_cast<const columnar::CachedIdIndex>(state_->find_value({id, State::kIdIndexSlot}));
}

std::shared_ptr<const void> PartCache::State::find_value(Key key) {
  const std::scoped_lock lock(mutex);
  const auto found = entries_by_key.find(key);
  if (found == entries_by_key.end()) return nullptr;
  entries.splice(entries.begin(), entries, found->second);
  return found->second->value;
}

void PartCache::State::insert_value(Key key, std::shared_ptr<const void> value, size_t byte_count) {
  // Destroyed after the lock is released.
  std::list<Entry> evicted;
  const std::scoped_lock lock(mutex);
  if (const auto found = entries_by_key.find(key); found != entries_by_key.end()) {
    entries.splice(entries.begin(), entries, found->second);
  } else {
    entries.push_front({key, std::move(value)});
    entries_by_key.emplace(key, entries.begin());
  }
  used_bytes -= std::exchange(entries.front().byte_count, byte_count + kEntryOverheadBytes);
  used_bytes += entries.front().byte_count;
  while (used_bytes > capacity_bytes) {
    used_bytes -= entries.back().byte_count;
    entries_by_key.erase(entries.back().key);
    evicted.splice(evicted.begin(), entries, std::prev(entries.end()));
  }
}

}  // namespace wintrail
