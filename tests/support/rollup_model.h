// Reads all of the rollups of a part.
#pragma once

#include <map>
#include <set>
#include <string>

#include "common/bytes.h"

namespace wintrail::part_model {

struct RollupContent {
  uint64_t byte_count = 0;
  bool is_complete = false;
  // By service, of the cells.
  std::map<std::string, uint64_t> row_counts;
  std::set<std::string> services_with_fragments;
  // By service: the paths of its constants and of the keys of its tables.
  std::map<std::string, std::set<std::string>> covered_paths;
  // Every service, level, fragment, path and value, each followed by a line feed.
  std::string text;
};

RollupContent read_rollups(const SharedBytes& part_bytes);

}  // namespace wintrail::part_model
