#pragma once

#include <optional>

#include "query/messages.h"
#include "query/options.h"

namespace wintrail {

// True for the first page of a backward log query, and for complete counts.
bool is_result_cached(const ShardQueryRequest& request);

// Identifies the requests of which one can continue from the cached result of another. Returns nothing if the result of
// `request` is not cached.
std::optional<BatchKey> make_repetition_key(const ShardQueryRequest& request, const QueryOptions& options);

}  // namespace wintrail
