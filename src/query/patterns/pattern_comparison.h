// Answers "what has changed?": the patterns and the field values that set a range apart from an earlier one.
#pragma once

#include <set>

#include "query/patterns/pattern_changes.h"

namespace wintrail {

struct ComparisonRequest {
  std::string query;  // A log query that stages can be appended to.
  TimeRange time_range;
  Duration offset{};
  uint32_t max_change_count = 0;
  bool compares_fields = true;
};

struct PatternComparison {
  StepGrid grid;
  PatternCounts counts;
  std::vector<PatternChange> changes;
  size_t omitted_change_count = 0;
  // Against the baseline: of all lines, and then of those of the service of the first change.
  std::vector<FieldDifference> fields;
  // Only this many of the first changes were examined for field values.
  size_t explained_change_count = 0;
  // These two are true of at least one of the comparisons of field values.
  std::set<std::string> omitted_field_names;
  bool has_shortened_field_period = false;
};

// Throws Failure.
Task<PatternComparison> compare_patterns(ScanSequence& scans, ComparisonRequest request);

}  // namespace wintrail
