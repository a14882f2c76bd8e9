#include "query/patterns/field_differences.h"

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
constexpr size_t kMaxValueBytes = 200;
constexpr size_t kMaxDifferencesPerField = 2;
constexpr size_t kMaxDifferenceCount = 5;

struct CandidateField {
  std::string name;
  std::string parsers;  // The stages that give the field, or none for a stored one.
};

struct SampledField {
  std::set<std::string> values;
  size_t line_count = 0;
  bool is_in_json = false;
  bool is_in_logfmt = false;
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

struct ValueCounts {
  std::map<std::string_view, uint64_t> counts;
  uint64_t total = 0;
};

// Returns std::nullopt if the field has too many values, whether or not a shard has stopped for that.
std::optional<ValueCounts> read_value_counts(const CountMerger& merger) {
  if (merger.is_truncated()) return std::nullopt;
  ValueCounts values;
  uint64_t series_count = 0;
  merger.visit_series([&](std::string_view key, std::span<const BucketEntry> entries) {
    if (++series_count >= kMaxValueCount) return;
    visit_key_labels(key, [&](std::string_view, std::string_view value) {
      for (const BucketEntry& entry : entries) {
        values.counts[value] += entry.count;
        values.total += entry.count;
      }
    });
  });
  return series_count < kMaxValueCount ? std::optional(std::move(values)) : std::nullopt;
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

std::vector<FieldDifference> compare_values(const CandidateField& field, ValueCounts values, ValueCounts reference,
                                            bool is_subset) {
  if (is_subset) {
    for (const auto& [value, count] : values.counts) reference.counts[value] -= count;
    reference.total -= values.total;
  }
  if (values.total == 0 || reference.total == 0) return {};
  for (const auto& [value, count] : reference.counts) values.counts.try_emplace(value, 0);
  std::vector<FieldDifference> differences;
  const auto total = static_cast<double>(values.total);
  const auto reference_total = static_cast<double>(reference.total);
  for (const auto& [value, line_count] : values.counts) {
    const auto count = static_cast<double>(line_count);
    const auto reference_count = static_cast<double>(reference.counts[value]);
    FieldDifference difference{.line_count = line_count,
                               .share = count / total,
                               .reference_share = reference_count / reference_total,
                               .evidence = compute_share_evidence(count, total, reference_count, reference_total)};
    if (value.size() > kMaxValueBytes || !is_notable_difference(difference, is_subset)) continue;
    difference.name = field.name;
    difference.value = value;
    difference.filter = fmt::format("{}| {}={}", field.parsers, field.name, quote_logql_string(value));
    differences.push_back(std::move(difference));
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
  std::vector<CountScan> field_scans;
  for (const CandidateField& field : fields) {
    for (const LineSelection* selection : {&comparison.lines, &comparison.reference}) {
      field_scans.push_back({.query = selection->query + field.parsers,
                             .time_range = selection->time_range,
                             .step = Duration::max(),
                             .range = Duration::max(),
                             .labels = {.names = {field.name}},
                             .sufficient_series_count = kMaxValueCount});
    }
  }
  co_return *co_await scans.count_series(
      std::move(field_scans), [fields = std::move(fields), is_subset = comparison.is_subset](MergedCounts& merged) {
        std::vector<FieldDifference> differences;
        for (size_t index = 0; index < fields.size(); ++index) {
          std::optional<ValueCounts> values = read_value_counts(merged.scans[2 * index]);
          std::optional<ValueCounts> reference = read_value_counts(merged.scans[(2 * index) + 1]);
          if (!values || !reference) continue;
          std::ranges::move(compare_values(fields[index], *std::move(values), *std::move(reference), is_subset),
                            std::back_inserter(differences));
        }
        keep_surest_differences(differences, kMaxDifferenceCount);
        return differences;
      });
}

}  // namespace wintrail
