#include "query/gateway/query_gateway.h"

#include <numeric>

#include "coordination/routing.h"
#include "query/gateway/line_merger.h"
#include "query/gateway/metric_evaluator.h"
#include "query/logql/parser.h"
#include "query/pipeline/scan_plan.h"
#include "query/series_table.h"

namespace wintrail {
namespace {

// A tail scans at most this often, unless lines are waiting.
constexpr Duration kMinTailInterval = 200ms;
// A tail also scans this often without a notification, in case the replica that it waits on is cut off.
constexpr Duration kMaxTailInterval = 2s;
// What compiling a regular expression is taken to cost, in the bytes of run_sized_work.
constexpr size_t kRegexWorkBytes = size_t{1} << 20;

// The gateway's work for one shard request. The throttle therefore admits 12 to 20,000 of them a second.
constexpr Duration kShardRequestCost = 50us;
constexpr Throttle::Options kThrottle{.reference_cores = 0.01, .max_cores = 1, .may_refuse = true};
// Queries over several shard groups get this share of max_concurrent_queries, so they cannot lock out the others.
constexpr uint64_t kWideQueryDivisor = 4;
constexpr uint64_t kRankCount = 1 << 20;

using ShardResult = std::pair<ShardId, Result<ShardQueryReply>>;

Task<ShardResult> attach_shard(ShardId shard, Task<Result<ShardQueryReply>> call) {
  co_return ShardResult(shard, co_await call);
}

std::set<ShardId> find_shards(const std::vector<std::string>& queries, const ShardRouter& router) {
  std::set<uint32_t> groups;
  for (const std::string& query : queries) {
    const ScanPlan plan = make_scan_plan(logql::parse_log_query(query));
    if (plan.services) {
      for (const std::string& service : *plan.services) groups.insert(router.select_group(service));
    } else {
      for (uint32_t group = 0; group < router.get_group_count(); ++group) groups.insert(group);
    }
  }
  std::set<ShardId> shards;
  for (const uint32_t group : groups) {
    for (uint32_t index = 0; index < router.get_shard_count(group); ++index) {
      shards.insert(router.get_first_shard(group) + index);
    }
  }
  return shards;
}

void check_shard(ShardId shard, const ClusterMap& map) {
  if (shard.value >= map.shards.size()) {
    throw_failure(ErrorCode::kBadRequest, "shard {} does not exist; the cluster has {} shards", shard,
                  map.shards.size());
  }
}

size_t count_bytes(const ShardQueryReply& reply) {
  return std::transform_reduce(reply.results.begin(), reply.results.end(), size_t{0}, std::plus(),
                               [](const SharedBytes& result) { return result.size(); });
}

size_t count_bytes(const std::vector<std::pair<ShardId, ShardQueryReply>>& replies) {
  return std::transform_reduce(replies.begin(), replies.end(), size_t{0}, std::plus(),
                               [](const auto& reply) { return count_bytes(reply.second); });
}

struct SummedCounts {
  std::vector<SeriesCounts> series;
  bool is_truncated = false;
};

SummedCounts sum_replies(const std::vector<std::pair<ShardId, ShardQueryReply>>& replies, size_t scan_index,
                         QueryMemory& memory, uint64_t max_series_count) {
  SeriesTable table(memory, max_series_count);
  bool is_truncated = false;
  for (const auto& [shard, reply] : replies) {
    const auto result = decode_value<CountScanResult>(reply.results.at(scan_index));
    is_truncated |= result.is_truncated;
    table.add_encoded_counts(result.counts);
    if (result.is_truncated && table.get_series_count() > max_series_count / 2) break;
  }
  return {table.take_series(), is_truncated};
}

}  // namespace

QueryGateway::QueryGateway(QueryContext& context, ClusterMapSource get_map)
    : context_(context),
      get_map_(get_map),
      client_(context, std::move(get_map)),
      throttle_(context.runtime, kThrottle, [this] {
        return std::max(context_.runtime.get_lag(), replica_lag_.get_lag(context_.runtime.get_time()));
      }) {}

QueryGateway::Slot QueryGateway::take_slot(uint64_t& running_count, uint64_t max_count, std::string_view kind) {
  if (running_count >= max_count) {
    throw_failure(ErrorCode::kOverloaded, "the node is running its limit of {} {}", max_count, kind);
  }
  ++running_count;
  return Slot(&running_count);
}

template <class T>
Task<T> QueryGateway::admit_query(Task<T> query) {
  QueryStatistics& statistics = context_.statistics;
  ++statistics.query_count;
  absl::Cleanup count_cancellation = [&statistics] { ++statistics.cancelled_query_count; };
  try {
    const Slot slot = take_slot(statistics.running_query_count, context_.options.max_concurrent_queries, "queries");
    T result = co_await query;
    std::move(count_cancellation).Cancel();
    co_return result;
  } catch (const Failure& failure) {
    std::move(count_cancellation).Cancel();
    const ErrorCode code = failure.get_error().code;
    const bool is_refusal = code == ErrorCode::kLimitExceeded || code == ErrorCode::kOverloaded;
    ++(is_refusal ? statistics.refused_query_count : statistics.failed_query_count);
    throw;
  }
}

QueryGateway::Operation QueryGateway::start_operation(ReadOptions options) const {
  return {std::move(options), context_.runtime.get_time() + context_.options.timeout,
          std::make_shared<QueryMemory>(context_.options, context_.memory_total)};
}

Task<std::vector<ShardQueryRequest>> QueryGateway::route_request(ShardQueryRequest request,
                                                                 const ReadOptions& options) {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  std::vector<std::string> queries;
  if (request.log_scan) queries.push_back(request.log_scan->query);
  for (const CountScan& scan : request.count_scans) queries.push_back(scan.query);
  const bool may_have_regex = std::ranges::any_of(queries, [](const std::string& query) {
    return query.find('~') != std::string::npos || query.find("(?") != std::string::npos;
  });
  std::set<ShardId> shards =
      co_await run_sized_work(context_.runtime, may_have_regex ? kRegexWorkBytes : 0,
                              [queries, router = ShardRouter(*map)] { return find_shards(queries, router); });
  // A demanded position is checked even on a shard that cannot hold a match.
  for (const auto& [shard, position] : options.min_positions) shards.insert(shard);
  if (options.shard) shards = {*options.shard};

  std::vector<ShardQueryRequest> requests;
  for (const ShardId shard : shards) {
    check_shard(shard, *map);
    const auto demanded = options.min_positions.find(shard);
    request.shard = shard;
    request.requirement = {.min_position = demanded == options.min_positions.end() ? Position() : demanded->second,
                           .allows_stale = options.allows_stale};
    requests.push_back(request);
  }
  co_return requests;
}

Task<QueryGateway::Replies> QueryGateway::gather_replies(std::vector<ShardQueryRequest> requests,
                                                         Operation& operation) {
  const ShardRouter router(*get_map_());
  Slot wide_slot;
  uint64_t rank = 0;
  if (operation.coverage.positions.empty()) {
    if (requests.size() > router.get_shard_count(router.get_group_count() - 1)) {
      wide_slot = take_slot(wide_request_count_, (context_.options.max_concurrent_queries / kWideQueryDivisor) + 1,
                            "queries over several shard groups");
    }
    // Under overload, a query's chance of admission is inversely proportional to its shard count. Later rounds have
    // rank 0, because refusing one would waste the earlier ones.
    rank = (context_.runtime.draw_random() % kRankCount + 1) * requests.size();
    const Status status = co_await throttle_.admit_work(rank, kShardRequestCost * std::ssize(requests));
    if (!status) throw Failure(status.get_error());
  }
  TaskGroup<ShardResult> calls(context_.runtime);
  for (ShardQueryRequest& request : requests) {
    const ShardId shard = request.shard;
    request.rank = rank;
    calls.spawn_task(attach_shard(shard, client_.query_shard(std::move(request), operation.options, requests.size())));
  }
  Replies replies;
  while (!calls.empty()) {
    std::optional<ShardResult> result = co_await calls.wait_for_result(operation.deadline);
    if (!result) throw Failure(make_time_limit_error(context_.options));
    auto& [shard, reply] = *result;
    if (!reply && reply.get_error().code == ErrorCode::kOverloaded) {
      replica_lag_.record_lag(context_.runtime.get_time(), 2 * Throttle::kReferenceLag);
    }
    // A shard cannot be left out if the client demands its position, or if an earlier round has taken lines from it.
    if (!reply && operation.options.allows_partial && !is_final_error(reply.get_error()) &&
        !operation.options.min_positions.contains(shard) && !operation.coverage.positions.contains(shard)) {
      operation.coverage.missing_shards.push_back(shard);
      continue;
    }
    operation.memory->add_bytes(count_bytes(*reply));
    operation.coverage.positions.emplace(shard, reply->position);
    operation.last_blocks.emplace(shard, reply->last_block);
    replies.emplace_back(shard, std::move(*reply));
  }
  replica_lag_.record_lag(context_.runtime.get_time(), 0s);
  std::ranges::sort(operation.coverage.missing_shards);
  co_return replies;
}

Task<LogResult> QueryGateway::gather_lines(std::vector<ShardQueryRequest> requests, uint32_t limit,
                                           Operation& operation) {
  const auto merger = std::make_shared<LineMerger>(std::move(requests), limit, operation.memory);
  while (!(requests = merger->take_requests()).empty()) {
    Replies replies = co_await gather_replies(std::move(requests), operation);
    const size_t byte_count = count_bytes(replies) + limit * sizeof(ResultLine);
    co_await run_sized_work(context_.runtime, byte_count, [merger, replies = std::move(replies)] {
      merger->add_replies(replies);
      return Ok{};
    });
  }
  LogResult result{.lines = merger->take_lines(), .coverage = operation.coverage};
  result.has_more = result.lines.size() > limit;
  if (result.has_more) result.lines.pop_back();
  co_return result;
}

Task<LogResult> QueryGateway::run_log_query(LogScan scan, Operation& operation) {
  const uint32_t limit = scan.limit;
  co_return co_await gather_lines(co_await route_request({.log_scan = std::move(scan)}, operation.options), limit,
                                  operation);
}

Task<LogResult> QueryGateway::query_logs(LogScan scan, ReadOptions options) {
  Operation operation = start_operation(std::move(options));
  co_return co_await admit_query(run_log_query(std::move(scan), operation));
}

Task<MetricResult> QueryGateway::query_metric(MetricRequest request, ReadOptions options) {
  return admit_query(run_metric_query(std::move(request), std::move(options)));
}

Task<MetricResult> QueryGateway::run_metric_query(MetricRequest request, ReadOptions options) {
  Operation operation = start_operation(std::move(options));
  const auto plan = std::make_shared<const MetricPlan>(make_metric_plan(request));
  Replies replies =
      co_await gather_replies(co_await route_request({.count_scans = plan->scans}, operation.options), operation);
  // One count can reach every window.
  const size_t work_bytes = 4 * count_bytes(replies) * plan->point_count;
  std::vector<Series> series = co_await run_sized_work(
      context_.runtime, work_bytes,
      [plan, replies = std::move(replies), memory = operation.memory, max_count = context_.options.max_series_count] {
        std::vector<std::vector<SeriesCounts>> counts;
        counts.reserve(plan->scans.size());
        for (size_t index = 0; index < plan->scans.size(); ++index) {
          counts.push_back(sum_replies(replies, index, *memory, max_count).series);
        }
        return evaluate_metric(*plan, std::move(counts), *memory);
      });
  co_return MetricResult{std::move(series), plan->expression.is_scalar(), std::move(operation.coverage)};
}

Task<LabelCountResult> QueryGateway::count_labels(LabelCountRequest request, ReadOptions options) {
  return admit_query(run_label_count(std::move(request), std::move(options)));
}

Task<LabelCountResult> QueryGateway::run_label_count(LabelCountRequest request, ReadOptions options) {
  Operation operation = start_operation(std::move(options));
  CountScan scan{.query = std::move(request.query),
                 .time_range = request.time_range,
                 .step = Duration::max(),
                 .range = Duration::max(),
                 .labels = std::move(request.labels),
                 .sufficient_series_count = request.sufficient_series_count};
  Replies replies =
      co_await gather_replies(co_await route_request({.count_scans = {std::move(scan)}}, operation.options), operation);
  const size_t work_bytes = 4 * count_bytes(replies);
  LabelCountResult result = co_await run_sized_work(
      context_.runtime, work_bytes,
      [replies = std::move(replies), memory = operation.memory, max_count = context_.options.max_series_count] {
        SummedCounts sum = sum_replies(replies, 0, *memory, max_count);
        LabelCountResult counts{.is_truncated = sum.is_truncated};
        for (SeriesCounts& series : sum.series)
          counts.counts.push_back({std::move(series.key), series.counts.at(0).count});
        std::ranges::sort(counts.counts, {}, &LabelCount::key);
        return counts;
      });
  result.coverage = std::move(operation.coverage);
  co_return result;
}

Task<TailResult> QueryGateway::tail_logs(TailRequest request) {
  QueryStatistics& statistics = context_.statistics;
  absl::Cleanup count_refusal = [&statistics] { ++statistics.refused_query_count; };
  const Slot slot = take_slot(statistics.running_tail_count, context_.options.max_concurrent_tails, "tails");
  std::move(count_refusal).Cancel();
  if (!request.cursor) co_return co_await start_tail(std::move(request));
  Runtime& runtime = context_.runtime;
  const TimePoint deadline = runtime.get_time() + request.wait;
  TailResult result{.cursor = *request.cursor};
  while (true) {
    const TimePoint next_scan = runtime.get_time() + kMinTailInterval;
    result = co_await read_new_lines(request, std::move(result.cursor));
    if (!result.lines.empty() || runtime.get_time() >= deadline) co_return result;
    co_await sleep_until(runtime, std::min(next_scan, deadline));
    co_await wait_for_new_blocks(result.cursor, std::min(deadline, runtime.get_time() + kMaxTailInterval));
  }
}

Task<TailResult> QueryGateway::start_tail(TailRequest request) {
  Operation operation = start_operation({});
  LogResult history = co_await run_log_query({.query = std::move(request.query),
                                              .time_range = {.min_ns = request.history_start_ns},
                                              .limit = request.history_limit,
                                              .format = request.format},
                                             operation);
  std::ranges::reverse(history.lines);
  TailResult result{std::move(history.lines)};
  for (const auto& [shard, last_block] : operation.last_blocks) {
    result.cursor.shards.push_back({shard, operation.coverage.positions[shard], last_block + 1, last_block});
  }
  co_return result;
}

Task<TailResult> QueryGateway::read_new_lines(const TailRequest& request, TailCursor cursor) {
  Operation operation = start_operation({});
  const LogScan scan{.query = request.query, .is_forward = true, .after = cursor.after, .format = request.format};
  std::vector<ShardQueryRequest> requests = co_await route_request({.log_scan = scan}, operation.options);
  if (!std::ranges::equal(requests, cursor.shards, {}, &ShardQueryRequest::shard, &TailCursor::Shard::shard)) {
    throw_failure(ErrorCode::kBadRequest, "the cursor belongs to a tail of other shards than the query reads");
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    const TailCursor::Shard& shard = cursor.shards[index];
    requests[index].requirement.min_position = shard.position;
    requests[index].log_scan->blocks.first = shard.first_block;
    if (cursor.after) requests[index].log_scan->blocks.last = shard.last_block;
  }
  LogResult page = co_await gather_lines(std::move(requests), request.limit, operation);
  for (TailCursor::Shard& shard : cursor.shards) {
    if (!cursor.after) {
      shard.position = page.coverage.positions[shard.shard];
      shard.last_block = operation.last_blocks[shard.shard];
    }
    if (!page.has_more) shard.first_block = shard.last_block + 1;
  }
  cursor.after = page.has_more ? std::optional(page.lines.back().key) : std::nullopt;
  co_return TailResult{std::move(page.lines), std::move(cursor)};
}

Task<> QueryGateway::wait_for_new_blocks(const TailCursor& cursor, TimePoint deadline) {
  const Duration timeout = deadline - context_.runtime.get_time();
  if (timeout <= 0s) co_return;
  TaskGroup<Ok> waits(context_.runtime);
  for (const TailCursor::Shard& shard : cursor.shards) {
    waits.spawn_task(yield_ok(client_.wait_for_shard(shard.shard, shard.position, timeout)));
  }
  co_await waits.wait_for_result(deadline);
}

}  // namespace wintrail
