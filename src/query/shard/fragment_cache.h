// Keeps the fragments of rollups in the node's PartCache, so they share its capacity and its eviction. Rollups repeat
// each other's text, so they refer to a common dictionary, which a query searches once. A cached value depends only on
// the bytes of its part. See journal/word-searches.md. Thread-safe.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "part/reader.h"
#include "part/rollup/fragment_section.h"

namespace wintrail {

// It only grows, and is freed with the last rollup that refers to it.
struct FragmentDictionary {
  explicit FragmentDictionary(uint64_t number) : sequence_number(number) {}

  const uint64_t sequence_number;
  std::atomic<size_t> byte_count = 0;
  std::mutex mutex;
  columnar::StringDictionary entries;  // Needs `mutex`.
};

struct CachedFragments {
  std::shared_ptr<FragmentDictionary> dictionary;
  columnar::Buffer<uint32_t> dictionary_indexes;  // By entry of the rollup.
  uint32_t end_dictionary_index = 0;              // Greater than all of them.
  columnar::PostingDirectory directory;
  size_t byte_count = 0;  // Includes what it has added to the dictionary.
  // Of one service, since ServiceEntries were last built.
  mutable std::atomic<uint32_t> unindexed_search_count = 0;
};

// The entries of a rollup that each of its services has postings of.
class ServiceEntries {
 public:
  ServiceEntries(const columnar::PostingDirectory& directory, const columnar::ByteBuffer& postings,
                 const columnar::RollupCells& cells);

  // In ascending order.
  columnar::Buffer<uint32_t> list_entries(uint32_t service) const;
  size_t estimate_memory_bytes() const;

 private:
  uint32_t entry_count_;
  columnar::Buffer<uint32_t> offsets_;  // By service.
  columnar::ByteBuffer count_lists_;
};

class FragmentCache {
 public:
  explicit FragmentCache(PartCache& cache) : cache_(cache.get_state()) {}

  // How much of the cache one query may use. A search of more rollups than fit thus evicts neither its own first ones,
  // which would leave it no hit when it is repeated, nor all the indexes.
  uint64_t get_max_query_fragment_bytes() const;
  uint64_t get_max_query_posting_bytes() const;

  // These three return null if absent.
  std::shared_ptr<const CachedFragments> find_fragments(PartId part, const columnar::RollupEntry& entry);
  std::shared_ptr<const columnar::ByteBuffer> find_postings(PartId part, const columnar::RollupEntry& entry);
  std::shared_ptr<const ServiceEntries> find_service_entries(PartId part, const columnar::RollupEntry& entry);

  std::shared_ptr<const CachedFragments> insert_fragments(PartId part, const columnar::RollupEntry& entry,
                                                          const columnar::RollupFragments& fragments);
  void insert_postings(PartId part, const columnar::RollupEntry& entry,
                       std::shared_ptr<const columnar::ByteBuffer> postings);
  void insert_service_entries(PartId part, const columnar::RollupEntry& entry,
                              std::shared_ptr<const ServiceEntries> entries);

  // Adds to what queries have spent on the rollup's granules for lack of its fragments. Returns true, and starts again
  // from 0, once that total has reached `max_cost_ns`.
  bool add_scan_cost(PartId part, const columnar::RollupEntry& entry, uint64_t cost_ns, uint64_t max_cost_ns);

 private:
  std::shared_ptr<FragmentDictionary> select_dictionary();
  void record_dictionary_use(const std::shared_ptr<FragmentDictionary>& dictionary);

  PartCache::State& cache_;
  std::mutex mutex_;
  std::weak_ptr<FragmentDictionary> newest_dictionary_;
  uint64_t dictionary_count_ = 0;
};

}  // namespace wintrail
