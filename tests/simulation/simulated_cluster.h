// Machines that run the production ClusterDirectory, ReplicaHost and BatchRouter on one virtual clock.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "coordination/self_repair.h"
#include "ingest/batch_router.h"
#include "ingest/ingest_quotas.h"
#include "replica/replica_host.h"
#include "support/memory_file_system.h"
#include "support/node_runtime.h"
#include "support/simulated_bucket.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"

namespace wintrail {

inline constexpr const char* kDataDirectory = "/data";
inline constexpr const char* kQuarantineDirectory = "/data/quarantine";

inline std::string get_shard_directory(ShardId shard) { return fmt::format("{}/shards/{}", kDataDirectory, shard); }

struct ClusterOptions {
  uint64_t seed = 1;
  uint32_t node_count = 3;
  // Shard s starts on nodes s, s + 1 and s + 2, modulo node_count.
  uint32_t shard_count = 1;
  ReplicaOptions replica;
  // Without coordinators, the nodes write the store's heartbeat.
  bool has_coordinators = true;
  uint32_t shards_per_group = 1;
  // The cluster may grow to this many shards. 0 if the routing never changes.
  uint32_t max_shard_count = 0;
  // The last node is not in the first map. It registers whenever it starts with a map that lacks it.
  bool has_joining_node = false;
  uint32_t format_version = kClusterFormatVersion;
  // Without it, no replica moves by itself.
  std::optional<SelfRepairOptions> repair;
  // Parts of this age move to the bucket.
  std::optional<Duration> tiering_age;
  // Of the first map.
  TenantRetentions tenant_retentions;
  // Every node runs IngestQuotas.
  bool has_quotas = false;
  size_t max_transaction_bytes = kMaxTransactionBytes;

  uint32_t get_max_shard_count() const { return std::max(shard_count, max_shard_count); }
};

// What one run of a node holds in memory.
struct NodeProcess {
  NodeProcess(SimulatedRuntime& clock, uint64_t seed) : runtime(clock, seed) {}

  NodeEnvironment get_environment() {
    return {node, runtime, *file_system, *network, *store, *directory, *flow_control};
  }

  NodeRuntime runtime;
  NodeId node;
  FileSystem* file_system = nullptr;
  std::unique_ptr<Network> network;
  std::unique_ptr<KeyValueStore> store;
  std::unique_ptr<ClusterDirectory> directory;
  // Null until the directory has a map.
  std::unique_ptr<FlowControl> flow_control;
  std::unique_ptr<ReplicaHost> host;
  std::unique_ptr<PieceSender> sender;
  std::unique_ptr<BatchRouter> batch_router;
  std::unique_ptr<IngestQuotas> quotas;
  std::unique_ptr<SelfRepair> self_repair;
  TaskScope tasks;
};

class SimulatedCluster {
 public:
  // Initializes the store and starts every node of the first map.
  explicit SimulatedCluster(const ClusterOptions& options);
  ~SimulatedCluster();

  const ClusterOptions& get_options() const { return options_; }
  SimulatedRuntime& get_clock() { return clock_; }
  TimePoint get_time() const { return clock_.get_time(); }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedStore& get_store() { return store_; }
  SimulatedBucket& get_bucket() { return bucket_; }
  // Like VisiblePart::make_input, but without a request or a fault. Empty if the file or the object is missing.
  std::optional<std::string_view> find_part_contents(NodeId node, const VisiblePart& visible);
  MemoryFileSystem& get_disk(NodeId node) { return machines_.at(node.value)->disk; }
  const std::vector<NodeId>& get_nodes() const { return nodes_; }
  const ClusterMap& get_initial_map() const { return initial_map_; }
  // For a restore from a backup. Nodes that start from now on belong to the cluster of `map`.
  void set_initial_map(ClusterMap map) { initial_map_ = std::move(map); }
  // Null while the node is down, or has no cluster map yet.
  NodeProcess* find_process(NodeId node) const;
  // Over all processes that have ended or are running.
  std::vector<ReplicaStatistics> list_statistics() const;

  // Each of these does nothing if the node is already in that state. They must not be called from the node's own code.
  void start_node(NodeId node);
  // Unsynced writes stay readable, and stay unsynced.
  void kill_node(NodeId node);
  void cut_power(NodeId node, PowerCutMode mode = PowerCutMode::kRandom);
  void resume_node(NodeId node);
  // These may be called from anywhere: the node runs nothing more, and `crash` follows as the next event.
  void pause_node(NodeId node);
  void halt_and_crash(NodeId node, std::function<void()> crash);
  // The store loses every write after `image`, because a coordinator starts on an old disk while another keeps running.
  void roll_back_store(const StoreImage& image);
  // Both last across restarts.
  void set_work_delays(NodeId node, const WorkDelays& delays);
  void set_wall_clock_offset(NodeId node, Duration offset);

  // Runs `start` on the node's event loop. Yields kUnreachable if it was not started, and kTimeout with an unknown
  // outcome if the process ended first.
  template <class T>
  Task<Result<T>> run_on_node(NodeId node, std::function<Task<Result<T>>(NodeProcess&)> start) {
    NodeProcess* const process = find_process(node);
    if (process == nullptr) co_return make_error(ErrorCode::kUnreachable, "node {} is down", node);
    const Future<Result<T>> result(clock_);
    process->tasks.spawn_task(forward_result(*process, std::move(start), result));
    co_return *co_await result.wait_until(kNoDeadline);
  }

 private:
  struct Machine {
    explicit Machine(uint64_t seed) : disk(seed) {}
    MemoryFileSystem disk;
    WorkDelays work_delays;
    Duration wall_clock_offset{};
    bool is_crashing = false;
    std::unique_ptr<NodeProcess> process;
  };

  template <class T>
  static Task<> forward_result(NodeProcess& process, std::function<Task<Result<T>>(NodeProcess&)> start,
                               Future<Result<T>> result) {
    const absl::Cleanup report_crash = [&] { result.set_value(Error{ErrorCode::kTimeout, "the node crashed", true}); };
    // A paused process must not start the call.
    co_await sleep_for(process.runtime, 0s);
    result.set_value(co_await start(process));
  }

  Task<> open_replicas(NodeProcess& process);
  Task<> run_coordinator(Duration start_delay, bool starts_incarnation);

  ClusterOptions options_;
  SeededRandom random_;
  SimulatedRuntime clock_;
  SimulatedNetwork network_;
  SimulatedStore store_;
  SimulatedBucket bucket_{clock_, ~options_.seed};
  ClusterMap initial_map_;
  std::vector<NodeId> nodes_;
  std::vector<ReplicaStatistics> ended_statistics_;
  std::vector<std::unique_ptr<Machine>> machines_;
  TaskScope surviving_coordinator_;
  TaskScope restarting_coordinator_;
};

}  // namespace wintrail
