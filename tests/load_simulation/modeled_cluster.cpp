#include "load_simulation/modeled_cluster.h"

#include "coordination/placement.h"
#include "ingest/batch_decoder.h"
#include "recovery/node_recovery.h"

namespace wintrail {
namespace {

constexpr const char* kDataDirectory = "/data";
constexpr int kCoordinatorCount = 3;

}  // namespace

ModeledCluster::ModeledCluster(const ModeledClusterOptions& options)
    : options_(options),
      clock_(options.seed),
      store_(clock_, options.seed),
      machines_(options.machine_count, {.link_ns_per_byte = options.costs.link_ns_per_byte}) {
  ClusterMap map{.cluster_id = ClusterId(1),
                 .shards_per_group = options.shards_per_group,
                 .format_version = kClusterFormatVersion};
  for (uint32_t index = 0; index < options.node_count; ++index) {
    map.nodes.push_back({fmt::format("node-{}", index), fmt::format("machine-{}", index % options.machine_count)});
  }
  for (uint32_t index = 0; options.has_dedicated_gateways && index < options.gateway_count; ++index) {
    const std::string name = fmt::format("gateway-{}", index);
    map.nodes.push_back({.name = name, .machine = name, .is_gateway_only = true});
  }
  place_shards(map, options.shard_count);
  clock_.run_task(initialize_cluster(store_, map)).throw_if_error();
  for (int index = 0; index < kCoordinatorCount; ++index) {
    coordinators_.spawn_task(
        coordinator_leases_.emplace_back(clock_, store_).maintain_heartbeat(/*starts_incarnation=*/index == 0));
    clock_.run_for(100ms);
  }
  store_.set_interceptor([this](NodeId node, const Transaction& /*transaction*/) {
    const CostModel& costs = options_.costs;
    const TimePoint now = clock_.get_time();
    // EtcdStore lets a node's transactions share requests, and resends nothing while the store is behind.
    const bool starts_request = now >= store_request_end_times_[node];
    store_queue_end_time_ = std::max(store_queue_end_time_, now) + (starts_request ? costs.store_request_time : 0s);
    if (starts_request) store_request_end_times_[node] = store_queue_end_time_;
    return TransactionDelays{costs.store_delay + (store_queue_end_time_ - now), costs.store_delay + added_store_delay_};
  });
  for (NodeId id; id.value < map.nodes.size(); id = id + 1) {
    ModeledMachine& machine =
        map.nodes[id.value].is_gateway_only
            ? machines_.emplace_back(ModeledMachine{.link_ns_per_byte = options.costs.link_ns_per_byte})
            : machines_[id.value % options.machine_count];
    // NOLINTNEXTLINE(modernize-make-unique): the runtime cannot be moved into the aggregate.
    ModeledNode& node = *nodes_.emplace_back(new ModeledNode{{clock_, machine, options_.costs}, MemoryFileSystem()});
    node.runtime.get_machine().set_node_count(options.node_count / options.machine_count);
    node.network.emplace(clock_, node.runtime, options_.costs, endpoints_);
    node.store = store_.connect_node(id, node.runtime);
    node.directory.emplace(node.runtime, node.disk, *node.store, map.cluster_id, kDataDirectory).start_polling();
  }
  clock_.run_for(2s);
  for (NodeId id; id.value < map.nodes.size(); id = id + 1) start_services(id, *nodes_[id.value]);
  clock_.run_for(3s);
}

void ModeledCluster::start_services(NodeId id, ModeledNode& node) {
  node.flow_control.emplace(
      id, node.runtime, *node.network, [&node] { return node.directory->get_map(); },
      [this, &node] { return node.runtime.get_machine().count_link_bytes(clock_.get_time()); });
  const NodeEnvironment environment{id,          node.runtime,    node.disk,         *node.network,
                                    *node.store, *node.directory, *node.flow_control};
  node.replicas.emplace(
      environment,
      ReplicaOptions{.scrub_bytes_per_second = 0, .spread_bytes_per_second = options_.spread_bytes_per_second},
      kDataDirectory, create_node_recovery);
  const auto decode = [this, &node](InsertRequest& request, const auto&... arguments) {
    DecodedBatch batch = decode_batch(request, arguments...);
    node.runtime.charge_cpu_time(CostModel::get_byte_cost(options_.costs.decode_ns_per_byte, batch.body_bytes));
    return batch;
  };
  node.gateway.emplace(environment, IngestOptions{.decode = decode});
  node.queries.emplace(environment, *node.replicas);
}

Duration ModeledCluster::sum_cpu_time() const {
  Duration time{};
  for (const auto& node : nodes_) time += node->runtime.get_cpu_time();
  return time;
}

uint64_t ModeledCluster::count_calls() const {
  uint64_t count = 0;
  for (const auto& node : nodes_) count += node->network->get_call_count();
  return count;
}

uint64_t ModeledCluster::sum_statistic(uint64_t ReplicaStatistics::* counter) const {
  uint64_t count = 0;
  for (const auto& node : nodes_) count += node->replicas->get_statistics().*counter;
  return count;
}

}  // namespace wintrail
