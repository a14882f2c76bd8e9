// Judges a run against the promises, from what clients saw, what the store held and what the disks hold.
#pragma once

#include <optional>
#include <set>

#include "replica/read/snapshot.h"
#include "simulation/disk_inventory.h"
#include "simulation/log_model.h"

namespace wintrail {

// What a read must reflect, fixed when it starts.
struct ReadExpectation {
  ReadRequirement requirement;
  ModelBlock* last_acknowledged_block = nullptr;
  // The last block that requirement.min_position stood for, when an acknowledgement or a snapshot named it.
  const ModelBlock* required_block = nullptr;
  TimePoint start_time;
};

class PromiseChecker {
 public:
  explicit PromiseChecker(SimulatedCluster& cluster);

  // The first broken promise.
  const std::optional<std::string>& get_violation() const { return violation_; }
  template <class... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!violation_) violation_ = fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  // P1, P8: every acknowledged block has its rows and its entry on two disks. Call this after every event.
  void check_disks();
  // P2, P5, P6, P9 and retention, for an entry that the store has just taken. Returns false if it is not new.
  bool check_entry(ShardId shard, const EncodedEntry& entry);
  // P8, for the log that restore-log has just written. Returns the names of the rare cases that occurred.
  std::vector<std::string> check_restore(ShardId shard, ChainPoint head);
  // Describes a given-up block whose holder has returned with its disk, and whose rows are neither stored nor
  // quarantined.
  std::optional<std::string> find_unrecovered_block(const ClusterMap& map) const;
  std::set<PieceId> list_quarantined_pieces(NodeId node) const;
  void record_consent(NodeId given_up_node) {
    given_up_nodes_.insert(given_up_node);
    has_consent_ = true;
  }
  void record_quarantine_run() { has_consent_ = true; }

  void record_attempt(const TestPiece& piece);
  // P5, for an attempt that started at `start_time`.
  void check_refusal(const TestPiece& piece, TimePoint start_time);
  // P1, for an attempt that started at `start_time`.
  void check_acknowledgement(const TestPiece& piece, Position position, TimePoint start_time);
  // The same, except that it returns the problem instead of reporting it.
  std::optional<std::string> record_acknowledgement(const TestPiece& piece, Position position, TimePoint start_time);
  // On all shards and forks, in the order of their entries.
  const std::vector<ModelBlock*>& get_piece_blocks(PieceId id) { return pieces_[id].blocks; }
  const ModelBlock* find_last_durable_block(NodeId node, ShardId shard) const;
  size_t get_shard_count() const { return shards_.size(); }
  LogModel& get_model(ShardId shard) { return shards_[shard.value].model; }

  ReadExpectation make_expectation(ShardId shard, const ReadRequirement& requirement) const;
  // P2, P4, P7.
  void check_snapshot(NodeId node, const Snapshot& snapshot, const ReadExpectation& expectation);

  // Call this just before a disk is wiped or replaced by an older image.
  void record_disk_loss(NodeId node);
  // Silent damage: the disk counts as holding everything, because its replicas may confirm what they cannot read.
  void record_disk_damage(NodeId node) { damaged_nodes_.insert(node); }
  bool is_damaged(NodeId node) const { return damaged_nodes_.contains(node); }
  void record_full_disk(NodeId node) { full_disk_deadlines_[node] = kNoDeadline; }
  void record_freed_disk(NodeId node);
  // True if a shard may have forgotten a batch key that another still knows.
  bool may_have_lost_keys() const;
  // Ends every excuse. Call this once the cluster has repaired itself.
  void record_repair();

  const DiskInventory& get_inventory() const { return inventory_; }
  // For rounds without checks.
  void refresh_inventory() { inventory_.refresh_disks(); }
  const std::set<NodeId>& get_given_up_nodes() const { return given_up_nodes_; }

  // For the DeletionChecker. From here on, merges and recovered blocks may leave the piece out.
  void record_deletion_attempt(PieceId id) { deletable_pieces_.insert(id); }
  bool may_be_deleted(PieceId id) const { return deletable_pieces_.contains(id); }
  // True if an acknowledged block holds the piece.
  bool is_protected(PieceId id) {
    return std::ranges::any_of(pieces_[id].blocks,
                               [](const ModelBlock* block) { return block->protected_since.has_value(); });
  }
  TimePoint get_last_attempt_time(PieceId id) { return pieces_[id].last_attempt_time; }
  bool is_recovered(PieceId id) { return pieces_[id].is_recovered; }
  bool is_retried(PieceId id) { return pieces_[id].attempt_count > 1; }
  // True if one history holds it twice, which P6 allows once its key has expired.
  bool is_stored_twice(PieceId id) { return pieces_[id].is_stored_twice; }

 private:
  struct PieceRecord {
    // Attempts that are running, or ended in any other way than a refusal.
    uint64_t unrefused_attempt_count = 0;
    std::vector<ModelBlock*> blocks;
    // Recovered blocks that hold the batch key but no rows, because the piece was deleted on the abandoned branch.
    std::vector<ModelBlock*> key_only_blocks;
    uint64_t attempt_count = 0;
    bool is_stored_twice = false;
    // Each run of recover-quarantine has its own batch key, and stores the rows if it does not find them.
    bool is_recovered = false;
    TimePoint last_attempt_time;
    // The latest start of an attempt that was acknowledged.
    TimePoint last_acknowledged_time;
    // The starts of the routed attempts since the last block that came too late for P6, and that were neither
    // acknowledged nor refused.
    std::multiset<TimePoint> late_attempt_times;

    void complete_attempt(TimePoint start_time) { (void)late_attempt_times.extract(start_time); }
  };
  struct ShardRecord {
    LogModel model;
    bool has_fence_or_deletion = false;
    ModelBlock* last_acknowledged_block = nullptr;
    std::map<std::pair<Position, std::optional<ChainHash>>, const ModelBlock*> reported_positions;
  };

  std::vector<PieceId> read_logged_pieces(const LoggedPart& part) const;
  void check_created_block(ShardId shard, const ModelEntry& added);
  bool has_left_window(BlockNumber earlier_block, Duration age, BlockNumber block) const;
  void check_renewed_keys(const ModelEntry& added, std::string_view file_contents);
  void record_deleted_keys(ModelBlock& block, std::string_view file_contents);
  void check_merged_part(ShardId shard, const ModelEntry& added);
  void check_dropped_blocks(const ModelEntry& added);
  void check_quarantines();
  // Each given-up holder of `block` must append or quarantine it.
  void require_recovery(const ModelBlock& block);
  void check_shown_blocks(ShardId shard);
  bool may_free_copy(NodeId node, const ModelBlock& block) const;
  void update_part_holders(ShardId shard);
  std::optional<std::string> find_missing_copies(ShardId shard, const ModelBlock& block, TimePoint since) const;
  bool matches_entry(const Snapshot& snapshot, const ModelEntry& entry) const;

  SimulatedCluster& cluster_;
  DiskInventory inventory_;
  std::vector<ShardRecord> shards_;
  std::map<PieceId, PieceRecord> pieces_;
  std::map<const ModelEntry*, TimePoint> renewal_times_;
  TimePoint last_restore_time_;
  std::set<PieceId> deletable_pieces_;
  std::set<NodeId> damaged_nodes_;
  std::set<NodeId> given_up_nodes_;
  // Until when each node may act on a write that its full disk has refused.
  std::map<NodeId, TimePoint> full_disk_deadlines_;
  // The operator has given up a node or begun a recover-quarantine, in this round or an earlier one.
  bool has_consent_ = false;
  // The acknowledged blocks that each given-up node must recover.
  std::multimap<NodeId, const ModelBlock*> recoverable_blocks_;
  std::optional<std::string> violation_;
};

}  // namespace wintrail
