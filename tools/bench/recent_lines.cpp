#include "bench/recent_lines.h"

#include <algorithm>
#include <functional>

namespace wintrail::bench {
namespace {

// A query that takes less than this finds the entries of all the lines that it returns.
constexpr int64_t kPruneDelayNs = 250'000'000;
// Bounds the memory when timestamps are all equal or in the future, or nothing is acknowledged.
constexpr size_t kMaxEntryCount = size_t{1} << 23;

}  // namespace

void RecentLines::prune_entries(const BatchHistory& history, int64_t now_ns) {
  // Any kNewestLineCount acknowledged lines justify a floor, and the last ones added give nearly the highest.
  thread_local std::vector<int64_t> timestamps;
  timestamps.clear();
  const auto is_settled = [&](const Entry& entry) {
    return entry.timestamp_ns <= now_ns && history.is_acknowledged_before(entry.batch, now_ns - kPruneDelayNs);
  };
  if (entries_.size() >= kNewestLineCount) {
    for (size_t index = entries_.size(); index > 0 && timestamps.size() < 16 * kNewestLineCount; --index) {
      if (is_settled(entries_[index - 1])) timestamps.push_back(entries_[index - 1].timestamp_ns);
    }
  }
  if (timestamps.size() >= kNewestLineCount) {
    std::ranges::nth_element(timestamps, timestamps.begin() + kNewestLineCount - 1, std::greater());
    floor_ns_ = std::max(floor_ns_, timestamps[kNewestLineCount - 1]);
  }
  if (entries_.size() >= kMaxEntryCount) floor_ns_ = entries_[entries_.size() / 2].timestamp_ns + 1;
  std::erase_if(entries_, [this](const Entry& entry) { return entry.timestamp_ns < floor_ns_; });
  // Leaves room for as many additions again, so that pruning costs a constant per line.
  entries_.reserve((entries_.size() * 2) + 8);
}

}  // namespace wintrail::bench
