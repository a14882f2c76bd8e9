#include "query/patterns/field_differences.h"

#include <absl/strings/ascii.h>

#include <map>

#include "query/patterns/change_statistics.h"
#include "query/patterns/field_selection.h"
#include "query/series_key.h"

namespace wintrail {
namespace {

// A field with more values is an id or a measurement.
constexpr uint64_t kMaxValueCount = 2000;
// A difference from an earlier period may start at any of about this many steps.
constexpr uint32_t kStepCount = 15;
constexpr size_t kMaxDifferencesPerField = 2;
constexpr size_t kMaxDifferenceCount = 5;

// The lines with a value, from each step on.
using SuffixCounts = std::vector<uint64_t>;

struct ValueCounts {
  std::map<std::string_view, SuffixCounts> counts;
  SuffixCounts totals;
  bool is_on_all_lines = true;

  uint64_t get_count(std::string_view value, uint32_t step = 0) const {
    const auto entry = counts.find(value);
    return entry == counts.end() ? 0 : entry->second[step];
  }
};

// Returns std::nullopt if the scan has too many series, whether or not a shard has stopped for that.
std::optional<ValueCounts> read_value_counts(const CountMerger& merger, std::string_view name, uint32_t step_count) {
  if (merger.is_truncated()) return std::nullopt;
  ValueCounts values{.totals = SuffixCounts(step_count)};
  uint64_t series_count = 0;
  merger.visit_series([&](std::string_view key, std::span<const BucketEntry> entries) {
    if (++series_count >= kMaxValueCount) return;
    bool has_field = false;
    visit_key_labels(key, [&](std::string_view label, std::string_view value) {
      if (label != name) return;
      has_field = true;
      SuffixCounts& counts = values.counts.try_emplace(value, step_count).first->second;
      for (const BucketEntry& entry : entries) {
        for (uint32_t step = 0; step < step_count && step <= entry.bucket; ++step) {
          counts[step] += entry.count;
          values.totals[step] += entry.count;
        }
      }
    });
    values.is_on_all_lines &= has_field;
  });
  return series_count < kMaxValueCount ? std::optional(std::move(values)) : std::nullopt;
}

// True if new values have replaced about as many of several old ones, as when pods restart under other names.
bool has_renamed_values(const ValueCounts& values, const ValueCounts& reference) {
  constexpr size_t kMinInstanceCount = 3;
  constexpr double kMinExpectedCount = 5;
  if (reference.counts.size() < kMinInstanceCount) return false;
  const auto last_step = static_cast<uint32_t>(values.totals.size() - std::min<size_t>(values.totals.size(), 2));
  const double scale = static_cast<double>(values.totals[last_step]) / static_cast<double>(reference.totals[0]);
  int64_t absent_count = 0;
  int64_t frequent_absent_count = 0;
  uint64_t absent_line_count = 0;
  for (const auto& [value, counts] : reference.counts) {
    if (values.get_count(value, last_step) > 0) continue;
    ++absent_count;
    absent_line_count += counts[0];
    frequent_absent_count += scale * static_cast<double>(counts[0]) >= kMinExpectedCount ? 1 : 0;
  }
  // A rare value may be absent by chance, but not the values of nearly all lines.
  const bool has_lost_most_lines = 10 * absent_line_count >= 9 * reference.totals[0];
  const int64_t vanished_count = has_lost_most_lines ? absent_count : frequent_absent_count;
  const auto new_count =
      std::ranges::count_if(values.counts, [&](const auto& entry) { return !reference.counts.contains(entry.first); });
  return new_count > 0 && 2 * vanished_count > new_count && 2 * new_count > vanished_count;
}

// A subset is interesting where a value dominates it. Among all lines, a rare value that has multiplied is too, and so
// is a frequent one that has vanished.
bool is_notable_difference(const FieldDifference& difference, bool is_subset) {
  const double share = difference.share;
  const double reference_share = difference.reference_share;
  const auto has_odds_ratio = [&](double ratio) {
    return share * (1 - reference_share) >= ratio * reference_share * (1 - share);
  };
  if (is_subset) return difference.evidence >= 9 && share - reference_share >= 0.2 && has_odds_ratio(4);
  const bool has_vanished = reference_share >= 0.05 && share <= 0.1 * reference_share;
  return difference.evidence >= 15 && (has_vanished || (share - reference_share >= 0.01 && has_odds_ratio(2.5)));
}

void keep_surest_differences(std::vector<FieldDifference>& differences, size_t max_count) {
  std::ranges::sort(differences, {}, [](const FieldDifference& difference) {
    return std::tuple(-difference.evidence, std::string_view(difference.name), std::string_view(difference.value));
  });
  differences.resize(std::min(differences.size(), max_count));
}

// What the scans of all fields share.
struct ComparisonShape {
  bool is_subset = false;
  TimeRange time_range;
  TimeRange reference_time_range;
  Duration step{};
  uint32_t step_count = 1;
};

// Returns the surest notable difference from any step on, without its texts.
std::optional<FieldDifference> compare_value(std::string_view value, const ValueCounts& values,
                                             const ValueCounts& reference, const ComparisonShape& shape) {
  const uint64_t value_count = reference.get_count(value);
  const uint64_t subset_count = shape.is_subset ? values.get_count(value) : 0;
  const auto reference_count = static_cast<double>(value_count - subset_count);
  const auto reference_total = static_cast<double>(reference.totals[0] - (shape.is_subset ? values.totals[0] : 0));
  std::optional<FieldDifference> best;
  // A sender's last batch can dominate the last step.
  for (uint32_t step = 0; reference_total > 0 && (step == 0 || step + 1 < shape.step_count) && values.totals[step] > 0;
       ++step) {
    const uint64_t line_count = values.get_count(value, step);
    const auto count = static_cast<double>(line_count);
    const auto total = static_cast<double>(values.totals[step]);
    const FieldDifference difference{
        .line_count = line_count,
        .reference_line_count = value_count - subset_count,
        .share = count / total,
        .reference_share = reference_count / reference_total,
        .is_on_all_lines = values.is_on_all_lines && reference.is_on_all_lines,
        .evidence = compute_share_evidence(count, total, reference_count, reference_total),
        .time_range = {shape.time_range.min_ns + (step * shape.step.count()), shape.time_range.max_ns},
        .reference_time_range = shape.reference_time_range};
    if (is_notable_difference(difference, shape.is_subset) && (!best || difference.evidence > best->evidence))
      best = difference;
  }
  return best;
}

// The lexer accepts only some non-ASCII characters in a name without quotes.
std::string format_label_name(const std::string& name) {
  return std::ranges::all_of(name, absl::ascii_isascii) ? name : quote_logql_string(name);
}

void compare_values(const std::string& name, std::string_view parsers, ValueCounts values, const ValueCounts& reference,
                    const ComparisonShape& shape, FieldDifferences& result) {
  if (values.totals[0] == 0 || reference.totals[0] == 0) return;
  const bool ignores_renamed_values = !shape.is_subset && has_renamed_values(values, reference);
  for (const auto& [value, counts] : reference.counts) values.counts.try_emplace(value, shape.step_count);
  std::vector<FieldDifference> differences;
  for (const auto& [value, counts] : values.counts) {
    std::optional<FieldDifference> difference = compare_value(value, values, reference, shape);
    if (!difference) continue;
    if (ignores_renamed_values && (difference->reference_share == 0 || difference->share < difference->reference_share))
      continue;
    if (value.size() > kMaxFieldValueBytes) {
      result.omitted_names.push_back(name);
      continue;
    }
    difference->name = name;
    difference->value = value;
    difference->filter = fmt::format("{}| {}={}", parsers, format_label_name(name), quote_logql_string(value));
    differences.push_back(*std::move(difference));
  }
  // A value that has vanished is usually one that a new value has replaced.
  const auto has_risen = [](const FieldDifference& difference) {
    return difference.share > difference.reference_share;
  };
  if (std::ranges::any_of(differences, has_risen)) std::erase_if(differences, std::not_fn(has_risen));
  keep_surest_differences(differences, kMaxDifferencesPerField);
  std::ranges::move(differences, std::back_inserter(result.differences));
}

// `merged` has two scans for each group of `selection`.
FieldDifferences compare_groups(const FieldSelection& selection, const MergedCounts& merged,
                                const ComparisonShape& shape) {
  FieldDifferences result{.omitted_names = selection.omitted_names};
  for (size_t index = 0; index < selection.groups.size(); ++index) {
    const FieldGroup& group = selection.groups[index];
    for (const std::string& name : group.names) {
      std::optional<ValueCounts> values = read_value_counts(merged.scans[2 * index], name, shape.step_count);
      const std::optional<ValueCounts> reference = read_value_counts(merged.scans[(2 * index) + 1], name, 1);
      if (values && reference) {
        compare_values(name, group.parsers, *std::move(values), *reference, shape, result);
      } else {
        result.omitted_names.push_back(name);
      }
    }
  }
  keep_surest_differences(result.differences, kMaxDifferenceCount);
  return result;
}

Task<Result<LogResult>> read_sample(ScanSequence& scans, const LineSelection& selection) {
  return scans.read_lines({.query = selection.query + "| json | logfmt",
                           .time_range = selection.time_range,
                           .limit = kFieldSampleSize,
                           .format = LineFormat::kLokiCategorized,
                           .max_text_bytes = kMaxSampledLineBytes});
}

}  // namespace

Task<FieldDifferences> find_field_differences(ScanSequence& scans, FieldComparison comparison) {
  const TimeRange range = comparison.lines.time_range;
  std::array<LogResult, 2> samples;
  samples[0] = *co_await read_sample(scans, comparison.lines);
  samples[1] = *co_await read_sample(scans, comparison.reference);
  size_t work_bytes = 0;
  for (const LogResult& sample : samples) {
    for (const ResultLine& line : sample.lines) work_bytes += 8 * line.text.size();
  }
  FieldSelection fields = *co_await run_sized_work(
      scans.get_runtime(), work_bytes, [samples = std::move(samples), range, dialect = scans.get_dialect()] {
        return select_fields(samples[0], samples[1], range, dialect);
      });
  if (fields.groups.empty()) co_return {.omitted_names = std::move(fields.omitted_names)};
  const Duration step = comparison.is_subset ? Duration::max() : StepGrid::select_step(range, kStepCount);
  const ComparisonShape shape{comparison.is_subset, range, comparison.reference.time_range, step,
                              static_cast<uint32_t>(((range.max_ns - range.min_ns) / step.count()) + 1)};
  std::vector<CountScan> field_scans;
  for (const FieldGroup& group : fields.groups) {
    for (const auto& [selection, length] :
         {std::pair(comparison.lines, step), {comparison.reference, Duration::max()}}) {
      field_scans.push_back({.query = selection.query + group.parsers,
                             .time_range = selection.time_range,
                             .step = length,
                             .range = length,
                             .labels = {.names = group.names},
                             .sufficient_series_count = kMaxValueCount});
    }
  }
  co_return *co_await scans.count_series(
      std::move(field_scans),
      [fields = std::move(fields), shape](MergedCounts& merged) { return compare_groups(fields, merged, shape); });
}

}  // namespace wintrail
