// The snapshots that a node keeps for answers that are read in several rounds. For the event loop thread.
#pragma once

#include <functional>
#include <map>

#include "replica/read/snapshot.h"
#include "runtime/async.h"

namespace wintrail {

class LeasedSnapshots {
 public:
  using ReplicaCheck = std::function<Task<bool>(ShardId)>;

  LeasedSnapshots(Runtime& runtime, ReplicaCheck has_replica)
      : runtime_(runtime), has_replica_(std::move(has_replica)) {}

  // Returns the lease's snapshot if it has `min_position` and the shard and history of `newest`. Otherwise `newest`
  // takes its place. The lease lasts for at least `duration`.
  std::shared_ptr<const Snapshot> select_snapshot(uint64_t lease_id, std::shared_ptr<const Snapshot> newest,
                                                  Position min_position, Duration duration);
  void end_lease(uint64_t lease_id);

 private:
  struct Lease {
    TimePoint deadline;
    bool has_ended = false;  // The entry stays, so that a delayed request does not start it again.
    std::map<ShardId, std::shared_ptr<const Snapshot>> snapshots;
  };

  Lease& extend_lease(uint64_t lease_id, Duration duration);
  Task<> remove_expired_leases();

  Runtime& runtime_;
  ReplicaCheck has_replica_;
  std::map<uint64_t, Lease> leases_;
  TaskScope tasks_;  // Runs only while there are leases.
};

}  // namespace wintrail
