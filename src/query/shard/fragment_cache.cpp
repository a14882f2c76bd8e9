#include "query/shard/fragment_cache.h"

#include "part/codec/radix_sort.h"
#include "part/part_cache.h"

namespace wintrail {

using namespace columnar;

namespace {

enum class Kind : uint8_t { kFragments = 1, kPostings, kServiceEntries, kScanCost, kDictionary };

// A full dictionary takes no more rollups, so the text of deleted parts goes once the others in it have gone.
constexpr uint64_t kMinDictionaryCount = 8;
constexpr uint64_t kMaxDictionaryBytes = 16 << 20;
// The offset, the tag and the slots, with their spare capacity.
constexpr size_t kDictionaryEntryBytes = 64;
constexpr size_t kBufferOverheadBytes = 160;

// `number` is a file offset, or the sequence number of a dictionary.
PartCache::State::Key make_key(PartId part, Kind kind, uint64_t number) {
  return {part, (static_cast<uint64_t>(kind) << 56) | number};
}

size_t estimate_memory_bytes(const StringDictionary& dictionary) {
  const ByteBuffer& bytes = dictionary.get_strings().bytes;
  return bytes.size() + bytes.get_spare_capacity() + (kDictionaryEntryBytes * dictionary.size());
}

WINTRAIL_KERNEL void intern_fragments(const RollupFragments& fragments, StringDictionary& dictionary,
                                      uint32_t* indexes) {
  const auto get_text = [&texts = fragments.get_texts(), tags = fragments.get_tags()](size_t entry) {
    return TaggedText{texts[entry], tags[entry]};
  };
  dictionary.intern_all(fragments.get_tags().size(), get_text, indexes);
}

}  // namespace

ServiceEntries::ServiceEntries(const PostingDirectory& directory, const ByteBuffer& postings, const RollupCells& cells)
    : entry_count_(directory.offsets.size() - 1) {
  const uint32_t service_count = cells.services.size();
  const Buffer<uint32_t> cell_services(cells.get_cell_count());
  for (uint32_t service = 0; service < service_count; ++service)
    std::fill(&cell_services[cells.cell_offsets[service]], &cell_services[cells.cell_offsets[service + 1]], service);
  struct Pair {
    uint32_t service;
    uint32_t entry;
  };
  Buffer<Pair> pairs;
  for (uint32_t entry = 0; entry < entry_count_; ++entry) {
    const ByteReader list = directory.get_postings(postings, entry);
    Pair* next = pairs.reserve_tail(list.get_remaining_bytes().size());
    visit_count_list(list, cell_services.size(), [&, last_service = UINT32_MAX](uint32_t cell, uint32_t) mutable {
      *next = {cell_services[cell], entry};
      next += std::exchange(last_service, cell_services[cell]) == cell_services[cell] ? 0 : 1;
    });
    pairs.set_end(next);
  }
  radix_sort(pairs, std::bit_width(service_count), [](const Pair& pair) { return pair.service; });
  ByteBuffer lists;
  const Pair* pair = pairs.begin();
  for (uint32_t service = 0; service < service_count; ++service) {
    offsets_.push_back(lists.size());
    for (CountListWriter list(lists); pair != pairs.end() && pair->service == service; ++pair)
      list.add_count(pair->entry, 1);
  }
  offsets_.push_back(lists.size());
  // The copy has no spare capacity.
  count_lists_.append(lists);
}

Buffer<uint32_t> ServiceEntries::list_entries(uint32_t service) const {
  Buffer<uint32_t> entries(offsets_[service + 1] - offsets_[service]);
  uint32_t* next = entries.data();
  visit_count_list(ByteReader({&count_lists_[offsets_[service]], entries.size()}), entry_count_,
                   [&](uint32_t entry, uint32_t) { *next++ = entry; });
  entries.set_end(next);
  return entries;
}

size_t ServiceEntries::estimate_memory_bytes() const {
  return sizeof *this + (2 * kBufferOverheadBytes) + (2 * sizeof(uint32_t) * offsets_.size()) + count_lists_.size();
}

uint64_t FragmentCache::get_max_query_fragment_bytes() const { return cache_.capacity_bytes / 3; }

uint64_t FragmentCache::get_max_query_posting_bytes() const { return cache_.capacity_bytes / 3; }

// A dictionary is thus used more recently than each of its rollups, and is evicted after them.
void FragmentCache::record_dictionary_use(const std::shared_ptr<FragmentDictionary>& dictionary) {
  cache_.insert_value(make_key({}, Kind::kDictionary, dictionary->sequence_number), dictionary, dictionary->byte_count);
}

std::shared_ptr<FragmentDictionary> FragmentCache::select_dictionary() {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<FragmentDictionary> dictionary = newest_dictionary_.lock();
  if (!dictionary ||
      dictionary->byte_count >= std::min(cache_.capacity_bytes / kMinDictionaryCount, kMaxDictionaryBytes)) {
    newest_dictionary_ = dictionary = std::make_shared<FragmentDictionary>(dictionary_count_++);
  }
  return dictionary;
}

std::shared_ptr<const CachedFragments> FragmentCache::find_fragments(PartId part, const RollupEntry& entry) {
  auto fragments = std::static_pointer_cast<const CachedFragments>(
      cache_.find_value(make_key(part, Kind::kFragments, entry.offset)));
  if (fragments) record_dictionary_use(fragments->dictionary);
  return fragments;
}

std::shared_ptr<const CachedFragments> FragmentCache::insert_fragments(PartId part, const RollupEntry& entry,
                                                                       const RollupFragments& fragments) {
  const auto cached = std::make_shared<CachedFragments>();
  cached->directory.service_flags.append(fragments.get_directory().service_flags);
  cached->directory.offsets.append(fragments.get_directory().offsets);
  cached->dictionary_indexes.resize(fragments.get_tags().size());
  const size_t byte_count =
      sizeof *cached + (3 * kBufferOverheadBytes) +
      (sizeof(uint32_t) * (cached->directory.service_flags.size() + (2 * cached->dictionary_indexes.size())));
  cached->dictionary = select_dictionary();
  {
    FragmentDictionary& dictionary = *cached->dictionary;
    const std::scoped_lock lock(dictionary.mutex);
    run_kernel<intern_fragments>(fragments, dictionary.entries, cached->dictionary_indexes.data());
    cached->end_dictionary_index = dictionary.entries.size();
    const size_t old_byte_count = dictionary.byte_count.exchange(estimate_memory_bytes(dictionary.entries));
    cached->byte_count = byte_count + dictionary.byte_count - old_byte_count;
  }
  cache_.insert_value(make_key(part, Kind::kFragments, entry.offset), cached, byte_count);
  record_dictionary_use(cached->dictionary);
  return cached;
}

std::shared_ptr<const ByteBuffer> FragmentCache::find_postings(PartId part, const RollupEntry& entry) {
  return std::static_pointer_cast<const ByteBuffer>(cache_.find_value(make_key(part, Kind::kPostings, entry.offset)));
}

void FragmentCache::insert_postings(PartId part, const RollupEntry& entry, std::shared_ptr<const ByteBuffer> postings) {
  const size_t byte_count = kBufferOverheadBytes + postings->size();
  cache_.insert_value(make_key(part, Kind::kPostings, entry.offset), std::move(postings), byte_count);
}

std::shared_ptr<const ServiceEntries> FragmentCache::find_service_entries(PartId part, const RollupEntry& entry) {
  return std::static_pointer_cast<const ServiceEntries>(
      cache_.find_value(make_key(part, Kind::kServiceEntries, entry.offset)));
}

void FragmentCache::insert_service_entries(PartId part, const RollupEntry& entry,
                                           std::shared_ptr<const ServiceEntries> entries) {
  const size_t byte_count = entries->estimate_memory_bytes();
  cache_.insert_value(make_key(part, Kind::kServiceEntries, entry.offset), std::move(entries), byte_count);
}

bool FragmentCache::add_scan_cost(PartId part, const RollupEntry& entry, uint64_t cost_ns, uint64_t max_cost_ns) {
  struct ScanCost {
    mutable std::atomic<uint64_t> total_ns = 0;
  };
  if (cost_ns >= max_cost_ns) return true;
  const PartCache::State::Key key = make_key(part, Kind::kScanCost, entry.offset);
  auto cost = std::static_pointer_cast<const ScanCost>(cache_.find_value(key));
  if (!cost) {
    cost = std::make_shared<const ScanCost>();
    cache_.insert_value(key, cost, sizeof(ScanCost));
  }
  if (cost->total_ns.fetch_add(cost_ns) + cost_ns < max_cost_ns) return false;
  cost->total_ns = 0;
  return true;
}

}  // namespace wintrail
