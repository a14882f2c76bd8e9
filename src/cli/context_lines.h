#pragma once

#include "cli/line_printer.h"
#include "cli/log_search.h"

namespace wintrail {

struct ContextSize {
  uint32_t before_count = 0;
  uint32_t after_count = 0;
};

// Prints `matches`, which are oldest first, each among its neighbours from the same service, as grep -B and -A do.
// `search` has found them.
Task<> print_lines_with_context(ApiClient& client, const LinePrinter& printer, const std::vector<std::string>& matches,
                                const LogSearch& search, ContextSize size);

}  // namespace wintrail
