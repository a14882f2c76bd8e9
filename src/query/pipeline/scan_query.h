// The query of a scan, as a shard runs it. These throw what logql::parse_log_query throws.
#pragma once

#include "query/logql/parser.h"
#include "query/messages.h"
#include "query/pipeline/version_1_rules.h"

namespace wintrail {

// The error is not final, so a gateway of any release asks the next replica.
inline void apply_version_1_rules(logql::LogQuery& query, const LabelSelection& labels = {}) {
  if (!supports_version_1_rules(query) || !supports_version_1_rules(labels)) {
    throw_failure(ErrorCode::kDataUnavailable,
                  "the replica is upgraded, and this query needs replicas of one release; repeat it after the upgrade");
  }
  query.derives_text = false;
}

inline logql::LogQuery parse_scan_query(const LogScan& scan) {
  logql::LogQuery query = logql::parse_log_query(scan.query, scan.dialect);
  if (query.find_unwrap_stage() != nullptr) {
    throw_failure(ErrorCode::kBadRequest, "unwrap needs a range aggregation such as sum_over_time(... [5m])");
  }
  if (scan.uses_version_1_rules) apply_version_1_rules(query);
  query.keeps_oversized_lines = scan.keeps_oversized_lines;
  return query;
}

inline logql::LogQuery parse_scan_query(const CountScan& scan) {
  logql::LogQuery query = logql::parse_log_query(scan.query, scan.dialect);
  if ((query.find_unwrap_stage() == nullptr) != (scan.accumulation == Accumulation::kCount) ||
      scan.accumulation > Accumulation::kSequence) {
    throw_failure(ErrorCode::kBadRequest, "unwrap needs a range aggregation such as sum_over_time(... [5m])");
  }
  if (scan.labels.mode == LabelSelection::Mode::kNamed) query.output_labels = scan.labels.names;
  if (scan.uses_version_1_rules) apply_version_1_rules(query, scan.labels);
  return query;
}

}  // namespace wintrail
