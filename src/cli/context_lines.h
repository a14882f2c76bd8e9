#pragma once

#include "cli/line_printer.h"
#include "cli/log_search.h"

namespace wintrail {

// Prints the lines of `search` oldest first, each among its neighbours from the same service, as grep -B and -A do.
Task<> print_lines_with_context(ApiClient& client, const LinePrinter& printer, LogSearch search, uint32_t before_count,
                                uint32_t after_count);

}  // namespace wintrail
