// Counts the lines of a query by pattern. Shards count by signature, as by any label, and the gateway clusters the
// signatures. If those are too many, the patterns come from a sample, and shards then count by pattern.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "query/patterns/scan_sequence.h"
#include "query/patterns/step_grid.h"

namespace wintrail {

struct PatternCountRequest {
  std::string query;  // A log query that stages can be appended to.
  StepGrid grid;
  // Only this many of the most frequent patterns are kept.
  uint32_t max_pattern_count = UINT32_MAX;
  // If set, the lines of the range this much earlier are counted too, and by service unless that gives too many series.
  std::optional<Duration> baseline_offset;
};

// The lines of one pattern, level and perhaps service.
struct PatternSeries {
  static constexpr uint32_t kRemainder = UINT32_MAX;
  // Only in a PatternChange: the lines of all patterns and levels.
  static constexpr uint32_t kAllLines = UINT32_MAX - 1;

  uint32_t pattern_index = kRemainder;
  std::string level;
  std::string service;
  // By step.
  std::vector<uint64_t> counts;
  std::vector<uint64_t> baseline_counts;
};

struct PatternCounts {
  std::vector<std::string> patterns;  // See PatternSet. By descending count.
  std::vector<PatternSeries> series;  // Sorted by pattern_index, level and service.
  bool has_services = false;
  // A pattern of few lines may then be in the remainder, whatever max_pattern_count is.
  bool is_from_sample = false;
  ResultMemory memory;
};

// Throws Failure.
Task<PatternCounts> count_patterns(ScanSequence& scans, PatternCountRequest request);

// Returns a log query with the stages of `query`, to which others can be appended. Throws Failure for any other text.
std::string make_extensible_query(const std::string& query, logql::Dialect dialect);
// Returns the line filter that passes exactly the lines of `pattern`.
std::string format_pattern_filter(std::string_view pattern);
// The label that PatternSeries::level is a value of.
std::string_view get_pattern_level_label(logql::Dialect dialect);

}  // namespace wintrail
