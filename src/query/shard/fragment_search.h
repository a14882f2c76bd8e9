// One job's search of the fragments of rollups, through the FragmentCache. It matches each entry of a cached dictionary
// at most once. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/shard/fragment_filter.h"
#include "query/shard/open_granule.h"

namespace wintrail {

class FragmentSearch {
 public:
  explicit FragmentSearch(std::span<const MessagePredicate> filters) : filter_(filters) {}

  const FragmentFilter& get_filter() const { return filter_; }
  // True if count_cell_rows should replace a scan of granules that costs `scan_cost_ns`. A rollup that is not cached is
  // also worth loading once several queries together have spent as much on such scans, of which this job
  // has spent `earlier_cost_ns`. `entry` must have fragments.
  static bool is_preferred(Slice& slice, const ScannedPart& part, const columnar::RollupEntry& entry,
                           uint64_t scan_cost_ns, uint64_t earlier_cost_ns = 0);
  // The result is only for the cells of `services`, which are ascending indexes into those of `cells`.
  FragmentFilter::CellMatches count_cell_rows(Slice& slice, const ScannedPart& part, const columnar::RollupEntry& entry,
                                              const columnar::RollupCells& cells, std::span<const uint32_t> services);

 private:
  enum class EntryState : uint8_t { kUnmatched, kMatched, kUnknown };

  // By index into a dictionary. The tag and the mask are undefined while the state is kUnknown.
  struct DictionaryMatches {
    columnar::Buffer<EntryState> states;
    columnar::Buffer<uint32_t> tags;
    columnar::Buffer<FragmentFilter::Mask> masks;
  };

  void match_entries(Slice& slice, FragmentDictionary& dictionary, std::span<const uint32_t> indexes,
                     DictionaryMatches& matches) const;
  // `entries` is a range of indexes into those of the rollup.
  template <class Entries>
  std::vector<FragmentFilter::MatchedEntry> search_entries(Slice& slice, const CachedFragments& fragments,
                                                           const Entries& entries);
  // Returns null until searches of one service have spent about as much without them as they cost to build.
  std::shared_ptr<const ServiceEntries> load_service_entries(Slice& slice, const ScannedPart& part,
                                                             const columnar::RollupEntry& entry,
                                                             const columnar::RollupCells& cells,
                                                             const CachedFragments& fragments);
  std::shared_ptr<const columnar::ByteBuffer> load_postings(Slice& slice, const ScannedPart& part,
                                                            const columnar::RollupEntry& entry, bool may_insert);

  const FragmentFilter filter_;
  // Of the cache, whichever query has inserted them.
  std::atomic<uint64_t> fragment_bytes_ = 0;
  std::atomic<uint64_t> posting_bytes_ = 0;
  std::mutex mutex_;
  // By the sequence number of the dictionary.
  absl::flat_hash_map<uint64_t, DictionaryMatches> matches_;
  uint64_t matched_index_count_ = 0;
};

}  // namespace wintrail
