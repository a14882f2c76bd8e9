#include "tier/extent_cache.h"

#include <absl/cleanup/cleanup.h>

namespace wintrail {
namespace {

// The list node, the map slot and the buffer's control block.
constexpr uint64_t kEntryOverheadBytes = 160;

}  // namespace

std::optional<SharedBytes> ExtentCache::find_extent(PartId object, size_t index) {
  const std::scoped_lock lock(mutex_);
  return find_fetched_extent({object, index});
}

std::optional<SharedBytes> ExtentCache::find_fetched_extent(Key key) {
  const auto found = entries_by_key_.find(key);
  if (found == entries_by_key_.end() || !found->second) return std::nullopt;
  entries_.splice(entries_.begin(), entries_, *found->second);
  return entries_.front().second;
}

// It reads ahead as far as the scan has come, which bounds the share of the bytes that go unused.
ExtentCache::IndexRange ExtentCache::select_range(PartId object, IndexRange needed, IndexRange window) const {
  const auto is_known = [&](size_t index) { return entries_by_key_.contains(Key(object, index)); };
  IndexRange known{needed.first, needed.first + 1};
  while (known.first > window.first && is_known(known.first - 1)) --known.first;
  while (known.end < window.end && is_known(known.end)) ++known.end;
  const size_t count = known.end - known.first;
  IndexRange range{needed.first, needed.first + 1};
  const size_t end = std::min(window.end, std::max(needed.end, needed.first + count));
  while (range.end < end && !is_known(range.end)) ++range.end;
  while (range.end - range.first < count && range.first > window.first && !is_known(range.first - 1)) --range.first;
  return range;
}

SharedBytes ExtentCache::load_extent(PartId object, IndexRange needed, IndexRange window, const Fetcher& fetch) {
  std::unique_lock lock(mutex_);
  for (const Key key(object, needed.first); entries_by_key_.contains(key); fetch_ended_.wait(lock)) {
    if (std::optional<SharedBytes> bytes = find_fetched_extent(key)) return std::move(*bytes);
  }
  const IndexRange range = select_range(object, needed, window);
  for (size_t index = range.first; index < range.end; ++index) entries_by_key_[Key(object, index)];
  lock.unlock();
  std::vector<SharedBytes> extents;
  const absl::Cleanup end_fetch = [&] {
    lock.lock();
    for (size_t index = range.first; index < range.end; ++index) entries_by_key_.erase(Key(object, index));
    for (size_t index = range.first; const SharedBytes& bytes : extents) {
      entries_.emplace_front(Key(object, index++), bytes);
      entries_by_key_[entries_.front().first] = entries_.begin();
      used_bytes_ += bytes.size() + kEntryOverheadBytes;
    }
    for (; used_bytes_ > capacity_bytes_; entries_.pop_back()) {
      used_bytes_ -= entries_.back().second.size() + kEntryOverheadBytes;
      entries_by_key_.erase(entries_.back().first);
    }
    fetch_ended_.notify_all();
  };
  extents = fetch(range);
  return extents.at(needed.first - range.first);
}

}  // namespace wintrail
