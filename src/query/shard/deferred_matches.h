// The candidate granules of one time segment, by rollup. Listing them for all services costs more than counting from
// the rollups, so it waits until one of those leaves rows to a scan. Thread-safe.
#pragma once

#include <mutex>

#include "query/shard/granule_scanner.h"
#include "query/shard/rollup_matches.h"

namespace wintrail {

class DeferredMatches {
 public:
  // `directory` must be complete, and outlive this object.
  DeferredMatches(const columnar::RollupDirectory& directory, uint32_t segment_index, TimeRange time_range)
      : directory_(directory), segment_index_(segment_index), time_range_(time_range) {}

  // At most once for each rollup.
  std::vector<GranuleMatch> take_matches(GranuleScanner& scanner, const ScannedPart& part,
                                         const columnar::RollupEntry& rollup) {
    const std::scoped_lock lock(mutex_);
    if (!groups_) {
      std::vector<GranuleMatch> matches = scanner.find_candidate_granules(part, time_range_, segment_index_);
      std::vector<RollupMatches> groups = take_rollup_matches(directory_, matches);
      columnar::check_format(matches.empty(), "a complete rollup directory lacks a service");
      groups_ = std::move(groups);
    }
    const auto group = std::ranges::find(*groups_, &rollup, &RollupMatches::rollup);
    return group == groups_->end() ? std::vector<GranuleMatch>() : std::move(group->matches);
  }

 private:
  const columnar::RollupDirectory& directory_;
  const uint32_t segment_index_;
  const TimeRange time_range_;
  std::mutex mutex_;
  std::optional<std::vector<RollupMatches>> groups_;
};

}  // namespace wintrail
