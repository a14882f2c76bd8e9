// The replicas that a node has open. It opens those that the cluster map places here, and deletes replaced ones.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "replica/replica.h"

namespace wintrail {

class ReplicaRegistry {
 public:
  explicit ReplicaRegistry(std::shared_ptr<NodeContext> context);

  // Fails with kNotReplica. The pointer keeps the replica alive if it is removed meanwhile.
  Result<std::shared_ptr<Replica>> find_replica(ShardId shard) const;
  // For a peer's request. Fails with kReplicaStarting until the replica, if the disk has one, is open.
  Result<std::shared_ptr<Replica>> find_open_replica(ShardId shard) const;
  std::vector<ShardId> list_shards() const;
  bool may_hold_replicas() const { return !has_listed_directories_ || !replicas_.empty() || removed_shard_; }

 private:
  void open_placed_replicas();
  Task<> follow_cluster_map();
  Task<> open_leftover_replicas();
  bool is_replaceable(ShardId shard) const;
  Task<bool> is_disk_full();
  // Yields how far the replicas that replace this one have fsynced their logs, once this one may be deleted.
  Task<std::optional<EpochPosition>> find_replacement(ShardId shard);
  Task<Status> prepare_removal(ShardId shard, EpochPosition replacement);
  Task<> remove_retired_replicas();

  std::shared_ptr<NodeContext> context_;
  std::string node_name_;
  absl::btree_map<ShardId, std::shared_ptr<Replica>> replicas_;
  // The shard whose directory is being deleted. It is not opened again until that has ended.
  std::optional<ShardId> removed_shard_;
  // Until this holds, the disk may have a replica that find_replica does not know.
  bool has_listed_directories_ = false;
  TaskScope tasks_;
};

}  // namespace wintrail
