// Ranks the patterns whose rate differs from that of an earlier period. docs/patterns.md states the rules.
#pragma once

#include "query/patterns/pattern_counts.h"

namespace wintrail {

// A value whose share of some lines differs from its share of those that they are compared with.
struct FieldDifference {
  std::string service;  // Set if only its lines were compared with their earlier ones.
  std::string name;
  std::string value;
  std::string filter;  // The stages that pass the lines with this value.
  uint64_t line_count = 0;
  uint64_t reference_line_count = 0;
  // Both are of the lines that have the field.
  double share = 0;
  double reference_share = 0;
  bool is_on_all_lines = false;  // Every compared line has the field.
  double evidence = 0;
  TimeRange time_range;  // Of the lines that `line_count` and `share` describe.
  TimeRange reference_time_range;
};

struct PatternChange {
  enum class Kind : uint8_t { kNew, kGrown, kStopped };

  Kind kind = Kind::kNew;
  // Its service is empty if it has the lines of all services.
  PatternSeries series;
  // The steps from first_step up to end_step have `changed_count` lines instead of `expected_count`.
  uint32_t first_step = 0;
  uint32_t end_step = 0;
  uint64_t changed_count = 0;
  double expected_count = 0;
  double evidence = 0;  // See change_statistics.h.
  // For a series of all services: those that show the change by themselves, by descending evidence.
  std::vector<std::string> services;
  std::vector<FieldDifference> fields;
};

// `counts` has baseline counts. Returns the changes by rank.
std::vector<PatternChange> find_pattern_changes(const PatternCounts& counts, const StepGrid& grid);

// Return the stages that pass the lines of `service`, unless it is empty, and those of `series`, which is no remainder.
std::string format_service_filter(std::string_view service, logql::Dialect dialect);
std::string format_series_filter(const PatternCounts& counts, const PatternSeries& series, logql::Dialect dialect);

}  // namespace wintrail
