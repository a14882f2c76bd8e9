#include "query/pipeline/scan_plan.h"

#include <re2/re2.h>

#include "part/service_key.h"
#include "query/patterns/signature_classifier.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using FilterKind = logql::LabelFilter::Kind;
using Role = PlannedStage::Role;

// Each set costs one index lookup in each part.
// Enough for three spellings of an id, each after every control sequence.
constexpr size_t kMaxIdTokenSetCount = 1500;
// The lookup of each may return every granule.
constexpr size_t kMaxIdSubstringCount = 32;
// Each input of each format is a column of the granule in memory.
constexpr size_t kMaxFormatInputCount = 16;
constexpr size_t kMaxColumnFormatCount = 8;

// Two spellings of a label, such as a folded name or an alias, always get the same code.
NameCode compute_label_code(std::string_view name) { return compute_name_code(resolve_label_alias(name)); }

// True if alias rows lead to every row that has `name` as its service label.
bool has_alias_rows(std::string_view name) { return !name.empty() && name.size() <= kMaxServiceBytes; }

bool reads_computed_label(const ColumnFilter& filter) {
  return filter.label.is_computed() || std::ranges::any_of(filter.operands, reads_computed_label);
}

// True if a stage sets the label `name` as it is, and no other.
bool is_plain_label_name(const std::string& name) {
  static const re2::LazyRE2 kPlainName = {R"(_?(?:[A-Za-z]\w*)?)"};
  return RE2::FullMatch(name, *kPlainName);
}

void narrow_id_tokens(IdTokenSets& known_sets, const IdTokenSets& sets) {
  if (sets.empty() || sets.size() > kMaxIdTokenSetCount) return;
  if (known_sets.empty()) {
    known_sets = sets;
  } else if (sets.size() == 1) {
    for (std::vector<std::string>& tokens : known_sets) tokens.insert(tokens.end(), sets[0].begin(), sets[0].end());
  }
}

class PlanBuilder {
 public:
  ScanPlan build_plan(const logql::LogQuery& query) {
    plan_.dialect = query.dialect;
    plan_.label_rules = query.label_rules;
    plan_.keeps_oversized_lines = query.keeps_oversized_lines;
    hints_ = make_parser_hints(query);
    plan_.reads_clock = hints_.reads_clock;
    for (const logql::Stage& source : query.stages) {
      PlannedStage stage =
          std::visit([this](const auto& alternative) { return this->plan_stage(alternative); }, source);
      if (!stage.run) stage.run = compile_stage(source, compiler_, hints_);
      // A filter that exceeds a limit marks the line.
      if (plan_.keeps_oversized_lines && stage.may_discard && stage.role == Role::kReplaced)
        stage.role = Role::kReplacedWithEffect;
      is_message_changed_ |= stage.may_change_message;
      if (stage.may_change_message && stage.role != Role::kColumnFormat) message_format_.reset();
      if (stage.may_discard && stage.role == Role::kLinesOnly) plan_.filtering_stage_count = plan_.stages.size() + 1;
      plan_.stages.push_back(std::move(stage));
    }
    plan_.automata.resize(plan_.message_filters.size());
    // The query is charged for the memory of further expressions, which would not include their automata.
    if (compiler_.get_charged_bytes() > 0) std::ranges::generate(plan_.automata, [] { return nullptr; });
    plan_.regex_bytes += compiler_.get_charged_bytes();
    return std::move(plan_);
  }

 private:
  PlannedStage plan_stage(const logql::LabelFilter& filter) {
    const LabelPredicate predicate(filter, compiler_);
    PlannedStage stage{.run = [predicate](LogLine& line) { return predicate.matches_line(line); },
                       .may_discard = true,
                       .may_set_error = predicate.may_set_error()};
    if (!predicate.reads_error() && std::ranges::all_of(plan_.stages, &PlannedStage::may_discard)) {
      require_id_tokens(predicate.find_id_token_sets(), /*may_be_in_keys=*/false);
    }
    if (std::optional<ColumnFilter> column_filter = make_column_filter(filter, predicate)) {
      add_column_filter(*std::move(column_filter));
      stage.role = stage.may_set_error ? Role::kReplacedWithEffect : Role::kReplaced;
    }
    return stage;
  }

  PlannedStage plan_stage(const logql::LineFilter& filter) {
    const MessagePredicate predicate(filter, compiler_);
    const bool has_column = message_format_ && !predicate.searches_fields();
    if (has_column) {
      plan_.column_filters.push_back(
          {.label = {.format = message_format_}, .line_predicate = predicate, .is_late = true});
    }
    if (!is_message_changed_) add_message_filter(predicate);
    return {.run = [predicate](LogLine& line) { return predicate.matches_line(line); },
            .role = is_message_changed_ && !has_column ? Role::kLinesOnly : Role::kReplaced,
            .may_discard = true};
  }

  PlannedStage plan_stage(const logql::UnwrapStage& unwrap) {
    PlannedStage stage{.may_discard = true, .may_set_error = true};
    if (std::optional<LabelReference> label = plan_.find_label_reference(unwrap.name, plan_.dialect)) {
      const bool is_late = label->is_computed();
      plan_.sample = plan_.column_filters.emplace_back(
          ColumnFilter{.kind = unwrap.conversion, .label = *std::move(label), .is_late = is_late});
      stage.role = Role::kReplacedWithEffect;
    }
    return stage;
  }

  PlannedStage plan_stage(const logql::ProjectionStage& projection) {
    PlannedStage stage{.changes_listed_labels = !projection.is_keep};
    for (const logql::LabelFilter& matcher : projection.matchers) {
      const bool is_bare_name = matcher.comparison == logql::Comparison::kRegex && matcher.text == ".*";
      if (!projection.is_keep || is_bare_name) stage.listed_labels.push_back(matcher.name);
      if (!projection.is_keep && is_bare_name && matcher.name == kErrorLabel) plan_.failing_parsers.clear();
    }
    return stage;
  }

  // Returns null unless columns give all that the template reads. A stage that may exceed a limit affects the filters
  // after it if the plan keeps oversized lines.
  std::shared_ptr<const ColumnFormat> make_column_format(const std::string& source) const {
    ColumnFormat format{LineTemplate(source), plan_.dialect};
    if (plan_.keeps_oversized_lines || !format.line_template.reads_only_named_labels()) return nullptr;
    for (const std::string& name : format.line_template.get_label_names()) {
      if (std::ranges::count(format.inputs, name, &LabelReference::name) > 0) continue;
      std::optional<LabelReference> label = plan_.find_label_reference(name, plan_.dialect);
      if (!label || name.starts_with("__") || format.inputs.size() == kMaxFormatInputCount) return nullptr;
      format.inputs.push_back(*std::move(label));
    }
    return std::make_shared<const ColumnFormat>(std::move(format));
  }

  void use_column_formats(PlannedStage& stage, std::span<const std::shared_ptr<const ColumnFormat>> formats) {
    column_format_count_ += formats.size();
    if (std::ranges::count(formats, nullptr) > 0 || column_format_count_ > kMaxColumnFormatCount) return;
    stage.role = Role::kColumnFormat;
    stage.may_set_error = false;
    for (const auto& format : formats) {
      if (!format->line_template.may_fail()) continue;
      stage.may_set_error = true;
      plan_.failing_formats.push_back(format);
    }
  }

  PlannedStage plan_stage(const logql::LabelFormatStage& format) {
    PlannedStage stage{.may_set_error = true};
    for (const auto& assignment : format.assignments) {
      const bool is_plain = assignment.is_template && is_plain_label_name(assignment.name) &&
                            get_label_source(assignment.name) == LabelSource::kField &&
                            std::ranges::count(stage.listed_labels, assignment.name) == 0;
      stage.formats.push_back(is_plain ? make_column_format(assignment.source) : nullptr);
      stage.listed_labels.push_back(assignment.name);
      if (!assignment.is_template) stage.listed_labels.push_back(assignment.source);
    }
    use_column_formats(stage, stage.formats);
    return stage;
  }

  PlannedStage plan_stage(const logql::LineFormatStage& format) {
    PlannedStage stage{.may_change_message = true, .may_set_error = true};
    message_format_ = make_column_format(format.template_text);
    use_column_formats(stage, {&message_format_, 1});
    return stage;
  }

  PlannedStage plan_stage(const logql::SignatureStage& source) {
    using Kind = logql::SignatureStage::Kind;
    plan_.reads_signatures = true;
    const std::string name(kSignatureLabel);
    PlannedStage stage{.may_discard = source.kind != Kind::kLabel};
    if (!stage.may_discard) stage.listed_labels = {name};
    if (is_message_changed_ || plan_.keeps_oversized_lines || ++column_format_count_ > kMaxColumnFormatCount)
      return stage;
    plan_.regex_bytes += SignatureClassifier::kMaxCacheBytes;
    const auto format = std::make_shared<const ColumnFormat>(ColumnFormat{
        .line_template = LineTemplate(""),
        .signatures = std::make_shared<SignatureClassifier>(source, plan_.label_rules == logql::LabelRules::kCurrent)});
    stage.role = stage.may_discard ? Role::kReplaced : Role::kColumnFormat;
    if (!stage.may_discard) {
      stage.formats = {format};
      return stage;
    }
    const auto comparison = source.kind == Kind::kFilter ? logql::Comparison::kNotEqual : logql::Comparison::kEqual;
    plan_.column_filters.push_back({.label = {.format = format},
                                    .predicate = LabelPredicate({.name = name, .comparison = comparison}, compiler_),
                                    .is_late = true});
    // Indexes and rollups can then skip granules.
    logql::LineFilter literals;
    for (const std::string& pattern : source.patterns)
      literals.alternatives.emplace_back(find_longest_literal(pattern));
    if (source.kind == Kind::kFilter && std::ranges::count(literals.alternatives, "") == 0)
      add_message_filter(MessagePredicate(literals, compiler_));
    return stage;
  }

  static PlannedStage plan_stage(const logql::DecolorizeStage&) { return {.may_change_message = true}; }

  PlannedStage plan_stage(const logql::JsonStage& json) {
    return plan_parser(ColumnSource::kJsonMessage, json.extractions, /*has_options=*/false);
  }

  PlannedStage plan_stage(const logql::LogfmtStage& logfmt) {
    return plan_parser(ColumnSource::kLogfmtMessage, logfmt.extractions, logfmt.is_strict || logfmt.keeps_empty_values);
  }

  PlannedStage plan_parser(ColumnSource source, const std::vector<logql::Extraction>& extractions, bool has_options) {
    static const re2::LazyRE2 kPlainPath = {R"([\w@/-]+(\.[\w@/-]+)*)"};
    if (hints_.needs_no_label()) return {.role = Role::kReplaced};
    // An extraction replaces the labels of other parsers, and hides them if it finds nothing.
    bool has_columns = !has_options && !is_message_changed_ &&
                       (plan_.parsers.empty() || (extractions.empty() && plan_.parsers[0]->paths.empty()));
    ColumnParser parser{.source = source, .cleans_values = plan_.dialect == logql::Dialect::kLoki};
    parser.reads_events = has_events(plan_.dialect, plan_.label_rules) && source == ColumnSource::kJsonMessage;
    parser.restores_members = parser.reads_events && plan_.label_rules == logql::LabelRules::kCurrent;
    for (auto [name, path] : extractions) {
      has_columns &= RE2::FullMatch(path, *kPlainPath) && RE2::FullMatch(name, *kPlainPath) && name != kErrorLabel;
      if (source == ColumnSource::kJsonMessage) std::ranges::replace(path, '.', kPathSeparator);
      has_columns &= parser.paths.emplace(name, path).second;
    }
    if (has_columns) {
      plan_.parsers.push_back(std::make_shared<const ColumnParser>(std::move(parser)));
      if (source == ColumnSource::kJsonMessage) plan_.failing_parsers.push_back(plan_.parsers.back());
    }
    return {.role = has_columns ? Role::kColumnParser : Role::kLinesOnly,
            .may_set_error = true,
            .changes_listed_labels = false};
  }

  PlannedStage plan_stage(const logql::PatternStage& stage) {
    const LinePattern pattern(stage.pattern);
    const bool has_plain_names =
        std::ranges::all_of(pattern.get_captures(), is_plain_label_name, &LinePattern::Capture::name);
    return plan_captures(has_plain_names ? make_pattern_extractor(pattern, hints_.names) : nullptr);
  }

  PlannedStage plan_stage(const logql::RegexpStage& stage) {
    const auto regex = compiler_.compile_regex(stage.expression, /*dot_matches_newline=*/false);
    const auto has_plain_name = [](const auto& group) { return is_plain_label_name(group.second); };
    const bool has_columns =
        compiler_.get_charged_bytes() == 0 && std::ranges::all_of(regex->CapturingGroupNames(), has_plain_name);
    PlannedStage planned = plan_captures(has_columns ? make_regexp_extractor(regex, hints_.names) : nullptr);
    planned.run = make_regexp_stage(stage, regex);
    return planned;
  }

  PlannedStage plan_captures(std::unique_ptr<CaptureExtractor> captures) {
    const auto has_paths = [](const auto& parser) { return !parser->paths.empty(); };
    if (!captures || is_message_changed_ || plan_.keeps_oversized_lines ||
        std::ranges::any_of(plan_.parsers, has_paths))
      return {.may_set_error = true, .changes_listed_labels = false};
    plan_.parsers.push_back(std::make_shared<const ColumnParser>(ColumnParser{.captures = std::move(captures)}));
    return {.role = Role::kColumnParser, .changes_listed_labels = false};
  }

  static PlannedStage plan_stage(const logql::UnpackStage&) {
    return {.may_change_message = true, .may_set_error = true, .changes_listed_labels = false};
  }

  std::optional<ColumnFilter> make_column_filter(const logql::LabelFilter& filter, const LabelPredicate& predicate) {
    ColumnFilter result{
        .kind = filter.kind, .predicate = predicate, .number = filter.number, .reads_error = predicate.reads_error()};
    for (size_t index = 0; index < filter.operands.size(); ++index) {
      std::optional<ColumnFilter> operand = make_column_filter(filter.operands[index], predicate.get_operands()[index]);
      if (!operand) return std::nullopt;
      result.operands.push_back(*std::move(operand));
    }
    // One operand may set the error that another reads, even in a conjunction that fails.
    if (!predicate.is_leaf())
      return result.reads_error && predicate.may_set_error() ? std::nullopt : std::optional(result);
    std::optional<LabelReference> label = plan_.find_label_reference(filter.name, predicate.get_dialect());
    if (!label || (result.reads_error && !plan_.find_label_reference(std::string(kErrorLabel), plan_.dialect))) {
      return std::nullopt;
    }
    result.label = *std::move(label);
    if (filter.kind == FilterKind::kAddress && result.reads_error) result.excusing_parsers = plan_.parsers;
    if (filter.kind != FilterKind::kText) return result;
    if (filter.comparison == logql::Comparison::kEqual || filter.comparison == logql::Comparison::kNotEqual) {
      result.compared_value = filter.text;
    } else if (filter.text == ".+" || filter.text == ".*") {
      result.compared_value = "";
    }
    return result;
  }

  void add_column_filter(ColumnFilter filter) {
    const LabelPredicate& predicate = *filter.predicate;
    const bool needs_columns = filter.reads_error || predicate.may_set_error() || !plan_.parsers.empty();
    if (filter.kind == FilterKind::kAnd) {
      for (ColumnFilter& operand : filter.operands) add_column_filter(std::move(operand));
    } else if (!needs_columns && predicate.reads_only(LabelSource::kService, LabelSource::kService)) {
      // Grafana selects everything this way, and ingest gives every line a service.
      if (predicate.accepts_every_nonempty_value() &&
          is_built_in_visible(filter.label.name, true, filter.label.dialect))
        return;
      const std::vector<std::string>* services = predicate.find_accepted_values();
      const bool is_routing_label = filter.label.name == get_routing_label(plan_.dialect);
      if (services != nullptr && std::ranges::all_of(*services, has_alias_rows) &&
          (!plan_.services ||
           (is_routing_label == plan_.selects_routing_label ? services->size() < plan_.services->size()
                                                            : is_routing_label))) {
        plan_.services = *services;
        plan_.selects_routing_label = is_routing_label;
      }
      plan_.service_filters.push_back(std::move(filter));
    } else if (!needs_columns && predicate.reads_only(LabelSource::kLevel, LabelSource::kLevel)) {
      plan_.level_filters.push_back(std::move(filter));
    } else {
      filter.is_late = reads_computed_label(filter) || (filter.reads_error && plan_.has_late_filters());
      plan_.column_filters.push_back(std::move(filter));
    }
  }

  void add_message_filter(const MessagePredicate& predicate) {
    if (!predicate.is_negated()) {
      // Grafana starts each query with |= ``.
      if (predicate.is_substring_search() && predicate.get_substrings().empty()) return;
      require_id_tokens(predicate.get_id_token_sets(), /*may_be_in_keys=*/!predicate.searches_fields());
      if (plan_.id_substrings.empty() && predicate.get_id_substrings().size() <= kMaxIdSubstringCount)
        plan_.id_substrings = predicate.get_id_substrings();
    }
    plan_.message_filters.push_back(predicate);
  }

  void require_id_tokens(const IdTokenSets& sets, bool may_be_in_keys) {
    narrow_id_tokens(plan_.id_token_sets, sets);
    if (!may_be_in_keys) narrow_id_tokens(plan_.value_id_token_sets, sets);
  }

  RegexCompiler compiler_;
  ParserHints hints_;
  ScanPlan plan_;
  size_t column_format_count_ = 0;
  bool is_message_changed_ = false;
  std::shared_ptr<const ColumnFormat> message_format_;  // Set if it gives the changed message.
};

}  // namespace

bool ColumnParser::may_set_label(const std::string& name) const {
  if (captures) return std::ranges::count(captures->get_names(), name) > 0;
  return paths.empty() || paths.contains(name) || name == kErrorLabel;
}

bool LabelReference::is_computed() const {
  return format || std::ranges::any_of(parsers, [](const auto& parser) { return parser->captures != nullptr; });
}

const ColumnParser* LabelReference::find_member_parser() const {
  const auto restores_all_members = [](const auto& parser) {
    return parser->restores_members && parser->paths.empty();
  };
  const auto parser = std::ranges::find_if(parsers, restores_all_members);
  return parser == parsers.end() ? nullptr : parser->get();
}

bool PlannedStage::may_change_label(std::string_view name) const {
  if (may_set_error && (name == kErrorLabel || name == kErrorDetailsLabel)) return true;
  if (!changes_listed_labels) return std::ranges::find(listed_labels, name) == listed_labels.end();
  return std::ranges::find(listed_labels, compute_label_code(name), compute_label_code) != listed_labels.end();
}

std::optional<LabelReference> ScanPlan::find_label_reference(const std::string& name,
                                                             logql::Dialect name_dialect) const {
  const auto changes_label = [&](const PlannedStage& stage) {
    return stage.role == Role::kLinesOnly && stage.may_change_label(name);
  };
  if (get_label_source(name) > LabelSource::kField || name.ends_with(kConflictSuffix) ||
      (name == kErrorDetailsLabel && !parsers.empty()) || std::ranges::any_of(stages, changes_label)) {
    return std::nullopt;
  }
  LabelReference label{.name = name, .dialect = name_dialect};
  if (dialect == logql::Dialect::kNative && may_be_renamed_label(name)) {
    const std::string_view source = std::string_view(name).substr(0, name.size() - kRawSuffix.size());
    if (!name.ends_with(kRawSuffix) || may_be_renamed_label(source)) return std::nullopt;
    label.raw_source_code = compute_name_code(source);
  }
  label.is_routing_label = name == get_routing_label(dialect);
  label.hides_parsed_service = label.is_routing_label && label_rules == logql::LabelRules::kCurrent;
  label.ignores_stream_fields = name == kServiceAliasLabel;
  std::ranges::copy_if(parsers, std::back_inserter(label.parsers),
                       [&](const auto& parser) { return parser->may_set_label(name); });
  for (const PlannedStage& stage : stages) {
    // A later parser can add a label whose name folds to `name`.
    if (stage.role == Role::kColumnParser && label.format && name.find('_') != std::string::npos) return std::nullopt;
    if (stage.role != Role::kColumnFormat || !stage.may_change_label(name)) continue;
    const auto listed = std::ranges::find(stage.listed_labels, name);
    // An extraction replaces the label of an earlier stage.
    const auto has_paths = [](const auto& parser) { return !parser->paths.empty(); };
    if (listed == stage.listed_labels.end() || std::ranges::any_of(label.parsers, has_paths)) return std::nullopt;
    label.format = stage.formats[listed - stage.listed_labels.begin()];
  }
  // A stage's label can take the name that a stored one would be shown under.
  const auto computes_labels = [](const PlannedStage& stage) { return !stage.formats.empty(); };
  const auto has_captures = [](const auto& parser) { return parser->captures != nullptr; };
  if (label.raw_source_code &&
      (std::ranges::any_of(stages, computes_labels) || std::ranges::any_of(parsers, has_captures)))
    return std::nullopt;
  return label;
}

TemplateAutomaton* ScanPlan::find_automaton(const MessagePredicate& filter) const {
  auto& automaton = automata[&filter - message_filters.data()];
  if (!automaton) {
    const RE2* const regex = filter.searches_fields() ? nullptr : filter.find_only_regex();
    automaton = regex != nullptr ? TemplateAutomaton::compile_automaton(regex->pattern()) : nullptr;
  }
  return automaton->get();
}

bool ScanPlan::run_leading_stages(LogLine& line, size_t stage_count, bool runs_replaced_stages) const {
  // The filters after a skipped stage lack its results, so they cannot discard the line.
  bool has_skipped_stage = false;
  for (const PlannedStage& stage : std::span(stages).first(stage_count)) {
    if (stage.role == Role::kReplaced && !runs_replaced_stages) continue;
    try {
      WorkGuard::count_work(line.get_text_bytes());
      if (!stage.run(line) && !has_skipped_stage) return false;
    } catch (const Failure& failure) {
      if (!keeps_oversized_lines || failure.get_error().code != ErrorCode::kLimitExceeded) throw;
      has_skipped_stage = true;
    }
  }
  if (has_skipped_stage) line.set_error(kLimitError, "");
  return true;
}

bool ScanPlan::run_stages(LogLine& line, size_t stage_count) const {
  return run_leading_stages(line, stage_count, /*runs_replaced_stages=*/false);
}

bool ScanPlan::run_all_stages(LogLine& line) const {
  return run_leading_stages(line, stages.size(), /*runs_replaced_stages=*/true);
}

ScanPlan make_scan_plan(const logql::LogQuery& query) { return PlanBuilder().build_plan(query); }

}  // namespace wintrail
