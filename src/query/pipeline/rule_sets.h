// During an upgrade, replicas of two releases contribute to one answer. Only the upgraded ones can adapt, so they
// reproduce the results of the other release. See logql::RuleSet.
#pragma once

#include "query/messages.h"

namespace wintrail {

// Sets `rules` in the scans of `request`.
void request_rules(ShardQueryRequest& request, logql::RuleSet rules);
// Returns the rules of the release that has sent `request` without has_rules.
logql::RuleSet infer_sender_rules(const ShardQueryRequest& request);

// Throws Failure(kDataUnavailable) if `rules` do not define `query`, so that a gateway asks the next replica.
void apply_rules(logql::LogQuery& query, logql::RuleSet rules);

// True if `query` only compares labels with ASCII names to texts, and searches the line for texts.
bool has_only_text_filters(const logql::LogQuery& query);

}  // namespace wintrail
