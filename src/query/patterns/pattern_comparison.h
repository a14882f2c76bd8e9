// Answers "what has changed?": the patterns and the field values that set a range apart from an earlier one.
#pragma once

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
  // Of the lines of `field_service`, or if that is empty of all, against the baseline.
  std::vector<FieldDifference> fields;
  std::string field_service;
};

// Throws Failure.
Task<PatternComparison> compare_patterns(ScanSequence& scans, ComparisonRequest request);

}  // namespace wintrail
