#include "query/shard/template_scanner.h"

#include <algorithm>

namespace wintrail {
namespace {

// A larger group takes less memory for each row, but a bucket boundary inside it has more granules decoded.
constexpr uint32_t kMaxGroupGranuleCount = 32;

constexpr uint64_t kBuildRowCostNs = 30;
constexpr uint64_t kSummaryCostNs = 500;
constexpr uint64_t kFragmentCostNs = 1;

}  // namespace

bool TemplateScanner::is_useful() const {
  return slice_.context.caches->templates.is_enabled() && filter_.is_useful() &&
         scanner_.get_plan().id_token_sets.empty();
}

size_t count_group_granules(std::span<const GranuleMatch> matches) {
  const Granule& first = *matches.front().granule;
  if (first.runs.size() > 1) return 1;
  const size_t max_count =
      std::min<size_t>(matches.size(), kMaxGroupGranuleCount - (first.index % kMaxGroupGranuleCount));
  size_t count = 1;
  for (; count < max_count; ++count) {
    const Granule& next = *matches[count].granule;
    if (next.index != first.index + count || next.segment_index != first.segment_index || next.runs.size() > 1 ||
        next.runs[0].service != first.runs[0].service)
      break;
  }
  return count;
}

bool TemplateScanner::accepts_group(const ScannedPart& part, GranuleGroup group, TimeRange time_range) const {
  // Whether a summary decides the filters, which the statistics show, depends on all of its rows.
  if (!is_useful() || is_shared_granule(*group[0].granule)) return false;
  // An inserted part is merged before the summary of many small services has paid off.
  if (group.size() == 1)
    return part.logged.blocks.first != part.logged.blocks.last || group[0].granule->runs.size() == 1;
  return time_range.contains(group.front().granule->min_timestamp_ns, group.back().granule->max_timestamp_ns);
}

std::optional<std::vector<RunLevelCount>> TemplateScanner::count_group_rows(const ScannedPart& part, GranuleGroup group,
                                                                            TimeRange time_range, SearchHints& hints) {
  const Granule& first = *group.front().granule;
  TemplateCache::Group key{slice_.context.snapshot->shard, part.logged.id, first.index,
                           static_cast<uint32_t>(group.size())};
  for (const GranuleMatch& match : group) {
    if (part.has_masked_rows(*match.granule) || !scanner_.are_filters_in_index(part, &match)) return std::nullopt;
    key.row_count += match.granule->row_count;
  }
  std::vector<bool> is_run_accepted(first.runs.size());
  for (const ServiceRun& run : group.front().runs) {
    is_run_accepted[&run - first.runs.data()] =
        time_range.overlaps(run.min_timestamp_ns, run.max_timestamp_ns) &&
        (scanner_.get_plan().service_filters.empty() || scanner_.accepts_service(run.service));
  }
  std::vector<RunLevelCount> counts;
  if (std::ranges::count(is_run_accepted, true) == 0) return counts;

  summary_ = slice_.context.caches->templates.load_summary(key, [&](uint32_t index) -> GranuleReader& {
    scanner_.open_granule(part, group[index], {});
    slice_.add_cost(kBuildRowCostNs * group[index].granule->row_count);
    return scanner_.get_granule().get_reader();
  });
  if (!summary_ || !summary_->dictionary) return std::nullopt;
  const FragmentSummary& fragments = summary_->fragments;
  std::vector<bool> is_level_accepted;
  is_level_accepted.reserve(fragments.levels.size());
  for (const std::string& level : fragments.levels) is_level_accepted.push_back(scanner_.accepts_level_name(level));
  std::vector<uint32_t> row_sets;
  for (uint32_t index = 0; const FragmentSummary::RowSet& row_set : fragments.row_sets) {
    if (is_run_accepted[row_set.run_index] && is_level_accepted[row_set.level_index]) row_sets.push_back(index);
    ++index;
  }
  slice_.add_cost(kSummaryCostNs +
                  (kFragmentCostNs * fragments.counts.size() * row_sets.size() / fragments.row_sets.size()));
  const std::optional<std::vector<uint32_t>> row_counts = filter_.count_rows(*summary_, row_sets, hints);
  if (!row_counts) return std::nullopt;
  for (size_t index = 0; index < row_sets.size(); ++index) {
    const FragmentSummary::RowSet& row_set = fragments.row_sets[row_sets[index]];
    if ((*row_counts)[index] == 0) continue;
    counts.push_back({&first.runs[row_set.run_index], fragments.levels[row_set.level_index], (*row_counts)[index]});
  }
  return counts;
}

}  // namespace wintrail
