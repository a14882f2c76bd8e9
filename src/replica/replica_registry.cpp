#include "replica/replica_registry.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "replica/log/give_up.h"
#include "replica/membership/retirement_record.h"

namespace wintrail {
namespace {

constexpr Duration kRetirementCheckInterval = 2s;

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

}  // namespace

ReplicaRegistry::ReplicaRegistry(std::shared_ptr<NodeContext> context)
    : context_(std::move(context)), node_name_(context_->directory.get_map()->nodes.at(context_->node.value).name) {
  tasks_.spawn_task(follow_cluster_map());
  tasks_.spawn_task(remove_retired_replicas());
  tasks_.spawn_task(infer_retirements(*context_));
}

Result<std::shared_ptr<Replica>> ReplicaRegistry::find_replica(ShardId shard) const {
  const auto replica = replicas_.find(shard);
  if (replica != replicas_.end()) return replica->second;
  return make_error(ErrorCode::kNotReplica, "node {} holds no replica of shard {}", context_->node, shard);
}

Result<std::shared_ptr<Replica>> ReplicaRegistry::find_open_replica(ShardId shard) const {
  auto replica = find_replica(shard);
  // restore-log takes kNotReplica as proof that this disk holds no entry.
  if (!replica && !has_listed_directories_)
    return make_error(ErrorCode::kReplicaStarting, "node {} has not listed its shards yet", context_->node);
  if (!replica) return replica;
  if (const Status status = (*replica)->check_open(); !status) return status.get_error();
  return replica;
}

std::vector<ShardId> ReplicaRegistry::list_shards() const {
  std::vector<ShardId> shards;
  shards.reserve(replicas_.size());
  for (const auto& [shard, replica] : replicas_) shards.push_back(shard);
  return shards;
}

void ReplicaRegistry::open_placed_replicas() {
  // restore-log may have returned this process's id to a node of another fork of the map. The process then exits.
  if (context_->directory.get_map()->nodes.at(context_->node.value).name != node_name_) return;
  // A node never has the log of an added shard without a map that names it, from which restore-log could learn of it.
  const size_t shard_count = std::max<size_t>(context_->directory.get_map()->get_initial_shard_count(),
                                              context_->directory.get_saved_shard_count());
  for (ShardId shard; shard.value < shard_count; shard = shard + 1) {
    if (context_->is_placed_here(shard) && shard != removed_shard_ && !replicas_.contains(shard)) {
      replicas_.emplace(shard, std::make_shared<Replica>(context_, shard));
    }
  }
}

Task<> ReplicaRegistry::follow_cluster_map() {
  while (true) {
    open_placed_replicas();
    co_await context_->directory.get_change_signal().wait_for_notification(kNoDeadline);
  }
}

// A directory that the map does not list may still hold the only copies, if the map was rolled back.
Task<> ReplicaRegistry::open_leftover_replicas() {
  const auto list_directory = [&file_system = context_->file_system, path = context_->shards_directory] {
    return file_system.list_directory(path);
  };
  auto entries = co_await run_work(context_->runtime, WorkClass::kDisk, list_directory);
  while (!entries) {
    if (entries.get_error().code == ErrorCode::kNotFound) co_return;
    co_await context_->tick.wait_for_notification(kNoDeadline);
    entries = co_await run_work(context_->runtime, WorkClass::kDisk, list_directory);
  }
  const ClusterMap& map = *context_->directory.get_map();
  for (const DirectoryEntry& entry : *entries) {
    ShardId shard;
    if (absl::SimpleAtoi(entry.name, &shard.value) &&
        (shard.value < map.shards.size() || may_be_given_up(map, shard)) && !replicas_.contains(shard)) {
      replicas_.emplace(shard, std::make_shared<Replica>(context_, shard));
    }
  }
}

bool ReplicaRegistry::is_replaceable(ShardId shard) const {
  return !context_->is_placed_here(shard) &&
         replicas_.at(shard)->get_core().log.get_branches().list_branch_parts().empty();
}

Task<bool> ReplicaRegistry::is_disk_full() {
  const auto free_bytes = co_await run_work(context_->runtime, WorkClass::kDisk,
                                            [&file_system = context_->file_system, path = context_->data_directory] {
                                              return file_system.get_free_bytes(path);
                                            });
  co_return free_bytes && *free_bytes <= 2 * context_->options.reserved_disk_bytes;
}

// The map alone never justifies a deletion: each of the three replicas must report that it is complete without this
// node, on the same chain. A full disk waits only for two, since the third may lag because its disk is full as well.
Task<std::optional<EpochPosition>> ReplicaRegistry::find_replacement(ShardId shard) {
  const ReplicaSet replicas = context_->get_placement(shard).replicas;
  ShardCore& core = replicas_.at(shard)->get_core();
  ShardLog& log = core.log;
  // A forked map may lack an added shard, and a log that has not been replayed to its end has an unknown position.
  if (replicas.empty() || !replicas_.at(shard)->check_open()) co_return std::nullopt;
  const size_t required_count = replicas.size() - (co_await is_disk_full() ? 1 : 0);
  const auto history = std::pair(log.get_epoch(), log.get_generation());
  const Position own_position = log.get_position();
  std::vector<Position> durable_positions;
  size_t fork_count = 0;
  size_t unfenced_count = 0;
  for (const NodeId node : replicas) {
    const ReplicaStatusRequest request{.shard = shard};
    const auto status = co_await call_node(context_->network, node, request);
    if (!status || status->state != ReplicaState::kActive || !have_same_nodes(status->replicas, replicas)) continue;
    unfenced_count += !status->needs_restore && status->epoch < log.get_fenced_epoch() ? 1 : 0;
    // This succeeds only if the peer's head lies on this chain.
    const auto reply = co_await core.follower.sync_with_peer(node);
    // Only the store shows a fork if the logs are too far apart, or if an idle shard has lost this log's last entries.
    const bool may_be_forked = reply ? reply->is_current && reply->head.position < own_position
                                     : reply.get_error().code == ErrorCode::kReplicaBehind ||
                                           reply.get_error().code == ErrorCode::kReplicaLost;
    const bool is_forked =
        (may_be_forked && !status->needs_restore && core.follower.get_store_relation() == StoreRelation::kDiverged) ||
        (!reply && reply.get_error().code == ErrorCode::kLogDiverged);
    fork_count += is_forked ? 1 : 0;
    if (reply && reply->epoch == history.first && status->epoch == history.first &&
        std::min(status->position, reply->durable_position) >= own_position) {
      durable_positions.push_back(reply->durable_position);
    }
  }
  if (context_->is_placed_here(shard) || history != std::pair(log.get_epoch(), log.get_generation()))
    co_return std::nullopt;
  // The restore-log that set the fence has failed, and no later one asks this node.
  if (log.is_fenced() && unfenced_count >= required_count) log.clear_fence();
  // restore-log does not ask this node, so it takes the replicas' checkpoint, and BranchRecovery appends its blocks.
  if (fork_count >= required_count) log.mark_lost();
  if (durable_positions.size() < required_count || !is_replaceable(shard) || core.parts.request_inspections())
    co_return std::nullopt;
  co_return EpochPosition(history.first, std::ranges::min(durable_positions));
}

Task<Status> ReplicaRegistry::prepare_removal(ShardId shard, EpochPosition replacement) {
  const Status status = co_await record_retirement(*context_, shard, replacement);
  if (status) co_return status;
  spdlog::warn("shard {}: cannot record the retirement: {}", shard, status.get_error().message);
  // Even an empty file needs an inode. The log stays until the record exists, but the parts need not.
  if (status.get_error().code == ErrorCode::kDiskFull && is_replaceable(shard)) {
    for (const PartFileStatus& file : replicas_.at(shard)->get_core().parts.list_files())
      context_->deletions->add_path(file.path);
  }
  co_return status;
}

Task<> ReplicaRegistry::remove_retired_replicas() {
  uint32_t listed_restore_count = context_->directory.get_map()->restore_count;
  co_await open_leftover_replicas();
  has_listed_directories_ = true;
  while (true) {
    co_await context_->tick.wait_for_notification(kNoDeadline);
    // A node that could not read its saved map has not opened the shards that only that map had.
    const uint32_t restore_count = context_->directory.get_map()->restore_count;
    if (std::exchange(listed_restore_count, restore_count) != restore_count) co_await open_leftover_replicas();
    for (const ShardId shard : list_shards()) {
      if (context_->is_placed_here(shard)) continue;
      bool is_obsolete =
          replicas_.at(shard)->check_open() && co_await replicas_.at(shard)->get_recovery().quarantine_given_up_shard();
      if (const std::optional<EpochPosition> replacement = co_await find_replacement(shard)) {
        const Status status = co_await prepare_removal(shard, *replacement);
        // A move back that this node's map lacks may have made it a voter meanwhile.
        is_obsolete = status && !replicas_.at(shard)->get_core().log.is_member();
      }
      if (!is_obsolete || !is_replaceable(shard)) {
        co_await sleep_for(context_->runtime, kRetirementCheckInterval);
        continue;
      }
      spdlog::info("shard {}: deleting the replica, which has been replaced", shard);
      removed_shard_ = shard;
      const ShardCore& core = replicas_.at(shard)->get_core();
      auto removal = remove_directory(*context_, core.path, {core.directory.get_usage(), core.log.get_usage()});
      // The replica is destroyed after the table has changed.
      replicas_.extract(shard);
      co_await removal;
      removed_shard_.reset();
      open_placed_replicas();
    }
  }
}

}  // namespace wintrail
