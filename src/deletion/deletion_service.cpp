#include "deletion/deletion_service.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "coordination/placement.h"
#include "coordination/routing.h"
#include "deletion/filter_selector.h"
#include "query/pipeline/scan_plan.h"
#include "query/pipeline/scan_query.h"
#include "replica/routing/routing_admin.h"
#include "replica/shard_calls.h"

namespace wintrail {
namespace {

// A scan may read a whole replica. Heartbeats detect a dead node, and a client that leaves cancels the calls.
constexpr CallOptions kDeleteOptions{.timeout = 24h, .cancels_handler = true};
constexpr CallOptions kListOptions{.timeout = 5s};
constexpr Duration kDiskCheckInterval = 1s;
// Outlasts the failover from a frozen replica. After a longer time, the client may have left a proxy.
constexpr Duration kScopeTimeout = 5s;

}  // namespace

DeletionService::DeletionService(NodeEnvironment environment, ReplicaHost& replicas, DiskCheck find_disk_problem)
    : environment_(environment), replicas_(replicas), find_disk_problem_(std::move(find_disk_problem)) {
  serve_requests<DeleteBoundedLinesRequest>(
      environment.network, [this](NodeId, auto bounded) { return serve_deletion(std::move(bounded.request)); });
  serve_requests<ReadDeletionBoundRequest>(environment.network,
                                           [this](NodeId, auto request) { return read_bound(request.shard); });
  serve_requests<ListDeletionsRequest>(
      environment.network, [this](NodeId, auto request) { return replicas_.list_deletions(request.shard); });
}

DeletionRequest DeletionService::make_request(std::string tenant, TimeRange time_range) const {
  return {environment_.runtime.draw_random(), std::move(tenant), time_range.min_ns, time_range.max_ns,
          environment_.runtime.get_unix_time_ns()};
}

// Every shard takes part, whatever the selector: each must also prove that none of its unlogged files holds a line.
Task<Result<DeletionResult>> DeletionService::delete_lines(DeleteLinesRequest request,
                                                           std::optional<DeletionScope> scope) {
  const TimePoint scope_deadline = environment_.runtime.get_time() + kScopeTimeout;
  Status status =
      co_await run_work(environment_.runtime, WorkClass::kGatewayQuery,
                        [scan = LogScan{.query = request.filter, .dialect = request.dialect}] {
                          // A later release may repeat the deletion, and compute other signatures.
                          if (make_scan_plan(parse_scan_query(scan)).reads_signatures)
                            throw_failure(ErrorCode::kUnsupported, "a deletion cannot select lines by signature");
                        });
  if (status) status = co_await environment_.directory.refresh_map();
  if (!status) co_return status.get_error();
  const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
  DeletionRequest& deletion = request.deletion;
  const bool has_given_scope = scope.has_value();
  if (!scope) {
    auto current_scope = co_await read_scope(map);
    if (!current_scope) co_return current_scope.get_error();
    if (!request.is_dry_run && environment_.runtime.get_time() > scope_deadline) {
      co_return make_error(ErrorCode::kTimeout, "reading the deletion's scope took over {} s, so nothing was deleted",
                           kScopeTimeout / 1s);
    }
    scope = std::move(*current_scope);
  }
  if (scope->cluster_id != map->cluster_id) {
    co_return make_error(ErrorCode::kBadRequest, "scope is from a dry run on cluster {:016x}, but this is {:016x}",
                         scope->cluster_id, map->cluster_id);
  }
  if (scope->label_rules == logql::LabelRules::kUnsupported) {
    co_return make_error(ErrorCode::kBadRequest,
                         "scope is from a dry run under the label rules of release 0.3.0; repeat the dry run");
  }
  deletion.shard_count = std::max(map->shards.size(), scope->bounds.size());
  if (const size_t shard_count = environment_.directory.get_map()->shards.size(); shard_count < scope->bounds.size()) {
    co_return make_error(ErrorCode::kReplicaBehind,
                         "scope has {} shards, but this node's cluster map has only {}, so nothing was deleted",
                         scope->bounds.size(), shard_count);
  }
  request.label_rules = scope->label_rules;
  // A shard that was added since the dry run holds only later lines.
  scope->bounds.resize(deletion.shard_count);
  auto requests = make_shard_requests(DeleteBoundedLinesRequest{.request = request}, deletion.shard_count);
  for (auto& [shard, shard_request] : requests) {
    shard_request.shard = shard;
    shard_request.bound = scope->bounds[shard.value];
  }
  const auto counts = co_await call_all_shards(environment_, std::move(requests), kDeleteOptions);
  if (!counts && request.is_dry_run) co_return counts.get_error();
  if (!counts) {
    // Without a given scope, the same request reads a new one.
    const bool is_transient = counts.get_error().code == ErrorCode::kConflict && !has_given_scope;
    co_return make_error(is_transient ? ErrorCode::kReplicaBehind : counts.get_error().code,
                         "only some of the lines may be deleted, so repeat the request: {}",
                         counts.get_error().message);
  }
  const uint64_t line_count = std::reduce(counts->begin(), counts->end());
  if (!request.is_dry_run) {
    spdlog::info("deletion {:016x} has hidden {} lines of tenant '{}'", deletion.id, line_count,
                 deletion.tenant.empty() ? "default" : deletion.tenant);
  }
  co_return DeletionResult{line_count, std::move(*scope)};
}

Task<Result<DeletionScope>> DeletionService::read_scope(std::shared_ptr<const ClusterMap> map) {
  auto bounds = co_await call_all_shards(
      environment_, make_shard_requests(ReadDeletionBoundRequest{}, map->shards.size()), kListOptions);
  if (!bounds) co_return bounds.get_error();
  const RoutingVersion version = std::ranges::max(*bounds, {}, &DeletionBound::fence_version).fence_version;
  if (version > map->get_routing_version()) {
    Status status = co_await environment_.directory.refresh_map();
    if (status) status = check_routing_version(*environment_.directory.get_map(), version);
    if (!status) co_return status.get_error();
    if (environment_.directory.get_map()->epoch != map->epoch)
      co_return make_error(ErrorCode::kReplicaBehind, "the cluster map was restored meanwhile, so nothing was deleted");
    // `map` may be from a stale read of the store, and then the added shards hold earlier lines.
    if (environment_.directory.get_map()->shards.size() > map->shards.size())
      co_return co_await read_scope(environment_.directory.get_map());
  }
  co_return DeletionScope{map->cluster_id, std::move(*bounds), select_label_rules(*map)};
}

Task<Result<std::vector<DeletionReport>>> DeletionService::list_deletions(std::string tenant) {
  const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
  auto replies = co_await call_all_shards(environment_, make_shard_requests(ListDeletionsRequest{}, map->shards.size()),
                                          kListOptions);
  if (!replies) co_return replies.get_error();
  std::vector<DeletionReport> reports = make_deletion_reports(*replies);
  std::erase_if(reports, [&](const DeletionReport& report) { return report.request.tenant != tenant; });
  const auto has_unknown_shard = [&](const DeletionReport& report) {
    return report.request.shard_count > map->shards.size();
  };
  if (std::ranges::any_of(reports, has_unknown_shard)) {
    Status status = co_await environment_.directory.refresh_map();
    if (status) status = co_await confirm_routing(environment_, kListOptions.timeout);
    if (!status) co_return status.get_error();
    // Otherwise restore-log has given those shards up.
    if (environment_.directory.get_map()->shards.size() > map->shards.size()) co_return co_await list_deletions(tenant);
  }
  co_return reports;
}

Task<Result<DeletionBound>> DeletionService::read_bound(ShardId shard) {
  const auto snapshot = co_await replicas_.acquire_snapshot(shard, {.purpose = ReadPurpose::kTail, .is_probe = true});
  if (!snapshot) co_return snapshot.get_error();
  co_return DeletionBound{(*snapshot)->position, (*snapshot)->blocks.last, (*snapshot)->unconfirmed_hash,
                          (*snapshot)->fence_version, (*snapshot)->unconfirmed_session};
}

// As for a tail's cursor, a restore or a rollback may have given the bound's block numbers to later lines.
Task<Status> DeletionService::check_bound(ShardId shard, DeletionBound bound) {
  const auto snapshot = co_await replicas_.acquire_snapshot(shard, {.min_position = bound.position,
                                                                    .min_position_hash = bound.unconfirmed_hash,
                                                                    .purpose = ReadPurpose::kTail,
                                                                    .is_probe = true,
                                                                    .min_position_session = bound.unconfirmed_session});
  if (snapshot) co_return Ok{};
  if (snapshot.get_error().code != ErrorCode::kBadRequest) co_return snapshot.get_error();
  co_return make_error(
      ErrorCode::kBadRequest,
      "the log of shard {} no longer has position {} of the deletion's scope; start with a new dry run", shard,
      bound.position);
}

// Heartbeats continue while the disk is stalled, so only this node can send the gateway on to another replica.
Task<Result<uint64_t>> DeletionService::serve_deletion(DeleteLinesRequest request) {
  Runtime& runtime = environment_.runtime;
  TaskGroup<Result<uint64_t>> deletion(runtime);
  deletion.spawn_task(run_deletion(std::move(request)));
  while (true) {
    if (auto result = co_await deletion.wait_for_result(runtime.get_time() + kDiskCheckInterval))
      co_return std::move(*result);
    if (const auto problem = find_disk_problem_(); problem && problem->code == ErrorCode::kDiskFailure)
      co_return *problem;
  }
}

Task<Result<uint64_t>> DeletionService::run_deletion(DeleteLinesRequest request) {
  if (!request.bound) co_return make_error(ErrorCode::kBadRequest, "the deletion request has no bound");
  if (const Status status = co_await check_bound(request.shard, *request.bound); !status) co_return status.get_error();
  const RowSelector select_rows = make_filter_selector(environment_.runtime, environment_.file_system, request);
  if (!request.is_dry_run) {
    co_return co_await replicas_.mask_rows(request.shard, request.deletion, select_rows, request.bound->last_block);
  }
  const auto snapshot = co_await replicas_.acquire_snapshot(request.shard, {.is_probe = true});
  if (!snapshot) co_return snapshot.get_error();
  uint64_t line_count = 0;
  for (size_t index = 0; index < (*snapshot)->parts.size();) {
    const auto masks =
        co_await select_group_rows(environment_.runtime, select_rows, *snapshot, index, (*snapshot)->blocks);
    for (const size_t end = index + masks.size(); index < end; ++index) {
      const LoggedPart& part = (*snapshot)->parts[index].part;
      const Result<RowMask>& mask = masks.at(part.id);
      if (!mask) co_return mask.get_error();
      line_count += mask->row_count - part.get_masked_row_count();
    }
  }
  co_return line_count;
}

}  // namespace wintrail
