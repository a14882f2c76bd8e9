#include "query/patterns/field_selection.h"

#include <re2/re2.h>

#include <boost/json/parse.hpp>
#include <cmath>
#include <map>

#include "query/logql/literals.h"
#include "query/patterns/signature_words.h"
#include "query/pipeline/label_names.h"

namespace wintrail {
namespace {

namespace json = boost::json;

// Each group takes two scans. A field whose sampled values vary is a group by itself.
constexpr size_t kMaxVaryingFieldCount = 16;
constexpr size_t kMaxConstantGroupCount = 4;
constexpr size_t kMaxGroupFieldCount = 32;
constexpr size_t kMaxSampledFieldCount = 1000;
// Fewer sampled lines do not show whether a field is an id or a constant.
constexpr size_t kMinRepresentativeLineCount = 10;

// The status of a line in the Common Log Format, which signatures mask like any number.
constexpr const char* kStatusName = "access_status";
constexpr const char* kStatusExpression = R"( HTTP/[\d.]+" (?P<access_status>\d+) )";

struct SampledField {
  void add_value(std::string_view value) {
    ++value_counts[std::string(value.substr(0, kMaxFieldValueBytes))];
    ++line_count;
  }

  double get_share(const std::string& value) const {
    const auto entry = value_counts.find(value);
    return entry == value_counts.end() ? 0 : static_cast<double>(entry->second) / static_cast<double>(line_count);
  }

  std::map<std::string, size_t> value_counts;
  size_t line_count = 0;
  bool is_in_json = false;
  bool is_in_logfmt = false;
  bool is_access_status = false;
};

using SampledFields = std::map<std::string, SampledField>;

// False for what the pattern or the level already says, and for other names of the service.
bool may_explain_lines(std::string_view name, std::string_view stem) {
  if (name.starts_with("__") || (get_label_source(stem) != LabelSource::kField && name != kServiceAliasLabel))
    return false;
  return signatures::get_key_role(signatures::read_word(stem)) != signatures::KeyRole::kStatement;
}

void add_sampled_line(const ResultLine& line, SampledFields& fields) {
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
      field.add_value(value.as_string().subview());
      if (is_parsed) (is_json ? field.is_in_json : field.is_in_logfmt) = true;
    }
  };
  static const re2::LazyRE2 kStatus = {kStatusExpression};
  if (std::string status; RE2::PartialMatch(entry.at(1).as_string().c_str(), *kStatus, &status)) {
    fields[kStatusName].is_access_status = true;
    fields[kStatusName].add_value(status);
  }
  add_labels(parse_json(line.stream), /*is_parsed=*/false);
  for (const auto& [category, labels] : entry.at(2).as_object()) add_labels(labels, category == "parsed");
}

SampledFields read_sampled_fields(const LogResult& sample) {
  SampledFields fields;
  for (const ResultLine& line : sample.lines) {
    if (line.text.empty() || line.text.size() > kMaxSampledLineBytes || fields.size() > kMaxSampledFieldCount) continue;
    add_sampled_line(line, fields);
  }
  return fields;
}

// True for text with a time of day, and for a Unix time in s or ms within an hour of `range`.
bool is_time_value(const std::string& value, TimeRange range) {
  constexpr double kToleranceSeconds = 3600;
  static const re2::LazyRE2 kTimeOfDay = {R"((^|[ T]|\d{4}:)[0-2]\d:[0-5]\d(:[0-5]\d)?($|[ .,Z+-]))"};
  if (RE2::PartialMatch(value, *kTimeOfDay)) return true;
  const std::optional<double> number = logql::parse_number(value);
  const auto is_in_range = [range](double seconds) {
    return seconds >= (static_cast<double>(range.min_ns) / 1e9) - kToleranceSeconds &&
           seconds <= (static_cast<double>(range.max_ns) / 1e9) + kToleranceSeconds;
  };
  return number && (is_in_range(*number) || is_in_range(*number / 1e3));
}

// An id sets single lines apart, and a time only repeats when the lines were logged.
bool is_id_or_time(const SampledField& field, TimeRange range) {
  return (field.line_count >= kMinRepresentativeLineCount && 2 * field.value_counts.size() > field.line_count) ||
         std::ranges::all_of(field.value_counts, [&](const auto& entry) { return is_time_value(entry.first, range); });
}

// Returns the largest rise of a value's share from `reference` to `field`.
double compute_max_share_rise(const SampledField& field, const SampledField& reference) {
  double rise = 0;
  for (const auto& [value, count] : field.value_counts)
    rise = std::max(rise, field.get_share(value) - reference.get_share(value));
  return rise;
}

std::string format_parsers(const SampledField& field) {
  if (field.is_access_status) return fmt::format("| regexp `{}` ", kStatusExpression);
  return std::string(field.is_in_json ? "| json " : "") + (field.is_in_logfmt ? "| logfmt " : "");
}

// A field that is constant in the samples may still have a rare value, or one in older lines. Such fields give few
// series, so they share their scans.
void add_constant_field(FieldGroup field, FieldSelection& selection) {
  std::vector<FieldGroup>& groups = selection.groups;
  const auto group = std::ranges::find_if(groups, [&](const FieldGroup& candidate) {
    return candidate.parsers == field.parsers && candidate.names.size() < kMaxGroupFieldCount;
  });
  if (group != groups.end()) {
    group->names.insert(std::ranges::upper_bound(group->names, field.names[0]), field.names[0]);
  } else if (groups.size() < kMaxConstantGroupCount) {
    groups.push_back(std::move(field));
  } else {
    selection.omitted_names.push_back(field.names[0]);
  }
}

}  // namespace

FieldSelection select_fields(const LogResult& sample, const LogResult& reference_sample, TimeRange time_range,
                             logql::Dialect dialect) {
  SampledFields reference_fields = read_sampled_fields(reference_sample);
  FieldSelection selection;
  std::multimap<double, FieldGroup, std::greater<>> ranking;
  for (const auto& [name, field] : read_sampled_fields(sample)) {
    FieldGroup group{{name == kServiceAliasLabel ? std::string(get_routing_label(dialect)) : name},
                     format_parsers(field)};
    const SampledField& reference = reference_fields[name];
    const double rise = reference.line_count > 0 ? compute_max_share_rise(field, reference) : 0;
    if (is_id_or_time(field, time_range)) {
      selection.omitted_names.push_back(group.names[0]);
    } else if (field.value_counts.size() == 1 && rise == 0 && field.line_count >= kMinRepresentativeLineCount) {
      add_constant_field(std::move(group), selection);
    } else {
      // The shares of few lines differ by chance, so the rank grows with their number, as a z-score does.
      ranking.emplace(rise * std::sqrt(std::min(field.line_count, reference.line_count)), std::move(group));
    }
  }
  const size_t max_group_count = selection.groups.size() + kMaxVaryingFieldCount;
  for (auto& [score, group] : ranking) {
    if (selection.groups.size() < max_group_count) {
      selection.groups.push_back(std::move(group));
    } else {
      selection.omitted_names.push_back(group.names[0]);
    }
  }
  return selection;
}

}  // namespace wintrail
