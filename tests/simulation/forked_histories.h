// The last round of some seeds: two give-ups, each under wrong clocks, and the return of a machine that the second has
// given up. That exceeds the fault model of the PromiseChecker, so this class judges the round itself.
#pragma once

#include "simulation/fault_injector.h"

namespace wintrail {

class ForkedHistories {
 public:
  ForkedHistories(CheckedCluster& cluster, FaultInjector& injector, uint64_t seed)
      : cluster_(cluster), injector_(injector), random_(seed) {}

  // The cluster must have converged, with every node running. Reports to the PromiseChecker.
  void run_round();

 private:
  struct AcknowledgedPiece {
    TestPiece piece;
    Position position;
  };
  struct History {
    GiveUpId id;
    std::vector<AcknowledgedPiece> pieces;
    StoreImage store_image;
    // No log of it may have survived in these shards.
    std::set<ShardId> lost_shards;
  };

  bool has_failed() const { return cluster_.get_checker().get_violation().has_value(); }
  NodeId draw_node(std::optional<NodeId> excluded_node);
  // By the map of another node.
  bool is_removed(NodeId node);
  Lineage get_node_lineage(NodeId node) const;
  void restart_cluster(std::optional<NodeId> absent_node, const StoreImage& store_image);
  History create_history(NodeId absent_node);
  void restore_logs(RestoreConsent consent, std::optional<NodeId> absent_node);
  void record_uncopied_pieces(NodeId witness);
  void run_with_empty_disk(NodeId node);
  void check_resumed_collection(const History& kept, const History& rejected);
  void give_up_lost_parts();
  void inject_faults(std::optional<RestoreConsent> consent);
  void check_refusal(NodeId witness, const History& first, const History& second);
  std::optional<std::string> find_problem(const History& kept, const History& rejected);
  std::optional<std::string> find_changed_piece(const History& rejected);
  void check_positions(const History& kept, const History& rejected);

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  SeededRandom random_;
  // Those that were visible before the round.
  std::multiset<PieceId> common_pieces_;
  PieceId first_new_piece_;
  // The operator has chosen a lineage with --allow-data-loss, which quarantines each log with the other routing.
  bool may_quarantine_logs_ = false;
  // The common pieces of the shards in which the returning node is a replica that has yet to copy the history.
  std::set<PieceId> uncopied_pieces_;
};

}  // namespace wintrail
