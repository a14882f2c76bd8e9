// The last round of some seeds: only one node's disk still knows of an add-shards, and that node starts before, during
// or after restore-log. The PromiseChecker's model has one history for each shard, so this class judges the round.
#pragma once

#include "simulation/fault_injector.h"

namespace wintrail {

class LostGrowth {
 public:
  LostGrowth(CheckedCluster& cluster, FaultInjector& injector, uint64_t seed)
      : cluster_(cluster), injector_(injector), random_(seed) {}

  // The cluster must have converged, with its three nodes running and a long retention. Reports to the PromiseChecker.
  void run_round();

 private:
  NodeId draw_node() { return random_.draw_element(cluster_.get_nodes()); }
  void insert_pieces(NodeId gateway, ShardId shard, std::set<PieceId>& acknowledged_pieces);
  Task<> start_node_after(NodeId node, Duration delay);
  Task<> restart_node_after(NodeId node, Duration delay);
  void return_after_second_loss(NodeId holder, const ReplicaSet& other_nodes, const StoreImage& old_store);
  void restore_logs(RestoreConsent consent);
  std::optional<std::string> find_problem(bool is_holder_given_up);

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  SeededRandom random_;
  // Those that every replica had before the growth.
  std::set<PieceId> common_pieces_;
  std::set<PieceId> later_pieces_;
};

}  // namespace wintrail
