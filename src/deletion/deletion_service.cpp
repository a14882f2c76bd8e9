#include "deletion/deletion_service.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "deletion/filter_selector.h"
#include "query/pipeline/scan_plan.h"
#include "query/pipeline/scan_query.h"

namespace wintrail {
namespace {

// A scan may read a whole replica. Heartbeats detect a dead node, and a client that leaves cancels the calls.
constexpr CallOptions kDeleteOptions{.timeout = 24h, .cancels_handler = true};
constexpr CallOptions kListOptions{.timeout = 5s};
// A second round outlasts an election or a failover.
constexpr int kRoundCount = 2;
constexpr Duration kRoundDelay = 1s;

template <class Request>
Task<std::pair<ShardId, Result<typename Request::Reply>>> call_shard(NodeEnvironment environment, Request request,
                                                                     CallOptions options) {
  std::string errors;
  for (int round = 0; round < kRoundCount; ++round) {
    if (round > 0) co_await sleep_for(environment.runtime, kRoundDelay);
    errors.clear();
    for (const NodeId node : ReplicaSet(get_placement(*environment.directory.get_map(), request.shard).replicas)) {
      auto reply = co_await call_node(environment.network, node, request, options);
      if (reply) co_return {request.shard, std::move(reply)};
      errors += fmt::format("; node {}: {}", node, reply.get_error().message);
    }
  }
  co_return {request.shard, make_error(ErrorCode::kNotEnoughReplicas, "shard {} failed{}", request.shard, errors)};
}

// Yields the replies by shard. A shard that fails does not stop the others.
template <class Request, class Reply = Request::Reply>
Task<Result<std::vector<Reply>>> call_all_shards(NodeEnvironment environment, Request request, size_t shard_count,
                                                 CallOptions options) {
  TaskGroup<std::pair<ShardId, Result<Reply>>> calls(environment.runtime);
  for (request.shard = ShardId(0); request.shard.value < shard_count; request.shard = request.shard + 1) {
    calls.spawn_task(call_shard(environment, request, options));
  }
  std::vector<Reply> replies(shard_count);
  std::optional<Error> error;
  while (auto result = co_await calls.wait_for_result()) {
    auto& [shard, reply] = *result;
    if (reply) replies[shard.value] = std::move(*reply);
    if (!reply) error = reply.get_error();
  }
  if (error) co_return *error;
  co_return replies;
}

}  // namespace

DeletionService::DeletionService(NodeEnvironment environment, ReplicaHost& replicas)
    : environment_(environment), replicas_(replicas) {
  serve_requests<DeleteLinesRequest>(environment.network,
                                     [this](NodeId, auto request) { return serve_deletion(std::move(request)); });
  serve_requests<ListDeletionsRequest>(
      environment.network, [this](NodeId, auto request) { return replicas_.list_deletions(request.shard); });
}

DeletionRequest DeletionService::make_request(std::string tenant, TimeRange time_range) const {
  return {environment_.runtime.draw_random(), std::move(tenant), time_range.min_ns, time_range.max_ns,
          environment_.runtime.get_unix_time_ns()};
}

// Every shard takes part, whatever the selector: each must also prove that none of its unlogged files holds a line.
Task<Result<uint64_t>> DeletionService::delete_lines(DeleteLinesRequest request) {
  Status status = co_await run_work(environment_.runtime, WorkClass::kQuery,
                                    [scan = LogScan{.query = request.filter, .dialect = request.dialect}] {
                                      make_scan_plan(parse_scan_query(scan));
                                    });
  if (status) status = co_await environment_.directory.refresh_map();
  if (!status) co_return status.get_error();
  const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
  if (map->format_version < 2) {
    co_return make_error(ErrorCode::kConflict,
                         "lines can be deleted once every node is upgraded; see `wintrail status`");
  }
  DeletionRequest& deletion = request.deletion;
  deletion.shard_count = map->shards.size();
  const auto counts = co_await call_all_shards(environment_, request, deletion.shard_count, kDeleteOptions);
  if (!counts && request.is_dry_run) co_return counts.get_error();
  if (!counts) {
    co_return make_error(counts.get_error().code, "only some of the lines may be deleted, so repeat the request: {}",
                         counts.get_error().message);
  }
  const uint64_t line_count = std::reduce(counts->begin(), counts->end());
  if (!request.is_dry_run) {
    spdlog::info("deletion {:016x} has hidden {} lines of tenant '{}'", deletion.id, line_count, deletion.tenant);
  }
  co_return line_count;
}

Task<Result<std::vector<DeletionReport>>> DeletionService::list_deletions(std::string tenant) {
  const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
  if (map->format_version < 2) co_return std::vector<DeletionReport>();
  const auto shards = co_await call_all_shards(environment_, ListDeletionsRequest{}, map->shards.size(), kListOptions);
  if (!shards) co_return shards.get_error();
  std::vector<DeletionReport> reports = make_deletion_reports(*shards);
  std::erase_if(reports, [&](const DeletionReport& report) { return report.request.tenant != tenant; });
  co_return reports;
}

Task<Result<uint64_t>> DeletionService::serve_deletion(DeleteLinesRequest request) {
  const RowSelector select_rows = make_filter_selector(environment_.runtime, environment_.file_system, request);
  if (!request.is_dry_run) co_return co_await replicas_.mask_rows(request.shard, request.deletion, select_rows);
  const auto snapshot = co_await replicas_.acquire_snapshot(request.shard, {.is_probe = true});
  if (!snapshot) co_return snapshot.get_error();
  uint64_t line_count = 0;
  for (const VisiblePart& visible : (*snapshot)->parts) {
    const Result<RowMask> mask = co_await select_rows(*snapshot, visible, visible.part.blocks);
    if (!mask) co_return mask.get_error();
    line_count += mask->row_count - visible.part.get_masked_row_count();
  }
  co_return line_count;
}

}  // namespace wintrail
