// The log entries that follow from time and from the cluster map: DropRange and ChangeReplicas. Any replica may propose
// them; those later in the order of preference wait a little, so that usually only the first does.
#pragma once

#include <optional>

#include "replica/quorum.h"

namespace wintrail {

class ShardMaintenance {
 public:
  ShardMaintenance(ShardCore& core, Quorum& quorum);

 private:
  // The blocks up to `last_block` existed at `time`.
  struct BlockObservation {
    TimePoint time;
    BlockNumber last_block;
    uint64_t log_generation = 0;
  };

  Task<> run_maintenance();
  bool has_work() const;
  void observe_future_parts();
  std::span<const LoggedPart> find_expired_parts(std::optional<int64_t> peer_time_ns = {}) const;
  Task<> drop_expired_parts();
  bool has_abandoned_stage() const;
  Task<> expire_abandoned_stages();
  bool needs_map_repair() const;
  Task<> repair_map();
  std::optional<ReplicaSet> find_next_replicas() const;
  Task<> start_replica_change();
  Task<> complete_replica_change();
  bool is_move_finished() const;
  Task<> record_finished_move();
  Task<bool> find_agreeing_voter();
  // Appends `entry` unless the log has moved past `head`. Yields true if it is known to be appended.
  Task<bool> propose_entry(ChainPoint head, LogEntry entry);

  ShardCore& core_;
  Quorum& quorum_;
  BlockObservation observation_;
  TaskScope tasks_;
};

}  // namespace wintrail
