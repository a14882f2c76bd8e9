#pragma once

#include "query/logql/ast.h"
#include "query/pipeline/extractors.h"
#include "query/pipeline/predicates.h"

namespace wintrail {

// Throws Failure with kBadRequest, kUnsupported or kLimitExceeded.
LineStage compile_stage(const logql::Stage& stage, RegexCompiler& compiler);

}  // namespace wintrail
