#include "query/gateway/scatter_gather.h"

#include <numeric>

#include "part/service_key.h"
#include "query/gateway/sized_work.h"
#include "query/logql/parser.h"
#include "query/pipeline/scan_plan.h"

namespace wintrail {
namespace {

// Beside one for each shard request: parsing, merging and the response cost the gateway as much for any shard count.
constexpr size_t kCreditsPerQuery = 6;

constexpr Duration kUnknownShardTimeout = 1s;
constexpr Duration kRoutingTimeout = 3s;

using ShardResult = std::pair<ShardId, Result<ShardQueryReply>>;

Task<ShardResult> attach_shard(ShardId shard, Task<Result<ShardQueryReply>> call) {
  co_return ShardResult(shard, co_await call);
}

// Returns std::nullopt if any service can match.
std::optional<std::vector<std::string>> list_query_services(const std::vector<std::string>& queries,
                                                            logql::Dialect dialect, logql::LabelRules rules) {
  std::optional<std::vector<std::string>> services(std::in_place);
  for (const std::string& text : queries) {
    logql::LogQuery query = logql::parse_log_query(text, dialect);
    query.label_rules = rules;
    const ScanPlan plan = make_scan_plan(query);
    if (!plan.selects_routing_label) services.reset();
    if (services) services->insert(services->end(), plan.services->begin(), plan.services->end());
  }
  return services;
}

int64_t find_min_timestamp(const ShardQueryRequest& request) {
  int64_t min_ns = request.log_scan ? request.log_scan->time_range.min_ns : INT64_MAX;
  for (const CountScan& scan : request.count_scans) min_ns = std::min(min_ns, scan.time_range.min_ns);
  return min_ns;
}

size_t count_reply_bytes(const ShardQueryReply& reply) {
  return std::transform_reduce(reply.results.begin(), reply.results.end(), size_t{0}, std::plus(),
                               [](const SharedBytes& result) { return result.size(); });
}

}  // namespace

size_t count_result_bytes(const ShardReplies& replies) {
  return std::transform_reduce(replies.begin(), replies.end(), size_t{0}, std::plus(),
                               [](const auto& reply) { return count_reply_bytes(reply.second); });
}

ScatterGather::ScatterGather(QueryContext& context, ShardClient& client, ClusterMapSource get_map, ReadOptions options)
    : context_(context),
      client_(client),
      get_map_(std::move(get_map)),
      options_(std::move(options)),
      memory_(std::make_shared<QueryMemory>(context.options, context.memory_total)),
      router_(context.routers.get_router(*get_map_())) {
  restart_time_limit();
}

void ScatterGather::restart_time_limit() {
  deadline_ = context_.runtime.get_time() + context_.options.timeout - options_.elapsed_time;
}

void ScatterGather::start_lease() {
  if (!lease_) lease_ = std::make_unique<SnapshotLease>(context_, client_);
}

Task<bool> ScatterGather::keep_snapshots() {
  start_lease();
  std::map<ShardId, SnapshotState> states;
  for (const ShardId shard : selected_shards_) {
    if (const std::optional<SnapshotState> state = removed_lines_.find_first_state(shard)) states[shard] = *state;
  }
  return lease_->keep_snapshots(options_.tenant, states);
}

Task<Status> ScatterGather::route_request(ShardQueryRequest request, bool is_tail) {
  request_ = std::move(request);
  request_.tenant = options_.tenant;
  request_.label_rules =
      std::max(options_.label_rules.value_or(select_label_rules(*get_map_())), logql::LabelRules::kPrevious);
  // A tail would later read a shard that its cursor does not name from the first block.
  min_timestamp_ns_ = is_tail ? INT64_MIN : find_min_timestamp(request_);
  std::vector<std::string> queries;
  if (request_.log_scan) queries.push_back(request_.log_scan->query);
  for (const CountScan& scan : request_.count_scans) queries.push_back(scan.query);
  // The scans of one request have one dialect.
  logql::Dialect dialect = request_.log_scan ? request_.log_scan->dialect : logql::Dialect::kNative;
  if (!request_.count_scans.empty()) dialect = request_.count_scans.front().dialect;
  size_t work_bytes = 0;
  for (const std::string& query : queries) work_bytes = std::max(work_bytes, estimate_planning_bytes(query));
  const auto services = co_await run_sized_work(
      context_.runtime, work_bytes,
      [queries, dialect, rules = request_.label_rules] { return list_query_services(queries, dialect, rules); });
  if (!services) co_return services.get_error();
  co_return co_await select_first_shards(*services);
}

Task<Status> ScatterGather::select_first_shards(const std::optional<std::vector<std::string>>& services) {
  if (options_.shard) co_return co_await add_shard(*options_.shard);
  if (services) {
    service_hashes_.emplace();
    add_services(*services);
  }
  select_service_shards();
  // A demanded position is checked even on a shard that cannot hold a match.
  for (const auto& [shard, position] : options_.min_positions) {
    if (const Status status = co_await add_shard(shard); !status) co_return status;
  }
  co_return Ok{};
}

void ScatterGather::restart_with_lease() {
  lease_.reset();
  start_lease();
  new_shards_.assign(selected_shards_.begin(), selected_shards_.end());
  memory_ = std::make_shared<QueryMemory>(context_.options, context_.memory_total);
  coverage_ = {};
  removed_lines_ = {};
  snapshot_ends_.clear();
}

Task<Status> ScatterGather::add_shard(ShardId shard) {
  if (shard.value >= get_map_()->shards.size()) {
    // A client drops a cursor that is refused for good, so that takes proof that the map is current.
    const Status status = co_await context_.confirm_routing(kUnknownShardTimeout);
    if (!status && shard.value >= get_map_()->shards.size()) {
      co_return make_error(ErrorCode::kReplicaBehind, "this node cannot tell whether shard {} has been added: {}",
                           shard, status.get_error().message);
    }
  }
  if (const size_t shard_count = get_map_()->shards.size(); shard.value >= shard_count) {
    co_return make_error(ErrorCode::kBadRequest, "shard {} does not exist; the cluster has {} shards", shard,
                         shard_count);
  }
  select_shard(shard);
  co_return Ok{};
}

void ScatterGather::select_shard(ShardId shard) {
  if (options_.shard.value_or(shard) == shard && selected_shards_.insert(shard).second) new_shards_.push_back(shard);
}

void ScatterGather::add_services(const std::vector<std::string>& services) {
  for (const std::string& service : services) {
    service_hashes_->insert(compute_checksum(make_service_key(options_.tenant, service)));
  }
}

void ScatterGather::select_service_shards() {
  if (!service_hashes_) {
    for (ShardId shard; shard.value < router_.get_shard_count(); shard = shard + 1) select_shard(shard);
    return;
  }
  for (const uint64_t service_hash : *service_hashes_) {
    for (const ShardId shard : locator_->list_shards(router_, service_hash, min_timestamp_ns_)) select_shard(shard);
  }
}

void ScatterGather::select_all_shards() {
  if (std::exchange(service_hashes_, std::nullopt)) select_service_shards();
}

// No line is stored under a new routing before a shard that the service has left shows the fence.
Task<Status> ScatterGather::follow_fence(RoutingVersion fence_version) {
  const Status status = co_await context_.wait_for_routing(
      fence_version, std::min(deadline_, context_.runtime.get_time() + kRoutingTimeout));
  if (status) follow_map();
  co_return status;
}

Task<Status> ScatterGather::follow_restore(uint32_t restore_count, GiveUpId lineage_id) {
  const Status status = co_await context_.wait_for_map(
      [=](const ClusterMap& map) { return map.restore_count >= restore_count && map.lineage.has_id(lineage_id); },
      std::min(deadline_, context_.runtime.get_time() + kRoutingTimeout));
  if (status) follow_map();
  co_return status;
}

void ScatterGather::follow_map() {
  router_ = context_.routers.get_router(*get_map_());
  locator_ = context_.locators.get_locator(*get_map_());
  select_service_shards();
}

std::vector<ShardQueryRequest> ScatterGather::take_first_requests() {
  std::vector<ShardQueryRequest> requests;
  requests.reserve(new_shards_.size());
  for (const ShardId shard : std::exchange(new_shards_, {})) {
    const auto demanded = options_.min_positions.find(shard);
    ShardQueryRequest& request = requests.emplace_back(request_);
    request.shard = shard;
    request.requirement = {.min_position = demanded == options_.min_positions.end() ? Position() : demanded->second,
                           .allows_stale = options_.allows_stale};
  }
  return requests;
}

// A shard cannot be left out if the client demands its position, or if an earlier round has taken lines from it.
bool ScatterGather::may_omit_shard(ShardId shard, const Error& error) const {
  return options_.allows_partial && !is_final_error(error) && !options_.min_positions.contains(shard) &&
         !coverage_.positions.contains(shard);
}

Task<Result<ShardReplies>> ScatterGather::gather_replies(std::vector<ShardQueryRequest> requests) {
  QueryCredits::Holder credits(context_.credits, compute_checksum(options_.tenant), options_.client_host_hash,
                               hash_request_shape(request_));
  // Later rounds do not queue, because refusing one would waste the earlier ones.
  if (rank_ == 0) {
    rank_ = draw_query_rank(context_.runtime, requests.size(), credits.is_host_busy());
    if (const Status status = co_await credits.acquire_credits(kCreditsPerQuery + requests.size()); !status)
      co_return status.get_error();
  }
  std::map<ShardId, int64_t> min_unread_times;
  for (ShardQueryRequest& request : requests) {
    const ShardId shard = request.shard;
    if (const std::optional<LogScan>& scan = request.log_scan) {
      min_unread_times[shard] = scan->is_forward && scan->after ? scan->after->timestamp_ns : scan->time_range.min_ns;
    }
    request.rank = rank_;
    request.timeout = deadline_ - context_.runtime.get_time();
    if (lease_) request.lease_id = lease_->add_shard(shard);
  }
  const size_t shard_count = requests.size();
  ShardReplies shared_replies;
  if (!options_.is_local) shared_replies = co_await client_.query_nodes(requests);
  TaskGroup<ShardResult> calls(context_.runtime);
  for (ShardQueryRequest& request : requests) {
    const ShardId shard = request.shard;
    request.timeout = deadline_ - context_.runtime.get_time();
    calls.spawn_task(attach_shard(
        shard, client_.query_shard(std::move(request), options_, shard_count, coverage_.positions.contains(shard),
                                   removed_lines_.find_first_state(shard))));
  }
  ShardReplies replies;
  for (auto shared = shared_replies.begin(); shared != shared_replies.end() || !calls.empty();) {
    std::optional<ShardResult> result;
    if (shared != shared_replies.end()) {
      result = std::move(*shared++);
    } else {
      result = co_await calls.wait_for_result(deadline_);
    }
    if (!result) co_return make_time_limit_error(context_.options);
    credits.release_credits(1);
    auto& [shard, reply] = *result;
    if (!reply) {
      if (!may_omit_shard(shard, reply.get_error())) co_return reply.get_error();
      coverage_.missing_shards.push_back(shard);
      // Its routing fence could have led to any other shard.
      select_all_shards();
      continue;
    }
    const Status charge = capture_failure([&] { memory_->add_bytes(count_reply_bytes(*reply)); });
    if (!charge) co_return charge.get_error();
    const bool is_first_reply = coverage_.positions.emplace(shard, reply->position).second;
    coverage_.statistics += reply->statistics;
    locator_->record_horizons(shard, reply->fence_horizons);
    snapshot_ends_.try_emplace(shard, shard, reply->position, reply->last_block + 1, reply->last_block,
                               reply->unconfirmed_hash, reply->unconfirmed_session);
    if (request_.log_scan) removed_lines_.add_reply(shard, min_unread_times[shard], *reply);
    // A later page of a log query reads the snapshots of the first.
    if (is_first_reply &&
        (reply->fence_restore_count > router_.get_restore_count() || !get_map_()->lineage.has_id(reply->lineage_id)) &&
        !options_.shard) {
      if (const Status status = co_await follow_restore(reply->fence_restore_count, reply->lineage_id); !status)
        co_return status.get_error();
    }
    // Given-up replicas may have continued on that store, and have given this routing version another meaning.
    if (is_first_reply && reply->fence_version > RoutingVersion() &&
        reply->lineage_id != get_map_()->lineage.get_id() && context_.is_store_behind()) {
      co_return make_error(ErrorCode::kLogDiverged,
                           "shard {} answered in lineage {:016x}, and the store lacks this node's lineage {:016x}; run "
                           "wintrail admin restore-log",
                           shard, reply->lineage_id, get_map_()->lineage.get_id());
    }
    if (is_first_reply && reply->fence_version > router_.get_version() && !options_.shard) {
      if (const Status status = co_await follow_fence(reply->fence_version); !status) co_return status.get_error();
    }
    replies.emplace_back(shard, std::move(*reply));
  }
  std::ranges::sort(coverage_.missing_shards);
  co_return replies;
}

Task<Result<ShardReplies>> ScatterGather::scatter_request(ShardQueryRequest request) {
  if (const Status status = co_await route_request(std::move(request)); !status) co_return status.get_error();
  ShardReplies replies;
  while (!new_shards_.empty()) {
    Result<ShardReplies> round = co_await gather_replies(take_first_requests());
    if (!round) co_return round;
    std::ranges::move(*round, std::back_inserter(replies));
  }
  // Samples with equal timestamps are merged in the order of the replies.
  std::ranges::sort(replies, {}, &ShardReplies::value_type::first);
  co_return replies;
}

}  // namespace wintrail
