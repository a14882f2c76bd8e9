#include "query/shard/template_cache.h"

#include <algorithm>

namespace wintrail {
namespace {

// With more distinct text than this, a summary is hardly cheaper to search than its granules.
constexpr size_t kMaxFragmentBytesPerRow = 128;
constexpr size_t kMaxGroupFragmentBytes = size_t{2} << 20;
// A shard starts another dictionary after this size, so that fragments that nobody logs any more can be freed.
constexpr size_t kFullDictionaryBytes = size_t{16} << 20;
constexpr uint64_t kSlotOverheadBytes = 256;
constexpr uint64_t kInUseEpochCount = 10;

}  // namespace

std::shared_ptr<const TemplateCache::Summary> TemplateCache::load_summary(const Group& group,
                                                                          const GranuleOpener& open) {
  const std::shared_ptr<Slot> slot = acquire_slot(group);
  if (!slot) return nullptr;
  const std::scoped_lock lock(slot->mutex);
  if (!slot->summary) slot->summary = build_summary(group, open);
  return slot->summary;
}

void TemplateCache::advance_epoch() {
  const std::scoped_lock lock(mutex_);
  ++epoch_;
}

bool TemplateCache::evict_slots(uint64_t max_byte_count) {
  for (; used_bytes_ >= max_byte_count; slots_.pop_back()) {
    if (slots_.empty() || slots_.back()->epoch + kInUseEpochCount > epoch_) return false;
    slots_by_key_.erase(slots_.back()->key);
  }
  return true;
}

// The summary of a single granule takes the most memory for a row, and costs several scans to build. So it waits for a
// second use, and leaves part of the capacity to the others.
std::shared_ptr<TemplateCache::Slot> TemplateCache::acquire_slot(const Group& group) {
  const bool is_single = group.granule_count == 1;
  const uint64_t max_byte_count = is_single ? capacity_bytes_ / 8 * 7 : capacity_bytes_;
  const Key key{group.part, group.first_granule, group.granule_count};
  const std::scoped_lock lock(mutex_);
  const auto found = slots_by_key_.find(key);
  if (found == slots_by_key_.end()) {
    if (!evict_slots(max_byte_count)) return nullptr;
    const auto slot = std::make_shared<Slot>(key, used_bytes_);
    slot->allocation.set_byte_count(kSlotOverheadBytes);
    slot->epoch = epoch_;
    slots_by_key_[key] = {slots_.insert(slots_.begin(), slot), !is_single};
    return is_single ? nullptr : slot;
  }
  auto& [slot, may_build] = found->second;
  slots_.splice(slots_.begin(), slots_, slot);
  (*slot)->epoch = epoch_;
  may_build = may_build || evict_slots(max_byte_count);
  return may_build ? *slot : nullptr;
}

std::shared_ptr<const TemplateCache::Summary> TemplateCache::build_summary(const Group& group,
                                                                           const GranuleOpener& open) {
  const auto summary = std::make_shared<Summary>(used_bytes_);
  FragmentCollector collector;
  const size_t max_byte_count = std::min(kMaxFragmentBytesPerRow * group.row_count, kMaxGroupFragmentBytes);
  for (uint32_t index = 0; index < group.granule_count; ++index) {
    if (!collector.add_granule(open(index), max_byte_count)) return summary;
  }
  std::shared_ptr<SharedDictionary> dictionary = acquire_dictionary(group.shard);
  std::optional<FragmentSummary> fragments = dictionary->entries.add_summary(collector);
  if (!fragments) return summary;
  dictionary->allocation.set_byte_count(dictionary->entries.get_byte_count());
  summary->allocation.set_byte_count(sizeof *summary + fragments->get_byte_count());
  summary->dictionary = std::move(dictionary);
  summary->fragments = *std::move(fragments);
  return summary;
}

std::shared_ptr<TemplateCache::SharedDictionary> TemplateCache::acquire_dictionary(ShardId shard) {
  const std::scoped_lock lock(mutex_);
  std::weak_ptr<SharedDictionary>& current = dictionaries_[shard];
  std::shared_ptr<SharedDictionary> dictionary = current.lock();
  if (!dictionary || dictionary->allocation.get_byte_count() >= std::min(kFullDictionaryBytes, capacity_bytes_ / 4)) {
    current = dictionary = std::make_shared<SharedDictionary>(used_bytes_);
  }
  return dictionary;
}

}  // namespace wintrail
