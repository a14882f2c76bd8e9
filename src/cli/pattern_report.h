// Formats the responses of /api/v1/patterns.
#pragma once

#include <string>
#include <string_view>

#include "cli/terminal.h"

namespace wintrail {

// `body` is a list of patterns or a comparison. Throws Failure(kInternal) for text in another format. With
// `shows_filters`, each entry is followed by the stages that pass its lines.
std::string format_pattern_report(std::string_view body, const TextStyler& styler, bool shows_filters);

}  // namespace wintrail
