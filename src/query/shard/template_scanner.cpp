#include "query/shard/template_scanner.h"

#include <algorithm>

namespace wintrail {
namespace {

// A larger group takes less memory for each row, but a bucket boundary inside it has more granules decoded.
constexpr uint32_t kMaxGroupGranuleCount = 32;
constexpr size_t kMinGroupGranuleCount = 2;
// A scan of every service would fill the cache with the dictionaries of small ones.
constexpr size_t kMinWideGroupGranuleCount = kMaxGroupGranuleCount;

constexpr uint32_t kRejectedClass = 0;
constexpr uint32_t kUndecidedClass = 1;
constexpr uint32_t kFirstLevelClass = 2;

constexpr uint64_t kBuildRowCostNs = 15;
constexpr uint64_t kMatchEntryCostNs = 15;
constexpr uint64_t kSumEntryCostNs = 1;

std::vector<TemplateMatch> match_filter(const MessagePredicate& filter, const TemplateDictionary& dictionary) {
  if (filter.searches_fields()) return {dictionary.get_entry_count(), TemplateMatch::kDependsOnVariables};
  const bool has_substrings = !filter.get_substrings().empty();
  std::vector<TemplateMatch> matches(dictionary.get_entry_count(),
                                     has_substrings ? TemplateMatch::kNever : TemplateMatch::kDependsOnVariables);
  for (const RequiredLiteral& substring : filter.get_substrings()) {
    std::ranges::transform(matches, dictionary.match_substring(substring.text, substring.ignores_case), matches.begin(),
                           std::ranges::max);
  }
  for (TemplateMatch& match : matches) {
    if (!filter.is_substring_search()) match = std::min(match, TemplateMatch::kDependsOnVariables);
    if (filter.is_negated() && match != TemplateMatch::kDependsOnVariables) {
      match = match == TemplateMatch::kNever ? TemplateMatch::kAlways : TemplateMatch::kNever;
    }
  }
  return matches;
}

}  // namespace

bool TemplateScanner::is_useful() const {
  return slice_.context.caches->templates.is_enabled() &&
         std::ranges::any_of(scanner_.get_plan().message_filters, [](const MessagePredicate& filter) {
           return !filter.get_substrings().empty() && !filter.searches_fields();
         });
}

GranuleGroup TemplateScanner::find_first_group(std::span<const GranuleMatch> matches) const {
  const Granule& first = *matches.front().granule;
  if (first.runs.size() > 1 || !is_useful()) return matches.first(1);
  const size_t max_count =
      std::min<size_t>(matches.size(), kMaxGroupGranuleCount - (first.index % kMaxGroupGranuleCount));
  size_t count = 1;
  for (; count < max_count; ++count) {
    const Granule& next = *matches[count].granule;
    if (next.index != first.index + count || next.segment_index != first.segment_index || next.runs.size() > 1 ||
        next.runs[0].service != first.runs[0].service)
      break;
  }
  return matches.first(count);
}

bool TemplateScanner::accepts_group(GranuleGroup group, TimeRange time_range) const {
  return group.size() >= (scanner_.get_plan().services ? kMinGroupGranuleCount : kMinWideGroupGranuleCount) &&
         time_range.contains(group.front().granule->min_timestamp_ns, group.back().granule->max_timestamp_ns);
}

std::optional<std::vector<LevelRowCount>> TemplateScanner::count_group_rows(const ScannedPart& part,
                                                                            GranuleGroup group) {
  const Granule& first = *group.front().granule;
  std::vector<LevelRowCount> level_counts;
  const auto is_in_index = [&](const GranuleMatch& match) {
    return scanner_.are_filters_in_index(part, match.granule->traits);
  };
  if (!std::ranges::all_of(group, is_in_index)) return std::nullopt;
  if (!scanner_.accepts_service(first.runs[0].service)) return level_counts;
  const auto open_granule = [&](uint32_t index) -> GranuleReader& {
    scanner_.open_granule(part, group[index], {});
    slice_.add_cost(kBuildRowCostNs * group[index].granule->row_count);
    return scanner_.get_granule().get_reader();
  };
  const auto summary = slice_.context.caches->templates.load_summary({part.logged.id, first.index, group.size()},
                                                                     first.runs[0].service, open_granule);
  if (!summary || !summary->dictionary) return std::nullopt;
  if (summary->dictionary != dictionary_ || summary->dictionary_size > entry_classes_.size()) {
    match_entries(summary->dictionary);
  }
  std::vector<uint64_t> class_counts(kFirstLevelClass + levels_.size());
  for (const auto [entry, row_count] : summary->counts) {
    if (entry_classes_[entry] != kRejectedClass) class_counts[entry_classes_[entry]] += row_count;
  }
  slice_.add_cost(kSumEntryCostNs * summary->counts.size());
  if (class_counts[kUndecidedClass] > 0) return std::nullopt;
  for (size_t level = 0; level < levels_.size(); ++level) {
    const uint64_t row_count = class_counts[kFirstLevelClass + level];
    if (row_count > 0) level_counts.push_back({levels_[level], row_count});
  }
  return level_counts;
}

void TemplateScanner::match_entries(const std::shared_ptr<TemplateCache::SharedDictionary>& dictionary) {
  dictionary_ = dictionary;
  const std::scoped_lock lock(dictionary->mutex);
  const TemplateDictionary& entries = dictionary->entries;
  levels_.clear();
  std::vector<uint32_t> level_classes;
  for (uint32_t level = 0; level < entries.get_level_count(); ++level) {
    const bool is_accepted = scanner_.accepts_level_name(levels_.emplace_back(entries.get_level_name(level)));
    level_classes.push_back(is_accepted ? kFirstLevelClass + level : kRejectedClass);
  }
  entry_classes_.clear();
  for (const uint32_t level : entries.get_entry_levels()) entry_classes_.push_back(level_classes[level]);
  const std::vector<uint32_t> empty_entries = entries.find_empty_entries();
  for (const MessagePredicate& filter : scanner_.get_plan().message_filters) {
    std::vector<TemplateMatch> matches = match_filter(filter, entries);
    // The text of a row without a message may be derived from its fields.
    for (const uint32_t entry : empty_entries) matches[entry] = TemplateMatch::kDependsOnVariables;
    for (size_t entry = 0; entry < matches.size(); ++entry) {
      if (matches[entry] == TemplateMatch::kAlways) continue;
      entry_classes_[entry] =
          std::min(entry_classes_[entry], matches[entry] == TemplateMatch::kNever ? kRejectedClass : kUndecidedClass);
    }
    slice_.add_cost(kMatchEntryCostNs * matches.size() * std::max<size_t>(filter.get_substrings().size(), 1));
  }
}

}  // namespace wintrail
