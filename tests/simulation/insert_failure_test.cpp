// Failures of the write path that similar systems have had. docs/internals/testing.md lists them.
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using InsertFailure = Scenario;

TEST_F(InsertFailure, AppendWhoseReplyIsLostIsStoredOnce) {
  start_cluster();
  isolate_node(kNodeC);
  delay_appends(kNodeA, {.reply = std::nullopt});
  schedule_after_entry(EntryType::kCreatePart,
                       [&] { isolate_node(kNodeA), cluster->get_store().cut_off_node(kNodeA); });
  const TestPiece piece = cluster->make_piece();
  EXPECT_TRUE(try_insert(kNodeA, piece).get_error().is_outcome_unknown);
  cluster->run_for(30s);
  EXPECT_EQ(list_part_paths(kNodeA).size(), 1);

  heal_faults();
  cluster->run_for(1s);
  for (const NodeId node : cluster->get_nodes()) EXPECT_TRUE(try_insert(node, piece)->front().is_duplicate);
  expect_convergence();
}

TEST_F(InsertFailure, AppendThatLandsLongAfterItsTimeoutFindsItsFiles) {
  start_cluster();
  delay_appends(kNodeA, {.request = 10min});
  const TestPiece piece = cluster->make_piece();
  EXPECT_TRUE(try_insert(kNodeA, piece).get_error().is_outcome_unknown);
  restart_node(kNodeB);
  wait_until([&] { return count_entries(EntryType::kCreatePart) == 1; }, 11min);
  EXPECT_TRUE(try_insert(kNodeC, piece)->front().is_duplicate);
  expect_convergence();
}

TEST_F(InsertFailure, AppendThatNeverArrivesShowsNoRowsAndLeavesNoFiles) {
  start_cluster();
  delay_appends(kNodeA, {.request = std::nullopt});
  const auto insert = start_insert(cluster->insert_at_writer(kNodeA, cluster->make_piece()));
  while (!insert->has_value() && !HasFailure()) {
    for (const NodeId node : cluster->get_nodes()) EXPECT_TRUE(read_pieces(node)->empty());
  }
  EXPECT_EQ(list_part_paths(kNodeB).size(), 1);
  heal_faults();
  EXPECT_TRUE(check_garbage_collection(*cluster));
}

TEST_F(InsertFailure, RetryDoesNotSkipTheSecondCopy) {
  start_cluster();
  schedule_after_entry(EntryType::kCreatePart, [&] { isolate_node(kNodeA); });
  const TestPiece piece = cluster->make_piece();
  EXPECT_FALSE(try_insert(kNodeA, piece));
  EXPECT_FALSE(try_insert(kNodeA, piece));
  heal_faults();
  insert_piece(kNodeA, piece);
  cluster->replace_disk(kNodeA);
  cluster->start_node(kNodeA);
  expect_convergence();
}

TEST_F(InsertFailure, RetryIsStoredAfterTheWriterIsDestroyedWhileSending) {
  start_cluster();
  drop_requests(MessageType::kStagePart, kNodeA);
  const TestPiece piece = cluster->make_piece();
  const auto insert = start_insert(cluster->insert_at_writer(kNodeA, piece));
  wait_until([&] { return !list_part_paths(kNodeA).empty(); });
  cluster->replace_disk(kNodeA);
  heal_faults();
  EXPECT_FALSE(try_insert(kNodeB, piece)->front().is_duplicate);
  expect_convergence();
}

TEST_F(InsertFailure, EqualRowsUnderTwoKeysAreBothStored) {
  start_cluster();
  cluster->disable_checks();
  const TestPiece piece = cluster->make_piece();
  for (const uint32_t key : {1, 2}) {
    ShardBatch request = make_insert_request(piece);
    request.batch.key = {.high = key};
    const auto reply = cluster->run_call(cluster->run_on_node<InsertPieceReply>(
        kNodeA, [&](NodeProcess& process) { return insert_one_piece(*process.host, request); }));
    EXPECT_FALSE(reply->is_duplicate);
  }
  EXPECT_EQ(*read_pieces(kNodeB), (std::vector{piece.id, piece.id}));
}

TEST_F(InsertFailure, RetryPastTheWindowIsStoredAgainRatherThanDropped) {
  options.replica.deduplication_blocks = 4;
  options.replica.deduplication_time = 10s;
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  const TestPiece later_piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  insert_piece(kNodeA, later_piece);
  cluster->run_for(20s);
  // Time alone does not age a key out. The retry renews only its own key.
  EXPECT_TRUE(try_insert(kNodeB, piece)->front().is_duplicate);
  insert_pieces(kNodeA, 5);
  EXPECT_FALSE(try_insert(kNodeC, later_piece)->front().is_duplicate);
  EXPECT_TRUE(try_insert(kNodeC, piece)->front().is_duplicate);
}

TEST_F(InsertFailure, RetryIsRecognizedAfterTheWritersClockJumpsForward) {
  options.replica.deduplication_blocks = 4;
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  cluster->set_wall_clock_offset(kNodeA, 5h);
  insert_pieces(kNodeA, 10);
  EXPECT_TRUE(try_insert(kNodeA, piece)->front().is_duplicate);
  restart_node(kNodeA);
  expect_convergence();
  EXPECT_TRUE(try_insert(kNodeA, piece)->front().is_duplicate);
}

TEST_F(InsertFailure, RetryIsRecognizedAfterAMergeATrimAndARestart) {
  options.replica.log_retention_entries = 4;
  options.replica.merge_policy.fan_in = 3;
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  insert_pieces(kNodeA, 30);
  EXPECT_GT(count_entries(EntryType::kMergeParts), 0);
  restart_node(kNodeC);
  expect_convergence();
  // The retry shares a seal with a new piece.
  const auto retry = start_insert(cluster->insert_at_writer(kNodeC, piece));
  insert_pieces(kNodeC, 1);
  EXPECT_TRUE(wait_for_insert(retry)->front().is_duplicate);
  expect_convergence();
}

TEST_F(InsertFailure, InsertsAreRefusedAtOnceWithoutAStoreQuorumWhileReadsWork) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->get_store().set_quorum(false);
  TimePoint start_time = cluster->get_time();
  EXPECT_FALSE(cluster->run_call(cluster->insert_batch(kNodeB, {cluster->make_piece()})));
  EXPECT_LE(cluster->get_time() - start_time, 5s);
  cluster->run_for(3s);

  start_time = cluster->get_time();
  for (int index = 0; index < 100; ++index) {
    const Error error = cluster->run_call(cluster->insert_batch(kNodeB, {cluster->make_piece()})).get_error();
    EXPECT_EQ(error.code, ErrorCode::kNoQuorum);
    EXPECT_FALSE(error.is_outcome_unknown);
  }
  EXPECT_LT(cluster->get_time() - start_time, 100ms);
  EXPECT_EQ(read_pieces(kNodeC)->size(), 1);
  heal_faults();
  expect_convergence();
}

TEST_F(InsertFailure, StaleStoreReadsNeitherDeleteNorRefuseACommittedPart) {
  start_cluster();
  insert_pieces(kNodeA, 3);
  const StoreImage stale_image = cluster->get_store().get_image();
  insert_pieces(kNodeA, 3);
  delay_appends(kNodeA, {.reply = std::nullopt});
  schedule_after_entry(EntryType::kCreatePart, [&] {
    for (const NodeId node : cluster->get_nodes()) cluster->get_store().set_stale_reads(node, stale_image);
  });
  const TestPiece piece = cluster->make_piece();
  EXPECT_TRUE(try_insert(kNodeA, piece).get_error().is_outcome_unknown);
  cluster->run_for(30s);

  for (const NodeId node : cluster->get_nodes()) cluster->get_store().set_stale_reads(node, std::nullopt);
  heal_faults();
  acknowledged_pieces[{}].insert(piece.id);
  expect_convergence();
  EXPECT_TRUE(try_insert(kNodeB, piece)->front().is_duplicate);
}

TEST_F(InsertFailure, StormOfOneServiceIsBoundedAndStarvesNoOther) {
  options.replica.insert_buffer_bytes = 300'000;
  start_cluster();
  delay_appends(kNodeA, {.request = 1s});
  uint64_t admitted_bytes = 0;
  for (int index = 0; index < 1000; ++index) {
    TestPiece piece = cluster->make_piece();
    piece.message_bytes = 1000;
    piece.service_hash = 1;
    const auto insert = start_insert(cluster->insert_at_writer(kNodeA, piece));
    cluster->run_for(100us);
    if (insert->has_value()) {
      EXPECT_EQ((*insert)->get_error().code, ErrorCode::kOverloaded);
    } else {
      admitted_bytes += make_insert_request(piece).batch.rows.size();
      acknowledged_pieces[{}].insert(piece.id);
    }
  }
  EXPECT_GT(admitted_bytes, 0);
  EXPECT_LT(admitted_bytes, options.replica.insert_buffer_bytes / 2);
  insert_pieces(kNodeA, 1);
  expect_convergence();
}

// Each gateway sends so rarely that it has stopped avoiding the writer by its next piece, as in a large cluster.
TEST_F(InsertFailure, SlowWriterRecoversAfterItsPiecesWereHedged) {
  constexpr uint32_t kGatewayCount = 40;
  constexpr Duration kInterval = 3s;
  options.node_count = 3 + kGatewayCount;
  options.replica.part_interval = 1s;
  start_cluster();
  cluster->set_work_delays(kNodeA, {.disk_delay = 20ms});
  delay_appends(kNodeA, {.request = 120ms});
  for (uint32_t index = 0; index < kGatewayCount; ++index) {
    start_load(NodeId(3 + index), {}, kInterval);
    cluster->run_for(kInterval / kGatewayCount);
  }
  delay_appends(kNodeA, {.request = 1500ms});
  cluster->run_for(2s);
  delay_appends(kNodeA, {.request = 120ms});
  cluster->run_for(10s);
  acknowledgement_times.clear();
  cluster->run_for(5s);
  stop_load();
  EXPECT_LT(std::ranges::max(acknowledgement_times), 1500ms);
  expect_convergence();
}

// The victim, whether it freezes or loses its power, and when: in tenths of the part interval, or -1 for the moment
// between an append and its acknowledgement.
class Failover : public Scenario, public testing::WithParamInterface<std::tuple<uint32_t, bool, int>> {};

TEST_P(Failover, AcknowledgementsTakeAtMost2500Milliseconds) {
  const auto [victim, is_frozen, tenth] = GetParam();
  options.node_count = 4;
  options.replica.part_interval = 1s;
  start_cluster();
  start_load(kNodeD, {}, 70ms);
  cluster->run_for(3s + tenth * 100ms);
  const auto strike = [&] { is_frozen ? cluster->pause_node(NodeId(victim)) : cluster->cut_power(NodeId(victim)); };
  tenth < 0 ? schedule_after_entry(EntryType::kCreatePart, strike) : strike();
  cluster->run_for(6s);
  stop_load();
  EXPECT_LE(std::ranges::max(acknowledgement_times), 2500ms);
}

INSTANTIATE_TEST_SUITE_P(WriterOrPeer, Failover,
                         testing::Combine(testing::Values(kNodeA.value, kNodeB.value), testing::Bool(),
                                          testing::Range(-1, 10)));

using SmallInsertBuffer = Scenario;

TEST_F(SmallInsertBuffer, IsSealedBeforeOneServiceHasFilledItsShare) {
  options.replica.insert_buffer_bytes = 16'000;
  options.replica.part_interval = 1s;
  start_cluster();
  std::vector<PendingInsert> inserts;
  for (int index = 0; index < 40; ++index) {
    inserts.push_back(start_insert(cluster->insert_at_writer(kNodeA, cluster->make_piece())));
    cluster->run_for(50ms);
  }
  for (const PendingInsert& insert : inserts) ASSERT_TRUE(wait_for_insert(insert));
}

}  // namespace
}  // namespace wintrail
