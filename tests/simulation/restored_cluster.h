// The last round of some seeds: a backup, and its restore to a new cluster on the same machines, usually with
// --restore-tiering. The PromiseChecker's model ends with the old cluster, so this class judges the round.
#pragma once

#include "backup/restore.h"
#include "simulation/fault_injector.h"

namespace wintrail {

class RestoredCluster {
 public:
  RestoredCluster(CheckedCluster& cluster, FaultInjector& injector, uint64_t seed)
      : cluster_(cluster), injector_(injector), random_(seed), backup_bucket_(cluster.get_clock(), seed) {}

  // The cluster must have converged, with a long retention. Reports to the PromiseChecker.
  void run_round();

 private:
  NodeId draw_node() { return random_.draw_element(cluster_.get_nodes()); }
  // Both record whether each piece must be visible, must be hidden or may be either.
  void insert_pieces();
  void delete_pieces();
  // These throw Failure.
  void create_backup();
  ShardImage copy_shard(const BackupRepository& repository, NodeId node, ShardId shard);
  void plan_restore();
  void restore_nodes();
  void attempt_node_restore(NodeId node);
  void bootstrap_cluster();
  void check_retries();
  void run_faults();
  ObjectStoreOpener make_store_opener(NodeId node);
  std::optional<std::string> find_problem();

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  SeededRandom random_;
  SimulatedBucket backup_bucket_;
  Manifest manifest_;
  RestoreSpecification specification_;
  std::multiset<PieceId> expected_pieces_;
  // Their insert or their deletion has an unknown outcome.
  std::set<PieceId> uncertain_pieces_;
  // Acknowledged in this round.
  std::vector<TestPiece> recent_pieces_;
};

}  // namespace wintrail
