#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

namespace wintrail::bench {

using BatchId = uint32_t;

// When each batch was sent and acknowledged. Only the most recent `capacity` batches keep their times; an older one
// counts as sent and acknowledged long ago, unless it was still unacknowledged when it lost its slot. Thread-safe.
class BatchHistory {
 public:
  explicit BatchHistory(size_t capacity = size_t{1} << 22) : slots_(capacity) {}

  BatchId add_batch(int64_t now_ns);
  void acknowledge_batch(BatchId batch, int64_t now_ns);
  bool is_acknowledged_before(BatchId batch, int64_t time_ns) const;
  int64_t get_sent_ns(BatchId batch) const;

 private:
  static constexpr int64_t kNever = INT64_MAX;

  struct Slot {
    std::atomic<int64_t> sent_ns = 0;
    std::atomic<int64_t> acknowledged_ns = 0;
  };

  // A reader calls this after it has read the slot, because the slot may be reused in between.
  bool has_slot(BatchId batch) const { return static_cast<BatchId>(next_batch_ - batch) <= slots_.size(); }

  std::vector<Slot> slots_;
  std::atomic<BatchId> next_batch_ = 0;
  mutable std::mutex mutex_;
  absl::flat_hash_set<BatchId> old_unacknowledged_batches_;
};

}  // namespace wintrail::bench
