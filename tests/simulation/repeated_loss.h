// The last round of some seeds: the operator accepts the loss of a part, which then turns up and is lost again. The
// PromiseChecker's model has no lost parts, so this class judges the round.
#pragma once

#include "simulation/fault_injector.h"

namespace wintrail {

class RepeatedLoss {
 public:
  RepeatedLoss(CheckedCluster& cluster, FaultInjector& injector, uint64_t seed)
      : cluster_(cluster), injector_(injector), random_(seed) {}

  // The cluster must have converged, with all of its nodes running. Reports to the PromiseChecker.
  void run_round();

 private:
  NodeId draw_replica() { return random_.draw_element(cluster_.get_newest_map().shards[0].replicas); }
  // Stops one replica and removes the other copies, or takes the object from the bucket.
  void lose_part();
  void return_part();
  void check_reads();

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  SeededRandom random_;
  PieceId piece_id_;
  LoggedPart part_;
  NodeId holder_;
  SimulatedBucket::Object saved_object_;
};

}  // namespace wintrail
