// The shard requests of one request for patterns, which share its time limit. For the event loop thread.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <deque>

#include "query/count_merger.h"
#include "query/gateway/query_gateway.h"
#include "query/gateway/sized_work.h"

namespace wintrail {

// What the worker that reads the counts of some scans is given.
struct MergedCounts {
  std::deque<CountMerger> scans;
  ResultMemory memory;
  const CancellationFlag& is_cancelled;
};

class ScanSequence {
 public:
  ScanSequence(QueryGateway& gateway, ReadOptions options, logql::Dialect dialect)
      : gateway_(gateway), options_(std::move(options)), dialect_(dialect) {}

  Runtime& get_runtime() const { return gateway_.get_runtime(); }
  logql::Dialect get_dialect() const { return dialect_; }
  // Has the earliest position of each shard, and the statistics of all requests.
  const Coverage& get_coverage() const { return coverage_; }

  // Yields read_counts(MergedCounts&), which runs on a worker and so must own all that it uses.
  template <class Read, class Value = std::invoke_result_t<Read, MergedCounts&>>
  Task<Result<Value>> count_series(std::vector<CountScan> scans, Read read_counts) {
    // Clustering costs far more than reading.
    constexpr size_t kWorkPerByte = 16;
    for (CountScan& scan : scans) scan.dialect = dialect_;
    Result<ShardCounts> counts = co_await gateway_.gather_counts(scans, get_options());
    if (!counts) co_return counts.get_error();
    const Coverage coverage = counts->coverage;
    const size_t byte_count = count_result_bytes(counts->replies);
    const auto is_cancelled = std::make_shared<CancellationFlag>(false);
    const absl::Cleanup cancel_work = [is_cancelled] { *is_cancelled = true; };
    Result<Value> value = co_await run_sized_work(
        get_runtime(), kWorkPerByte * byte_count,
        [scans = std::move(scans), counts = std::move(*counts), read_counts = std::move(read_counts), is_cancelled] {
          MergedCounts merged = merge_replies(scans, counts, *is_cancelled);
          return read_counts(merged);
        });
    if (value) add_coverage(coverage);
    co_return value;
  }

  Task<Result<LogResult>> read_lines(LogScan scan);

 private:
  static MergedCounts merge_replies(const std::vector<CountScan>& scans, const ShardCounts& counts,
                                    const CancellationFlag& is_cancelled);
  ReadOptions get_options() const;
  void add_coverage(const Coverage& coverage);

  QueryGateway& gateway_;
  ReadOptions options_;
  logql::Dialect dialect_;
  TimePoint start_time_ = get_runtime().get_time();
  Coverage coverage_;
};

// Returns `text` as a LogQL string.
std::string quote_logql_string(std::string_view text);

}  // namespace wintrail
