#include "simulation/simulated_cluster.h"

#include "recovery/node_recovery.h"
#include "replica/membership/repair_health.h"

namespace wintrail {
namespace {

NodeRecord make_node_record(uint32_t index) {
  return {fmt::format("node-{}", index), fmt::format("machine-{}", index)};
}

Task<SelfRepair::LocalHealth> read_repair_health(const ReplicaHost& host) {
  std::vector<ReplicaStatus> replicas;
  for (const ShardId shard : host.list_shards())
    replicas.push_back(*host.get_replica_status(shard, StatusDetail::kSummary));
  co_return summarize_repair_health(replicas);
}

}  // namespace

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : options_(options),
      random_(options.seed),
      clock_(random_.draw_bits()),
      network_(clock_, random_.draw_bits()),
      store_(clock_, random_.draw_bits()),
      initial_map_{.cluster_id = ClusterId(1),
                   .shards_per_group = options.shards_per_group,
                   .format_version = options.format_version,
                   .retention = options.replica.retention,
                   .tenant_retentions = options.tenant_retentions} {
  for (uint32_t index = 0; index < options.node_count; ++index) {
    nodes_.emplace_back(index);
    machines_.push_back(std::make_unique<Machine>(random_.draw_bits()));
    machines_.back()->disk.set_discards_on_close(true);
    initial_map_.nodes.push_back(make_node_record(index));
  }
  if (options.has_joining_node) initial_map_.nodes.pop_back();
  for (uint32_t shard = 0; shard < options.shard_count; ++shard) {
    ReplicaSet& replicas = initial_map_.shards.emplace_back().replicas;
    for (uint32_t rank = 0; rank < 3; ++rank) replicas.emplace_back((shard + rank) % initial_map_.nodes.size());
  }
  if (options.tiering_age) {
    initial_map_.tiering = {"simulated", *options.tiering_age};
    bucket_.objects[format_cluster_directory(initial_map_.cluster_id, 0) + "/marker"] = {"marker"};
  }
  store_.set_max_transaction_bytes(options.max_transaction_bytes);
  clock_.run_task(initialize_cluster(store_, initial_map_)).throw_if_error();
  if (options.has_coordinators) surviving_coordinator_.spawn_task(run_coordinator(0s, /*starts_incarnation=*/false));
  for (NodeId node; node.value < initial_map_.nodes.size(); node = node + 1) start_node(node);
}

Task<> SimulatedCluster::run_coordinator(Duration start_delay, bool starts_incarnation) {
  co_await sleep_for(clock_, start_delay);
  StoreLease lease(clock_, store_);
  co_await lease.maintain_heartbeat(starts_incarnation);
}

void SimulatedCluster::roll_back_store(const StoreImage& image) {
  store_.restore_image(image, kStoreLeaseTime);
  restarting_coordinator_.cancel_tasks();
  // The nodes may reach the store long before the supervisor does.
  const Duration delay = kStoreLeaseTime + random_.draw_skewed_duration(5s);
  if (options_.has_coordinators)
    restarting_coordinator_.spawn_task(run_coordinator(delay, /*starts_incarnation=*/true));
}

SimulatedCluster::~SimulatedCluster() {
  for (const NodeId node : nodes_) kill_node(node);
}

NodeProcess* SimulatedCluster::find_process(NodeId node) const {
  NodeProcess* const process = machines_.at(node.value)->process.get();
  return process != nullptr && process->host ? process : nullptr;
}

std::optional<std::string_view> SimulatedCluster::find_part_contents(NodeId node, const VisiblePart& visible) {
  const std::optional<RemoteObject>& remote = visible.part.remote_object;
  if (!remote) return get_disk(node).find_contents(visible.file->path);
  if (!bucket_.objects.contains(remote->address.name)) return std::nullopt;
  return std::string_view(bucket_.objects.at(remote->address.name).bytes).substr(0, remote->source_byte_count);
}

std::vector<ReplicaStatistics> SimulatedCluster::list_statistics() const {
  std::vector<ReplicaStatistics> statistics = ended_statistics_;
  for (const NodeId node : nodes_) {
    if (const NodeProcess* const process = find_process(node)) statistics.push_back(process->host->get_statistics());
  }
  return statistics;
}

void SimulatedCluster::start_node(NodeId node) {
  Machine& machine = *machines_.at(node.value);
  if (machine.process) return;
  // In a quarter of the seeds, each start is like the first one on a directory of an older release.
  if (options_.seed % 4 == 3)
    (void)capture_failure([&] { replace_file(machine.disk, kDataDirectory, "inferred_retirements", ""); });
  machine.process = std::make_unique<NodeProcess>(clock_, random_.draw_bits());
  NodeProcess& process = *machine.process;
  process.runtime.set_work_delays(machine.work_delays);
  process.runtime.set_wall_clock_offset(machine.wall_clock_offset);
  process.node = node;
  process.file_system = &machine.disk;
  process.store = store_.connect_node(node, process.runtime);
  process.directory = std::make_unique<ClusterDirectory>(process.runtime, machine.disk, *process.store,
                                                         initial_map_.cluster_id, kDataDirectory);
  network_.set_silent(node, false);
  process.directory->start_polling();
  process.tasks.spawn_task(open_replicas(process));
}

Task<> SimulatedCluster::open_replicas(NodeProcess& process) {
  ClusterDirectory& directory = *process.directory;
  co_await directory.get_change_signal().wait_until(kNoDeadline, [&] { return directory.get_map() != nullptr; });
  while (process.node.value >= directory.get_map()->nodes.size()) {
    const Status status = co_await directory.update_map([index = process.node.value](ClusterMap& map) {
      if (map.nodes.size() == index) map.nodes.push_back(make_node_record(index));
    });
    if (!status) co_await sleep_for(process.runtime, 1s);
  }
  process.network = network_.attach_node(process.node, process.runtime);
  process.flow_control = std::make_unique<FlowControl>(process.node, process.runtime, *process.network,
                                                       [&directory] { return directory.get_map(); });
  ReplicaOptions replica = options_.replica;
  replica.objects.open_store = [this, node = process.node](const std::string&) { return bucket_.connect_node(node); };
  replica.objects.retry_delay = 0s;
  process.host =
      std::make_unique<ReplicaHost>(process.get_environment(), replica, kDataDirectory, create_node_recovery);
  process.sender = std::make_unique<PieceSender>(process.get_environment(), options_.replica.part_interval,
                                                 options_.replica.deduplication_time);
  process.batch_router =
      std::make_unique<BatchRouter>(process.get_environment(), *process.sender, options_.replica.deduplication_time);
  if (options_.has_quotas) process.quotas = std::make_unique<IngestQuotas>(process.get_environment());
  if (options_.repair) {
    process.self_repair =
        std::make_unique<SelfRepair>(process.node, process.runtime, *process.network, directory, *options_.repair,
                                     std::bind_front(read_repair_health, std::cref(*process.host)));
  }
}

void SimulatedCluster::kill_node(NodeId node) {
  Machine& machine = *machines_.at(node.value);
  if (const NodeProcess* const process = find_process(node)) {
    ended_statistics_.push_back(process->host->get_statistics());
    network_.stop_serving(node);
  }
  machine.process.reset();
  machine.is_crashing = false;
  machine.disk.resume_operations();
  network_.set_silent(node, false);
}

void SimulatedCluster::cut_power(NodeId node, PowerCutMode mode) {
  kill_node(node);
  get_disk(node).cut_power(mode);
  network_.set_silent(node, true);
}

void SimulatedCluster::pause_node(NodeId node) {
  NodeProcess* const process = machines_.at(node.value)->process.get();
  if (process == nullptr) return;
  process->runtime.halt_process();
  network_.set_silent(node, true);
}

void SimulatedCluster::resume_node(NodeId node) {
  const Machine& machine = *machines_.at(node.value);
  if (!machine.process || machine.is_crashing) return;
  machine.process->runtime.resume_process();
  network_.set_silent(node, false);
}

void SimulatedCluster::halt_and_crash(NodeId node, std::function<void()> crash) {
  pause_node(node);
  machines_.at(node.value)->is_crashing = true;
  clock_.post_callback(std::move(crash));
}

void SimulatedCluster::set_work_delays(NodeId node, const WorkDelays& delays) {
  Machine& machine = *machines_.at(node.value);
  machine.work_delays = delays;
  if (machine.process) machine.process->runtime.set_work_delays(delays);
}

void SimulatedCluster::set_wall_clock_offset(NodeId node, Duration offset) {
  Machine& machine = *machines_.at(node.value);
  machine.wall_clock_offset = offset;
  if (machine.process) machine.process->runtime.set_wall_clock_offset(offset);
}

}  // namespace wintrail
