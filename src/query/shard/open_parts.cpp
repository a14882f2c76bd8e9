#include "query/shard/open_parts.h"

#include <vector>

namespace wintrail {
namespace {

constexpr uint64_t kMinLargePartBytes = uint64_t{4} << 20;

}  // namespace

std::shared_ptr<const CachingPartReader> OpenParts::open_part(const VisiblePart& visible) {
  if (visible.part.is_remote()) {
    const auto open_stub = [stubs = stubs_, path = visible.file->path] { return stubs.open_file(path); };
    return std::make_shared<const CachingPartReader>(remote_cache_, visible.part.id, visible.make_input(open_stub),
                                                     nullptr);
  }
  // Destroyed after the lock is released.
  Entry replaced;
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(visible.part.id);
  if (found != entries_.end() && !found->second.file.owner_before(visible.file) &&
      !visible.file.owner_before(found->second.file)) {
    found->second.is_used = true;
    return found->second.reader;
  }
  const auto open_file = [files = files_, path = visible.file->path] { return files.open_file(path); };
  const bool is_large = visible.part.summary.byte_count >= kMinLargePartBytes;
  const bool is_kept =
      found != entries_.end() || (entries_.size() < capacity_ && (!is_large || large_count_ < large_capacity_));
  const DecodedCache::Budget& budget = is_unmerged(visible.part) ? unmerged_budget_ : merged_budget_;
  auto reader = std::make_shared<const CachingPartReader>(cache_, visible.part.id, visible.make_input(open_file),
                                                          is_kept ? budget : nullptr);
  if (is_kept) {
    replaced = std::exchange(entries_[visible.part.id], {visible.file, reader, true, is_large});
    if (is_large && !replaced.is_large) ++large_count_;
  }
  return reader;
}

bool OpenParts::close_idle_parts() {
  // Destroyed after the lock is released.
  std::vector<std::shared_ptr<const PartReader>> idle_readers;
  const std::scoped_lock lock(mutex_);
  for (auto& [id, entry] : entries_) {
    if (std::exchange(entry.is_used, false)) continue;
    idle_readers.push_back(std::move(entry.reader));
    if (entry.is_large) --large_count_;
  }
  absl::erase_if(entries_, [](const auto& entry) { return entry.second.reader == nullptr; });
  return !entries_.empty();
}

}  // namespace wintrail
