// Machines whose nodes run the production gateway, replicas and query engine under the CostModel. A cluster is never
// shut down: the process exits while it exists.
#pragma once

#include <deque>

#include "ingest/gateway.h"
#include "load_simulation/modeled_network.h"
#include "query/engine.h"
#include "support/memory_file_system.h"
#include "support/simulated_store.h"

namespace wintrail {

struct ModeledClusterOptions {
  uint64_t seed = 1;
  uint32_t machine_count = 30;
  uint32_t node_count = 180;  // Node n is on machine n modulo machine_count.
  // The first nodes, or else additional gateway-only nodes on machines of their own.
  uint32_t gateway_count = 15;
  bool has_dedicated_gateways = false;
  uint32_t shard_count = 60;
  uint32_t shards_per_group = 2;
  uint64_t spread_bytes_per_second = ReplicaOptions().spread_bytes_per_second;
  Duration client_timeout = 5s;
  CostModel costs;
};

struct ModeledNode {
  ModeledRuntime runtime;
  MemoryFileSystem disk;
  std::optional<ModeledNetwork> network;
  std::unique_ptr<KeyValueStore> store;
  std::optional<ClusterDirectory> directory;
  std::optional<FlowControl> flow_control;
  std::optional<ReplicaHost> replicas;
  std::optional<IngestGateway> gateway;
  std::optional<QueryEngine> queries;
};

class ModeledCluster {
 public:
  // Returns once every replica has started.
  explicit ModeledCluster(const ModeledClusterOptions& options);

  const ModeledClusterOptions& get_options() const { return options_; }
  SimulatedRuntime& get_clock() { return clock_; }
  ModeledNode& get_gateway(size_t index) {
    return *nodes_.at(index + (options_.has_dedicated_gateways ? options_.node_count : 0));
  }
  ModeledMachine& get_machine(size_t index) { return machines_.at(index); }
  // Added to each of the store's replies.
  void set_added_store_delay(Duration delay) { added_store_delay_ = delay; }

  // Totals over all nodes.
  Duration sum_cpu_time() const;
  uint64_t count_calls() const;
  uint64_t sum_statistic(uint64_t ReplicaStatistics::* counter) const;

 private:
  void start_services(NodeId id, ModeledNode& node);

  ModeledClusterOptions options_;
  SimulatedRuntime clock_;
  SimulatedStore store_;
  std::deque<StoreLease> coordinator_leases_;
  TaskScope coordinators_;
  TimePoint store_queue_end_time_;
  std::map<NodeId, TimePoint> store_request_end_times_;
  Duration added_store_delay_{};
  std::deque<ModeledMachine> machines_;
  std::vector<ModeledNetwork*> endpoints_;
  std::vector<std::unique_ptr<ModeledNode>> nodes_;
};

}  // namespace wintrail
