// The subset of Go templates that line_format and label_format accept: labels, __line__, __timestamp__, literals,
// pipelines of text functions, and if/else. Every value is text, and the empty text is false.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "query/pipeline/log_line.h"

namespace wintrail {

// Threads may share one.
using LineTemplate = std::function<std::string(LogLine&)>;

// Throws Failure with kBadRequest, kUnsupported or kLimitExceeded.
LineTemplate compile_template(std::string_view source);

}  // namespace wintrail
