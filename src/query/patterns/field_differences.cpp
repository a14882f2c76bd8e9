#include "query/patterns/field_differences.h"

#include <re2/re2.h>

#include <boost/json/parse.hpp>
#include <map>
#include <set>

#include "query/patterns/change_statistics.h"
#include "query/patterns/signature_words.h"
#include "query/pipeline/label_names.h"
#include "query/series_key.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr uint32_t kSampleSize = 300;
constexpr size_t kMaxSampledLineBytes = size_t{64} << 10;
// Each takes two scans.
constexpr size_t kMaxFieldCount = 16;
// A field with more values is an id or a measurement.
constexpr uint64_t kMaxValueCount = 2000;
// A difference from an earlier period may start at any of about this many steps.
constexpr uint32_t kStepCount = 15;
constexpr size_t kMaxValueBytes = 200;
constexpr size_t kMaxDifferencesPerField = 2;
constexpr size_t kMaxDifferenceCount = 5;

// The status of a line in the Common Log Format, which signatures mask like any number.
constexpr const char* kStatusName = "access_status";
constexpr const char* kStatusExpression = R"( HTTP/[\d.]+" (?P<access_status>\d+) )";

struct CandidateField {
  std::string name;
  std::string parsers;  // The stages that give the field, or none for a stored one.
};

struct SampledField {
  std::set<std::string> values;
  size_t line_count = 0;
  bool is_in_json = false;
  bool is_in_logfmt = false;
  bool is_access_status = false;
};

// False for what the pattern or the level already says, and for other names of the service.
bool may_explain_lines(std::string_view name, std::string_view stem) {
  if (name.starts_with("__") || (get_label_source(stem) != LabelSource::kField && name != kServiceAliasLabel))
    return false;
  return signatures::get_key_role(signatures::read_word(stem)) != signatures::KeyRole::kStatement;
}

void add_sampled_line(const ResultLine& line, std::map<std::string, SampledField>& fields) {
  // A result line may hold unescaped control characters. No value is shown from here, so any other byte will do.
  const auto parse_json = [](const SharedBytes& bytes) {
    std::string text(bytes.get_view());
    std::ranges::replace_if(text, [](uint8_t byte) { return byte < ' '; }, ' ');
    return json::parse(text);
  };
  const json::value entry = parse_json(line.text);
  const bool is_json = entry.at(1).as_string().starts_with('{');
  const auto add_labels = [&](const json::value& labels, bool is_parsed) {
    for (const auto& [key, value] : labels.as_object()) {
      const std::string name(key);
      std::string_view stem = name;
      if (stem.ends_with(kConflictSuffix)) stem.remove_suffix(kConflictSuffix.size());
      if (value.as_string().empty() || !may_explain_lines(name, stem)) continue;
      SampledField& field = fields[name];
      field.values.emplace(value.as_string().subview(0, kMaxValueBytes));
      ++field.line_count;
      if (is_parsed) (is_json ? field.is_in_json : field.is_in_logfmt) = true;
    }
  };
  static const re2::LazyRE2 kStatus = {kStatusExpression};
  if (RE2::PartialMatch(entry.at(1).as_string().c_str(), *kStatus)) {
    fields[kStatusName].is_access_status = true;
    ++fields[kStatusName].line_count;
  }
  add_labels(parse_json(line.stream), /*is_parsed=*/false);
  for (const auto& [category, labels] : entry.at(2).as_object()) add_labels(labels, category == "parsed");
}

// Prefers stored fields, and then those of many lines.
std::vector<CandidateField> select_fields(const LogResult& sample, logql::Dialect dialect) {
  constexpr size_t kMinIdLineCount = 10;
  constexpr size_t kMaxSampledFieldCount = 1000;
  std::map<std::string, SampledField> fields;
  for (const ResultLine& line : sample.lines) {
    if (line.text.empty() || line.text.size() > kMaxSampledLineBytes || fields.size() > kMaxSampledFieldCount) continue;
    add_sampled_line(line, fields);
  }
  std::multimap<std::pair<bool, size_t>, CandidateField> ranking;
  for (const auto& [name, field] : fields) {
    const bool is_id = field.line_count >= kMinIdLineCount && 2 * field.values.size() > field.line_count;
    if (is_id) continue;
    std::string parsers = std::string(field.is_in_json ? "| json " : "") + (field.is_in_logfmt ? "| logfmt " : "");
    if (field.is_access_status) parsers = fmt::format("| regexp `{}` ", kStatusExpression);
    const std::pair rank(!parsers.empty(), ~field.line_count);
    ranking.emplace(rank, CandidateField{name == kServiceAliasLabel ? std::string(get_routing_label(dialect)) : name,
                                         std::move(parsers)});
  }
  std::vector<CandidateField> selected;
  for (auto& [rank, field] : ranking) {
    if (selected.size() < kMaxFieldCount) selected.push_back(std::move(field));
  }
  return selected;
}

// The lines with a value, from each step on.
using SuffixCounts = std::vector<uint64_t>;

struct ValueCounts {
  std::map<std::string_view, SuffixCounts> counts;
  SuffixCounts totals;

  uint64_t get_count(std::string_view value, uint32_t step = 0) const {
    const auto entry = counts.find(value);
    return entry == counts.end() ? 0 : entry->second[step];
  }
};

// Returns std::nullopt if the field has too many values, whether or not a shard has stopped for that.
std::optional<ValueCounts> read_value_counts(const CountMerger& merger, uint32_t step_count) {
  if (merger.is_truncated()) return std::nullopt;
  ValueCounts values{.totals = SuffixCounts(step_count)};
  uint64_t series_count = 0;
  merger.visit_series([&](std::string_view key, std::span<const BucketEntry> entries) {
    if (++series_count >= kMaxValueCount) return;
    visit_key_labels(key, [&](std::string_view, std::string_view value) {
      SuffixCounts& counts = values.counts.try_emplace(value, step_count).first->second;
      for (const BucketEntry& entry : entries) {
        for (uint32_t step = 0; step < step_count && step <= entry.bucket; ++step) {
          counts[step] += entry.count;
          values.totals[step] += entry.count;
        }
      }
    });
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
  const auto vanished_count = std::ranges::count_if(reference.counts, [&](const auto& entry) {
    return values.get_count(entry.first, last_step) == 0 &&
           scale * static_cast<double>(entry.second[0]) >= kMinExpectedCount;
  });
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
  int64_t start_ns = 0;
  Duration step{};
  uint32_t step_count = 1;
};

// Returns the surest notable difference from any step on, without its texts.
std::optional<FieldDifference> compare_value(std::string_view value, const ValueCounts& values,
                                             const ValueCounts& reference, const ComparisonShape& shape) {
  const auto reference_count =
      static_cast<double>(reference.get_count(value) - (shape.is_subset ? values.get_count(value) : 0));
  const auto reference_total = static_cast<double>(reference.totals[0] - (shape.is_subset ? values.totals[0] : 0));
  std::optional<FieldDifference> best;
  // A sender's last batch can dominate the last step.
  for (uint32_t step = 0; reference_total > 0 && (step == 0 || step + 1 < shape.step_count) && values.totals[step] > 0;
       ++step) {
    const uint64_t line_count = values.get_count(value, step);
    const auto count = static_cast<double>(line_count);
    const auto total = static_cast<double>(values.totals[step]);
    const FieldDifference difference{.line_count = line_count,
                                     .share = count / total,
                                     .reference_share = reference_count / reference_total,
                                     .evidence = compute_share_evidence(count, total, reference_count, reference_total),
                                     .start_ns = shape.start_ns + (step * shape.step.count())};
    if (is_notable_difference(difference, shape.is_subset) && (!best || difference.evidence > best->evidence))
      best = difference;
  }
  return best;
}

std::vector<FieldDifference> compare_values(const CandidateField& field, ValueCounts values,
                                            const ValueCounts& reference, const ComparisonShape& shape) {
  if (values.totals[0] == 0 || reference.totals[0] == 0) return {};
  const bool ignores_renamed_values = !shape.is_subset && has_renamed_values(values, reference);
  for (const auto& [value, counts] : reference.counts) values.counts.try_emplace(value, shape.step_count);
  std::vector<FieldDifference> differences;
  for (const auto& [value, counts] : values.counts) {
    std::optional<FieldDifference> difference = compare_value(value, values, reference, shape);
    if (!difference || value.size() > kMaxValueBytes) continue;
    if (ignores_renamed_values && (difference->reference_share == 0 || difference->share < difference->reference_share))
      continue;
    difference->name = field.name;
    difference->value = value;
    difference->filter = fmt::format("{}| {}={}", field.parsers, field.name, quote_logql_string(value));
    differences.push_back(*std::move(difference));
  }
  // A value that has vanished is usually one that a new value has replaced.
  const auto has_risen = [](const FieldDifference& difference) {
    return difference.share > difference.reference_share;
  };
  if (std::ranges::any_of(differences, has_risen)) std::erase_if(differences, std::not_fn(has_risen));
  keep_surest_differences(differences, kMaxDifferencesPerField);
  return differences;
}

}  // namespace

Task<std::vector<FieldDifference>> find_field_differences(ScanSequence& scans, FieldComparison comparison) {
  LogResult sample = *co_await scans.read_lines({.query = comparison.lines.query + "| json | logfmt",
                                                 .time_range = comparison.lines.time_range,
                                                 .limit = kSampleSize,
                                                 .format = LineFormat::kLokiCategorized,
                                                 .max_text_bytes = kMaxSampledLineBytes});
  size_t work_bytes = 0;
  for (const ResultLine& line : sample.lines) work_bytes += 8 * line.text.size();
  std::vector<CandidateField> fields = *co_await run_sized_work(
      scans.get_runtime(), work_bytes,
      [sample = std::move(sample), dialect = scans.get_dialect()] { return select_fields(sample, dialect); });
  if (fields.empty()) co_return {};
  const TimeRange range = comparison.lines.time_range;
  const Duration step = comparison.is_subset ? Duration::max() : StepGrid::select_step(range, kStepCount);
  const ComparisonShape shape{comparison.is_subset, range.min_ns, step,
                              static_cast<uint32_t>(((range.max_ns - range.min_ns) / step.count()) + 1)};
  std::vector<CountScan> field_scans;
  for (const CandidateField& field : fields) {
    for (const auto& [selection, length] :
         {std::pair(comparison.lines, step), {comparison.reference, Duration::max()}}) {
      field_scans.push_back({.query = selection.query + field.parsers,
                             .time_range = selection.time_range,
                             .step = length,
                             .range = length,
                             .labels = {.names = {field.name}},
                             .sufficient_series_count = kMaxValueCount});
    }
  }
  co_return *co_await scans.count_series(
      std::move(field_scans), [fields = std::move(fields), shape](MergedCounts& merged) {
        std::vector<FieldDifference> differences;
        for (size_t index = 0; index < fields.size(); ++index) {
          std::optional<ValueCounts> values = read_value_counts(merged.scans[2 * index], shape.step_count);
          const std::optional<ValueCounts> reference = read_value_counts(merged.scans[(2 * index) + 1], 1);
          if (!values || !reference) continue;
          std::ranges::move(compare_values(fields[index], *std::move(values), *reference, shape),
                            std::back_inserter(differences));
        }
        keep_surest_differences(differences, kMaxDifferenceCount);
        return differences;
      });
}

}  // namespace wintrail
