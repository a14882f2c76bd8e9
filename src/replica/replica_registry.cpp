#include "replica/replica_registry.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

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

ReplicaRegistry::ReplicaRegistry(std::shared_ptr<NodeContext> context) : context_(std::move(context)) {
  tasks_.spawn_task(follow_cluster_map());
  tasks_.spawn_task(remove_retired_replicas());
}

Result<std::shared_ptr<Replica>> ReplicaRegistry::find_replica(ShardId shard) const {
  const auto replica = replicas_.find(shard);
  if (replica != replicas_.end()) return replica->second;
  return make_error(ErrorCode::kNotReplica, "node {} holds no replica of shard {}", context_->node, shard);
}

std::vector<ShardId> ReplicaRegistry::list_shards() const {
  std::vector<ShardId> shards;
  shards.reserve(replicas_.size());
  for (const auto& [shard, replica] : replicas_) shards.push_back(shard);
  return shards;
}

bool ReplicaRegistry::is_placed_here(ShardId shard) const {
  const ShardPlacement& placement = context_->get_placement(shard);
  return contains_node(placement.replicas, context_->node) ||
         contains_node(placement.retiring_replicas, context_->node);
}

void ReplicaRegistry::open_placed_replicas() {
  // A node never has the log of an added shard without a map that names it, from which restore-log could learn of it.
  const size_t shard_count = std::max<size_t>(context_->directory.get_map()->get_initial_shard_count(),
                                              context_->directory.get_saved_shard_count());
  for (ShardId shard; shard.value < shard_count; shard = shard + 1) {
    if (is_placed_here(shard) && shard != removed_shard_ && !replicas_.contains(shard)) {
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
  for (const DirectoryEntry& entry : *entries) {
    ShardId shard;
    if (absl::SimpleAtoi(entry.name, &shard.value) && shard.value < context_->directory.get_map()->shards.size() &&
        !replicas_.contains(shard)) {
      replicas_.emplace(shard, std::make_shared<Replica>(context_, shard));
    }
  }
}

// The map alone never justifies a deletion: each of the three replicas must report that it is complete without this
// node.
Task<bool> ReplicaRegistry::is_replaced(ShardId shard) {
  const ReplicaSet replicas = context_->get_placement(shard).replicas;
  const ShardLog& log = replicas_.at(shard)->get_core().log;
  // A forked map may lack an added shard, and a log that has not been replayed to its end has an unknown position.
  if (replicas.empty() || !replicas_.at(shard)->check_open()) co_return false;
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

Task<> ReplicaRegistry::remove_retired_replicas() {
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

}  // namespace wintrail
