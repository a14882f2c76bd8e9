// Applies a plan's service, level and message filters to whole groups of granules, through the TemplateCache. Lives for
// one slice, on one thread.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "query/shard/fragment_filter.h"
#include "query/shard/granule_scanner.h"

namespace wintrail {

// One granule, or consecutive ones of a part that hold only one service.
using GranuleGroup = std::span<const GranuleMatch>;

// Returns the size of the group that non-empty `matches` start with. The bounds of a group are the same for every query
// that includes all of it.
size_t count_group_granules(std::span<const GranuleMatch> matches);

struct RunLevelCount {
  const ServiceRun* run = nullptr;  // Of the group's first granule.
  std::string_view level;
  uint64_t row_count = 0;
};

class TemplateScanner {
 public:
  // `scanner` reads the granules of the summaries that are absent.
  TemplateScanner(GranuleScanner& scanner, FragmentFilter& filter, Slice& slice)
      : scanner_(scanner), filter_(filter), slice_(slice) {}

  // Returns the group that non-empty `matches` start with, or only their first if summaries are of no use.
  GranuleGroup find_first_group(std::span<const GranuleMatch> matches) const {
    return matches.first(is_useful() ? count_group_granules(matches) : 1);
  }
  // False if the plan has no use for a summary, or if `time_range` may have cut the group.
  bool accepts_group(const ScannedPart& part, GranuleGroup group, TimeRange time_range) const;
  // For an accepted group: the non-zero counts of the rows that pass the filters, in the runs that overlap
  // `time_range`, or std::nullopt if no summary decides that. Valid until the next call. A summary also sets `hints`.
  std::optional<std::vector<RunLevelCount>> count_group_rows(const ScannedPart& part, GranuleGroup group,
                                                             TimeRange time_range, SearchHints& hints);

 private:
  bool is_useful() const;

  GranuleScanner& scanner_;
  FragmentFilter& filter_;
  Slice& slice_;
  std::shared_ptr<const TemplateCache::Summary> summary_;
};

}  // namespace wintrail
