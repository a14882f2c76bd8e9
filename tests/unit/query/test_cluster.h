// Three simulated nodes that each hold every shard, with real parts and without replication. Each node merges its
// parts by itself, so a failover also changes how the blocks are grouped.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "part/row.h"
#include "query/gateway/query_gateway.h"
#include "support/memory_file_system.h"
#include "support/node_runtime.h"
#include "support/simulated_network.h"

namespace wintrail {

struct TestField {
  std::string path;
  std::string value;
  FieldType type = FieldType::kString;
};

struct TestRow {
  int64_t timestamp_ns = 0;
  std::string service;
  std::string level;
  std::string message;
  std::vector<TestField> fields;
  std::string routing_key;  // If not empty, selects the shard group instead of `service`.
  // Set by TestCluster::insert_rows.
  ShardId shard;
  BlockNumber block;
  size_t input_index = 0;
};

// Calls `visit` with `row` as a Row.
void visit_as_row(const TestRow& row, const std::function<void(const Row&)>& visit);

struct TestNode {
  TestNode(NodeId id, SimulatedRuntime& clock, SimulatedNetwork& simulated_network, const QueryOptions& options,
           const std::shared_ptr<const ClusterMap>& stored_map);

  Task<Status> adopt_map(std::shared_ptr<const ClusterMap> stored_map);
  Task<Result<std::shared_ptr<const Snapshot>>> acquire_snapshot(ShardId shard, ReadRequirement requirement);
  Task<std::vector<std::shared_ptr<const Snapshot>>> acquire_fresh_snapshots(std::vector<ShardId> shards);

  std::shared_ptr<const ClusterMap> map;
  NodeRuntime runtime;
  MemoryFileSystem file_system;
  Signal changed{runtime};
  std::vector<Snapshot> snapshots;
  std::map<ShardId, std::weak_ptr<const Snapshot>> last_snapshots;
  std::map<ShardId, RoutingFences> fences;
  // If set, acquire_snapshot fails with this after its timeout.
  std::optional<ErrorCode> refusal;
  // Of the freshness check.
  Duration probe_delay{};
  bool has_store_quorum = true;
  std::vector<PartId> suspect_parts;
  std::unique_ptr<Network> network;
  FlowControl flow_control;
  QueryContext context;
  ShardServer server;
  QueryGateway gateway;
};

class TestCluster {
 public:
  static constexpr uint32_t kShardCount = 4;
  static constexpr uint32_t kNodeCount = 3;

  explicit TestCluster(uint64_t seed = 1, const QueryOptions& options = {});
  ~TestCluster();

  // Adds one block to one shard of each group that `rows` belong to.
  void insert_rows(std::vector<TestRow> rows);
  // The shards log their fences, and each node keeps its map until it asks for a newer one.
  void change_routing(const RoutingChange& change);
  // Merges a random range of parts on each replica.
  void merge_random_parts();
  void merge_all_parts();
  void freeze_node(uint32_t index);

  const std::vector<TestRow>& get_rows() const { return rows_; }
  TestNode& get_node(uint32_t index) { return *nodes_[index]; }
  // Of the last node, which is the last choice for every shard.
  SimulatedNetwork& get_network() { return network_; }
  QueryGateway& get_gateway() { return nodes_.back()->gateway; }
  const QueryStatistics& get_gateway_statistics() { return nodes_.back()->context.statistics; }

  template <class T>
  Result<T> run_query(Task<Result<T>> query) {
    return clock.run_task(std::move(query));
  }

  SimulatedRuntime clock;
  SeededRandom random;

 private:
  void add_block(ShardId shard, std::vector<TestRow> rows, int64_t max_batch_timestamp_ns);
  void merge_on_node(TestNode& node, Snapshot& snapshot, size_t first_index, size_t part_count);

  SimulatedNetwork network_{clock};
  std::shared_ptr<const ClusterMap> map_;
  std::vector<std::unique_ptr<TestNode>> nodes_;
  std::vector<TestRow> rows_;
  uint64_t last_part_id_ = 0;
};

}  // namespace wintrail
