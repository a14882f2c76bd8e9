// Two branches of one block each, either of which may have been acknowledged.
#include <gmock/gmock.h>

#include "replica/log/log_messages.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

bool appends_entry(const Transaction& transaction) {
  return std::ranges::any_of(transaction.puts, [](const KeyValue& put) { return put.key.starts_with("log/"); });
}

// Within the fault model: the store is rolled back and B loses its disk. restore-log cannot tell which of the other two
// replicas has the acknowledged block. The parameter is the one that has it.
class AmbiguousFork : public Scenario, public testing::WithParamInterface<NodeId> {
 protected:
  void SetUp() override {
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
    shared = cluster->make_piece();
    acknowledged = cluster->make_piece();
    unacknowledged = cluster->make_piece();
  }

  std::vector<PendingInsert> start_block(NodeId writer, const std::vector<TestPiece>& pieces) {
    std::vector<PendingInsert> inserts;
    inserts.reserve(pieces.size());
    for (const TestPiece& piece : pieces) inserts.push_back(start_insert(cluster->insert_at_writer(writer, piece)));
    return inserts;
  }

  // The isolated node's append arrives after the rollback.
  void fork_log(const std::vector<TestPiece>& acknowledged_block, const std::vector<TestPiece>& other_block) {
    bool has_sent_append = false;
    cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
      const bool is_held = node == isolated_node && appends_entry(transaction);
      has_sent_append |= is_held;
      return TransactionDelays{.request = is_held ? kStoreLeaseTime + 1s : 0ms};
    });
    const StoreImage old_store = cluster->get_store().get_image();
    start_block(isolated_node, other_block);
    wait_until([&] { return has_sent_append; });
    isolate_node(isolated_node);
    for (const PendingInsert& insert : start_block(GetParam(), acknowledged_block))
      ASSERT_TRUE(wait_for_insert(insert));
    ASSERT_EQ(get_status(GetParam()).blocks.last, BlockNumber(2));
    cluster->roll_back_store(old_store);
    wait_until([&] { return get_status(isolated_node).blocks.last == BlockNumber(2); });
    cluster->intercept_transactions({});
    cluster->run_for(5s);
    cluster->replace_disk(kNodeB);
    restart_node(GetParam());
    heal_faults();
    for (const auto& block : {acknowledged_block, other_block}) {
      for (const TestPiece& piece : block) acknowledged_pieces[{}].insert(piece.id);
    }
  }

  // The checker also requires each acknowledged piece in the log that restore-log writes, before any read.
  void expect_every_piece_once() {
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
    expect_convergence();
    for (const TestPiece& piece : {shared, acknowledged}) insert_piece(kNodeA, piece);
    cluster->run_for(5s);
    expect_convergence();
    for (const NodeId node : cluster->get_nodes()) EXPECT_EQ(get_statistics(node).quarantined_block_count, 0);
  }

  NodeId isolated_node = GetParam() == kNodeA ? kNodeC : kNodeA;
  TestPiece shared;
  TestPiece acknowledged;
  TestPiece unacknowledged;
};

TEST_P(AmbiguousFork, RestoreAppendsTheBatchesThatTheKeptBlockLacks) {
  fork_log({shared, acknowledged}, {shared, unacknowledged});
  expect_every_piece_once();
}

TEST_P(AmbiguousFork, RestoreAppendsNothingForASubset) {
  fork_log({shared, acknowledged}, {shared});
  expect_every_piece_once();
}

TEST_P(AmbiguousFork, RestoreFailsUntilTheHolderHasWrittenTheMissingBatches) {
  fork_log({shared, acknowledged}, {shared, unacknowledged});
  for (const NodeId node : {kNodeA, kNodeC}) {
    cluster->get_disk(node).set_fault_hook([](FileOperation operation, const std::string& path) {
      return operation == FileOperation::kRename && path.ends_with(".part") ? std::optional(ErrorCode::kDiskFailure)
                                                                            : std::nullopt;
    });
  }
  EXPECT_FALSE(cluster->run_call(cluster->restore_logs(kNodeC)));
  for (const NodeId node : {kNodeA, kNodeC}) cluster->get_disk(node).set_fault_hook({});
  expect_every_piece_once();
}

INSTANTIATE_TEST_SUITE_P(Holders, AmbiguousFork, testing::Values(kNodeA, kNodeC));

// No block can be appended after a fence that it precedes, so a fence must not follow a block that no peer knows.
TEST_F(Scenario, FenceOfAnIsolatedWriterDoesNotHideAnAcknowledgedBlock) {
  constexpr ShardId kShard{1};
  options.shard_count = 2;
  options.max_shard_count = 3;
  start_cluster();
  cluster->disable_checks();
  for (const NodeId node : {kNodeA, kNodeC}) insert_piece(node, cluster->make_piece(kShard));
  cluster->run_for(5s);
  // A replica proposes the fence once a peer has answered its SyncLogRequest.
  std::optional<NodeId> fence_proposer;
  bool has_agreed = false;
  cluster->intercept_messages([&](const NetworkMessage& message) -> std::optional<Duration> {
    if (message.type != MessageType::kSyncLog) return 0s;
    has_agreed |= message.is_reply && message.receiver == fence_proposer;
    if (message.is_reply || message.sender == fence_proposer) return 0s;
    return decode_value<SyncLogRequest>(message.bytes).shard == kShard ? std::nullopt : std::optional<Duration>(0s);
  });
  const auto insert_before_fence = [&](NodeId writer, const TestPiece& piece) {
    return cluster->run_on_node<InsertPieceReply>(
        writer, [piece](NodeProcess& process) { return insert_one_piece(*process.host, make_insert_request(piece)); });
  };
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 3, 1)));
  cluster->run_for(5s);
  ASSERT_EQ(get_status(kNodeC, kShard).routing.fence_version, RoutingVersion(0));
  const StoreImage old_store = cluster->get_store().get_image();

  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    const bool is_held =
        node == kNodeC && appends_entry(transaction) && get_status(kNodeC, kShard).log_position == Position(2);
    if (is_held) fence_proposer = kNodeC;
    return TransactionDelays{.request = is_held ? 1500ms : 0ms};
  });
  TaskGroup<Result<InsertPieceReply>> calls(cluster->get_clock());
  calls.spawn_task(insert_before_fence(kNodeC, cluster->make_piece(kShard)));
  wait_until([&] { return has_agreed; });
  cluster->run_for(100ms);
  isolate_node(kNodeC);
  for (const NodeId node : {kNodeA, kNodeB}) cluster->get_store().cut_off_node(node);
  cluster->run_for(3s);
  ASSERT_EQ(get_status(kNodeC, kShard).blocks.last, BlockNumber(3));
  cluster->kill_node(kNodeC);
  cluster->roll_back_store(old_store);
  cluster->get_store().reconnect_nodes();
  cluster->run_for(15s);
  const TestPiece piece = cluster->make_piece(kShard);
  ASSERT_TRUE(cluster->run_call(insert_before_fence(kNodeA, piece)));

  cluster->replace_disk(kNodeB);
  cluster->kill_node(kNodeA);
  cluster->roll_back_store(old_store);
  heal_faults();
  // The restored log itself must have the block, or queries would miss it until A has sent it.
  drop_requests(MessageType::kAppendBlock, kNodeA);
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  cluster->run_for(10s);
  EXPECT_THAT(*read_pieces(kNodeC, kShard), testing::Contains(piece.id));
}

}  // namespace
}  // namespace wintrail
