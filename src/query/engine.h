// A node's query engine: the gateway side, which scatters a query over shards and merges the answers, and the replica
// side, which serves the peer messages of query/messages.h. For the event loop thread.
#pragma once

#include <memory>

#include "query/options.h"
#include "replica/replica_host.h"

namespace wintrail {

class QueryGateway;

class QueryEngine {
 public:
  // environment.directory must have a map. `replicas` must outlive the engine, and the engine every request to it, from
  // clients and from peers.
  QueryEngine(NodeEnvironment environment, ReplicaHost& replicas, QueryOptions options = {});
  ~QueryEngine();

  QueryGateway& get_gateway();
  QueryStatistics get_statistics() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wintrail
