// The json and logfmt stages, which add labels from a line's message, and set __error__ if it does not parse.
#pragma once

#include <functional>

#include "query/logql/ast.h"
#include "query/pipeline/log_line.h"

namespace wintrail {

// Changes a line, and returns false to discard it. Threads may share one.
using LineStage = std::function<bool(LogLine&)>;

// Throws Failure(kBadRequest) for an invalid path expression.
LineStage make_json_stage(const logql::JsonStage& stage);
LineStage make_logfmt_stage(const logql::LogfmtStage& stage);

}  // namespace wintrail
