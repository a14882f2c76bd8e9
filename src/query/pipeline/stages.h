#pragma once

#include "query/logql/ast.h"
#include "query/pipeline/extractors.h"
#include "query/pipeline/predicates.h"

namespace wintrail {

// These throw Failure with kBadRequest, kUnsupported or kLimitExceeded.
ParserHints make_parser_hints(const logql::LogQuery& query);
LineStage compile_stage(const logql::Stage& stage, RegexCompiler& compiler, const ParserHints& hints);
// `regex` is the compiled expression of `stage`.
LineStage make_regexp_stage(const logql::RegexpStage& stage, std::shared_ptr<const re2::RE2> regex);

}  // namespace wintrail
