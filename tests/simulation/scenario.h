// The fixture of the scripted tests. Besides its own assertions, each test is judged by the PromiseChecker.
#pragma once

#include <gtest/gtest.h>

#include "simulation/convergence.h"

namespace wintrail {

// Shard 0 is on A, B and C, in that order of preference.
inline constexpr NodeId kNodeA{0};
inline constexpr NodeId kNodeB{1};
inline constexpr NodeId kNodeC{2};
inline constexpr NodeId kNodeD{3};

inline bool appends_entry(const Transaction& transaction) {
  return std::ranges::any_of(transaction.puts, [](const KeyValue& put) { return put.key.starts_with("log/"); });
}

class Scenario : public testing::Test {
 protected:
  // The result of a call that runs in the background.
  using PendingInsert = std::shared_ptr<std::optional<InsertReplies>>;

  Scenario();
  void TearDown() override;

  // Starts the cluster with `options`, and waits until it is healthy.
  void start_cluster();
  void restart_node(NodeId node);
  void set_merges_paused(bool is_paused, NodeId node = kNodeA);
  void isolate_node(NodeId node);
  // Drops the requests of `type` that `node` sends or receives, until heal_faults.
  void drop_requests(MessageType type, NodeId node);
  // Runs `action` as the next event after the next entry of `type` is committed.
  void schedule_after_entry(EntryType type, std::function<void()> action);
  // Applies `delays` to the appends of `node`.
  void delay_appends(NodeId node, TransactionDelays delays);
  // Removes every network and store fault, and starts and resumes every node.
  void heal_faults();

  InsertReplies try_insert(NodeId writer, const TestPiece& piece);
  // Inserts new pieces one after another, and expects each to be acknowledged.
  void insert_pieces(NodeId writer, size_t count, size_t message_bytes = 8);
  // Expects an acknowledgement.
  void insert_piece(NodeId writer, const TestPiece& piece);
  PendingInsert start_insert(Task<InsertReplies> call);
  InsertReplies wait_for_insert(const PendingInsert& pending);
  // Sends a new piece to `shard` through `gateway` at every `interval`, until stop_load, and expects acknowledgements.
  void start_load(NodeId gateway, ShardId shard, Duration interval);
  void stop_load();
  // Deletes `pieces` of `tenant` in shard 0, and expects an acknowledgement. The checks must be disabled.
  void delete_pieces(NodeId node, const std::string& tenant, const std::set<PieceId>& pieces);

  // The pieces that a query at `node` sees, sorted.
  Result<std::vector<PieceId>> read_pieces(NodeId node, ShardId shard = {}, ReadRequirement requirement = {});
  // Expects a fresh read at `node` to fail, or to show `piece`.
  void expect_no_stale_read(NodeId node, const TestPiece& piece);
  // Expects the replicas to converge in time, and each to show every acknowledged piece once, and nothing else.
  void expect_convergence(std::optional<NodeId> absent_node = {});
  void wait_until(const std::function<bool()>& is_done, Duration timeout = kConvergenceTimeout);
  // For loops over simulated time, which stops at a violation.
  bool is_running_before(TimePoint end_time) {
    return !cluster->get_checker().get_violation() && cluster->get_time() < end_time;
  }

  ReplicaStatus get_status(NodeId node, ShardId shard = {}) const;
  const ReplicaStatistics& get_statistics(NodeId node) const;
  uint64_t count_received_bytes(NodeId node) const;
  uint64_t count_entries(EntryType type) const;
  std::vector<std::string> list_part_paths(NodeId node);
  // The file of the visible part that holds `block`.
  std::string find_part_path(NodeId node, uint64_t block) const;

  ClusterOptions options;
  std::optional<CheckedCluster> cluster;
  std::map<ShardId, std::set<PieceId>> acknowledged_pieces;
  // Of the pieces of start_load.
  std::vector<Duration> acknowledgement_times;

 private:
  Task<> generate_load(NodeId gateway, ShardId shard, Duration interval);
  Task<> send_load_piece(NodeId gateway, TestPiece piece);

  std::set<std::pair<MessageType, NodeId>> dropped_requests_;
  TaskScope calls_;
  TaskScope generators_;
};

}  // namespace wintrail
