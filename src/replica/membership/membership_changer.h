// Makes the logged replica set follow the cluster map, through ChangeReplicas entries, and repairs a map that was
// rolled back behind the log.
#pragma once

#include <optional>

#include "replica/quorum.h"

namespace wintrail {

class MembershipChanger {
 public:
  MembershipChanger(ShardCore& core, Quorum& quorum);

 private:
  Task<> follow_placement();
  bool has_work() const;
  bool needs_map_repair() const;
  Task<> repair_map();
  std::optional<ReplicaSet> find_next_replicas() const;
  Task<> start_replica_change();
  Task<> complete_replica_change();
  bool is_move_finished() const;
  Task<> record_finished_move();

  ShardCore& core_;
  Quorum& quorum_;
  TaskScope tasks_;
};

}  // namespace wintrail
