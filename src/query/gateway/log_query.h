// A client's log query, which is read a page at a time while the response is written. For the event loop thread.
#pragma once

#include "query/gateway/log_reader.h"
#include "query/gateway/logcli_page.h"
#include "query/gateway/running_query.h"

namespace wintrail {

class LogQuery {
 public:
  // With an `interval`, a line is returned only if it is at least that far from the previous returned line.
  LogQuery(QueryContext& context, ShardClient& client, ClusterMapSource get_map, LogScan scan, ReadOptions options,
           Duration interval);

  // For a client that pages as logcli does. Call it before the first page. It does nothing with an `interval`.
  void end_page_for_logcli();
  // The previous page stops counting against the memory limit. An error ends the query.
  Task<Result<std::vector<ResultLine>>> read_page();
  bool is_finished() const { return is_finished_; }
  // Of the pages so far.
  uint64_t get_line_count() const { return line_count_; }
  // After the last page: true if lines follow the first scan.limit.
  bool has_more() const { return reader_->has_more(); }
  const TieHistory& get_tie_history() const { return reader_->get_tie_history(); }
  logql::LabelRules get_label_rules() const { return reader_->get_shards().get_label_rules(); }
  // The positions are known after the first page, and the statistics after the last.
  const Coverage& get_coverage() const { return coverage_; }

 private:
  // Starts a reader, and starts it again if lines that its positions cover have been removed.
  Task<Result<std::vector<ResultLine>>> read_first_page();
  Task<Result<std::vector<ResultLine>>> read_next_page();
  // True if the answer up to the end of `page`, the reader's latest, may lack lines that its positions cover.
  bool lacks_removed_lines(const std::vector<ResultLine>& page) const;
  Task<Result<std::vector<ResultLine>>> read_spaced_lines();

  QueryContext& context_;
  ShardClient& client_;
  ClusterMapSource get_map_;
  LogScan scan_;
  ReadOptions options_;
  Duration interval_;
  uint32_t remaining_line_count_;
  std::optional<LogcliPage> logcli_page_;
  RunningQuery running_;
  std::optional<LogReader> reader_;
  Coverage coverage_;
  uint64_t line_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace wintrail
