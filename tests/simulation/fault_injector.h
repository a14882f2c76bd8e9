// Random faults for one round of a seed. The fault model is in docs/internals/testing.md: any number of faults
// that destroy nothing, and in each round at most one of these losses.
#pragma once

#include "part/service_key.h"
#include "simulation/checked_cluster.h"

namespace wintrail {

// Service keys. Three tenants have a service of the same name.
inline const std::vector<std::string> kRoutedServices = {"a", "b", make_service_key("red", "a"),
                                                         make_service_key("red", "c"), make_service_key("blue", "a")};

enum class RoundLoss : uint8_t { kNone, kMachine, kStoreAndMachine, kStoreRollback, kRollbackAndMachine };

class FaultInjector {
 public:
  // Selects the kinds of fault that this seed uses.
  FaultInjector(CheckedCluster& cluster, uint64_t seed);

  void start_round();
  // Undoes every fault that is in effect. Losses stay, and an operator runs restore-log until it succeeds if needed.
  void stop_round();
  // Like start_round, with only the faults that destroy nothing.
  void start_lossless_faults();
  void stop_faults();
  void stop_operator() { operator_tasks_.cancel_tasks(); }
  // A machine that was lost for good, whose replicas the operator moves. It is back in the next round.
  std::optional<NodeId> get_absent_node() const { return absent_node_; }
  // A routing change may outlast its round.
  bool is_changing_routing() const { return routing_tasks_.get_task_count() > 0; }
  // The round must last until revive_replaced_replicas has injected its loss.
  bool is_replacing_replicas() const { return is_replacing_replicas_; }

 private:
  struct FaultKind {
    const char* name;
    void (FaultInjector::*inject)();
  };

  Task<> inject_faults(std::vector<FaultKind> kinds, Duration mean_gap);
  Task<> run_later(Duration delay, std::function<void()> action);
  void undo_later(std::function<void()> undo);
  NodeId draw_node();
  void crash_node(NodeId node);
  void start_node_later(NodeId node);

  void degrade_network();
  void block_links();
  void isolate_node();
  void swap_lagging_node();
  void crash_now() { crash_node(draw_node()); }
  void crash_between_file_operations();
  void strike_after_next_append();
  void cut_all_power();
  void pause_node();
  void jump_clock();
  void delay_work();
  void fail_disk_operations();
  void fill_disk();
  void free_disk(NodeId node);
  void degrade_store();
  void damage_store_values();
  void lose_quorum();
  void cut_off_store();
  void toggle_merges();
  void move_any_replica(bool is_temporary);
  void move_replica() { move_any_replica(/*is_temporary=*/false); }
  void move_replica_temporarily();
  void stop_node_for_long();
  void regroup_shards();
  void join_node();
  void remove_node();
  void run_restore_log();
  void change_routing();

  void wipe_disk();
  void restore_old_disk();
  void damage_files();
  void damage_log();
  void lose_machine();
  void lose_store();
  void replace_store(const StoreImage& image);
  Task<> hide_acknowledged_entries();
  Task<> fork_last_block();
  Task<> fail_part_read(NodeId node, PartId part);
  // Usually with a new piece besides `shared_piece`.
  Task<> insert_block(NodeId writer, TestPiece shared_piece);
  Task<> revive_replaced_replicas();
  Task<> fork_cluster_map(NodeId node);
  Task<> give_up_awaited_nodes(NodeId node);
  Task<> complete_move(NodeId source, ReplicaSet excluded_nodes);
  bool may_lose_machine() const { return loss_ != RoundLoss::kNone && loss_ != RoundLoss::kStoreRollback; }
  bool may_lose_store() const { return loss_ != RoundLoss::kNone && loss_ != RoundLoss::kMachine; }
  std::optional<StoreIncarnation> find_incarnation();

  Task<> save_images();
  // Returns the number of images of the lost node.
  size_t save_disk_image();
  Task<> update_map(std::function<void(ClusterMap&)> change);
  Task<> attempt_restore();
  Task<> attempt_routing_change();
  Task<> repair_as_operator();
  GiveUpId choose_lineage();

  CheckedCluster& cluster_;
  SeededRandom random_;
  std::vector<FaultKind> kinds_;
  NodeId wrong_clock_node_;
  // All machines have one time source, which is also wrong when they boot.
  bool are_clocks_shared_;

  RoundLoss loss_ = RoundLoss::kNone;
  NodeId lost_node_;
  std::optional<NodeId> absent_node_;
  // How the lost node loses data in this round.
  std::vector<FaultKind> disk_losses_;
  // Chosen in some rounds, whether or not it is lost.
  std::optional<NodeId> given_up_node_;
  // Empty unless the round began with evidence for it in the store.
  std::optional<StoreIncarnation> verified_incarnation_;
  bool has_given_up_ = false;
  bool has_formed_ = false;
  bool has_added_shards_ = false;
  bool is_store_lost_ = false;
  bool is_store_damaged_ = false;
  int unfinished_restore_count_ = 0;
  // At most one node is removed in a seed. It keeps running, as it does while it has a replica.
  std::optional<NodeId> removed_node_;
  bool is_round_running_ = false;
  bool has_long_outage_ = false;
  bool is_replacing_replicas_ = false;
  std::vector<std::vector<DiskImage>> disk_images_;
  std::vector<StoreImage> store_images_;
  TaskScope round_tasks_;
  TaskScope operator_tasks_;
  TaskScope routing_tasks_;
};

}  // namespace wintrail
