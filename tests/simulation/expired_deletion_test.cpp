// A batch is sent again after its lines were deleted, and its part expired within the deduplication window.
#include <gmock/gmock.h>

#include "simulation/routed_client.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ExpiredDeletion : public Scenario {
 protected:
  void SetUp() override {
    options.replica.retention = 30s;
    options.replica.log_retention_entries = 8;
    options.max_shard_count = 2;
    start_cluster();
    cluster->disable_checks();
    piece = cluster->make_piece();
  }

  // The first piece belongs to the tenant "red".
  void delete_piece() {
    delete_pieces(kNodeA, "red", {piece.id});
    ASSERT_THAT(*read_pieces(kNodeA), testing::Not(testing::Contains(piece.id)));
  }

  void delete_piece_among_many() {
    // The first pieces may be sealed by themselves.
    std::vector<TestPiece> pieces;
    while (pieces.size() < 2 * kMaxExpiredKeyCount) pieces.push_back(cluster->make_piece());
    pieces.push_back(piece);
    ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, pieces)));
    delete_piece();
  }

  void wait_for_expiry(Duration timeout = 40s) {
    wait_until([&] { return get_status(kNodeA).target_part_count == 0; }, timeout);
  }

  // An index in memory may keep a key for longer than the log does.
  void restart_writer() {
    restart_node(kNodeA);
    cluster->run_for(10s);
  }

  void expect_ignored_retry(NodeId node) {
    EXPECT_TRUE(try_insert(node, piece));
    EXPECT_THAT(*read_pieces(node), testing::Not(testing::Contains(piece.id)));
  }

  TestPiece piece;
};

TEST_F(ExpiredDeletion, RetryStoresNothingAtAnyWriter) {
  insert_piece(kNodeA, piece);
  delete_piece();
  insert_pieces(kNodeA, 20);
  wait_for_expiry();
  expect_ignored_retry(kNodeA);
  cluster->replace_disk(kNodeB);
  heal_faults();
  wait_until([&] { return get_status(kNodeB).accepts_inserts; });
  expect_ignored_retry(kNodeB);
  cluster->run_for(5s);
  for (const NodeId node : cluster->get_nodes()) EXPECT_THAT(list_part_paths(node), IsEmpty());
}

TEST_F(ExpiredDeletion, FormerGroupFindsTheKey) {
  insert_piece(kNodeA, piece);
  delete_piece();
  wait_for_expiry();
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2)));
  restart_node(kNodeB);
  cluster->run_for(10s);
  const BatchKey key = compute_piece_key(piece.id);
  const auto results =
      cluster->run_call(cluster->run_on_node<FindKeysRequest::Reply>(kNodeA, [key](NodeProcess& process) {
        return call_node(*process.network, kNodeB,
                         FindKeysRequest{{{ShardId(0), key, RoutingVersion(1), RoutingVersion(1)}}});
      }));
  EXPECT_TRUE(results->at(0).position);
  EXPECT_EQ(results->at(0).expired_version, RoutingVersion(0));
  const auto filter = cluster->run_call(cluster->run_on_node<KeyFilter>(kNodeA, [](NodeProcess& process) {
    return call_node(*process.network, kNodeB, ReadKeyFilterRequest{ShardId(0), RoutingVersion(1)});
  }));
  EXPECT_TRUE(filter->may_contain_key(key));
}

TEST_F(ExpiredDeletion, KeyOutlastsTheWindowWhileItIsRetried) {
  insert_piece(kNodeA, piece);
  delete_piece();
  for (int round = 0; round < 4; ++round) {
    cluster->run_for(20min);
    insert_pieces(kNodeA, 1);
    expect_ignored_retry(kNodeA);
  }
}

TEST_F(ExpiredDeletion, KeyIsForgottenAfterTheWindow) {
  insert_piece(kNodeA, piece);
  delete_piece();
  cluster->run_for(61min);
  insert_pieces(kNodeA, 1);
  wait_for_expiry();
  restart_writer();
  insert_piece(kNodeA, piece);
  EXPECT_THAT(*read_pieces(kNodeA), ElementsAre(piece.id));
}

class ExpiredDeletionWithShortBlockWindow : public ExpiredDeletion {
 protected:
  ExpiredDeletionWithShortBlockWindow() { options.replica.deduplication_blocks = 4; }
};

// The index keeps a key until both deduplication_time and deduplication_blocks have passed.
TEST_F(ExpiredDeletionWithShortBlockWindow, RunningWriterForgetsTheKeyAfterTheWindow) {
  insert_piece(kNodeA, piece);
  delete_piece();
  cluster->run_for(61min);
  insert_pieces(kNodeA, 4);
  wait_for_expiry();
  insert_piece(kNodeA, piece);
  EXPECT_THAT(*read_pieces(kNodeA), ElementsAre(piece.id));
}

TEST_F(ExpiredDeletion, IdleShardForgetsTheKeyAfterTheWindow) {
  // A retry renews its key, so another piece of the same part shows that the keys last for the window.
  const TestPiece other_piece = cluster->make_piece();
  // The first piece is sealed by itself.
  ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, {cluster->make_piece(), other_piece, piece})));
  delete_piece();
  cluster->run_for(59min);
  EXPECT_TRUE(try_insert(kNodeA, other_piece)->front().is_duplicate);
  EXPECT_THAT(*read_pieces(kNodeA), IsEmpty());
  const uint64_t drop_count = count_entries(EntryType::kDropRange);
  cluster->run_for(2min);
  restart_writer();
  insert_piece(kNodeA, piece);
  EXPECT_THAT(*read_pieces(kNodeA), ElementsAre(piece.id));
  EXPECT_EQ(count_entries(EntryType::kDropRange), drop_count + 1);
}

TEST_F(ExpiredDeletion, FastClockDoesNotForgetTheKey) {
  insert_piece(kNodeA, piece);
  delete_piece();
  wait_for_expiry();
  cluster->set_wall_clock_offset(kNodeA, 2h);
  cluster->run_for(1min);
  restart_node(kNodeA);
  cluster->run_for(1min);
  expect_ignored_retry(kNodeB);
}

TEST_F(ExpiredDeletion, PartWithManyKeysExpiresAtTheEndOfTheWindow) {
  delete_piece_among_many();
  cluster->run_for(59min);
  ASSERT_GT(get_status(kNodeA).target_part_count, 0);
  expect_ignored_retry(kNodeA);
  wait_for_expiry(2min);
}

TEST_F(ExpiredDeletion, PartWithManyKeysExpiresInTime) {
  delete_piece_among_many();
  cluster->run_for(60s);
  const uint64_t overdue_part_count = get_status(kNodeA).target_part_count;
  EXPECT_KNOWN_BUG(EXPECT_EQ(overdue_part_count, 0), "overdue_part_count");
}

}  // namespace
}  // namespace wintrail
