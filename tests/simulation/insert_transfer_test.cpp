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

  // The simulator classifies a piece by its key: an even one makes it PieceClass::kLarge, which has its own offer.
  PendingInsert start_single_row(NodeId gateway, size_t message_bytes, uint64_t service_hash, ShardId shard,
                                 PieceClass piece_class) {
    while (true) {
      TestPiece piece = cluster->make_piece(shard);
      piece.message_bytes = 1000;
      piece.service_hash = service_hash;
      const KeyedRows batch = make_insert_request(piece).batch;
      if ((batch.key.low % 2 == 0) != (piece_class == PieceClass::kLarge) || batch.rows.size() >= 2000) continue;
      piece.message_bytes = message_bytes;
      return start_insert(cluster->insert_batch(gateway, {piece}));
    }
  }

  Duration time_insert(const PendingInsert& insert) {
    const TimePoint start_time = cluster->get_time();
    EXPECT_TRUE(wait_for_insert(insert));
    return cluster->get_time() - start_time;
  }

  void delay_appends_of_first_shard(Duration delay) {
    cluster->intercept_transactions([delay](NodeId, const Transaction& transaction) {
      const auto is_first_shard = [](const KeyValue& put) {
        return put.key.starts_with("head/") && put.key.back() == '0';
      };
      return TransactionDelays{.request = std::ranges::any_of(transaction.puts, is_first_shard) ? delay : 0ms};
    });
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
  delay_appends_of_first_shard(450ms);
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

TEST_F(InsertTransfer, PieceLargerThanTheBufferNeitherWaitsForOtherServicesNorRefusesThem) {
  options.replica.insert_buffer_bytes = 1 << 20;
  start_cluster();
  start_load(kNodeD, {}, 20ms);
  cluster->run_for(2s);
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(wait_for_insert(start_single_row(NodeId(4), 2'000'000, 1, {}, PieceClass::kLarge)));
  }
  stop_load();
  EXPECT_EQ(get_statistics(kNodeA).refused_piece_count, 0);
}

TEST_F(InsertTransfer, FullBufferOfOneShardDoesNotDelayAnotherOfTheSameOffer) {
  options.shard_count = 6;
  start_cluster();
  // Node A writes shards 0 and 5.
  delay_appends_of_first_shard(1s);
  const PendingInsert huge_insert = start_single_row(NodeId(4), 36'000'000, kMixedServices, {}, PieceClass::kLarge);
  cluster->run_for(200ms);
  // Each exceeds the gateway's credit, so they share an offer.
  start_single_row(kNodeD, 300'000, 1, {}, PieceClass::kOrdinary);
  EXPECT_LT(time_insert(start_single_row(kNodeD, 300'000, 2, ShardId(5), PieceClass::kOrdinary)), 500ms);
  EXPECT_FALSE(huge_insert->has_value());
  EXPECT_TRUE(wait_for_insert(huge_insert));
}

TEST_F(InsertTransfer, WriterThatIsOvertakenTwiceYieldsItsPiecesAndItsGateway) {
  start_cluster();
  delay_appends(kNodeA, {.request = 250ms});
  std::vector<TestPiece> pieces;
  std::vector<PendingInsert> inserts;
  for (int index = 0; index < 8; ++index) {
    inserts.push_back(start_piece(kNodeD, 8, 0));
    pieces.push_back(last_piece);
    acknowledged_pieces[{}].insert(last_piece.id);
  }
  // As from gateways that give up on node A one after another.
  const TimePoint start_time = cluster->get_time();
  for (size_t index = 0; !inserts.back()->has_value() && index < 6; ++index) {
    insert_piece(kNodeB, pieces[index]);
    cluster->run_for(150ms);
  }
  for (const PendingInsert& insert : inserts) EXPECT_TRUE(wait_for_insert(insert));
  EXPECT_LT(cluster->get_time() - start_time, 1200ms);

  heal_faults();
  start_load(kNodeD, {}, 100ms);
  cluster->run_for(5s);
  EXPECT_EQ(get_statistics(kNodeA).sealed_part_count, 0);
  cluster->run_for(10s);
  EXPECT_GT(get_statistics(kNodeA).sealed_part_count, 0);
  stop_load();
  expect_convergence();
}

TEST_F(InsertTransfer, RetryOfAnOldBatchNeitherWaitsForACloneNorDelaysItsMessage) {
  options.replica.send_bytes_per_second = 20'000;
  start_cluster();
  set_merges_paused(true);
  cluster->kill_node(kNodeC);
  const TestPiece old_piece = cluster->make_piece({});
  insert_piece(kNodeA, old_piece);
  insert_pieces(kNodeA, 100, 2000);
  drop_requests(MessageType::kFetchPart, kNodeC);
  cluster->start_node(kNodeC);
  cluster->run_for(3s);
  cluster->kill_node(kNodeB);

  const PendingInsert retry = start_insert(cluster->insert_batch(kNodeD, {old_piece}));
  std::vector<PendingInsert> inserts(8);
  for (PendingInsert& insert : inserts) insert = start_piece(kNodeD, 8, 0);
  for (const PendingInsert& insert : inserts) EXPECT_LT(time_insert(insert), 500ms);
  EXPECT_FALSE(retry->has_value());
  cluster->intercept_messages({});
  // The dropped fetches time out.
  cluster->run_for(5s);
  EXPECT_LT(time_insert(start_insert(cluster->insert_batch(kNodeD, {old_piece}))), 1s);
  EXPECT_GT(get_status(kNodeC).pending_part_count, 50);
}

TEST_F(InsertTransfer, OutageDelaysNoPieceAfterItsEnd) {
  start_cluster();
  start_load(kNodeD, {}, 5ms);
  cluster->run_for(3s);
  const auto set_disk_error = [&](std::optional<ErrorCode> error) {
    for (const NodeId node : {kNodeB, kNodeC}) {
      cluster->get_disk(node).set_fault_hook(
          [error](FileOperation, const std::string& path) { return path.ends_with(".tmp") ? error : std::nullopt; });
    }
  };
  set_disk_error(ErrorCode::kDiskFailure);
  cluster->run_for(2s);
  set_disk_error(std::nullopt);
  cluster->run_for(4s);
  stop_load();
  EXPECT_LT(std::ranges::max(acknowledgement_times), 3600ms);
}

TEST_F(InsertTransfer, GatewayFlushesByTheClockOfTheWriter) {
  start_cluster();
  start_load(kNodeD, {}, 20ms);
  for (const Duration offset : std::initializer_list<Duration>{300ms, -450ms, 1h + 200ms}) {
    cluster->set_wall_clock_offset(kNodeA, offset);
    cluster->run_for(20s);
    acknowledgement_times.clear();
    cluster->run_for(5s);
    EXPECT_LT(std::ranges::max(acknowledgement_times), options.replica.part_interval + 100ms);
  }
  stop_load();
}

TEST_F(InsertTransfer, GatewayThatKeepsPausingMovesNoShard) {
  start_cluster();
  start_load(kNodeD, {}, 20ms);
  cluster->run_for(3s);
  for (int index = 0; index < 20; ++index) {
    cluster->pause_node(kNodeD);
    cluster->run_for(400ms + (index * 20ms));
    cluster->resume_node(kNodeD);
    cluster->run_for(300ms);
  }
  stop_load();
  EXPECT_EQ(get_statistics(kNodeB).sealed_part_count + get_statistics(kNodeC).sealed_part_count, 0);
}

// The parameters are in milliseconds: when the fault starts within the part interval, and the delay of each request.
class StalledStoreLink : public InsertTransfer, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(StalledStoreLink, OfAWriterDelaysNoAcknowledgementBeyondTheLimit) {
  const auto [start_ms, delay_ms] = GetParam();
  options.replica.part_interval = kDefaultPartInterval;
  start_cluster();
  // With a longer delay, node A refuses its own clients for lack of a quorum.
  if (delay_ms < 1800) start_load(kNodeA, {}, 70ms);
  start_load(kNodeD, {}, 30ms);
  start_load(NodeId(4), {}, 800ms);
  cluster->run_for(3s + (start_ms * 1ms));
  cluster->intercept_transactions([delay = delay_ms * 1ms](NodeId node, const Transaction& /*transaction*/) {
    return TransactionDelays{.request = node == kNodeA ? delay : 0ms};
  });
  cluster->run_for(6s);
  heal_faults();
  stop_load();
  EXPECT_LT(std::ranges::max(acknowledgement_times), 2500ms);
}

INSTANTIATE_TEST_SUITE_P(AnyPhase, StalledStoreLink,
                         testing::Combine(testing::Range(0, 900, 100),
                                          testing::Values(500, 700, 900, 1200, 1700, 4000)));

// The parameters are when the fault starts, in milliseconds of the part interval, and the node that loses the writer.
class StalledPeerLink : public InsertTransfer, public testing::WithParamInterface<std::tuple<int, uint32_t>> {};

TEST_P(StalledPeerLink, OfAWriterDelaysNoAcknowledgementBeyondTheLimit) {
  const auto [start_ms, node_index] = GetParam();
  options.replica.part_interval = kDefaultPartInterval;
  start_cluster();
  for (const NodeId gateway : {kNodeA, kNodeB, kNodeC, kNodeD}) start_load(gateway, {}, 50ms);
  cluster->run_for(3s + (start_ms * 1ms));
  cluster->get_network().block_link(kNodeA, NodeId(node_index));
  cluster->get_network().block_link(NodeId(node_index), kNodeA);
  cluster->run_for(3s);
  heal_faults();
  cluster->run_for(3s);
  stop_load();
  EXPECT_LT(std::ranges::max(acknowledgement_times), 2500ms);
}

INSTANTIATE_TEST_SUITE_P(AnyPhase, StalledPeerLink,
                         testing::Combine(testing::Range(0, 900, 200), testing::Range(1U, 4U)));

// On a link that loses a part of its packets, TCP delivers messages late, but neither node finds the other silent.
class LossyStandbyLink : public InsertTransfer {
 protected:
  // `delay` applies to each message between the writer and its standby.
  Duration measure_longest_acknowledgement(Duration delay) {
    options.replica.part_interval = kDefaultPartInterval;
    start_cluster();
    for (const NodeId gateway : {kNodeA, kNodeB, kNodeC, kNodeD}) start_load(gateway, {}, 50ms);
    cluster->run_for(3s);
    cluster->intercept_messages([delay](const NetworkMessage& message) {
      return std::set{message.sender, message.receiver} == std::set{kNodeA, kNodeB} ? delay : 0s;
    });
    cluster->run_for(5s);
    heal_faults();
    cluster->run_for(3s);
    stop_load();
    return std::ranges::max(acknowledgement_times);
  }
};

TEST_F(LossyStandbyLink, WithAShortDelayKeepsTheAcknowledgementLimit) {
  EXPECT_LT(measure_longest_acknowledgement(200ms), 2500ms);
}

TEST_F(LossyStandbyLink, WithALongerDelayKeepsTheAcknowledgementLimit) {
  EXPECT_LT(measure_longest_acknowledgement(400ms), 2500ms);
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
