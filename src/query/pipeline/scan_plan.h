// A log query, split by how much of a row each filter needs. The stages define the result, a line at a time. A filter
// also gets a form that works on indexes or columns if no stage before it can change its input. That form decides
// ordinary rows, and leaves the others, such as a row on which it would set an error, to the stages.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "part/column.h"
#include "query/pipeline/capture_extractor.h"
#include "query/pipeline/stages.h"
#include "query/pipeline/template_automaton.h"
#include "query/template/line_template.h"

namespace wintrail {

// The __error__ of a line that LogScan::keeps_oversized_lines has kept.
inline constexpr std::string_view kLimitError = "LimitExceededErr";

// A json, logfmt, pattern or regexp stage that parses the stored message.
struct ColumnParser {
  ColumnSource source = ColumnSource::kJsonMessage;
  // The path or key of each label that it extracts. Empty if it extracts all.
  std::map<std::string, std::string> paths;
  bool cleans_values = false;     // See clean_parsed_value.
  bool reads_events = false;      // See LogLine::is_event.
  bool restores_members = false;  // See EventMembers.
  // Set for pattern and regexp, to which the other members do not apply.
  std::unique_ptr<CaptureExtractor> captures;

  bool may_set_label(const std::string& name) const;
};

using ColumnParsers = std::vector<std::shared_ptr<const ColumnParser>>;

struct ColumnFormat;
class SignatureClassifier;

// A label as one point of the pipeline sees it.
struct LabelReference {
  std::string name;
  logql::Dialect dialect = logql::Dialect::kNative;
  ColumnParsers parsers;  // Those before that point that may set the label, in order.
  LabelSource source = get_label_source(name);
  NameCode name_code = compute_name_code(name);
  bool is_routing_label = false;       // No stored label with another value replaces the row's service.
  bool hides_parsed_service = false;   // Nor does a parsed label, unless the service is kPlaceholderService.
  bool ignores_stream_fields = false;  // A field of a row with stream labels and a service gets kConflictSuffix.
  // Of the stored name that a native line may show as `name`, which ends with kRawSuffix.
  std::optional<NameCode> raw_source_code;
  std::shared_ptr<const ColumnFormat> format;  // If set, it alone gives the value.

  // True if its column comes from captures or a format, and so is computed only for the selected rows.
  bool is_computed() const;
  // Returns the first of `parsers` that restores all members of events, or null.
  const ColumnParser* find_member_parser() const;
};

// A template of line_format or label_format whose labels columns can give.
struct ColumnFormat {
  LineTemplate line_template;
  logql::Dialect dialect = logql::Dialect::kNative;
  std::vector<LabelReference> inputs;  // Distinct.
  // If set, it gives the text instead, from the stored message.
  std::shared_ptr<SignatureClassifier> signatures;
};

// A label filter, a line filter after line_format, or an unwrap stage, which discards the rows without its label.
struct ColumnFilter {
  logql::LabelFilter::Kind kind = logql::LabelFilter::Kind::kText;
  LabelReference label;
  std::optional<LabelPredicate> predicate;  // Absent for unwrap.
  // Set if the predicate only tells this value from all others.
  std::optional<std::string> compared_value;
  double number = 0;  // What a kNumber predicate compares with.
  // Its result depends on errors, so it cannot decide a row that an earlier filter has left undecided.
  bool reads_error = false;
  ColumnParsers excusing_parsers;      // Loki's ip() passes every line on which one of these has set an error.
  std::vector<ColumnFilter> operands;  // For kAnd and kOr.
  std::optional<MessagePredicate> line_predicate;  // Instead of `predicate`. The label has only a format.
  // It runs on the rows that all line filters and the other column filters have left.
  bool is_late = false;
};

struct PlannedStage {
  enum class Role : uint8_t {
    kLinesOnly,
    kReplaced,            // Its column form does all that it does.
    kReplacedWithEffect,  // Likewise, but it changes the lines that are rendered.
    kColumnParser,        // Columns give each label that is asked for by name.
    kColumnFormat,        // Columns give the text of each of its templates.
  };

  bool may_change_label(std::string_view name) const;

  LineStage run;
  Role role = Role::kLinesOnly;
  bool may_discard = false;
  bool may_change_message = false;
  bool may_set_error = false;
  // It may change the listed labels, or else all the others.
  bool changes_listed_labels = true;
  std::vector<std::string> listed_labels;
  // For kColumnFormat, that of each listed label.
  std::vector<std::shared_ptr<const ColumnFormat>> formats;
};

struct ScanPlan {
  logql::Dialect dialect = logql::Dialect::kNative;
  // If set, only rows with these services, or with these aliases, can match. Sorted.
  std::optional<std::vector<std::string>> services;
  // `services` is set, and comes from the routing label.
  bool selects_routing_label = false;
  logql::LabelRules label_rules = logql::LabelRules::kCurrent;
  IdTokenSets id_token_sets;
  // For parts of format version 1, whose index lacks the keys that the line of a row without a message has.
  IdTokenSets value_id_token_sets;
  // A matching message has one of these, unless there is none. They are of use only without id token sets.
  std::vector<IdSubstring> id_substrings;
  bool reads_clock = false;
  bool reads_signatures = false;
  bool keeps_oversized_lines = false;  // See LogQuery.
  uint64_t regex_bytes = 0;            // RegexCompiler::get_charged_bytes, and the caches of signatures.

  // In order of cost. The index of a part usually decides the first two.
  std::vector<ColumnFilter> service_filters;
  std::vector<ColumnFilter> level_filters;
  std::vector<ColumnFilter> column_filters;  // In the order of the query.
  std::vector<MessagePredicate> message_filters;
  // For each of those, compiled on first use, or null. See find_automaton.
  mutable std::vector<std::optional<std::unique_ptr<TemplateAutomaton>>> automata;
  std::vector<PlannedStage> stages;
  // The stages after these discard no row that the filters above have accepted.
  size_t filtering_stage_count = 0;
  // Set if the unwrap stage is among the column filters.
  std::optional<ColumnFilter> sample;
  ColumnParsers parsers;
  // Those whose errors no later stage is sure to drop.
  ColumnParsers failing_parsers;
  std::vector<std::shared_ptr<const ColumnFormat>> failing_formats;

  bool has_late_filters() const { return std::ranges::any_of(column_filters, &ColumnFilter::is_late); }
  // Returns the automaton that decides one of message_filters, without its negation, or null.
  TemplateAutomaton* find_automaton(const MessagePredicate& filter) const;
  // Returns std::nullopt if only running the stages gives the value that the label has after them.
  std::optional<LabelReference> find_label_reference(const std::string& name, logql::Dialect name_dialect) const;
  bool run_leading_stages(LogLine& line, size_t stage_count, bool runs_replaced_stages) const;
  // Runs the first `stage_count` stages on a row that the filters have accepted. Returns false if one discards it.
  bool run_stages(LogLine& line, size_t stage_count) const;
  // For a row that the filters have left undecided.
  bool run_all_stages(LogLine& line) const;
};

// Throws Failure with kBadRequest, kUnsupported or kLimitExceeded.
ScanPlan make_scan_plan(const logql::LogQuery& query);

}  // namespace wintrail
