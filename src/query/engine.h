// A node's query engine: the gateway side, which scatters a query over shards and merges the answers, and the replica
// side, which serves kShardQuery, kShardTail and kShardMetadata. For the event loop thread.
#pragma once

#include <memory>

#include "query/options.h"
#include "replica/replica_host.h"

namespace wintrail {

class QueryEngine {
 public:
  // `replicas` must outlive the engine, and the engine every request to it.
  QueryEngine(NodeEnvironment environment, ReplicaHost& replicas, QueryOptions options = {});
  ~QueryEngine();

  QueryStatistics get_statistics() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wintrail
