// Parses LogQL. Throws Failure: kBadRequest for a syntax error, kUnsupported for LogQL outside our subset, and
// kLimitExceeded past the limits below.
#pragma once

#include <string_view>

#include "query/logql/ast.h"

namespace wintrail::logql {

inline constexpr size_t kMaxQueryBytes = size_t{64} << 10;
inline constexpr int kMaxNestingDepth = 64;
// Matchers, stages, filter alternatives and operators.
inline constexpr int kMaxTermCount = 1000;

// Tells a log query from a metric query by its first tokens.
bool is_log_query(std::string_view text);

Query parse_query(std::string_view text, Dialect dialect = Dialect::kNative);

// Parses a selector and its stages, which may include an unwrap stage. Refuses a metric query.
LogQuery parse_log_query(std::string_view text, Dialect dialect = Dialect::kNative);

}  // namespace wintrail::logql
