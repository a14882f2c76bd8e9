// The query of a scan, as a shard runs it. These throw what logql::parse_log_query throws.
#pragma once

#include "query/logql/parser.h"
#include "query/messages.h"

namespace wintrail {

inline logql::LogQuery parse_scan_query(const LogScan& scan) {
  logql::LogQuery query = logql::parse_log_query(scan.query, scan.dialect);
  if (query.find_unwrap_stage() != nullptr) {
    throw_failure(ErrorCode::kBadRequest, "unwrap needs a range aggregation such as sum_over_time(... [5m])");
  }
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
  query.non_ascii_names = scan.labels.non_ascii_names;
  return query;
}

}  // namespace wintrail
