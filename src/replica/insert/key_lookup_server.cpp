#include "replica/insert/key_lookup_server.h"

namespace wintrail {
namespace {

Task<Ok> serve_shard_lookups(Result<std::shared_ptr<Replica>> replica, const FindKeysRequest& request,
                             std::span<const size_t> indexes, FindKeysRequest::Reply& reply) {
  std::vector<KeyLookup> lookups;
  lookups.reserve(indexes.size());
  for (const size_t index : indexes) lookups.push_back(request.lookups[index]);
  const Status open = replica ? (*replica)->check_open() : replica.get_error();
  Result<std::vector<KeyLookupResult>> results = open ? Error{} : open.get_error();
  if (open) results = co_await (*replica)->get_routing_log().find_keys(std::move(lookups));
  for (size_t index = 0; index < indexes.size(); ++index) {
    reply[indexes[index]] = results ? (*results)[index] : KeyLookupResult{.error = results.get_error()};
  }
  co_return Ok{};
}

}  // namespace

Task<Result<FindKeysRequest::Reply>> serve_key_lookups(Runtime& runtime, const ReplicaRegistry& registry,
                                                       FindKeysRequest request) {
  std::map<ShardId, std::vector<size_t>> indexes_by_shard;
  for (size_t index = 0; index < request.lookups.size(); ++index) {
    indexes_by_shard[request.lookups[index].shard].push_back(index);
  }
  FindKeysRequest::Reply reply(request.lookups.size());
  TaskGroup<Ok> shards(runtime);
  for (const auto& [shard, indexes] : indexes_by_shard) {
    shards.spawn_task(serve_shard_lookups(registry.find_replica(shard), request, indexes, reply));
  }
  while (co_await shards.wait_for_result()) {
  }
  co_return reply;
}

}  // namespace wintrail
