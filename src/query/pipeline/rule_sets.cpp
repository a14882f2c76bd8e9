#include "query/pipeline/rule_sets.h"

#include <algorithm>

#include "query/logql/literals.h"
#include "query/pipeline/version_1_rules.h"

namespace wintrail {
namespace {

using logql::RuleSet;

struct StageAdapter {
  RuleSet rules;

  void adapt_name(std::string& name) const {
    if (rules == RuleSet::kVersion1) name = logql::fold_label_name(name);
  }
  void operator()(logql::LabelFilter& filter) const {
    filter.rules = rules;
    filter.dot_matches_newline = true;
    adapt_name(filter.name);
    std::ranges::for_each(filter.operands, *this);
  }
  void operator()(logql::ProjectionStage& stage) const { std::ranges::for_each(stage.matchers, *this); }
  void operator()(logql::LabelFormatStage& stage) const {
    for (auto& assignment : stage.assignments) {
      adapt_name(assignment.name);
      if (!assignment.is_template) adapt_name(assignment.source);
    }
  }
  void operator()(auto&) const {}
};

bool is_text_filter(const logql::LabelFilter& filter) {
  if (!filter.operands.empty()) return std::ranges::all_of(filter.operands, is_text_filter);
  return filter.kind == logql::LabelFilter::Kind::kText && logql::fold_label_name(filter.name) == filter.name;
}

}  // namespace

void request_rules(ShardQueryRequest& request, RuleSet rules) {
  request.has_rules = true;
  if (request.log_scan) request.log_scan->rules = rules;
  for (CountScan& scan : request.count_scans) {
    scan.rules = rules;
    if (rules != RuleSet::kCurrent) scan.labels.later_excluded_names.clear();
  }
}

RuleSet infer_sender_rules(const ShardQueryRequest& request) {
  const bool is_version_1 = request.log_scan
                                ? request.log_scan->max_bytes == 0
                                : std::ranges::none_of(request.count_scans, &CountScan::accepts_bucket_logs);
  return is_version_1 ? RuleSet::kVersion1 : RuleSet::kFirstVersion2;
}

void apply_rules(logql::LogQuery& query, RuleSet rules) {
  if (rules == RuleSet::kCurrent) return;
  if (rules == RuleSet::kVersion1 && !supports_version_1_rules(query)) {
    throw_failure(ErrorCode::kDataUnavailable,
                  "this query needs an upgraded replica of every shard; repeat it after the upgrade");
  }
  query.rules = rules;
  // Every parser of version 1 extracts all labels.
  if (rules == RuleSet::kVersion1) query.output_labels.reset();
  for (logql::Stage& stage : query.stages) std::visit(StageAdapter{rules}, stage);
}

bool has_only_text_filters(const logql::LogQuery& query) {
  return std::ranges::all_of(query.stages, [](const logql::Stage& stage) {
    if (const auto* filter = std::get_if<logql::LabelFilter>(&stage)) return is_text_filter(*filter);
    const auto* filter = std::get_if<logql::LineFilter>(&stage);
    return filter != nullptr && !filter->searches_fields && filter->address_ranges.empty();
  });
}

}  // namespace wintrail
