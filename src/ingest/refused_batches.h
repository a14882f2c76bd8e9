// Selects the requests over a tenant's quota that renew their batch keys, because an earlier attempt may be stored.
// Each batch is selected at most once in an interval, and never at its first refusal, so that a tenant over its quota
// costs little decoding and few lookups. For the event loop thread.
#pragma once

#include <map>

#include "common/time.h"

namespace wintrail {

class RefusedBatches {
 public:
  static constexpr size_t kMaxBatchCount = 1 << 16;

  explicit RefusedBatches(Duration renewal_interval) : renewal_interval_(renewal_interval) {}

  // Returns true if this request must renew its keys. `digest` is uniformly distributed, and equal for all attempts.
  bool record_refusal(uint64_t digest, TimePoint now) {
    const auto [entry, is_new] = renewal_times_.try_emplace(digest, now + renewal_interval_);
    if (renewal_times_.size() > kMaxBatchCount)
      renewal_times_.erase(std::next(entry) == renewal_times_.end() ? renewal_times_.begin() : std::next(entry));
    if (is_new || now < entry->second) return false;
    entry->second = now + renewal_interval_;
    return true;
  }

 private:
  Duration renewal_interval_;
  std::map<uint64_t, TimePoint> renewal_times_;  // By digest. A new entry evicts its successor, which is a random one.
};

}  // namespace wintrail
