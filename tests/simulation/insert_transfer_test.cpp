// How pieces reach their writer, and how a standby takes over.
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class InsertTransfer : public Scenario {
 protected:
  InsertTransfer() { options.node_count = 5; }

  // The piece has one to three rows of `message_bytes`.
  PendingInsert start_piece(NodeId gateway, size_t message_bytes, uint64_t service_hash, ShardId shard = {}) {
    TestPiece piece = cluster->make_piece(shard);
    piece.message_bytes = message_bytes;
    piece.service_hash = service_hash;
    last_piece = piece;
    return start_insert(cluster->insert_batch(gateway, {piece}));
  }

  Duration time_insert(const PendingInsert& insert) {
    const TimePoint start_time = cluster->get_time();
    EXPECT_TRUE(wait_for_insert(insert));
    return cluster->get_time() - start_time;
  }

  TestPiece last_piece;
};

TEST_F(InsertTransfer, SmallPieceDoesNotWaitForAHugeOneOnASlowLink) {
  start_cluster();
  cluster->intercept_messages([](const NetworkMessage& message) {
    return message.type == MessageType::kReadRows ? Duration(200 * message.bytes.size()) : 0ns;
  });
  const PendingInsert huge_insert = start_piece(kNodeD, 6'000'000, 1);
  acknowledged_pieces[{}].insert(last_piece.id);
  cluster->run_for(100ms);
  EXPECT_LT(time_insert(start_piece(kNodeD, 300'000, 2)), 600ms);
  acknowledged_pieces[{}].insert(last_piece.id);
  EXPECT_FALSE(huge_insert->has_value());
  EXPECT_TRUE(wait_for_insert(huge_insert));
  expect_convergence();
}

TEST_F(InsertTransfer, GatewayThatDiesDuringATransferHoldsNoCreditAndStoresNothing) {
  start_cluster();
  cluster->intercept_messages([](const NetworkMessage& message) { return message.sender == kNodeD ? 50ms : 0ms; });
  for (int index = 0; index < 4; ++index) start_piece(kNodeD, 4'000'000, 1);
  cluster->run_for(130ms);
  cluster->cut_power(kNodeD);
  EXPECT_LT(time_insert(start_piece(NodeId(4), 300'000, 1)), 1s);
  acknowledged_pieces[{}].insert(last_piece.id);
  heal_faults();
  expect_convergence();
}

TEST_F(InsertTransfer, StuckShardDoesNotDelayAnotherOfTheSameMessage) {
  options.shard_count = 6;
  start_cluster();
  // Node A writes shards 0 and 5.
  size_t message_count = 0;
  cluster->intercept_messages([&](const NetworkMessage& message) {
    message_count += message.type == MessageType::kInsertPieces && !message.is_reply ? 1 : 0;
    return 0s;
  });
  cluster->intercept_transactions([](NodeId, const Transaction& transaction) {
    const auto is_first_shard = [](const KeyValue& put) {
      return put.key.starts_with("head/") && put.key.back() == '0';
    };
    return TransactionDelays{.request = std::ranges::any_of(transaction.puts, is_first_shard) ? 450ms : 0ms};
  });
  const PendingInsert slow_insert = start_piece(kNodeD, 8, 0);
  std::vector<PendingInsert> inserts(20);
  for (size_t index = 0; index < inserts.size(); ++index)
    inserts[index] = start_piece(kNodeD, 8, 0, ShardId(index % 2 * 5));
  EXPECT_LT(time_insert(inserts.back()), 300ms);
  EXPECT_FALSE(slow_insert->has_value());
  for (const PendingInsert& insert : inserts) EXPECT_TRUE(wait_for_insert(insert));
  // The simulator offers half of the pieces, and pushes the others.
  EXPECT_LT(message_count, inserts.size());
  cluster->intercept_messages({});
}

TEST_F(InsertTransfer, StandbyTakesOverWithoutReadingAPart) {
  start_cluster();
  EXPECT_TRUE(wait_for_insert(start_piece(kNodeD, 8, 0)));
  insert_pieces(kNodeA, 100);
  cluster->run_for(1s);
  for (const NodeId node : {kNodeB, kNodeC}) {
    cluster->get_disk(node).set_fault_hook([](FileOperation operation, const std::string&) {
      return operation == FileOperation::kRead ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
    });
  }
  cluster->cut_power(kNodeA);
  const PendingInsert retry = start_insert(cluster->insert_batch(kNodeD, {last_piece}));
  EXPECT_LT(time_insert(retry), 500ms);
  EXPECT_TRUE(wait_for_insert(retry)->front().is_duplicate);
}

TEST_F(InsertTransfer, OnlyTheWriterAndTheStandbyHoldAKeyIndex) {
  start_cluster();
  start_load(kNodeD, {}, 1s);
  cluster->run_for(3s);
  EXPECT_GT(get_statistics(kNodeB).key_index_bytes, 0);
  EXPECT_EQ(get_statistics(kNodeC).key_index_bytes, 0);
  cluster->pause_node(kNodeA);
  cluster->run_for(3s);
  EXPECT_GT(get_statistics(kNodeC).key_index_bytes, 0);
  heal_faults();
  cluster->run_for(6min);
  EXPECT_EQ(get_statistics(kNodeC).key_index_bytes, 0);
  stop_load();
}

}  // namespace
}  // namespace wintrail
