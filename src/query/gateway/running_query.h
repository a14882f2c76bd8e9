// Accounts for one client query from its start to its destruction: the concurrency limit, the counters of outcomes and
// the slow query log. For the event loop thread.
#pragma once

#include <optional>
#include <string>

#include "query/requests.h"
#include "query/shard/shard_server.h"

namespace wintrail {

class RunningQuery {
 public:
  RunningQuery(QueryContext& context, std::string tenant, std::string query);
  RunningQuery(const RunningQuery&) = delete;
  RunningQuery& operator=(const RunningQuery&) = delete;
  // A query without an outcome counts as cancelled.
  ~RunningQuery();

  // Runs a step of the query, and counts its time. An error is the query's outcome. Yields kOverloaded at once if the
  // query started beyond the concurrency limit.
  template <class T>
  Task<Result<T>> run_step(Task<Result<T>> step) {
    if (outcome_ && !*outcome_) co_return outcome_->get_error();
    step_start_ = context_.runtime.get_time();
    Result<T> result = co_await step;
    elapsed_time_ = get_elapsed_time();
    step_start_.reset();
    if (!result) outcome_ = result.get_error();
    co_return result;
  }
  // Notes the statistics of `coverage`, and sets its elapsed time.
  void record_progress(Coverage& coverage);
  void record_success() { outcome_ = Ok{}; }

  // Excludes the time between steps, in which the client reads.
  Duration get_elapsed_time() const;

 private:
  QueryContext& context_;
  std::string tenant_;
  std::string query_;
  std::optional<TimePoint> step_start_;
  Duration elapsed_time_{};
  ScanStatistics statistics_;
  std::optional<Status> outcome_;
};

}  // namespace wintrail
