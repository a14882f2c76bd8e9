// The FragmentSummary of groups of granules. A summary does not depend on the query, so it speeds up the search for any
// word. See journal/query-template-cache.md. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <tuple>

#include "part/fragment_dictionary.h"

namespace wintrail {

class TemplateCache {
 public:
  // Counts its bytes against the cache's capacity for as long as it exists.
  class Allocation {
   public:
    explicit Allocation(std::atomic<uint64_t>& total_bytes) : total_bytes_(total_bytes) {}
    Allocation(const Allocation&) = delete;
    ~Allocation() { set_byte_count(0); }
    uint64_t get_byte_count() const { return byte_count_; }
    void set_byte_count(uint64_t byte_count) { total_bytes_ += byte_count - byte_count_.exchange(byte_count); }

   private:
    std::atomic<uint64_t>& total_bytes_;
    std::atomic<uint64_t> byte_count_ = 0;
  };

  // Summaries of one shard share a dictionary, which only grows.
  struct SharedDictionary {
    explicit SharedDictionary(std::atomic<uint64_t>& total_bytes) : allocation(total_bytes) {}

    Allocation allocation;
    FragmentDictionary entries;
  };

  struct Summary {
    explicit Summary(std::atomic<uint64_t>& total_bytes) : allocation(total_bytes) {}

    Allocation allocation;
    std::shared_ptr<SharedDictionary> dictionary;  // Null if the group has too many distinct fragments.
    FragmentSummary fragments;
  };

  struct Group {
    ShardId shard;
    PartId part;
    uint32_t first_granule = 0;
    uint32_t granule_count = 0;
    uint64_t row_count = 0;
  };

  // Opens the granule of the group that has the given index.
  using GranuleOpener = std::function<GranuleReader&(uint32_t)>;

  explicit TemplateCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  bool is_enabled() const { return capacity_bytes_ > 0; }
  uint64_t get_used_bytes() const { return used_bytes_; }
  // Builds the summary if it is absent, or waits for the thread that is building it. Returns null the first time for a
  // single granule, and if the cache is full of summaries in use: evicting those would make a scan that exceeds the
  // cache rebuild all of them every time. The result must not outlive the cache.
  std::shared_ptr<const Summary> load_summary(const Group& group, const GranuleOpener& open);
  // To be called every few seconds while queries run. A summary is in use for some epochs after it was loaded.
  void advance_epoch();

 private:
  using Key = std::tuple<PartId, uint32_t, uint32_t>;
  struct Slot {
    Slot(Key slot_key, std::atomic<uint64_t>& total_bytes) : key(std::move(slot_key)), allocation(total_bytes) {}

    Key key;
    Allocation allocation;
    uint64_t epoch = 0;  // Guarded by the cache's mutex.
    std::mutex mutex;
    std::shared_ptr<const Summary> summary;
  };
  using SlotList = std::list<std::shared_ptr<Slot>>;

  std::shared_ptr<Slot> acquire_slot(const Group& group);
  // Needs mutex_. Returns false if only slots in use are left to evict.
  bool evict_slots(uint64_t max_byte_count);
  std::shared_ptr<const Summary> build_summary(const Group& group, const GranuleOpener& open);
  std::shared_ptr<SharedDictionary> acquire_dictionary(ShardId shard);

  const uint64_t capacity_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::mutex mutex_;
  uint64_t epoch_ = 0;
  SlotList slots_;                                                              // Most recently used first.
  absl::flat_hash_map<Key, std::pair<SlotList::iterator, bool>> slots_by_key_;  // With whether it may be built.
  absl::flat_hash_map<ShardId, std::weak_ptr<SharedDictionary>> dictionaries_;
};

}  // namespace wintrail
