#include "query/shard/series_grouper.h"

#include <absl/container/flat_hash_set.h>

#include <numeric>

#include "part/event_marker.h"
#include "part/service_key.h"
#include "query/series_key.h"
#include "query/shard/format_columns.h"
#include "query/shard/message_columns.h"
#include "query/shard/row_groups.h"

namespace wintrail {
namespace {

using Mode = LabelSelection::Mode;

// Each key costs a pass over the granule, so with more than this it is cheaper to read rows.
constexpr size_t kMaxKeyColumnCount = 128;

bool has_undecided_value(const LabelColumn& column) {
  return std::ranges::find(column.values, kUndecidedValue) != column.values.end();
}

}  // namespace

SeriesGrouper::SeriesGrouper(const CountScan& scan, GranuleScanner& scanner)
    : scan_(scan), scanner_(scanner), granule_(scanner.get_granule()) {
  const ScanPlan& plan = scanner.get_plan();
  needs_lines_ = std::ranges::any_of(plan.stages, [this](const PlannedStage& stage) { return is_stage_needed(stage); });
  if (scan.labels.mode != Mode::kNamed && scan.labels.mode != Mode::kStream) return;
  std::vector<std::string> names = scan.labels.names;
  if (scan.labels.mode == Mode::kStream) {
    names.emplace_back(scan.labels.uses_service_alias ? kServiceAliasLabel : kServiceLabel);
    names.emplace_back(kLevelLabel);
    std::ranges::sort(names);
    names.erase(std::ranges::unique(names).begin(), names.end());
    std::erase_if(
        names, [&](const std::string& name) { return plan.sample && is_label_named(name, plan.sample->label.name); });
  }
  labels_.emplace();
  for (const std::string& name : names) {
    std::optional<LabelReference> label = plan.find_label_reference(name, plan.dialect);
    if (!label) {
      labels_.reset();
      needs_lines_ |= scan.labels.mode == Mode::kNamed || get_label_source(name) > LabelSource::kField;
    } else if (labels_) {
      labels_->push_back(*std::move(label));
    }
  }
}

bool SeriesGrouper::is_stage_needed(const PlannedStage& stage) const {
  if (stage.role == PlannedStage::Role::kColumnParser) return scan_.labels.mode != Mode::kNamed;
  if (stage.role == PlannedStage::Role::kColumnFormat) {
    return (stage.may_change_message && scan_.counts_bytes) ||
           (scan_.labels.mode != Mode::kNamed && (stage.may_set_error || !stage.listed_labels.empty()));
  }
  if (stage.role != PlannedStage::Role::kLinesOnly) return false;
  if (stage.may_discard || (stage.may_change_message && scan_.counts_bytes)) return true;
  // Every stage that adds a label may also set an error. One that only removes labels treats a whole group alike.
  return scan_.labels.mode == Mode::kLabelNames ||
         (stage.may_set_error && (scan_.fails_on_error || scan_.labels.mode != Mode::kNamed));
}

bool SeriesGrouper::fails_on_parser_error() const {
  return scan_.fails_on_error && !scan_.counts_parser_errors && !scanner_.get_plan().failing_parsers.empty();
}

bool SeriesGrouper::fails_on_format_error() const {
  return scan_.fails_on_error && !scanner_.get_plan().failing_formats.empty();
}

bool SeriesGrouper::needs_selected_rows() const {
  return fails_on_format_error() || (labels_ && std::ranges::any_of(*labels_, &LabelReference::is_computed));
}

bool SeriesGrouper::uses_labels(const RowTraits& traits) const {
  return labels_ && (scan_.labels.mode == Mode::kNamed || !traits.has_stream_label);
}

bool SeriesGrouper::is_in_index(const ScannedPart& part, const GranuleMatch* match) const {
  return !needs_lines_ && !fails_on_parser_error() && !fails_on_format_error() && uses_labels(part.get_traits(match)) &&
         std::ranges::all_of(*labels_,
                             [&](const LabelReference& label) { return part.is_label_in_index(label, match); });
}

bool SeriesGrouper::reads_source(LabelSource source) const {
  return !labels_ || std::ranges::count(*labels_, source, &LabelReference::source) > 0;
}

const std::string& SeriesGrouper::make_index_key(std::string_view service_key, std::string_view level) {
  key_.clear();
  for (const LabelReference& label : *labels_) {
    append_key_label(key_, label.name,
                     label.source == LabelSource::kService ? get_key_service(service_key)
                                                           : get_level_label_value(label.name, level));
  }
  return key_;
}

EntryScope SeriesGrouper::read_columns() {
  const RowTraits& traits = granule_.get_index().traits;
  uses_labels_ = uses_labels(traits);
  depends_on_run_ = !uses_labels_;
  columns_.clear();
  if (uses_labels_) {
    for (const LabelReference& label : *labels_) {
      const bool is_run_service =
          label.source == LabelSource::kService && granule_.get_part().is_label_in_index(label, &granule_.get_match());
      depends_on_run_ |= is_run_service;
      columns_.push_back(is_run_service ? LabelColumn{} : LabelReader(granule_, label).read_column());
    }
  } else {
    read_key_columns();
  }
  error_columns_.clear();
  for (const auto& parser : scanner_.get_plan().failing_parsers) {
    if (!fails_on_parser_error()) break;
    if (const LabelColumn errors = read_parser_errors(granule_, *parser); errors.values.size() > 1)
      error_columns_.push_back(errors);
  }
  for (const auto& format : scanner_.get_plan().failing_formats) {
    if (!fails_on_format_error()) break;
    const LabelColumn texts = read_format_column(granule_, *format);
    if (!has_undecided_value(texts)) continue;
    const auto mark_error = [&](uint32_t code) { return texts.values[code] == kUndecidedValue ? code : kAbsentCode; };
    error_columns_.push_back({granule_.map_entries(texts.codes, mark_error), texts.values});
  }
  EntryScope scope;
  for (const LabelColumn& column : columns_) scope = intersect_scopes(scope, column.codes.scope);
  return scope;
}

void SeriesGrouper::read_key_columns() {
  const LabelSelection& selection = scan_.labels;
  const bool includes_fields = selection.mode == Mode::kAllExcept || selection.includes_metadata;
  GranuleReader& reader = granule_.get_reader();
  absl::flat_hash_set<NameCode> names;
  for (const std::string& name : selection.names) {
    if (scan_.dialect == logql::Dialect::kNative && may_be_renamed_label(name))
      return columns_.push_back(get_undecided_column());
    std::string_view stored_name = name;
    names.insert(compute_name_code(stored_name));
    while (stored_name.ends_with(kConflictSuffix)) {
      stored_name.remove_suffix(kConflictSuffix.size());
      names.insert(compute_name_code(stored_name));
    }
  }
  for (const FieldKey& key : reader.read_field_keys()) {
    if (includes_fields ? !is_event_marker(key.path) : is_stream_label(key.path))
      names.insert(compute_name_code(key.path));
    if (names.size() > kMaxKeyColumnCount) return columns_.push_back(get_undecided_column());
  }
  for (const std::string_view name : {kServiceLabel, kServiceAliasLabel, kLevelLabel})
    names.insert(compute_name_code(name));

  bool depends_on_order = false;
  for (const NameCode name : names) {
    const std::span<const ColumnKey> keys = reader.find_columns(ColumnSource::kFields, name);
    depends_on_order |= keys.size() > 1;
    for (const ColumnKey& key : keys) {
      if (columns_.size() == kMaxKeyColumnCount) return columns_.assign(1, get_undecided_column());
      // It may have the name that a conflict gives to another key.
      depends_on_order |= key.path.ends_with(kConflictSuffix.substr(1)) || key.path.ends_with(kRawSuffix.substr(1));
      columns_.push_back(read_stored_column(granule_, key));
    }
  }
  columns_.push_back(LabelReader(granule_, {std::string(kLevelLabel)}).read_column());
  if (!depends_on_order) return;
  const size_t record_count = reader.read_entry_row_counts(EntryKind::kRecord).size();
  const std::span records = granule_.allocate_array<uint32_t>(record_count);
  std::iota(records.begin(), records.end(), 0);
  const std::span values = granule_.allocate_array<std::string_view>(record_count);
  std::ranges::fill(values, std::string_view());
  columns_.push_back({{EntryKind::kRecord, records}, values});
}

bool SeriesGrouper::has_undecided_rows() const {
  return !error_columns_.empty() || std::ranges::any_of(columns_, has_undecided_value);
}

void SeriesGrouper::mark_undecided_rows(const RowList& rows) {
  for (const LabelColumn& column : error_columns_) {
    const std::span codes = granule_.expand_entries(column.codes, EntryKind::kRow);
    for (const uint32_t row : rows) {
      if (codes[row] != kAbsentCode) scanner_.require_check({&row, 1}, RowCheck::kAllStages);
    }
  }
  for (const LabelColumn& column : columns_) {
    if (!has_undecided_value(column)) continue;
    const std::span codes = granule_.expand_entries(column.codes, EntryKind::kRow);
    for (const uint32_t row : rows) {
      if (column.values[codes[row]] == kUndecidedValue) scanner_.require_check({&row, 1}, RowCheck::kAllStages);
    }
  }
}

EntryValues<uint32_t> SeriesGrouper::assign_groups(const RowList& rows) {
  const RowGroups groups = group_rows(granule_, columns_, rows);
  group_count_ = groups.count;
  return groups.groups;
}

void SeriesGrouper::append_group_key(columnar::ByteBuffer& key, const ServiceRun& run, EntryScope scope,
                                     uint32_t entry) {
  if (!uses_labels_) {
    key.append(key_builder_.make_key(scanner_.read_accepted_line(entry)));
    return;
  }
  for (size_t index = 0; index < columns_.size(); ++index) {
    const auto& [codes, values] = columns_[index];
    const uint32_t own_entry = !codes.scope           ? 0
                               : codes.scope == scope ? entry
                                                      : granule_.get_reader().read_row_entries(*codes.scope)[entry];
    append_key_label(key, (*labels_)[index].name,
                     values.empty() ? get_key_service(run.service) : values[codes.values[own_entry]]);
  }
}

}  // namespace wintrail
