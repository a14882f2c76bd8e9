// Judges the objects of tiered parts by the entries that the store has held, the disks and the bucket. It shares no
// logic with src/shard_state/tier_fold.cpp.
#pragma once

#include "simulation/promise_checker.h"

namespace wintrail {

class ObjectChecker {
 public:
  ObjectChecker(SimulatedCluster& cluster, PromiseChecker& promises) : cluster_(cluster), promises_(promises) {}

  // Only a pending upload is committed, and its object is intact.
  void check_entry(ShardId shard, ChainPoint point);
  // The fsynced log of each of the shard's replicas calls the object obsolete.
  void check_deletion(NodeId node, const std::string& name);
  // A full copy outlives an unconfirmed commit. Call this after every event.
  void check_disks();
  // The objects of a snapshot exist for as long as it does. Its acquisition began at `start_time`.
  void check_snapshot(NodeId node, const Snapshot& snapshot, TimePoint start_time, bool is_fresh);
  void record_disk_loss(NodeId node);

  // True if the shard's directory has an object that the log at `head` does not name.
  bool has_unreferenced_object(ShardId shard, ChainPoint head);

 private:
  enum class State : uint8_t { kPending, kTarget, kLost, kForgotten, kObsolete, kDeleted };
  struct ModelObject {
    State state = State::kPending;
    BlockRange blocks;
  };
  // By name.
  using ModelObjects = std::map<std::string, ModelObject>;
  struct UnconfirmedCommit {
    ShardId shard;
    const ModelEntry* entry = nullptr;
    // The nodes on which the source has been durable since the entry.
    std::set<NodeId> holders;
    // The nodes on which the entry has been durable, including those that have lost their disk since.
    std::set<NodeId> recorders;
  };
  struct Deletion {
    TimePoint time;
    ReplicaSet replicas;
  };

  static std::optional<State> find_next_state(const ModelObject& object, const ModelEntry& added);
  const ModelObjects& get_objects(const ModelEntry* entry);
  const ModelEntry* find_durable_head(NodeId node, ShardId shard);
  // Returns true once the commit is confirmed.
  bool check_commit(UnconfirmedCommit& commit);

  SimulatedCluster& cluster_;
  PromiseChecker& promises_;
  std::map<const ModelEntry*, std::shared_ptr<const ModelObjects>> objects_;
  std::map<std::string, ShardId> shards_by_name_;
  std::vector<UnconfirmedCommit> commits_;
  std::map<std::string, Deletion> deletions_;
  std::map<NodeId, TimePoint> disk_loss_times_;
};

}  // namespace wintrail
