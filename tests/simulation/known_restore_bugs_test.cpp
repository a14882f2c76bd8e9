// Forks that pass for a prefix, and a needless refusal of restore-log, as the README's known issues describe.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

class TrimmedFork : public Scenario {
 protected:
  TrimmedFork() {
    options.replica.log_retention_entries = 8;
    options.replica.merge_policy.fan_in = 4;
  }

  // Leaves A and B in the first of two histories. The checker's model has only one.
  void start_first_history() {
    start_cluster();
    insert_pieces(kNodeA, 5);
    expect_convergence();
    cluster->disable_checks();
    old_disk_ = cluster->get_disk(kNodeB).take_image();
    give_up_node(kNodeC, kNodeA);
  }

  void give_up_node(NodeId absent_node, NodeId survivor) {
    cluster->cut_power(absent_node);
    cluster->replace_disk(kNodeB, old_disk_);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(survivor);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {{absent_node}})));
    wait_until([&] { return get_status(kNodeB).accepts_inserts && get_status(survivor).accepts_inserts; });
  }

  // Starts A, and expects `piece` of its fork to be neither appended nor quarantined.
  void expect_known_loss(const TestPiece& piece) {
    cluster->start_node(kNodeA);
    cluster->run_for(30s);
    ASSERT_EQ(get_status(kNodeA).state, ReplicaState::kActive);
    const auto pieces = read_pieces(kNodeB);
    ASSERT_TRUE(pieces) << pieces.get_error().message;
    const bool is_piece_kept =
        std::ranges::count(*pieces, piece.id) > 0 || get_statistics(kNodeA).quarantined_block_count > 0;
    EXPECT_KNOWN_BUG(EXPECT_TRUE(is_piece_kept), "is_piece_kept");
  }

 private:
  DiskImage old_disk_;
};

TEST_F(TrimmedFork, IsKeptIfARetryHasTheSameBlockNumberInBothHistories) {
  start_first_history();
  const TestPiece forked_piece = cluster->make_piece();
  const TestPiece retried_piece = cluster->make_piece();
  insert_piece(kNodeB, forked_piece);
  insert_piece(kNodeB, retried_piece);
  give_up_node(kNodeA, kNodeC);
  insert_pieces(kNodeB, 1);
  insert_piece(kNodeB, retried_piece);
  insert_pieces(kNodeB, 60);
  expect_known_loss(forked_piece);
}

TEST_F(TrimmedFork, IsKeptIfADeletionHasEmptiedTheComparedBlock) {
  start_first_history();
  const TestPiece forked_piece = cluster->make_piece();
  insert_piece(kNodeB, forked_piece);
  give_up_node(kNodeA, kNodeC);
  const TestPiece deleted_piece = cluster->make_piece();
  insert_piece(kNodeB, deleted_piece);
  insert_pieces(kNodeB, 60);
  ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeB, {}, {deleted_piece.id})));
  cluster->run_for(20s);
  ASSERT_EQ(get_status(kNodeB).masked_row_count, 0);
  expect_known_loss(forked_piece);
}

using UnstartedReplica = Scenario;

TEST_F(UnstartedReplica, RestoreNeedsNoConsentAfterTheLossOfTheStoreAndOneDisk) {
  options.node_count = 4;
  start_cluster();
  insert_pieces(kNodeA, 3);
  expect_convergence();
  cluster->kill_node(kNodeD);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
  cluster->run_for(10s);
  cluster->replace_disk(kNodeA);
  cluster->roll_back_store({});
  heal_faults();
  cluster->run_for(15s);
  const Status status = cluster->run_call(cluster->restore_logs(kNodeB));
  if (!status) {
    ASSERT_THAT(status.get_error().message, testing::HasSubstr("2 of 3 replicas have an empty or damaged local log"));
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.allows_data_loss = true})));
  }
  // No acknowledged piece was lost.
  expect_convergence();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(status), "status");
}

}  // namespace
}  // namespace wintrail
