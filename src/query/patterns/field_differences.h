// Finds the field values that set some lines apart from others. The newest lines name the fields that are worth
// counting, and the counts are exact.
#pragma once

#include "query/patterns/pattern_changes.h"

namespace wintrail {

struct LineSelection {
  std::string query;  // A log query that stages can be appended to.
  TimeRange time_range;
};

struct FieldComparison {
  LineSelection lines;
  LineSelection reference;
  // True if `reference` includes `lines`, which are then compared with its other lines.
  bool is_subset = false;
};

struct FieldDifferences {
  std::vector<FieldDifference> differences;  // By descending evidence.
  std::vector<std::string> omitted_names;    // Of the sampled fields that were not compared.
};

// Throws Failure.
Task<FieldDifferences> find_field_differences(ScanSequence& scans, FieldComparison comparison);

}  // namespace wintrail
