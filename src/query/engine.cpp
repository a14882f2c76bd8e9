#include "query/engine.h"

#include "common/descriptor_budget.h"

#include <algorithm>
#include <functional>

#include "query/gateway/query_gateway.h"
#include "replica/routing/routing_admin.h"

namespace wintrail {
namespace {

QueryOptions scale_caches(QueryOptions options, const NodeEnvironment& environment) {
  const auto is_held = [&](const ShardPlacement& shard) {
    return std::ranges::count(shard.replicas, environment.node) > 0;
  };
  const auto replica_count =
      std::max<uint64_t>(std::ranges::count_if(environment.directory.get_map()->shards, is_held), 1);
  options.index_cache_bytes *= replica_count;
  options.count_cache_bytes *= replica_count;
  options.max_open_large_part_count *= replica_count;
  const DescriptorBudget descriptors(options.max_client_connection_count);
  options.max_open_part_count =
      std::min<uint64_t>(options.max_open_part_count * replica_count, descriptors.get_open_part_limit());
  options.max_part_descriptor_count = descriptors.get_cached_file_limit();
  return options;
}

}  // namespace

struct QueryEngine::State {
  State(NodeEnvironment environment, ReplicaHost& replicas, QueryOptions options)
      : context{environment.node,    environment.runtime,      environment.file_system,
                environment.network, environment.flow_control, options},
        server(context, {std::bind_front(&ReplicaHost::acquire_snapshot, &replicas),
                         std::bind_front(&ReplicaHost::acquire_fresh_snapshots, &replicas),
                         std::bind_front(&ReplicaHost::report_suspect_part, &replicas)}),
        gateway(context, [&directory = environment.directory] { return directory.get_map(); }) {
    context.wait_for_routing = std::bind_front(&ClusterDirectory::wait_for_routing, &environment.directory);
    context.wait_for_map = std::bind_front(&ClusterDirectory::wait_for_map, &environment.directory);
    context.is_store_behind = std::bind_front(&ClusterDirectory::is_store_behind, &environment.directory);
    context.confirm_routing = std::bind_front(confirm_routing, environment);
  }

  QueryContext context;
  ShardServer server;
  QueryGateway gateway;
};

QueryEngine::QueryEngine(NodeEnvironment environment, ReplicaHost& replicas, QueryOptions options)
    : state_(std::make_unique<State>(environment, replicas, scale_caches(options, environment))) {}

QueryEngine::~QueryEngine() = default;

QueryGateway& QueryEngine::get_gateway() { return state_->gateway; }

QueryStatistics QueryEngine::get_statistics() const {
  QueryStatistics statistics = state_->context.statistics;
  statistics.index_cache_bytes = state_->server.get_cache_bytes();
  statistics.parked_query_count = state_->server.get_parked_query_count();
  return statistics;
}

}  // namespace wintrail
