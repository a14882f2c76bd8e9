// What logql::RuleSet::kVersion1 does differently, where that takes more than a condition. It applies only while a
// cluster has format version 1.
#pragma once

#include "query/pipeline/extractors.h"

namespace wintrail {

// False if `query` has a stage, a filter or a template that release 0.1.0 refuses.
bool supports_version_1_rules(const logql::LogQuery& query);

// As logql::parse_label_value.
std::optional<double> parse_version_1_value(logql::LabelFilter::Kind kind, std::string_view value);

// These differ from their successors in which malformed lines they accept, and in how they read keys and escapes.
LineStage make_version_1_json_stage(const logql::JsonStage& stage);
LineStage make_version_1_logfmt_stage(const logql::LogfmtStage& stage);

}  // namespace wintrail
