#include "query/shard/fragment_search.h"

#include <ranges>

#include "query/shard/rollup_matches.h"

namespace wintrail {

using namespace columnar;

namespace {

using MatchedEntry = FragmentFilter::MatchedEntry;

// A rollup below this cost is always read.
constexpr uint64_t kNegligibleCostNs = 50'000;
// For each stored byte.
constexpr uint64_t kCellByteCostNs = 3;
constexpr uint64_t kFragmentByteCostNs = 6;
// For each entry of a cached rollup, and for each byte of the entries that the job has not matched before.
constexpr uint64_t kCachedEntryCostNs = 4;
constexpr uint64_t kTextBytesPerNs = 2;
// What ServiceEntries save a search for each entry of a rollup, and what they cost for each byte of its postings.
constexpr uint64_t kUnindexedEntryCostNs = 25;
constexpr uint64_t kPostingByteCostNs = 4;
constexpr size_t kMinIndexedServiceCount = 4;
// Bounds the memory of a job's matches, which take 7 bytes for each index.
constexpr uint64_t kMaxMatchedIndexCount = 1 << 20;

uint64_t estimate_load_cost_ns(const RollupEntry& entry) {
  return (kFragmentByteCostNs * entry.section_sizes[kFragmentSection]) + (entry.section_sizes[kPostingSection] / 2);
}

}  // namespace

bool FragmentSearch::is_preferred(Slice& slice, const ScannedPart& part, const RollupEntry& entry,
                                  uint64_t scan_cost_ns, uint64_t earlier_cost_ns) {
  FragmentCache& cache = slice.context.caches->fragments;
  const uint64_t cell_cost_ns =
      are_rollup_cells_cached(*part.reader, entry) ? 0 : kCellByteCostNs * entry.section_sizes[kCellSection];
  const uint64_t cost_ns = cell_cost_ns + estimate_load_cost_ns(entry);
  if (cost_ns <= std::max(earlier_cost_ns + scan_cost_ns, kNegligibleCostNs)) return true;
  if (part.logged.is_remote()) return false;
  const std::shared_ptr<const CachedFragments> cached = cache.find_fragments(part.logged.id, entry);
  if (!cached) return cache.add_scan_cost(part.logged.id, entry, scan_cost_ns, cost_ns);
  const uint64_t search_cost_ns = kCachedEntryCostNs * cached->dictionary_indexes.size();
  return search_cost_ns <= scan_cost_ns &&
         cache.add_scan_cost(part.logged.id, entry, scan_cost_ns - search_cost_ns, cell_cost_ns);
}

void FragmentSearch::match_entries(Slice& slice, FragmentDictionary& dictionary, std::span<const uint32_t> indexes,
                                   DictionaryMatches& matches) const {
  StringList texts;
  const Buffer<uint32_t> tags(indexes.size());
  {
    const std::scoped_lock lock(dictionary.mutex);
    run_kernel<gather_strings>(dictionary.entries.get_strings(), indexes, texts);
    std::ranges::transform(indexes, tags.begin(), [&](uint32_t index) { return dictionary.entries.get_tags()[index]; });
  }
  slice.add_cost(texts.bytes.size() / kTextBytesPerNs);
  const std::vector<FragmentFilter::Mask> masks = filter_.match_entries(texts, tags, slice.context.is_cancelled);
  for (size_t entry = 0; entry < indexes.size(); ++entry) {
    matches.states[indexes[entry]] = masks[entry] == 0 ? EntryState::kUnmatched : EntryState::kMatched;
    matches.tags[indexes[entry]] = tags[entry];
    matches.masks[indexes[entry]] = masks[entry];
  }
}

template <class Entries>
std::vector<MatchedEntry> FragmentSearch::search_entries(Slice& slice, const CachedFragments& fragments,
                                                         const Entries& entries) {
  const uint32_t* const indexes = fragments.dictionary_indexes.data();
  slice.add_cost(kCachedEntryCostNs * entries.size());
  const std::scoped_lock lock(mutex_);
  if (matched_index_count_ > kMaxMatchedIndexCount) {
    matches_.clear();
    matched_index_count_ = 0;
  }
  DictionaryMatches& matches = matches_[fragments.dictionary->sequence_number];
  if (const size_t old_count = matches.states.size(); old_count < fragments.end_dictionary_index) {
    const size_t count = fragments.end_dictionary_index - old_count;
    std::fill_n(matches.states.extend(count), count, EntryState::kUnknown);
    matches.tags.extend(count);
    matches.masks.extend(count);
    matched_index_count_ += count;
  }
  Buffer<uint32_t> candidates(entries.size());
  uint32_t* next = candidates.data();
  const EntryState* const states = matches.states.data();
  // Which entries match is unpredictable, so this has no branch.
  for (const uint32_t entry : entries) {
    *next = entry;
    next += states[indexes[entry]] == EntryState::kUnmatched ? 0 : 1;
  }
  candidates.set_end(next);
  Buffer<uint32_t> unknown_indexes;
  for (const uint32_t entry : candidates) {
    if (states[indexes[entry]] == EntryState::kUnknown) unknown_indexes.push_back(indexes[entry]);
  }
  if (!unknown_indexes.empty()) match_entries(slice, *fragments.dictionary, unknown_indexes, matches);
  std::vector<MatchedEntry> matched;
  for (const uint32_t entry : candidates) {
    const uint32_t index = indexes[entry];
    if (states[index] == EntryState::kMatched) matched.push_back({entry, matches.tags[index], matches.masks[index]});
  }
  const auto add_unmatched_entries = [&](const FragmentFilter::TagSet& tags, std::vector<MatchedEntry>& output) {
    for (const uint32_t entry : entries) {
      const uint32_t index = indexes[entry];
      if (states[index] == EntryState::kUnmatched && tags.contains(matches.tags[index]))
        output.push_back({entry, matches.tags[index]});
    }
  };
  return FragmentFilter::complete_entries(std::move(matched), add_unmatched_entries);
}

std::shared_ptr<const ServiceEntries> FragmentSearch::load_service_entries(Slice& slice, const ScannedPart& part,
                                                                           const RollupEntry& entry,
                                                                           const RollupCells& cells,
                                                                           const CachedFragments& fragments) {
  FragmentCache& cache = slice.context.caches->fragments;
  std::shared_ptr<const ServiceEntries> entries = cache.find_service_entries(part.logged.id, entry);
  if (!entries) {
    const uint64_t build_cost_ns = kPostingByteCostNs * entry.section_sizes[kPostingSection];
    if (fragment_bytes_ >= cache.get_max_query_fragment_bytes() ||
        kUnindexedEntryCostNs * fragments.dictionary_indexes.size() * fragments.unindexed_search_count++ <
            build_cost_ns) {
      return nullptr;
    }
    fragments.unindexed_search_count = 0;
    slice.add_cost(build_cost_ns);
    entries = std::make_shared<const ServiceEntries>(fragments.directory,
                                                     *load_postings(slice, part, entry, /*may_insert=*/true), cells);
    cache.insert_service_entries(part.logged.id, entry, entries);
  }
  fragment_bytes_ += entries->estimate_memory_bytes();
  return entries;
}

std::shared_ptr<const ByteBuffer> FragmentSearch::load_postings(Slice& slice, const ScannedPart& part,
                                                                const RollupEntry& entry, bool may_insert) {
  FragmentCache& cache = slice.context.caches->fragments;
  const bool uses_cache =
      may_insert && !part.logged.is_remote() &&
      (posting_bytes_ += entry.section_sizes[kPostingSection]) <= cache.get_max_query_posting_bytes();
  if (auto cached = part.logged.is_remote() ? nullptr : cache.find_postings(part.logged.id, entry)) return cached;
  auto postings = std::make_shared<ByteBuffer>();
  entry.read_section(part.reader->get_file(), kPostingSection, *postings);
  if (uses_cache) cache.insert_postings(part.logged.id, entry, postings);
  return postings;
}

FragmentFilter::CellMatches FragmentSearch::count_cell_rows(Slice& slice, const ScannedPart& part,
                                                            const RollupEntry& entry, const RollupCells& cells,
                                                            std::span<const uint32_t> services) {
  if (services.empty()) return {Buffer<uint32_t>(cells.get_cell_count(), FragmentFilter::kUndecidedCount)};
  FragmentCache& cache = slice.context.caches->fragments;
  std::shared_ptr<const CachedFragments> cached =
      part.logged.is_remote() ? nullptr : cache.find_fragments(part.logged.id, entry);
  std::optional<RollupFragments> stored;
  if (!cached) {
    slice.add_cost(estimate_load_cost_ns(entry));
    stored.emplace(part.reader->get_file(), entry, cells);
    // A query of tiered parts must not displace those of the last hour.
    if (!part.logged.is_remote() && fragment_bytes_ < cache.get_max_query_fragment_bytes())
      cached = cache.insert_fragments(part.logged.id, entry, *stored);
  }
  if (cached) fragment_bytes_ += cached->byte_count;
  const bool is_selective = cached && services.size() == 1 && cells.services.size() >= kMinIndexedServiceCount;
  const std::shared_ptr<const ServiceEntries> service_entries =
      is_selective ? load_service_entries(slice, part, entry, cells, *cached) : nullptr;
  const std::vector<MatchedEntry> entries =
      service_entries ? search_entries(slice, *cached, service_entries->list_entries(services[0]))
      : cached        ? search_entries(slice, *cached, std::views::iota(size_t{0}, cached->dictionary_indexes.size()))
                      : filter_.search_entries(*stored, slice.context.is_cancelled);
  // Postings are cheap to read, and new memory is slow to get, so the first search of a rollup does not keep them.
  const std::shared_ptr<const ByteBuffer> postings =
      entries.empty() ? std::make_shared<ByteBuffer>() : load_postings(slice, part, entry, /*may_insert=*/!stored);
  return filter_.count_cell_rows(entries, cached ? cached->directory : stored->get_directory(), *postings, cells,
                                 services);
}

}  // namespace wintrail
