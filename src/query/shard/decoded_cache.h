// What queries have decoded of one open part. It does not depend on a query, so it also serves those that nobody has
// run before. Nothing is evicted: it all goes when the part is closed, which is soon after its merge or its last query.
// See journal/steady-mix.md. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <tuple>

namespace wintrail {

class DecodedCache {
 public:
  // The bytes that may still be added to the caches that share it. Each thread may overdraw it by one value.
  using Budget = std::shared_ptr<std::atomic<int64_t>>;

  // Each kind has one type of value.
  enum class Kind : uint8_t {
    kTimestamps,
    kLevelIndexes,
    kColumnKeys,
    kColumn,
    kNumberColumn,
    kRowEntries,
    kEntryRowCounts,
    kRecordTraits,
    kMessageFormats,
    kLineWords,
    kAcceptedTimestamps,
    kRollupCells,
  };
  // The others are the index of a granule, and two arguments that depend on the kind.
  using Key = std::tuple<Kind, uint32_t, uint8_t, uint64_t>;

  // Without a budget it never has room.
  explicit DecodedCache(Budget budget) : budget_(std::move(budget)) {}
  DecodedCache(const DecodedCache&) = delete;
  DecodedCache& operator=(const DecodedCache&) = delete;
  ~DecodedCache() {
    if (budget_) *budget_ += byte_count_;
  }

  // Values live as long as the cache. Returns null if there is none.
  template <class Value>
  const Value* find_value(const Key& key) {
    const std::scoped_lock lock(mutex_);
    const auto found = values_.find(key);
    return found == values_.end() ? nullptr : static_cast<const Value*>(found->second.get());
  }

  bool has_room() const { return budget_ && budget_->load(std::memory_order_relaxed) > 0; }

  // Follows has_room. Returns the value of `key`, which may be that of another thread.
  template <class Value>
  const Value* insert_value(const Key& key, std::shared_ptr<Value> value, size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    const auto [entry, is_new] = values_.try_emplace(key, std::move(value));
    const auto added_bytes = static_cast<int64_t>(is_new ? kEntryOverheadBytes + sizeof(Value) + byte_count : 0);
    byte_count_ += added_bytes;
    *budget_ -= added_bytes;
    return static_cast<const Value*>(entry->second.get());
  }

 private:
  // The slot, the control block, and the padding of arrays.
  static constexpr size_t kEntryOverheadBytes = 256;

  const Budget budget_;
  std::mutex mutex_;
  int64_t byte_count_ = 0;
  absl::flat_hash_map<Key, std::shared_ptr<const void>> values_;
};

}  // namespace wintrail
