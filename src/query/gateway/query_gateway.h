// The gateway side of queries: routes a query to the shards that can hold its lines, and merges their answers.
// For the event loop thread. Every coroutine stops its shards' work when it is cancelled.
#pragma once

#include <memory>

#include "query/gateway/log_query.h"
#include "query/gateway/tail_reader.h"
#include "query/gateway/tail_slots.h"

namespace wintrail {

struct MetricPlan;

// Each reply has an encoded CountScanResult for each scan, and is charged to `memory`.
struct ShardCounts {
  ShardReplies replies;
  Coverage coverage;
  ResultMemory memory;
};

class QueryGateway {
 public:
  QueryGateway(QueryContext& context, ClusterMapSource get_map);

  Runtime& get_runtime() const { return context_.runtime; }
  const RequestOutcomes& get_outcomes() const { return client_.get_outcomes(); }

  // scan.limit is at most kMaxLineLimit. See LogQuery for `interval`. The result must not outlive the gateway.
  std::unique_ptr<LogQuery> start_log_query(LogScan scan, ReadOptions options, Duration interval = {});
  // Holds all pages of the same at once, within the memory limit.
  Task<Result<LogResult>> query_logs(LogScan scan, ReadOptions options);
  Task<Result<MetricResult>> query_metric(MetricRequest request, ReadOptions options);
  Task<Result<LabelCountResult>> count_labels(LabelCountRequest request, ReadOptions options);
  // `scans` is not empty. All of them read one snapshot of each shard.
  Task<Result<ShardCounts>> gather_counts(std::vector<CountScan> scans, ReadOptions options);
  Task<Result<TailResult>> tail_logs(TailRequest request);

 private:
  template <class T>
  Task<Result<T>> run_query(std::string tenant, std::string text, Task<Result<T>> query);
  Task<Result<std::shared_ptr<const MetricPlan>>> plan_metric_query(MetricRequest request);
  Task<Result<MetricResult>> run_metric_query(MetricRequest request, ReadOptions options);
  Task<Result<LabelCountResult>> run_label_count(LabelCountRequest request, ReadOptions options);
  Task<Result<ShardCounts>> run_count_scans(std::vector<CountScan> scans, ReadOptions options);

  QueryContext& context_;
  ClusterMapSource get_map_;
  ShardClient client_;
  TailReader tails_;
  TailSlots tail_slots_{context_};
};

}  // namespace wintrail
