#include "query/pipeline/scan_plan.h"

namespace wintrail {
namespace {

// Each set costs one index lookup in each part.
constexpr size_t kMaxIdTokenSetCount = 100;

class PlanBuilder {
 public:
  ScanPlan build_plan(const logql::LogQuery& query) {
    plan_.dialect = query.dialect;
    hints_ = make_parser_hints(query);
    for (const logql::Stage& stage : query.stages) {
      const auto* label_filter = std::get_if<logql::LabelFilter>(&stage);
      const auto* line_filter = std::get_if<logql::LineFilter>(&stage);
      if (label_filter != nullptr && !are_labels_changed_) {
        add_label_filter(LabelPredicate(*label_filter, compiler_), stage);
      } else if (line_filter != nullptr && !is_message_changed_ && !line_filter->searches_fields) {
        add_message_filter(MessagePredicate(*line_filter, compiler_));
      } else {
        add_line_stage(stage);
      }
    }
    return std::move(plan_);
  }

 private:
  void add_label_filter(const LabelPredicate& predicate, const logql::Stage& stage) {
    // `message` is a label too, so line_format changes what such a filter sees.
    if (!is_message_changed_) narrow_id_tokens(predicate.find_id_token_sets());
    const bool reads_columns = predicate.reads_only(LabelSource::kService, LabelSource::kField);
    if (reads_columns) add_column_filter(predicate);
    if (!reads_columns || predicate.may_set_error()) add_line_stage(stage);
    are_labels_changed_ = predicate.may_set_error();
  }

  void add_column_filter(const LabelPredicate& predicate) {
    if (predicate.is_conjunction()) {
      for (const LabelPredicate& operand : predicate.get_operands()) add_column_filter(operand);
    } else if (predicate.reads_only(LabelSource::kService, LabelSource::kService)) {
      // Grafana selects everything this way, and ingest gives every line a service.
      if (predicate.accepts_every_nonempty_value()) return;
      const std::vector<std::string>* services = predicate.find_accepted_values();
      if (services != nullptr && (!plan_.services || services->size() < plan_.services->size())) {
        plan_.services = *services;
      }
      plan_.service_filters.push_back(predicate);
    } else if (predicate.reads_only(LabelSource::kLevel, LabelSource::kLevel)) {
      plan_.level_filters.push_back(predicate);
    } else {
      plan_.column_filters.push_back(predicate);
    }
  }

  void add_message_filter(MessagePredicate predicate) {
    if (!predicate.is_negated()) {
      // Grafana starts each query with |= ``.
      if (predicate.is_substring_search() && predicate.get_substrings().empty()) return;
      narrow_id_tokens(predicate.get_id_token_sets());
    }
    plan_.message_filters.push_back(std::move(predicate));
  }

  void narrow_id_tokens(IdTokenSets sets) {
    if (sets.empty() || sets.size() > kMaxIdTokenSetCount) return;
    if (sets.size() > 1 && !plan_.id_token_sets.empty()) return;
    if (plan_.id_token_sets.empty()) {
      plan_.id_token_sets = std::move(sets);
      return;
    }
    for (std::vector<std::string>& tokens : plan_.id_token_sets) {
      tokens.insert(tokens.end(), sets[0].begin(), sets[0].end());
    }
  }

  void add_line_stage(const logql::Stage& stage) {
    plan_.line_stages.push_back(compile_stage(stage, compiler_, hints_));
    auto& changed_labels = plan_.changed_labels.emplace_back();
    if (std::holds_alternative<logql::LabelFilter>(stage) || std::holds_alternative<logql::LineFilter>(stage) ||
        std::holds_alternative<logql::UnwrapStage>(stage)) {
      plan_.filtering_stage_count = plan_.line_stages.size();
    } else if (std::holds_alternative<logql::LineFormatStage>(stage) ||
               std::holds_alternative<logql::DecolorizeStage>(stage)) {
      is_message_changed_ = true;
    } else {
      are_labels_changed_ = true;
    }
    is_message_changed_ |= std::holds_alternative<logql::UnpackStage>(stage);
    are_labels_changed_ |=
        std::holds_alternative<logql::UnwrapStage>(stage) || std::holds_alternative<logql::LineFormatStage>(stage);
    if (const auto* projection = std::get_if<logql::ProjectionStage>(&stage); projection && !projection->is_keep) {
      changed_labels.emplace();
      for (const logql::LabelFilter& matcher : projection->matchers) {
        changed_labels->emplace_back(resolve_label_alias(matcher.name));
      }
    }
  }

  RegexCompiler compiler_;
  ParserHints hints_;
  ScanPlan plan_;
  bool are_labels_changed_ = false;
  bool is_message_changed_ = false;
};

}  // namespace

bool ScanPlan::run_stages(LogLine& line, size_t stage_count) const {
  return std::all_of(line_stages.begin(), line_stages.begin() + static_cast<ptrdiff_t>(stage_count),
                     [&](const LineStage& stage) { return stage(line); });
}

ScanPlan make_scan_plan(const logql::LogQuery& query) { return PlanBuilder().build_plan(query); }

}  // namespace wintrail
