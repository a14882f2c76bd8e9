// Two branches of one block each, either of which may have been acknowledged.
#include <gmock/gmock.h>

#include "replica/log/log_messages.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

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
    acknowledged_part_id = cluster->get_replica_status(GetParam(), {}, StatusDetail::kParts)->parts.back().id;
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
  PartId acknowledged_part_id;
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

TEST_P(AmbiguousFork, RestoreWaitsForABlockThatHadAReadError) {
  fork_log({shared, acknowledged}, {shared, unacknowledged});
  cluster->run_for(5s);
  cluster->get_disk(GetParam()).set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool fails = operation == FileOperation::kRead && path.ends_with(".part");
    return fails ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  cluster->find_process(GetParam())->host->report_suspect_part({}, acknowledged_part_id);
  wait_until([&] { return get_statistics(GetParam()).corrupt_part_count > 0; });
  EXPECT_FALSE(cluster->run_call(cluster->restore_logs(kNodeC)));
  cluster->get_disk(GetParam()).set_fault_hook({});
  expect_every_piece_once();
}

INSTANTIATE_TEST_SUITE_P(Holders, AmbiguousFork, testing::Values(kNodeA, kNodeC));

class ExpiringFork : public AmbiguousFork {
 protected:
  ExpiringFork() { options.replica.retention = 60s; }
};

TEST_P(ExpiringFork, BlockIsSkippedAfterItsCopyInTheKeptLogHasExpired) {
  set_merges_paused(true);
  fork_log({shared, acknowledged}, {shared, unacknowledged});
  cluster->disable_checks();
  cluster->run_for(30s);
  for (const NodeId node : cluster->get_nodes()) drop_requests(MessageType::kAppendBlock, node);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  wait_until([&] { return get_status(kNodeC).blocks.first > BlockNumber(2); }, 2min);
  ASSERT_EQ(get_status(kNodeC).blocks.first, BlockNumber(3));
  heal_faults();
  cluster->run_for(15s);
  for (const NodeId node : cluster->get_nodes()) EXPECT_EQ(get_statistics(node).quarantined_block_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Holders, ExpiringFork, testing::Values(kNodeA, kNodeC));

// A routing change is pending, but no replica can log its fence, because that takes a peer's answer to a
// SyncLogRequest.
class ForkBesideAFence : public Scenario {
 protected:
  static constexpr ShardId kShard{1};

  void SetUp() override {
    options.shard_count = 2;
    options.max_shard_count = 3;
    options.replica.deduplication_time = 8s;
    start_cluster();
    cluster->disable_checks();
    first_piece = cluster->make_piece(kShard);
    insert_piece(kNodeA, first_piece);
    insert_piece(kNodeC, cluster->make_piece(kShard));
    cluster->run_for(5s);
    cluster->intercept_messages([this](const NetworkMessage& message) -> std::optional<Duration> {
      if (message.type != MessageType::kSyncLog) return 0s;
      has_agreed |= message.is_reply && message.receiver == proposer;
      if (message.is_reply || message.sender == proposer) return 0s;
      return decode_value<SyncLogRequest>(message.bytes).shard == kShard ? std::nullopt : std::optional<Duration>(0s);
    });
    ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 3, 1)));
    cluster->run_for(5s);
    ASSERT_EQ(get_status(kNodeC, kShard).routing.fence_version, RoutingVersion(0));
    old_store = cluster->get_store().get_image();
  }

  Task<Result<InsertPieceReply>> insert_before_fence(NodeId writer, const TestPiece& piece) {
    return cluster->run_on_node<InsertPieceReply>(
        writer, [piece](NodeProcess& process) { return insert_one_piece(*process.host, make_insert_request(piece)); });
  }

  // C's peers answer it from its next append on, so that its proposals wait for the append lock.
  void hold_next_append() {
    cluster->intercept_transactions([this](NodeId node, const Transaction& transaction) {
      const bool is_held =
          node == kNodeC && appends_entry(transaction) && get_status(kNodeC, kShard).log_position == Position(2);
      if (is_held) proposer = kNodeC;
      return TransactionDelays{.request = is_held ? 1500ms : 0ms};
    });
  }

  // C appends what is waiting, and the store is rolled back before A or B has seen it. They then acknowledge `piece`.
  void fork_log(const TestPiece& piece, Position min_isolated_position) {
    isolate_node(kNodeC);
    for (const NodeId node : {kNodeA, kNodeB}) cluster->get_store().cut_off_node(node);
    cluster->run_for(4s);
    ASSERT_EQ(get_status(kNodeC, kShard).blocks.last, BlockNumber(3));
    ASSERT_GE(get_status(kNodeC, kShard).log_position, min_isolated_position);
    cluster->kill_node(kNodeC);
    cluster->roll_back_store(old_store);
    cluster->get_store().reconnect_nodes();
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(insert_before_fence(kNodeA, piece)));
  }

  // The restored log itself must have the block, or queries would miss it until A has sent it.
  void expect_piece_after_restore(const TestPiece& piece) {
    heal_faults();
    drop_requests(MessageType::kAppendBlock, kNodeA);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
    cluster->run_for(10s);
    EXPECT_THAT(*read_pieces(kNodeC, kShard), testing::Contains(piece.id).Times(1));
  }

  TestPiece first_piece;
  StoreImage old_store;
  std::optional<NodeId> proposer;
  bool has_agreed = false;
};

// No block can be appended after a fence that it precedes, so a fence must not follow a block that no peer knows.
TEST_F(ForkBesideAFence, FenceOfAnIsolatedWriterDoesNotHideAnAcknowledgedBlock) {
  hold_next_append();
  TaskGroup<Result<InsertPieceReply>> calls(cluster->get_clock());
  calls.spawn_task(insert_before_fence(kNodeC, cluster->make_piece(kShard)));
  wait_until([&] { return has_agreed; });
  cluster->run_for(100ms);
  const TestPiece piece = cluster->make_piece(kShard);
  ASSERT_NO_FATAL_FAILURE(fork_log(piece, Position(3)));
  cluster->replace_disk(kNodeB);
  cluster->kill_node(kNodeA);
  cluster->roll_back_store(old_store);
  expect_piece_after_restore(piece);
}

// C's block is followed by a renewal and a deletion's entry. With the parameter, that entry has a staged mask.
class LongerForkBesideAFence : public ForkBesideAFence, public testing::WithParamInterface<bool> {};

TEST_P(LongerForkBesideAFence, DoesNotHideAnAcknowledgedBlockBeforeTheFence) {
  hold_next_append();
  TaskGroup<Result<InsertPieceReply>> inserts(cluster->get_clock());
  for (const TestPiece& piece : {first_piece, cluster->make_piece(kShard)})
    inserts.spawn_task(insert_before_fence(kNodeC, piece));
  wait_until([&] { return proposer.has_value(); });
  TaskGroup<Result<uint64_t>> deletions(cluster->get_clock());
  deletions.spawn_task(
      cluster->delete_pieces(kNodeC, kShard, GetParam() ? std::set{first_piece.id} : std::set<PieceId>()));
  cluster->run_for(1300ms);
  const TestPiece piece = cluster->make_piece(kShard);
  ASSERT_NO_FATAL_FAILURE(fork_log(piece, Position(5)));
  proposer = kNodeA;
  wait_until([&] { return get_status(kNodeA, kShard).routing.fence_version > RoutingVersion(0); });
  cluster->replace_disk(kNodeB);
  cluster->run_for(1s);
  ASSERT_EQ(get_status(kNodeA, kShard).log_position, Position(4));
  // A forgets that B had confirmed the block.
  cluster->kill_node(kNodeA);
  expect_piece_after_restore(piece);
  heal_faults();
  cluster->run_for(15s);
  for (const NodeId node : cluster->get_nodes())
    EXPECT_THAT(*read_pieces(node, kShard), testing::Contains(piece.id).Times(1));
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Masks, LongerForkBesideAFence, testing::Bool());

// The fence's proposer holds the append lock while it asks a peer again. B, which it asks first, answers no
// SyncLogRequest, but is never known to be down. The parameter is the routing change's offset in the part interval.
class FenceBesideASilentPeer : public Scenario, public testing::WithParamInterface<int> {
 protected:
  Task<> send_batch(RoutedClient& client, std::string service) {
    const TimePoint start_time = cluster->get_time();
    EXPECT_TRUE(co_await client.insert_batch(kNodeD, client.make_batch({service})));
    acknowledgement_times.push_back(cluster->get_time() - start_time);
  }
};

TEST_P(FenceBesideASilentPeer, AcknowledgementsTakeAtMost2500Milliseconds) {
  options.node_count = 4;
  options.shard_count = options.max_shard_count = 2;
  options.replica.part_interval = 1s;
  start_cluster();
  for (const char* const service : {"moved", "staying"})
    ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, service, ShardId(0), 1)));
  cluster->run_for(5s);
  const RoutingVersion old_version = get_status(kNodeA).routing.fence_version;
  RoutedClient client(*cluster);
  TaskScope calls;
  TaskGroup<Status> changes(cluster->get_clock());
  for (int index = 0; index < 80; ++index) {
    if (index == 20 + GetParam()) {
      drop_requests(MessageType::kSyncLog, kNodeB);
      changes.spawn_task(spread_service_on_node(*cluster, kNodeA, "moved", ShardId(1), 1));
    }
    calls.spawn_task(send_batch(client, "staying"));
    cluster->run_for(125ms);
  }
  wait_until([&] { return calls.get_task_count() == 0; });
  EXPECT_GT(get_status(kNodeA).routing.fence_version, old_version);
  EXPECT_LE(std::ranges::max(acknowledgement_times), 2500ms);
}

INSTANTIATE_TEST_SUITE_P(Offsets, FenceBesideASilentPeer, testing::Range(0, 8));

}  // namespace
}  // namespace wintrail
