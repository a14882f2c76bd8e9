// A round of a seed in which one machine stays away for long, and a second one follows. No other fault interferes, so
// the round can check what temporary replicas promise besides safety.
#pragma once

#include "simulation/checked_cluster.h"

namespace wintrail {

class MachineOutage {
 public:
  MachineOutage(CheckedCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {}

  // The cluster must have converged. Does nothing unless it has a spare node, and repairs nothing within the round.
  void run_round();

 private:
  void stop_node(NodeId node);
  // Retries as a client would.
  void insert_piece(NodeId gateway, const TestPiece& piece);
  std::optional<std::string> find_missing_voter(NodeId absent_node) const;
  void check_history_is_postponed(NodeId temporary_node, const std::vector<LoggedPart>& old_parts);
  void survive_second_failure(const TestPiece& old_piece);
  bool has_failed() { return cluster_.get_checker().get_violation().has_value(); }

  CheckedCluster& cluster_;
  SeededRandom random_;
};

}  // namespace wintrail
