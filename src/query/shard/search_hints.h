#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "part/reader.h"

namespace wintrail {

// What a rollup has settled about the granules that are still scanned. Bit i is for the plan's line filter i.
struct SearchHints {
  uint32_t absent_filters = 0;             // No message has one of its substrings.
  uint32_t filters_absent_from_lines = 0;  // No further line of a message does.
  // If set, only these runs are scanned, and the statistics already count their lines. Sorted.
  std::shared_ptr<const std::vector<const ServiceRun*>> selected_runs;
};

}  // namespace wintrail
