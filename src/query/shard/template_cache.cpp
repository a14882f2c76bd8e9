#include "query/shard/template_cache.h"

namespace wintrail {
namespace {

// A group with more templates than this is hardly cheaper to search than its granules.
constexpr size_t kMaxGroupDictionaryBytes = size_t{2} << 20;
// A service starts another dictionary after this size, so that templates that it no longer logs can be freed.
constexpr size_t kFullDictionaryBytes = size_t{4} << 20;
constexpr uint64_t kSlotOverheadBytes = 384;
constexpr uint64_t kInUseEpochCount = 10;

}  // namespace

std::shared_ptr<const TemplateCache::Summary> TemplateCache::load_summary(const Key& key, std::string_view service,
                                                                          const GranuleOpener& open) {
  const std::shared_ptr<Slot> slot = acquire_slot(key);
  if (!slot) return nullptr;
  const std::scoped_lock lock(slot->mutex);
  if (!slot->summary) slot->summary = build_summary(std::get<2>(key), service, open);
  return slot->summary;
}

void TemplateCache::advance_epoch() {
  const std::scoped_lock lock(mutex_);
  ++epoch_;
  absl::erase_if(dictionaries_, [](const auto& entry) { return entry.second.expired(); });
}

std::shared_ptr<TemplateCache::Slot> TemplateCache::acquire_slot(const Key& key) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = slots_by_key_.find(key); found != slots_by_key_.end()) {
    slots_.splice(slots_.begin(), slots_, found->second);
  } else {
    while (used_bytes_ >= capacity_bytes_) {
      if (slots_.empty() || slots_.back()->epoch + kInUseEpochCount > epoch_) return nullptr;
      slots_by_key_.erase(slots_.back()->key);
      slots_.pop_back();
    }
    slots_by_key_[key] = slots_.insert(slots_.begin(), std::make_shared<Slot>(key));
  }
  slots_.front()->epoch = epoch_;
  return slots_.front();
}

std::shared_ptr<const TemplateCache::Summary> TemplateCache::build_summary(uint32_t granule_count,
                                                                           std::string_view service,
                                                                           const GranuleOpener& open) {
  const auto summary = std::make_shared<Summary>(used_bytes_);
  summary->allocation.set_byte_count(kSlotOverheadBytes);
  // The granules are decoded without the shared dictionary's lock.
  TemplateDictionary group;
  std::vector<uint32_t> row_counts;
  for (uint32_t index = 0; index < granule_count; ++index) {
    if (!group.count_granule_rows(open(index), row_counts, kMaxGroupDictionaryBytes)) return summary;
  }
  summary->dictionary = acquire_dictionary(service);
  SharedDictionary& shared = *summary->dictionary;
  summary->counts.reserve(row_counts.size());
  summary->allocation.set_byte_count(kSlotOverheadBytes + (row_counts.size() * sizeof(EntryCount)));
  const std::scoped_lock lock(shared.mutex);
  for (uint32_t entry = 0; entry < row_counts.size(); ++entry) {
    summary->counts.push_back({shared.entries.copy_entry(group, entry), row_counts[entry]});
  }
  summary->dictionary_size = shared.entries.get_entry_count();
  shared.allocation.set_byte_count(shared.entries.get_byte_count());
  return summary;
}

std::shared_ptr<TemplateCache::SharedDictionary> TemplateCache::acquire_dictionary(std::string_view service) {
  const std::scoped_lock lock(mutex_);
  std::weak_ptr<SharedDictionary>& current = dictionaries_[std::string(service)];
  std::shared_ptr<SharedDictionary> dictionary = current.lock();
  if (!dictionary || dictionary->allocation.get_byte_count() >= kFullDictionaryBytes) {
    current = dictionary = std::make_shared<SharedDictionary>(used_bytes_);
  }
  return dictionary;
}

}  // namespace wintrail
