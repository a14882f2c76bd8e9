// Keeps a flood of expensive queries from sharing the CPU until all of them time out. For the event loop thread.
//
// Long scans are not limited until one is starved. From then on only the oldest few may run, until the refusals stop.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <list>

#include "common/result.h"
#include "common/time.h"

namespace wintrail {

class LongScanLimiter {
 public:
  static constexpr size_t kMaxScanCount = 4;
  // A scan is starved if, after kMinScanTime, it has had less than this share of a core.
  static constexpr int kStarvedShareDivisor = 10;
  static constexpr Duration kMinScanTime = 3s;
  static constexpr Duration kReleaseTime = 2s;

  // Lists a long scan until it is destroyed, which must precede the limiter's destruction.
  class Entry {
   public:
    // Scans of the same query text have the same `query_hash`.
    Entry(LongScanLimiter& limiter, uint64_t query_hash, TimePoint now)
        : limiter_(limiter),
          query_hash_(query_hash),
          start_time_(now),
          position_(limiter.scans_.insert(limiter.scans_.end(), this)) {}
    Entry(const Entry&) = delete;
    ~Entry() { limiter_.scans_.erase(position_); }

    // To be called regularly, with the CPU time of the scan so far. Fails with kOverloaded if the scan must end.
    Status check_progress(Duration cpu_time, TimePoint now, TimePoint deadline) {
      const Duration elapsed = now - start_time_;
      const bool is_starved = elapsed >= kMinScanTime && cpu_time < elapsed / kStarvedShareDivisor;
      // The error of the time limit would blame the query.
      if (is_starved && deadline - now < kMinScanTime) return limiter_.refuse_scan(query_hash_, now);
      // A scan without a finished slice may be cheap, and its backlog has a limit of its own.
      if (cpu_time == 0s || (!is_starved && now >= limiter_.release_time_)) return Ok{};
      auto older = limiter_.scans_.begin();
      for (size_t index = 0; index < kMaxScanCount; ++index) {
        if (older++ == position_) return Ok{};
      }
      return limiter_.refuse_scan(query_hash_, now);
    }

   private:
    LongScanLimiter& limiter_;
    uint64_t query_hash_;
    TimePoint start_time_;
    std::list<const Entry*>::iterator position_;
  };

  // Refuses a repetition of a refused scan before it has spent the slices that would show it to be long.
  Status check_capacity(uint64_t query_hash, TimePoint now) {
    if (now >= release_time_ || scans_.size() < kMaxScanCount || !refused_hashes_.contains(query_hash)) return Ok{};
    return refuse_scan(query_hash, now);
  }

 private:
  static constexpr size_t kMaxRefusedHashCount = 4096;

  Error refuse_scan(uint64_t query_hash, TimePoint now) {
    if (now >= release_time_ || refused_hashes_.size() >= kMaxRefusedHashCount) refused_hashes_.clear();
    refused_hashes_.insert(query_hash);
    release_time_ = now + kReleaseTime;
    return make_error(ErrorCode::kOverloaded, "the node is short of CPU, and is running {} long scans", scans_.size());
  }

  std::list<const Entry*> scans_;  // Oldest first.
  TimePoint release_time_;
  absl::flat_hash_set<uint64_t> refused_hashes_;
};

}  // namespace wintrail
