// A given-up machine returns with the only copy of a block, which takes the loss of a second disk.
#include <gmock/gmock.h>

#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class ReturningBlock : public Scenario {
 protected:
  // Gives up A, which has the only copy of one block with both pieces.
  void SetUp() override {
    options.replica.merge_policy.fan_in = 4;
    options.replica.deduplication_blocks = 20;
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
    cluster->disable_checks();
    cluster->kill_node(kNodeC);
    piece = cluster->make_piece();
    other_piece = cluster->make_piece();
    ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, {piece, other_piece})));
    ASSERT_EQ(get_status(kNodeA).blocks.last, BlockNumber(2));
    give_up_machine();
  }

  void give_up_machine() {
    cluster->cut_power(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(10s);
  }

  void expect_quarantine() {
    cluster->start_node(kNodeA);
    cluster->run_for(30s);
    const auto pieces = read_pieces(kNodeB);
    ASSERT_TRUE(pieces) << pieces.get_error().message;
    EXPECT_THAT(*pieces, testing::Not(testing::Contains(piece.id)));
    EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 1);
    EXPECT_THAT(cluster->get_checker().list_quarantined_pieces(kNodeA), testing::Contains(piece.id));
  }

  void expect_both_pieces_once() {
    cluster->start_node(kNodeA);
    cluster->run_for(30s);
    const std::vector<PieceId> pieces = *read_pieces(kNodeB);
    for (const PieceId id : {piece.id, other_piece.id}) EXPECT_EQ(std::ranges::count(pieces, id), 1);
    EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
  }

  TestPiece piece;
  TestPiece other_piece;
};

TEST_F(ReturningBlock, BatchIsAppendedAfterARetryOfAnotherInItsBlock) {
  insert_piece(kNodeB, other_piece);
  expect_both_pieces_once();
  insert_piece(kNodeB, piece);
  expect_both_pieces_once();
}

TEST_F(ReturningBlock, BatchIsAppendedAfterARetryOfAnotherHasLeftTheWindow) {
  insert_piece(kNodeB, other_piece);
  set_merges_paused(true, kNodeB);
  cluster->run_for(61min);
  insert_pieces(kNodeB, 2 * options.replica.deduplication_blocks);
  expect_both_pieces_once();
}

TEST_F(ReturningBlock, BlockIsQuarantinedAfterADeletionOfOtherLines) {
  ASSERT_TRUE(cluster->run_call(cluster->run_on_node<uint64_t>(kNodeB, [](NodeProcess& process) {
    return process.host->mask_rows({}, {.id = 1, .min_time_ns = INT64_MIN, .max_time_ns = INT64_MAX},
                                   [](auto&&...) -> Task<Result<RowMask>> { co_return RowMask(); });
  })));
  expect_quarantine();
}

TEST_F(ReturningBlock, BlockIsQuarantinedAfterTheLogHasForgottenADeletionOfAnotherTenant) {
  for (uint64_t id = 1; id <= kMaxLoggedDeletionCount + 1; ++id) {
    ASSERT_TRUE(cluster->run_call(cluster->run_on_node<uint64_t>(kNodeB, [id](NodeProcess& process) {
      return process.host->mask_rows({}, {id, "other"},
                                     [](auto&&...) -> Task<Result<RowMask>> { co_return RowMask(); });
    })));
  }
  expect_quarantine();
}

class GivenUpRoutingChange : public ReturningBlock {
 protected:
  // Gives up A, which has the only record of an add-shards, and a later block of shard 0.
  void SetUp() override {
    options.max_shard_count = 2;
    start_cluster();
    cluster->disable_checks();
    cluster->run_for(2s);
    cluster->kill_node(kNodeC);
    ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, 1)));
    piece = cluster->make_piece();
    ASSERT_TRUE(cluster->run_call(cluster->run_on_node<BatchReceipt>(kNodeA, [this](NodeProcess& process) {
      const KeyedRows batch = make_insert_request(piece).batch;
      return process.batch_router->send_batch(
          {process.batch_router->get_router(), batch.key, {{.rows = batch.rows}}, false, [](const DecodedPiece&) {
             return PieceClass::kOrdinary;
           }});
    })));
    ASSERT_EQ(get_status(kNodeA).blocks.last, BlockNumber(1));
    give_up_machine();
  }
};

TEST_F(GivenUpRoutingChange, BlockIsQuarantined) { expect_quarantine(); }

TEST_F(ReturningBlock, BlockIsQuarantinedAfterAMergeHasDroppedLaterKeys) {
  insert_pieces(kNodeB, 1);
  cluster->run_for(61min);
  insert_pieces(kNodeB, 6000);
  cluster->run_for(30s);
  ASSERT_EQ(find_part_path(kNodeB, 2), find_part_path(kNodeB, 3700));
  expect_quarantine();
}

TEST_F(ReturningBlock, RetentionOfAnAppendedBlockStartsAtItsAppend) {
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) {
    map.retention = 10min;
    ++map.retention_version;
    map.is_expiry_suspended = false;
  })));
  cluster->run_for(7min);
  cluster->start_node(kNodeA);
  wait_until([&] { return get_status(kNodeB).blocks.last == BlockNumber(2); });
  cluster->run_for(9min);
  EXPECT_THAT(*read_pieces(kNodeB), testing::Contains(piece.id));
  cluster->run_for(2min);
  EXPECT_EQ(get_status(kNodeB).target_part_count, 0);
}

}  // namespace
}  // namespace wintrail
