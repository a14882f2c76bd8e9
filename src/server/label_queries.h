// The queries for label names and values that the native and the Loki endpoints share.
#pragma once

#include <string>
#include "server/query_parameters.h"

namespace wintrail {

// Counts the lines of `query` by each value of the label `name`. The keys of the result are the non-empty values, the
// most frequent first, and at most `limit` of them.
Task<Result<LabelCountResult>> count_label_values(QueryGateway& gateway, const QueryParameters& parameters,
                                                  std::string name, uint32_t limit);
Task<Result<LabelCountResult>> list_label_names(QueryGateway& gateway, const QueryParameters& parameters);

}  // namespace wintrail
