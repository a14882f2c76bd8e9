// A log query, split by how much of a row each filter needs. A filter moves ahead of the line stages if none of them
// before it can change its input. Immutable, so threads may share one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "query/pipeline/stages.h"

namespace wintrail {

struct ScanPlan {
  logql::Dialect dialect = logql::Dialect::kNative;
  // If set, only these services can match. Sorted.
  std::optional<std::vector<std::string>> services;
  IdTokenSets id_token_sets;

  // In order of cost. The first two are decided by the index of a part.
  std::vector<LabelPredicate> service_filters;
  std::vector<LabelPredicate> level_filters;
  std::vector<LabelPredicate> column_filters;
  std::vector<MessagePredicate> message_filters;
  std::vector<LineStage> line_stages;
  // The line stages after these cannot discard a line.
  size_t filtering_stage_count = 0;
  // For each line stage, the labels that it may change, if it changes no others and never the message.
  std::vector<std::optional<std::vector<std::string>>> changed_labels;

  // Runs the first `stage_count` line stages, and returns false if one discards the line.
  bool run_stages(LogLine& line, size_t stage_count) const;
};

// Throws Failure with kBadRequest, kUnsupported or kLimitExceeded.
ScanPlan make_scan_plan(const logql::LogQuery& query);

}  // namespace wintrail
