#include "query/engine.h"

#include <functional>

#include "query/gateway/query_gateway.h"

namespace wintrail {

struct QueryEngine::State {
  State(NodeEnvironment environment, ReplicaHost& replicas, QueryOptions options)
      : context{environment.node, environment.runtime, environment.file_system, environment.network, options},
        server(context, {std::bind_front(&ReplicaHost::acquire_snapshot, &replicas),
                         std::bind_front(&ReplicaHost::report_suspect_part, &replicas)}),
        gateway(context, [&directory = environment.directory] { return directory.get_map(); }) {}

  QueryContext context;
  ShardServer server;
  QueryGateway gateway;
};

QueryEngine::QueryEngine(NodeEnvironment environment, ReplicaHost& replicas, QueryOptions options)
    : state_(std::make_unique<State>(environment, replicas, options)) {}

QueryEngine::~QueryEngine() = default;

QueryGateway& QueryEngine::get_gateway() { return state_->gateway; }

QueryStatistics QueryEngine::get_statistics() const {
  QueryStatistics statistics = state_->context.statistics;
  statistics.index_cache_bytes = state_->server.get_cache_bytes();
  return statistics;
}

}  // namespace wintrail
