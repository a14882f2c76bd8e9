#include "replica/replica_host.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "replica/insert_server.h"
#include "replica/replica.h"

namespace wintrail {
namespace {

constexpr Duration kRetirementCheckInterval = 2s;

constexpr Duration kScrubStartDelay = 2s;
constexpr Duration kScrubPause = 30s;
// Damage is likeliest after a crash, so the first bytes after a start are verified without throttling.
constexpr uint64_t kUnthrottledScrubBytes = uint64_t{64} << 20;
// What opening a file costs, so that many tiny parts are throttled too.
constexpr uint64_t kMinScrubChargeBytes = uint64_t{64} << 10;

Task<> throttle_scrub(NodeContext& context, uint64_t& charged_bytes, uint64_t byte_count) {
  context.statistics.scrubbed_byte_count += byte_count;
  byte_count = std::max(byte_count, kMinScrubChargeBytes);
  charged_bytes += byte_count;
  if (charged_bytes <= kUnthrottledScrubBytes) co_return;
  co_await sleep_for(context.runtime, 1us * (byte_count * 1'000'000 / context.options.scrub_bytes_per_second));
}

// Queries and work items may still be using files of a replica that has been closed.
Task<> remove_directory(NodeContext& context, std::string path, std::vector<std::weak_ptr<const void>> usages) {
  while (true) {
    co_await context.tick.wait_for_notification(kNoDeadline);
    if (!std::ranges::all_of(usages, [](const auto& usage) { return usage.expired(); })) continue;
    const auto remove_path = [&file_system = context.file_system, path, parent = context.shards_directory] {
      file_system.remove_path(path);
      // A power cut would otherwise bring the replica back, with any damage that nobody repaired.
      file_system.sync_directory(parent);
    };
    if (co_await run_work(context.runtime, WorkClass::kTransfer, remove_path)) co_return;
  }
}

// Where no coordinator writes the store's heartbeat, the nodes of shard 0 do, which are on three machines.
Task<> maintain_heartbeat(NodeContext& context) {
  StoreLease& lease = context.directory.get_store_lease();
  while (true) {
    if (!lease.is_written_by_coordinator() && contains_node(context.get_placement(ShardId(0)).replicas, context.node)) {
      co_await lease.maintain_heartbeat(HeartbeatWriter::kNode, /*starts_incarnation=*/false);
    }
    co_await context.tick.wait_for_notification(kNoDeadline);
  }
}

}  // namespace

ReplicaHost::ReplicaHost(NodeEnvironment environment, ReplicaOptions options, const std::string& data_directory)
    : context_(std::make_shared<NodeContext>(environment, options, data_directory)) {
  serve_shard_requests<SyncLogRequest, ConfirmRequest, StagePartRequest, FetchPartRequest, ReadKeysRequest,
                       ReadCheckpointRequest, FenceLogRequest, AppendBlockRequest, ReplicaStatusRequest, InsertShardRequest>();
  insert_server_ =
      std::make_unique<InsertServer>(*context_, [this](ShardId shard) -> Result<std::shared_ptr<Inserter>> {
        const auto replica = find_replica(shard);
        if (const Status status = replica ? (*replica)->check_open() : replica.get_error(); !status)
          return status.get_error();
        return std::shared_ptr<Inserter>(*replica, &(*replica)->get_inserter());
      });
  serve_requests<ClusterMapRequest>(context_->network, [this](NodeId /*sender*/, ClusterMapRequest request) {
    return serve_cluster_map(std::move(request));
  });
  tasks_.spawn_task(follow_cluster_map());
  tasks_.spawn_task(remove_retired_replicas());
  tasks_.spawn_task(send_ticks());
  tasks_.spawn_task(maintain_heartbeat(*context_));
  tasks_.spawn_task(delete_files());
  if (options.scrub_bytes_per_second > 0) tasks_.spawn_task(scrub_parts());
}

ReplicaHost::~ReplicaHost() = default;

Task<Result<std::vector<PieceOutcome>>> ReplicaHost::insert_pieces(InsertShardRequest request) {
  return serve_shard_request(context_->node, std::move(request));
}

Task<Result<std::shared_ptr<const Snapshot>>> ReplicaHost::acquire_snapshot(ShardId shard,
                                                                            ReadRequirement requirement) {
  const auto replica = find_replica(shard);
  if (!replica) co_return replica.get_error();
  co_return co_await (*replica)->get_snapshots().acquire_snapshot(requirement);
}

void ReplicaHost::report_suspect_part(ShardId shard, PartId part) {
  if (const auto replica = find_replica(shard)) (*replica)->get_core().verifier.report_suspect_part(part);
}

std::vector<ShardId> ReplicaHost::list_shards() const {
  std::vector<ShardId> shards;
  shards.reserve(replicas_.size());
  for (const auto& [shard, replica] : replicas_) shards.push_back(shard);
  return shards;
}

Result<ReplicaStatus> ReplicaHost::get_replica_status(ShardId shard, StatusDetail detail) const {
  const auto replica = find_replica(shard);
  if (!replica) return replica.get_error();
  return (*replica)->get_status(detail);
}

Result<std::vector<EncodedEntry>> ReplicaHost::list_log_entries(ShardId shard) const {
  const auto replica = find_replica(shard);
  if (!replica) return replica.get_error();
  const auto& entries = (*replica)->get_core().log.get_chain().get_recent_entries();
  const auto start = std::find_if(entries.rbegin(), entries.rend(),
                                  [](const EncodedEntry& encoded) { return encoded.entry.epoch_start.has_value(); });
  return std::vector<EncodedEntry>(start == entries.rend() ? entries.begin() : start.base() - 1, entries.end());
}

const ReplicaStatistics& ReplicaHost::get_statistics() const { return context_->statistics; }

uint64_t ReplicaHost::get_quarantined_block_count() const { return context_->quarantine.get_block_count(); }

Task<> ReplicaHost::drain_inserts() {
  const auto replicas = replicas_;
  for (const auto& [shard, replica] : replicas) replica->get_inserter().start_draining();
  for (const auto& [shard, replica] : replicas) co_await replica->get_inserter().wait_until_drained();
}

template <class Request>
Task<Result<typename Request::Reply>> ReplicaHost::serve_shard_request(NodeId sender, Request request) {
  // The reference keeps the replica alive if it is removed meanwhile.
  const auto replica = find_replica(request.shard);
  // Peers and restore-log take kNotReplica as proof that this disk holds no entry.
  if (!replica && !has_listed_directories_) {
    co_return make_error(ErrorCode::kReplicaStarting, "node {} has not listed its shards yet", context_->node);
  }
  if (!replica) co_return replica.get_error();
  if (const Status status = (*replica)->check_open(); !status) co_return status.get_error();
  co_return co_await (*replica)->serve_request(sender, std::move(request));
}

template <class... Requests>
void ReplicaHost::serve_shard_requests() {
  (serve_requests<Requests>(
       context_->network,
       [this](NodeId sender, Requests request) { return serve_shard_request(sender, std::move(request)); }),
   ...);
}

Task<Result<ClusterMap>> ReplicaHost::serve_cluster_map(ClusterMapRequest request) {
  if (request.map) context_->directory.adopt_map(std::move(*request.map));
  co_return *context_->directory.get_map();
}

Result<std::shared_ptr<Replica>> ReplicaHost::find_replica(ShardId shard) const {
  const auto replica = replicas_.find(shard);
  if (replica != replicas_.end()) return replica->second;
  return make_error(ErrorCode::kNotReplica, "node {} holds no replica of shard {}", context_->node, shard);
}

bool ReplicaHost::is_placed_here(ShardId shard) const {
  const ShardPlacement& placement = context_->get_placement(shard);
  return contains_node(placement.replicas, context_->node) ||
         contains_node(placement.retiring_replicas, context_->node);
}

void ReplicaHost::open_placed_replicas() {
  for (ShardId shard; shard.value < context_->directory.get_map()->shards.size(); shard = shard + 1) {
    if (is_placed_here(shard) && shard != removed_shard_ && !replicas_.contains(shard)) {
      replicas_.emplace(shard, std::make_shared<Replica>(context_, shard));
    }
  }
}

Task<> ReplicaHost::follow_cluster_map() {
  while (true) {
    open_placed_replicas();
    co_await context_->directory.get_change_signal().wait_for_notification(kNoDeadline);
  }
}

// A directory that the map does not list may still hold the only copies, if the map was rolled back.
Task<> ReplicaHost::open_leftover_replicas() {
  const auto list_directory = [&file_system = context_->file_system, path = context_->shards_directory] {
    return file_system.list_directory(path);
  };
  auto entries = co_await run_work(context_->runtime, WorkClass::kDisk, list_directory);
  while (!entries) {
    if (entries.get_error().code == ErrorCode::kNotFound) co_return;
    co_await context_->tick.wait_for_notification(kNoDeadline);
    entries = co_await run_work(context_->runtime, WorkClass::kDisk, list_directory);
  }
  for (const DirectoryEntry& entry : *entries) {
    ShardId shard;
    if (absl::SimpleAtoi(entry.name, &shard.value) && shard.value < context_->directory.get_map()->shards.size() &&
        !replicas_.contains(shard)) {
      replicas_.emplace(shard, std::make_shared<Replica>(context_, shard));
    }
  }
}

// The map alone never justifies a deletion: each of the three replicas must say that it is complete without this node.
Task<bool> ReplicaHost::is_replaced(ShardId shard) {
  const ReplicaSet replicas = context_->get_placement(shard).replicas;
  const ShardLog& log = replicas_.at(shard)->get_core().log;
  for (const NodeId node : replicas) {
    const Position own_position = log.get_position();
    const auto status = co_await call_node(context_->network, node, ReplicaStatusRequest{shard});
    if (!status || status->state != ReplicaState::kActive || status->position < own_position ||
        !have_same_nodes(status->replicas, replicas)) {
      co_return false;
    }
    // A log of an earlier epoch may hold blocks that restore-log did not keep.
    if (log.get_epoch() != status->epoch && log.get_epoch() != Epoch(0)) co_return false;
  }
  co_return !is_placed_here(shard) && log.get_abandoned_parts().empty();
}

Task<> ReplicaHost::remove_retired_replicas() {
  co_await open_leftover_replicas();
  has_listed_directories_ = true;
  while (true) {
    co_await context_->tick.wait_for_notification(kNoDeadline);
    for (const ShardId shard : list_shards()) {
      if (is_placed_here(shard)) continue;
      if (!co_await is_replaced(shard)) {
        co_await sleep_for(context_->runtime, kRetirementCheckInterval);
        continue;
      }
      spdlog::info("shard {}: deleting the replica, which has been replaced", shard);
      removed_shard_ = shard;
      const ShardCore& core = replicas_.at(shard)->get_core();
      auto removal = remove_directory(*context_, core.path, {core.directory.get_usage(), core.log.get_usage()});
      replicas_.erase(shard);
      co_await removal;
      removed_shard_.reset();
      open_placed_replicas();
    }
  }
}

Task<> ReplicaHost::send_ticks() {
  while (true) {
    co_await context_->directory.wait_for_tick();
    context_->tick.notify_all();
  }
}

// A deletion that is lost in a crash leaves an unlogged file, which the next start removes.
Task<> ReplicaHost::delete_files() {
  while (true) {
    co_await context_->tick.wait_for_notification(kNoDeadline);
    // Yields to the replicas, whose clean-up runs on the same tick.
    co_await sleep_for(context_->runtime, 0s);
    auto paths = context_->deletions->take_paths();
    if (paths.empty()) continue;
    (void)co_await run_work(
        context_->runtime, WorkClass::kTransfer,
        [&file_system = context_->file_system, queue = context_->deletions, paths = std::move(paths)] {
          for (const std::string& path : paths) {
            if (!capture_failure([&] { file_system.remove_path(path); })) queue->add_path(path);
          }
        });
  }
}

Task<> ReplicaHost::scrub_parts() {
  uint64_t charged_bytes = 0;
  const PartVerifier::Throttle throttle = [&](uint64_t byte_count) {
    return throttle_scrub(*context_, charged_bytes, byte_count);
  };
  co_await sleep_for(context_->runtime, kScrubStartDelay);
  while (true) {
    std::vector<ShardId> shards = list_shards();
    // A pass over a large node takes days, so restarts must not always begin it at the same shard.
    if (!shards.empty()) std::ranges::rotate(shards, shards.begin() + context_->runtime.draw_random() % shards.size());
    for (const ShardId shard : shards) {
      const auto status = get_replica_status(shard, StatusDetail::kFiles);
      if (!status) continue;
      for (auto file = status->files.rbegin(); file != status->files.rend(); ++file) {
        const auto replica = find_replica(shard);
        if (replica) co_await (*replica)->get_core().verifier.verify_held_part(file->id, throttle);
      }
    }
    co_await sleep_for(context_->runtime, kScrubPause);
  }
}

}  // namespace wintrail
