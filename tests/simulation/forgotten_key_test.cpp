// A writer appends a piece only if it can prove that it has forgotten no key since the piece's origin.
#include <gmock/gmock.h>

#include "simulation/routed_client.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

constexpr Duration kWindow = 16s;

class ForgottenKeys : public Scenario {
 protected:
  ForgottenKeys() {
    options.node_count = 4;
    options.replica.deduplication_time = kWindow;
    options.replica.deduplication_blocks = 4;
  }

  // The gateway pushes it, so its rows wait in the writer's socket.
  TestPiece make_pushed_piece() {
    TestPiece piece = cluster->make_piece();
    while (compute_piece_key(piece.id).low % 2 == 0) piece = cluster->make_piece();
    return piece;
  }

  void send_piece(NodeId gateway, const TestPiece& piece) {
    ASSERT_TRUE(cluster->run_call(cluster->insert_batch(gateway, {piece})));
  }

  // Other clients advance the window meanwhile.
  void insert_for(NodeId gateway, Duration duration) {
    for (const TimePoint end_time = cluster->get_time() + duration; is_running_before(end_time);) {
      send_piece(gateway, make_pushed_piece());
      cluster->run_for(300ms);
    }
  }

  // The next InsertPiecesRequest for the writer arrives after `delay`.
  void delay_next_message(Duration delay) {
    cluster->intercept_messages([delay](const NetworkMessage& message) mutable {
      const bool is_insert = message.type == MessageType::kInsertPieces && !message.is_reply;
      return is_insert && message.receiver == kNodeA ? std::exchange(delay, 0s) : 0s;
    });
  }

  void expect_one_copy(const TestPiece& piece) {
    cluster->run_for(10s);
    EXPECT_EQ(cluster->get_checker().get_piece_blocks(piece.id).size(), 1U);
  }
};

TEST_F(ForgottenKeys, PausedWriterStoresNoAcknowledgedPieceAgain) {
  start_cluster();
  insert_for(kNodeD, 3s);
  const TestPiece piece = make_pushed_piece();
  cluster->pause_node(kNodeA);
  send_piece(kNodeD, piece);
  insert_for(kNodeD, 2 * kWindow);
  cluster->resume_node(kNodeA);
  expect_one_copy(piece);
}

TEST_F(ForgottenKeys, FirstMessageOfAGatewayStoresNothingWhenItArrivesLate) {
  start_cluster();
  const TestPiece piece = make_pushed_piece();
  delay_next_message(2 * kWindow);
  send_piece(kNodeD, piece);
  insert_for(kNodeD, 2 * kWindow);
  expect_one_copy(piece);
}

TEST_F(ForgottenKeys, RetryInTheWindowStoresNothingWhenItArrivesAfterIt) {
  start_cluster();
  const TestPiece piece = make_pushed_piece();
  send_piece(kNodeD, piece);
  insert_for(kNodeD, kWindow / 8);
  delay_next_message(kWindow - 1s);
  send_piece(kNodeD, piece);
  insert_for(kNodeD, kWindow);
  expect_one_copy(piece);
}

TEST_F(ForgottenKeys, AttemptAtASuspendedGatewayIsRefused) {
  start_cluster();
  const TestPiece piece = make_pushed_piece();
  cluster->pause_node(kNodeD);
  const PendingInsert first_attempt = start_insert(cluster->insert_batch(kNodeD, {piece}));
  send_piece(kNodeA, piece);
  insert_for(kNodeA, 2 * kWindow);
  cluster->resume_node(kNodeD);
  EXPECT_EQ(wait_for_insert(first_attempt).get_error().code, ErrorCode::kRetryTooOld);
  expect_one_copy(piece);
}

TEST_F(ForgottenKeys, WriterAsksOnlyANewGatewayForTheAgeOfItsCall) {
  options.replica.deduplication_time = 2min;
  options.replica.retention = 10s;
  start_cluster();
  insert_for(kNodeD, 3s);
  int request_count = 0;
  cluster->intercept_messages([&](const NetworkMessage& message) {
    request_count += message.type == MessageType::kReadCallAge && !message.is_reply ? 1 : 0;
    return 0s;
  });
  insert_for(kNodeD, 5min);
  EXPECT_EQ(request_count, 0);
  insert_for(kNodeB, 5s);
  EXPECT_EQ(request_count, 1);
}

TEST_F(ForgottenKeys, WriterTakesThePiecesOfAGatewayWithALongerWindow) {
  start_cluster();
  insert_for(kNodeA, 2 * kWindow);
  const ShardBatch batch = make_insert_request(cluster->make_piece());
  InsertPiecesRequest request{.batches = {batch}, .deduplication_time = 1h};
  request.batches.front().retry_age = get_assumed_retry_age(1h);
  cluster->disable_checks();
  const auto reply = cluster->run_call(cluster->run_on_node<InsertPiecesReply>(
      kNodeD, [request](NodeProcess& process) { return call_node(*process.network, kNodeA, request); }));
  EXPECT_FALSE(reply->outcomes.at(0).value().error);
}

TEST_F(ForgottenKeys, AnsweredRetryHasRenewedItsKeyOnTwoReplicas) {
  start_cluster();
  const TestPiece piece = make_pushed_piece();
  send_piece(kNodeD, piece);
  insert_for(kNodeD, kWindow * 3 / 4);
  send_piece(kNodeD, piece);
  cluster->cut_power(kNodeA);
  insert_for(kNodeD, kWindow / 2);
  send_piece(kNodeD, piece);
  expect_one_copy(piece);
}

TEST_F(ForgottenKeys, RetryOfAnExpiredBatchStoresNothingAfterEveryReplicaHasRestarted) {
  options.replica.deduplication_time = 1h;
  options.replica.retention = 10s;
  start_cluster();
  const TestPiece piece = make_pushed_piece();
  send_piece(kNodeD, piece);
  wait_until([&] { return get_status(kNodeA).target_part_count == 0; }, 40s);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) restart_node(node);
  cluster->run_for(10s);
  send_piece(kNodeD, piece);
  expect_one_copy(piece);
}

TEST_F(ForgottenKeys, KeysOfALargeExpiredPartOutliveEveryProcess) {
  options.replica.deduplication_time = 1h;
  options.replica.retention = 10s;
  start_cluster();
  cluster->disable_checks();
  // The first pieces may be sealed by themselves.
  std::vector<TestPiece> pieces(2 * kMaxExpiredKeyCount);
  std::ranges::generate(pieces, [&] { return cluster->make_piece(); });
  ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, pieces)));
  cluster->run_for(10min);
  ASSERT_EQ(get_status(kNodeA).target_part_count, 0U);
  const TestPiece& retried_piece = pieces[pieces.size() - 2];
  ASSERT_TRUE(try_insert(kNodeA, retried_piece)->front().is_duplicate);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) restart_node(node);
  cluster->run_for(10s);
  EXPECT_TRUE(try_insert(kNodeA, retried_piece)->front().is_duplicate);
  const bool is_duplicate = try_insert(kNodeA, pieces.back())->front().is_duplicate;
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_duplicate), "is_duplicate");
}

TEST_F(ForgottenKeys, RetryIsRefusedIfItsKeyMayHaveExpiredWithItsPart) {
  options.replica.retention = 5s;
  start_cluster();
  TestPiece piece = make_pushed_piece();
  const TimePoint start_time = cluster->get_time();
  send_piece(kNodeD, piece);
  insert_for(kNodeD, 3 * kWindow);
  piece.retry_age = cluster->get_time() - start_time;
  EXPECT_EQ(cluster->run_call(cluster->insert_batch(kNodeD, {piece})).get_error().code, ErrorCode::kRetryTooOld);
}

TEST_F(ForgottenKeys, KeysOfAPartThatAFastClockHasStampedOutliveIt) {
  options.replica.deduplication_time = 1h;
  options.replica.retention = 10s;
  start_cluster();
  cluster->set_wall_clock_offset(kNodeA, 2h);
  const TestPiece piece = make_pushed_piece();
  insert_piece(kNodeA, piece);
  cluster->set_wall_clock_offset(kNodeA, 0s);
  wait_until([&] { return get_status(kNodeA).target_part_count == 0; }, 60s);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) restart_node(node);
  cluster->run_for(10s);
  send_piece(kNodeD, piece);
  expect_one_copy(piece);
}

// The parameter is the retention. The part expires after its key has left the window: before the retry, or after it.
class FastClockStamp : public ForgottenKeys, public testing::WithParamInterface<Duration> {};

TEST_P(FastClockStamp, DoesNotPreventTheRenewalOfAKey) {
  options.replica.deduplication_time = 2min;
  options.replica.retention = GetParam();
  start_cluster();
  for (const NodeId node : cluster->get_nodes()) cluster->set_wall_clock_offset(node, 2h);
  insert_for(kNodeA, 2s);
  const TestPiece piece = make_pushed_piece();
  insert_piece(kNodeA, piece);
  for (const NodeId node : cluster->get_nodes()) cluster->set_wall_clock_offset(node, 0s);
  // Only further messages correct the readings of the peers' clocks.
  insert_for(kNodeA, 10s);
  cluster->run_for(170s);
  ASSERT_EQ(get_status(kNodeA).target_part_count == 0, GetParam() < 3min);
  ASSERT_TRUE(try_insert(kNodeA, piece)->front().is_duplicate);
  wait_until([&] { return get_status(kNodeA).target_part_count == 0; }, 60s);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) restart_node(node);
  cluster->run_for(10s);
  send_piece(kNodeD, piece);
  expect_one_copy(piece);
}

INSTANTIATE_TEST_SUITE_P(ForgottenKeys, FastClockStamp, testing::Values(130s, 190s));

// The service "moved" has left shard 1 for shard 0, and no replica of shard 1 answers a lookup.
class FormerShardOutage : public ForgottenKeys {
 protected:
  FormerShardOutage() {
    options.shard_count = options.max_shard_count = 2;
    options.shards_per_group = 1;
    start_cluster();
    client.emplace(*cluster);
    for (const ShardId shard : {ShardId(1), ShardId(0)}) {
      EXPECT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, "moved", shard, 1)));
      EXPECT_TRUE(send_batch(client->make_batch({"moved"})));
    }
  }

  Result<BatchReceipt> send_batch(const std::vector<TestPiece>& batch) {
    return cluster->run_call(client->insert_batch(kNodeD, batch));
  }

  void start_outage() {
    cluster->intercept_messages([](const NetworkMessage& message) -> Duration {
      if (message.type != MessageType::kFindKeys || message.is_reply) return 0s;
      return decode_value<FindKeysRequest>(message.bytes).lookups.front().shard == ShardId(1) ? 24h : 0h;
    });
  }

  std::optional<RoutedClient> client;
};

TEST_F(FormerShardOutage, RetriesRenewTheirKeysInTheOtherShards) {
  start_load(kNodeA, ShardId(0), 500ms);
  const std::vector<TestPiece> batch = client->make_batch({"moved"});
  ASSERT_TRUE(send_batch(batch));
  start_outage();
  for (const TimePoint end_time = cluster->get_time() + (2 * kWindow); is_running_before(end_time);)
    ASSERT_FALSE(send_batch(batch));
  cluster->intercept_messages({});
  ASSERT_TRUE(send_batch(batch));
  stop_load();
  expect_one_copy(batch.front());
}

TEST_F(FormerShardOutage, RestartedGatewayNeedsNoShardWhoseOldKeysHaveExpired) {
  start_load(kNodeA, ShardId(1), 500ms);
  // After the first of these, the gateway has the shard's filter.
  for (const TimePoint end_time = cluster->get_time() + (2 * kWindow); is_running_before(end_time);)
    ASSERT_TRUE(send_batch(client->make_batch({"moved"})));
  stop_load();
  start_outage();
  restart_node(kNodeD);
  cluster->run_for(3s);
  EXPECT_TRUE(send_batch(client->make_batch({"moved"})));
}

}  // namespace
}  // namespace wintrail
