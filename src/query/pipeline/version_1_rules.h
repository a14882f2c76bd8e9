// A node of format version 1 evaluates queries by older rules, and one answer must not mix the two. An upgraded node
// therefore reproduces them for the queries that these functions accept, and refuses to apply them to any other.
#pragma once

#include "query/messages.h"

namespace wintrail {

// True if the only difference for `query` is logql::LogQuery::derives_text.
bool supports_version_1_rules(const logql::LogQuery& query);
bool supports_version_1_rules(const LabelSelection& labels);

// Sets uses_version_1_rules in the scans of `request`.
void request_version_1_rules(ShardQueryRequest& request);
// Such a gateway sets no field that tells its version, and accepts the replies of any release.
bool is_from_version_1_gateway(const ShardQueryRequest& request);

}  // namespace wintrail
