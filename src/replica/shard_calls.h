// Sends an operator's request to one replica of each shard.
#pragma once

#include "coordination/placement.h"
#include "flow_control/node_environment.h"

namespace wintrail {

// True if every replica would fail in the same way, after the same work.
inline bool fails_on_every_replica(const Error& error) {
  return error.code == ErrorCode::kLimitExceeded || error.code == ErrorCode::kBadRequest ||
         error.code == ErrorCode::kConflict;
}

template <class Request>
std::vector<Request> make_shard_requests(Request request, size_t shard_count) {
  std::vector<Request> requests(shard_count, request);
  for (size_t shard = 0; shard < shard_count; ++shard) requests[shard].shard = ShardId(shard);
  return requests;
}

template <class Request>
Task<std::pair<ShardId, Result<typename Request::Reply>>> call_shard(NodeEnvironment environment, Request request,
                                                                     CallOptions options) {
  // A second round outlasts an election or a failover.
  constexpr int kRoundCount = 2;
  constexpr Duration kRoundDelay = 1s;
  std::string errors;
  for (int round = 0; round < kRoundCount; ++round) {
    if (round > 0) co_await sleep_for(environment.runtime, kRoundDelay);
    errors.clear();
    for (const NodeId node : ReplicaSet(get_placement(*environment.directory.get_map(), request.shard).replicas)) {
      auto reply = co_await call_node(environment.network, node, request, options);
      if (reply || fails_on_every_replica(reply.get_error())) co_return {request.shard, std::move(reply)};
      errors += fmt::format("; node {}: {}", node, reply.get_error().message);
    }
  }
  co_return {request.shard, make_error(ErrorCode::kNotEnoughReplicas, "shard {} failed{}", request.shard, errors)};
}

// Yields the replies by shard. A shard that fails does not stop the others.
template <class Request, class Reply = Request::Reply>
Task<Result<std::vector<Reply>>> call_all_shards(NodeEnvironment environment, std::vector<Request> requests,
                                                 CallOptions options) {
  TaskGroup<std::pair<ShardId, Result<Reply>>> calls(environment.runtime);
  for (Request& request : requests) calls.spawn_task(call_shard(environment, std::move(request), options));
  std::vector<Reply> replies(requests.size());
  std::optional<Error> error;
  while (auto result = co_await calls.wait_for_result()) {
    auto& [shard, reply] = *result;
    if (reply) replies[shard.value] = std::move(*reply);
    if (!reply) error = reply.get_error();
  }
  if (error) co_return *error;
  co_return replies;
}

}  // namespace wintrail
