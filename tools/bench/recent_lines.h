#pragma once

#include <cstdint>
#include <vector>

#include "bench/batch_history.h"

namespace wintrail::bench {

// The limit of the newest-N queries.
inline constexpr size_t kNewestLineCount = 100;

// The sent lines of one service that a newest-N query could still return: all those at or above a floor timestamp,
// which rises once kNewestLineCount acknowledged lines lie above it.
class RecentLines {
 public:
  struct Entry {
    int64_t timestamp_ns;
    uint32_t message_hash;
    BatchId batch;
  };

  void add_line(const Entry& entry, const BatchHistory& history, int64_t now_ns) {
    if (entry.timestamp_ns < floor_ns_) return;
    if (entries_.size() == entries_.capacity()) prune_entries(history, now_ns);
    entries_.push_back(entry);
  }

  const std::vector<Entry>& get_entries() const { return entries_; }
  int64_t get_floor_ns() const { return floor_ns_; }

 private:
  void prune_entries(const BatchHistory& history, int64_t now_ns);

  std::vector<Entry> entries_;
  int64_t floor_ns_ = INT64_MIN;
};

}  // namespace wintrail::bench
