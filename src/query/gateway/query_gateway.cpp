#include "query/gateway/query_gateway.h"

#include "query/gateway/sized_work.h"
#include "query/metric/metric_evaluator.h"
#include "query/pipeline/regex_limits.h"

namespace wintrail {

QueryGateway::QueryGateway(QueryContext& context, ClusterMapSource get_map)
    : context_(context), get_map_(std::move(get_map)), client_(context, get_map_), tails_(context, client_, get_map_) {}

std::unique_ptr<LogQuery> QueryGateway::start_log_query(LogScan scan, ReadOptions options, Duration interval) {
  return std::make_unique<LogQuery>(context_, client_, get_map_, std::move(scan), std::move(options), interval);
}

Task<Result<LogResult>> QueryGateway::query_logs(LogScan scan, ReadOptions options) {
  const std::unique_ptr<LogQuery> query = start_log_query(std::move(scan), std::move(options));
  LogResult result{.memory = std::make_shared<QueryMemory>(context_.options, context_.memory_total)};
  while (!query->is_finished()) {
    Result<std::vector<ResultLine>> page = co_await query->read_page();
    const Status status = capture_failure([&] {
      for (ResultLine& line : *page) {
        result.memory->add_bytes(get_line_bytes(line));
        result.lines.push_back(std::move(line));
      }
    });
    if (!status) co_return status.get_error();
  }
  result.has_more = query->has_more();
  result.coverage = query->get_coverage();
  co_return result;
}

template <class T>
Task<Result<T>> QueryGateway::run_query(std::string tenant, std::string text, Task<Result<T>> query) {
  RunningQuery running(context_, std::move(tenant), std::move(text));
  Result<T> result = co_await running.run_step(std::move(query));
  if (!result) co_return result;
  running.record_progress(result->coverage);
  running.record_success();
  co_return result;
}

Task<Result<MetricResult>> QueryGateway::query_metric(MetricRequest request, ReadOptions options) {
  return run_query(options.tenant, request.query, run_metric_query(request, options));
}

Task<Result<std::shared_ptr<const MetricPlan>>> QueryGateway::plan_metric_query(MetricRequest request) {
  return run_sized_work(context_.runtime, estimate_planning_bytes(request.query), [request] {
    MetricPlan plan = make_metric_plan(request);
    for (CountScan& scan : plan.scans) scan.labels.includes_metadata &= !request.ignores_metadata;
    return std::make_shared<const MetricPlan>(std::move(plan));
  });
}

Task<Result<MetricResult>> QueryGateway::run_metric_query(MetricRequest request, ReadOptions options) {
  const auto plan = co_await plan_metric_query(request);
  if (!plan) co_return plan.get_error();
  const TimePoint deadline = context_.runtime.get_time() + context_.options.timeout;
  const uint64_t max_count = options.is_intermediate ? UINT64_MAX : context_.options.max_series_count;
  ScatterGather shards(context_, client_, get_map_, std::move(options));
  Result<ShardReplies> replies = co_await shards.scatter_request({.count_scans = (*plan)->scans});
  if (!replies) co_return replies.get_error();
  // One count can reach every window, and so can an operand that reads no line. A replacement can multiply its input.
  const size_t work_bytes = request.query.find("label_replace") != std::string::npos
                                ? SIZE_MAX
                                : ((4 * count_result_bytes(*replies)) + request.query.size()) * (*plan)->point_count;
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancel_evaluation = [is_cancelled] { *is_cancelled = true; };
  TaskGroup<Result<std::vector<Series>>> evaluation(context_.runtime);
  evaluation.spawn_task(
      run_sized_work(context_.runtime, work_bytes,
                     [plan = *plan, replies = std::move(*replies), memory = shards.get_memory(), max_count,
                      is_cancelled, &runtime = context_.runtime, deadline, timeout = context_.options.timeout] {
                       const MatchDeadline match_deadline(deadline - runtime.get_time(), timeout);
                       memory->release_bytes(count_result_bytes(replies));  // The mergers count them.
                       std::deque<CountMerger> results;
                       for (size_t index = 0; index < plan->scans.size(); ++index) {
                         results.emplace_back(plan->scans[index], *memory, *is_cancelled);
                         for (const auto& [shard, reply] : replies) results.back().add_result(reply.results.at(index));
                       }
                       return evaluate_metric(*plan, results, max_count, *memory, *is_cancelled);
                     }));
  std::optional<Result<std::vector<Series>>> outcome = co_await evaluation.wait_for_result(deadline);
  if (!outcome || (!*outcome && outcome->get_error().code == ErrorCode::kTimeout))
    co_return make_time_limit_error(context_.options);
  Result<std::vector<Series>>& series = *outcome;
  if (!series) co_return series.get_error();
  co_return MetricResult{std::move(*series), (*plan)->expression.is_scalar(), shards.get_coverage(),
                         shards.get_memory()};
}

Task<Result<LabelCountResult>> QueryGateway::count_labels(LabelCountRequest request, ReadOptions options) {
  return run_query(options.tenant, request.query, run_label_count(request, options));
}

Task<Result<LabelCountResult>> QueryGateway::run_label_count(LabelCountRequest request, ReadOptions options) {
  CountScan scan{.query = std::move(request.query),
                 .time_range = request.time_range,
                 .step = Duration::max(),
                 .range = Duration::max(),
                 .labels = std::move(request.labels),
                 .sufficient_series_count = request.sufficient_series_count,
                 .dialect = request.dialect};
  const uint64_t max_count = options.is_intermediate ? UINT64_MAX : context_.options.max_series_count;
  ScatterGather shards(context_, client_, get_map_, std::move(options));
  Result<ShardReplies> replies = co_await shards.scatter_request({.count_scans = {scan}});
  if (!replies) co_return replies.get_error();
  const size_t work_bytes = 4 * count_result_bytes(*replies);
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancel_merge = [is_cancelled] { *is_cancelled = true; };
  Result<LabelCountResult> result = co_await run_sized_work(
      context_.runtime, work_bytes,
      [scan, replies = std::move(*replies), memory = shards.get_memory(), max_count, is_cancelled] {
        memory->release_bytes(count_result_bytes(replies));  // The merger counts them.
        CountMerger merger(scan, *memory, *is_cancelled);
        for (const auto& [shard, reply] : replies) merger.add_result(reply.results.at(0));
        LabelCountResult counts{.is_truncated = merger.is_truncated(), .memory = memory};
        merger.visit_series([&](std::string_view key, std::span<const BucketEntry> entries) {
          if (counts.is_truncated && counts.counts.size() == max_count) return;
          LabelCount& count = counts.counts.emplace_back(std::string(key));
          check_series_limit(counts.counts.size(), max_count);
          for (const BucketEntry& entry : entries) count.line_count += entry.count;
        });
        std::ranges::sort(counts.counts, {}, &LabelCount::key);
        return counts;
      });
  if (result) result->coverage = shards.get_coverage();
  co_return result;
}

Task<Result<ShardCounts>> QueryGateway::gather_counts(std::vector<CountScan> scans, ReadOptions options) {
  return run_query(options.tenant, scans.front().query, run_count_scans(scans, options));
}

Task<Result<ShardCounts>> QueryGateway::run_count_scans(std::vector<CountScan> scans, ReadOptions options) {
  ScatterGather shards(context_, client_, get_map_, std::move(options));
  Result<ShardReplies> replies = co_await shards.scatter_request({.count_scans = std::move(scans)});
  if (!replies) co_return replies.get_error();
  co_return ShardCounts{std::move(*replies), shards.get_coverage(), shards.get_memory()};
}

Task<Result<TailResult>> QueryGateway::tail_logs(TailRequest request) {
  const std::string tenant = request.tenant;
  return tail_slots_.run_poll(tenant, tails_.read_lines(std::move(request)));
}

}  // namespace wintrail
