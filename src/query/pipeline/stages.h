#pragma once

#include "query/logql/ast.h"
#include "query/pipeline/extractors.h"
#include "query/pipeline/predicates.h"

namespace wintrail {

// These throw Failure with kBadRequest, kUnsupported or kLimitExceeded.
ParserHints make_parser_hints(const logql::LogQuery& query);
LineStage compile_stage(const logql::Stage& stage, RegexCompiler& compiler, const ParserHints& hints);

}  // namespace wintrail
