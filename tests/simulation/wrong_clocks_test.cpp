// Wall clocks that are wrong together, or across restarts, decide nothing irreversible.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "part/service_key.h"
#include "replica/removal/retention_admin.h"
#include "simulation/restored_cluster.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

constexpr Duration kClockError = std::chrono::days(400);

class WrongClocks : public Scenario {
 protected:
  WrongClocks() { options.replica.retention = 10min; }

  void shift_all_clocks(Duration offset) {
    for (const NodeId node : cluster->get_nodes()) cluster->set_wall_clock_offset(node, offset);
  }

  void insert_tenant_piece(const std::string& tenant) {
    TestPiece piece = cluster->make_piece();
    piece.service = make_service_key(tenant, "api");
    insert_piece(kNodeA, piece);
  }

  void restart_all_nodes() {
    for (const NodeId node : cluster->get_nodes()) cluster->cut_power(node);
    heal_faults();
  }

  // Expects the only piece to stay for `remaining_time`, and to expire soon afterwards.
  void expect_expiry_after(Duration remaining_time) {
    cluster->run_for(remaining_time - 30s);
    EXPECT_EQ(read_pieces(kNodeA)->size(), 1);
    cluster->run_for(60s);
    EXPECT_THAT(*read_pieces(kNodeA), testing::IsEmpty());
  }

  uint64_t preview_expired_rows(RetentionChange change) {
    const auto outcome =
        cluster->run_call(cluster->run_on_node<RetentionOutcome>(kNodeA, [change](NodeProcess& process) {
          return change_retention(process.get_environment(), {.change = change, .is_dry_run = true});
        }));
    EXPECT_EQ(outcome->estimate.unknown_shard_count, 0);
    return outcome->estimate.totals.row_count;
  }

  // Gives up A, which has the only copy of the returned piece.
  TestPiece give_up_only_copy() {
    insert_pieces(kNodeA, 1);
    cluster->run_for(5s);
    cluster->disable_checks();
    cluster->kill_node(kNodeC);
    const TestPiece piece = cluster->make_piece();
    insert_piece(kNodeA, piece);
    cluster->cut_power(kNodeA);
    cluster->replace_disk(kNodeB);
    restore_lost_store();
    return piece;
  }

  void restore_lost_store() {
    cluster->roll_back_store({});
    for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(10s);
  }

  // Covers every line by its time range, and matches none.
  void run_deletion(NodeId node, Duration clock_error) {
    const DeletionRequest request{.id = 1,
                                  .min_time_ns = INT64_MIN,
                                  .max_time_ns = INT64_MAX,
                                  .creation_time_ns = cluster->get_clock().get_unix_time_ns() + clock_error.count()};
    ASSERT_TRUE(cluster->run_call(cluster->run_on_node<uint64_t>(node, [request](NodeProcess& process) {
      return process.host->mask_rows({}, request, [](auto&&...) -> Task<Result<RowMask>> { co_return RowMask(); });
    })));
  }

  std::vector<PieceId> return_machine() {
    cluster->start_node(kNodeA);
    cluster->run_for(30s);
    return *read_pieces(kNodeB);
  }
};

TEST_F(WrongClocks, LineOutlivesAJumpOfAllClocks) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  shift_all_clocks(kClockError);
  expect_expiry_after(10min);
}

TEST_F(WrongClocks, LineOutlivesARestartWithFastClocks) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->run_for(5min);
  shift_all_clocks(kClockError);
  restart_all_nodes();
  expect_expiry_after(5min);
}

TEST_F(WrongClocks, LineOutlivesTheCorrectionOfSlowClocks) {
  start_cluster();
  shift_all_clocks(-kClockError);
  insert_pieces(kNodeA, 1);
  shift_all_clocks(0s);
  expect_expiry_after(10min);
}

// The round reports each piece that the restored cluster lacks.
TEST_F(WrongClocks, LineFromSlowClocksOutlivesTheRestoreOfABackup) {
  options.replica.retention = 24h;
  start_cluster();
  shift_all_clocks(-kClockError);
  insert_pieces(kNodeA, 1);
  set_merges_paused(true);
  shift_all_clocks(0s);
  FaultInjector injector(*cluster, 1);
  RestoredCluster(*cluster, injector, 1).run_round();
  EXPECT_EQ(get_status(kNodeA).blocks.first, BlockNumber(1));
}

TEST_F(WrongClocks, LineExpiresAfterTheCorrectionOfFastClocks) {
  start_cluster();
  shift_all_clocks(kClockError);
  cluster->run_for(10s);
  insert_pieces(kNodeA, 1);
  cluster->run_for(10s);
  shift_all_clocks(0s);
  expect_expiry_after(10min - 10s);
}

TEST_F(WrongClocks, TenantKeepsItsLinesAfterAJumpOfAllClocks) {
  options.replica.retention = 24h;
  options.tenant_retentions["red"] = 10min;
  start_cluster();
  insert_tenant_piece("red");
  shift_all_clocks(2h);
  expect_expiry_after(10min);
}

TEST_F(WrongClocks, AgesSurviveTheAbsenceAndRebuildOfEveryReplica) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  shift_all_clocks(kClockError);
  for (const NodeId node : cluster->get_nodes()) {
    cluster->kill_node(node);
    cluster->run_for(100s);
    cluster->replace_disk(node);
    cluster->start_node(node);
    cluster->run_for(20s);
  }
  expect_expiry_after(4min);
}

TEST_F(WrongClocks, RebuildsDuringTheUpgradeDoNotRestartTheRetention) {
  options.format_version = 4;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 1);
  cluster->run_for(5min);
  insert_pieces(kNodeA, 1);
  for (const NodeId node : cluster->get_nodes()) {
    cluster->replace_disk(node);
    cluster->start_node(node);
    cluster->run_for(20s);
  }
  cluster->run_for(3min + 30s);
  EXPECT_EQ(read_pieces(kNodeA)->size(), 2);
  cluster->run_for(2min);
  EXPECT_EQ(read_pieces(kNodeA)->size(), 1);
}

TEST_F(WrongClocks, PreviewCountsEveryLineThatMayExpire) {
  start_cluster();
  insert_tenant_piece("red");
  const uint64_t row_count = get_status(kNodeA).target_row_count;
  cluster->set_wall_clock_offset(kNodeA, kClockError);
  cluster->run_for(1min);
  EXPECT_EQ(preview_expired_rows({.duration = 5min}), 0);
  for (const NodeId node : cluster->get_nodes()) {
    cluster->set_wall_clock_offset(node, -1h);
    EXPECT_EQ(preview_expired_rows({.duration = 30s}), row_count);
    EXPECT_EQ(preview_expired_rows({.tenant = "red", .duration = 30s}), row_count);
  }
}

TEST_F(WrongClocks, PartFromAFastClockIsTiered) {
  options.tiering_age = 20s;
  start_cluster();
  cluster->set_wall_clock_offset(kNodeA, kClockError);
  insert_pieces(kNodeA, 1);
  cluster->set_wall_clock_offset(kNodeA, 0s);
  cluster->run_for(40s);
  EXPECT_EQ(get_status(kNodeA).tier.remote_part_count, 1);
}

TEST_F(WrongClocks, ClockOfAReplacedReplicaIsForgottenInARebuild) {
  options.node_count = 4;
  options.tiering_age = 1h;
  options.replica.retention = 24h;
  options.replica.log_retention_entries = 4;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 1);
  // C and its successor D share a machine.
  for (const NodeId node : {kNodeC, kNodeD}) cluster->set_wall_clock_offset(node, 2h);
  insert_pieces(kNodeA, 3);
  cluster->run_for(5s);
  // A must not receive the change of the replicas as an entry.
  for (const MessageType type : {MessageType::kSyncLog, MessageType::kStagePart, MessageType::kConfirm})
    drop_requests(type, kNodeA);
  cluster->pause_node(kNodeA);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeB, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
  wait_until([&] { return contains_node(get_status(kNodeB).voters, kNodeD); });
  insert_pieces(kNodeB, 30);
  heal_faults();
  cluster->run_for(1min);
  ASSERT_GT(get_statistics(kNodeA).rebuild_count, 0);
  EXPECT_EQ(get_status(kNodeA).tier.backlog_byte_count + get_status(kNodeA).tier.remote_part_count, 0);
}

TEST_F(WrongClocks, RetryIsRecognisedAfterAJumpOfAllClocks) {
  options.replica.deduplication_blocks = 4;
  start_cluster();
  cluster->disable_checks();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  shift_all_clocks(2h);
  insert_pieces(kNodeA, 10);
  restart_all_nodes();
  cluster->run_for(10s);
  insert_piece(kNodeA, piece);
  EXPECT_EQ(std::ranges::count(*read_pieces(kNodeA), piece.id), 1);
}

TEST_F(WrongClocks, ReturningBlockIsNotDiscardedByFastClocks) {
  start_cluster();
  const TestPiece piece = give_up_only_copy();
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) { map.is_expiry_suspended = false; })));
  shift_all_clocks(kClockError);
  EXPECT_THAT(return_machine(), testing::Contains(piece.id));
}

TEST_F(WrongClocks, DeletionThroughASlowClockQuarantinesAReturningBlock) {
  start_cluster();
  const TestPiece piece = give_up_only_copy();
  run_deletion(kNodeB, -1h);
  restore_lost_store();
  EXPECT_THAT(return_machine(), testing::Not(testing::Contains(piece.id)));
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 1);
}

TEST_F(WrongClocks, EarlierDeletionThroughAFastClockDoesNotQuarantineAReturningBlock) {
  start_cluster();
  cluster->disable_checks();
  run_deletion(kNodeA, 1h);
  const TestPiece piece = give_up_only_copy();
  EXPECT_THAT(return_machine(), testing::Contains(piece.id));
}

}  // namespace
}  // namespace wintrail
