// Applies a plan's level and message filters to whole groups of granules, through the TemplateCache. Lives for one
// slice, on one thread.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/shard/granule_scanner.h"

namespace wintrail {

// Consecutive granules of a part that hold only one service.
using GranuleGroup = std::span<const GranuleMatch>;

struct LevelRowCount {
  std::string_view level;
  uint64_t row_count = 0;
};

class TemplateScanner {
 public:
  // `scanner` reads the granules of the summaries that are absent.
  TemplateScanner(GranuleScanner& scanner, Slice& slice) : scanner_(scanner), slice_(slice) {}

  // Returns the group that non-empty `matches` start with, or only the first match. The bounds of a group are the same
  // for every query that includes all of it.
  GranuleGroup find_first_group(std::span<const GranuleMatch> matches) const;
  // False if the group is too small to be worth a summary, is not wholly in `time_range`, or the plan has no use for
  // one.
  bool accepts_group(GranuleGroup group, TimeRange time_range) const;
  // For an accepted group: the non-zero counts of its rows that pass the level and message filters, or std::nullopt if
  // templates do not decide that. Valid until the next call.
  std::optional<std::vector<LevelRowCount>> count_group_rows(const ScannedPart& part, GranuleGroup group);

 private:
  bool is_useful() const;
  void match_entries(const std::shared_ptr<TemplateCache::SharedDictionary>& dictionary);

  GranuleScanner& scanner_;
  Slice& slice_;

  // Of the last dictionary. An entry's class is kRejectedClass, kUndecidedClass, or kFirstLevelClass plus its level.
  std::shared_ptr<TemplateCache::SharedDictionary> dictionary_;
  std::vector<uint32_t> entry_classes_;
  std::vector<std::string> levels_;
};

}  // namespace wintrail
