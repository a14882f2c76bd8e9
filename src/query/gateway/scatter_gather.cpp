#include "query/gateway/scatter_gather.h"

#include <numeric>

#include "coordination/routing.h"
#include "part/service_key.h"
#include "query/gateway/sized_work.h"
#include "query/logql/parser.h"
#include "query/pipeline/scan_plan.h"

namespace wintrail {
namespace {

// What compiling a regular expression is taken to cost, in the bytes of run_sized_work.
constexpr size_t kRegexWorkBytes = size_t{1} << 20;

using ShardResult = std::pair<ShardId, Result<ShardQueryReply>>;

Task<ShardResult> attach_shard(ShardId shard, Task<Result<ShardQueryReply>> call) {
  co_return ShardResult(shard, co_await call);
}

// Returns std::nullopt if any service can match.
std::optional<std::vector<std::string>> find_services(const std::vector<std::string>& queries) {
  std::optional<std::vector<std::string>> services(std::in_place);
  for (const std::string& query : queries) {
    const ScanPlan plan = make_scan_plan(logql::parse_log_query(query));
    if (!plan.services) services.reset();
    if (services) services->insert(services->end(), plan.services->begin(), plan.services->end());
  }
  return services;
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
      memory_(std::make_shared<QueryMemory>(context.options, context.memory_total)) {
  restart_time_limit();
}

void ScatterGather::restart_time_limit() { deadline_ = context_.runtime.get_time() + context_.options.timeout; }

Task<Status> ScatterGather::route_request(ShardQueryRequest request) {
  request_ = std::move(request);
  request_.tenant = options_.tenant;
  std::vector<std::string> queries;
  if (request_.log_scan) queries.push_back(request_.log_scan->query);
  for (const CountScan& scan : request_.count_scans) queries.push_back(scan.query);
  const bool may_have_regex = std::ranges::any_of(queries, [](const std::string& query) {
    return query.find('~') != std::string::npos || query.find("(?") != std::string::npos;
  });
  const auto services = co_await run_sized_work(context_.runtime, may_have_regex ? kRegexWorkBytes : 0,
                                                [queries] { return find_services(queries); });
  if (!services) co_return services.get_error();
  if (options_.shard) co_return add_shard(*options_.shard);
  select_shards(*services);
  // A demanded position is checked even on a shard that cannot hold a match.
  for (const auto& [shard, position] : options_.min_positions) {
    if (const Status status = add_shard(shard); !status) co_return status;
  }
  co_return Ok{};
}

Status ScatterGather::add_shard(ShardId shard) {
  if (const size_t shard_count = get_map_()->shards.size(); shard.value >= shard_count) {
    return make_error(ErrorCode::kBadRequest, "shard {} does not exist; the cluster has {} shards", shard, shard_count);
  }
  select_shard(shard);
  return Ok{};
}

void ScatterGather::select_shard(ShardId shard) {
  if (options_.shard.value_or(shard) == shard && selected_shards_.insert(shard).second) new_shards_.push_back(shard);
}

void ScatterGather::select_shards(const std::optional<std::vector<std::string>>& services) {
  const ShardRouter router(*get_map_());
  const auto select_group = [&](uint32_t group) {
    for (uint32_t index = 0; index < router.get_shard_count(group); ++index) {
      select_shard(router.get_first_shard(group) + index);
    }
  };
  if (!services) {
    for (uint32_t group = 0; group < router.get_group_count(); ++group) select_group(group);
    return;
  }
  for (const std::string& service : *services) {
    select_group(router.select_group(make_service_key(options_.tenant, service)));
  }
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
  TaskGroup<ShardResult> calls(context_.runtime);
  // Later rounds do not queue, because refusing one would waste the earlier ones.
  if (rank_ == 0) {
    rank_ = draw_query_rank(context_.runtime, requests.size());
    if (const Status turn = co_await context_.gateway_turns.wait_for_turn(rank_, requests.size()); !turn)
      co_return turn.get_error();
  }
  for (ShardQueryRequest& request : requests) {
    const ShardId shard = request.shard;
    request.rank = rank_;
    calls.spawn_task(attach_shard(shard, client_.query_shard(std::move(request), options_, requests.size())));
  }
  ShardReplies replies;
  while (!calls.empty()) {
    std::optional<ShardResult> result = co_await calls.wait_for_result(deadline_);
    if (!result) co_return make_time_limit_error(context_.options);
    auto& [shard, reply] = *result;
    if (!reply) {
      if (!may_omit_shard(shard, reply.get_error())) co_return reply.get_error();
      coverage_.missing_shards.push_back(shard);
      continue;
    }
    const Status charge = capture_failure([&] { memory_->add_bytes(count_reply_bytes(*reply)); });
    if (!charge) co_return charge.get_error();
    coverage_.positions.emplace(shard, reply->position);
    coverage_.statistics += reply->statistics;
    snapshot_ends_.try_emplace(shard, shard, reply->position, reply->last_block + 1, reply->last_block,
                               reply->unconfirmed_hash);
    if (!reply->aliased_services.empty()) select_shards(std::exchange(reply->aliased_services, {}));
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
  co_return replies;
}

}  // namespace wintrail
