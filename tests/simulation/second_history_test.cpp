// Disks and a store that go back in time together: the start rule, restore-log, and positions across both.
#include <gmock/gmock.h>

#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

class SecondHistory : public Scenario {
 protected:
  // Leaves C stopped after one piece, and remembers the disk of B and the store at that point.
  void start_with_lagging_node() {
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
    cluster->kill_node(kNodeC);
    old_disk = cluster->get_disk(kNodeB).take_image();
    old_store = cluster->get_store().get_image();
  }

  // Leaves only A with the later pieces, and A stopped.
  void roll_back_machine_b(const DiskImage& disk) {
    cluster->cut_power(kNodeA);
    cluster->replace_disk(kNodeB, disk);
    cluster->roll_back_store(old_store);
    cluster->start_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->run_for(20s);
  }

  void expect_shard_to_wait_for_a() {
    for (const NodeId node : {kNodeB, kNodeC}) {
      EXPECT_FALSE(read_pieces(node));
      EXPECT_FALSE(try_insert(node, cluster->make_piece()));
      EXPECT_EQ(get_status(node).awaited_nodes, ReplicaSet{kNodeA});
      EXPECT_THAT(get_status(node).problem, HasSubstr("wintrail admin restore-log --give-up machine-0"));
    }
    EXPECT_FALSE(restore_logs());
  }

  Status restore_logs(std::set<NodeId> given_up_nodes = {}) {
    return cluster->run_call(cluster->restore_logs(kNodeC, {std::move(given_up_nodes)}));
  }

  void wait_for_service(NodeId node) {
    wait_until([&] { return get_status(node).state == ReplicaState::kActive && get_status(node).accepts_inserts; }, 5s);
  }

  // C appends a piece that no other replica learns of, because C is cut off once the part is staged.
  void append_unconfirmed_piece_on_c(const TestPiece& piece, const std::function<void()>& before_append) {
    bool has_sent_append = false;
    cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
      const bool is_held = node == kNodeC && !transaction.puts.empty();
      has_sent_append |= is_held;
      return TransactionDelays{.request = is_held ? kStoreLeaseTime + 1s : 0ms};
    });
    const Position position = get_status(kNodeC).position;
    const auto insert = start_insert(cluster->insert_at_writer(kNodeC, piece));
    wait_until([&] { return has_sent_append; });
    isolate_node(kNodeC);
    before_append();
    wait_until([&] { return get_status(kNodeC).position == position + 1; });
    cluster->intercept_transactions({});
    EXPECT_FALSE(wait_for_insert(insert));
  }

  // The cursor of a tail that has read all of C's snapshot.
  ReadRequirement read_tail_cursor() {
    const auto snapshot = *cluster->run_call(cluster->read_shard(kNodeC, {}, {.purpose = ReadPurpose::kTail}));
    return {.min_position = snapshot->position,
            .min_position_hash = snapshot->unconfirmed_hash,
            .purpose = ReadPurpose::kTail,
            .min_position_session = snapshot->unconfirmed_session};
  }

  DiskImage old_disk;
  StoreImage old_store;
};

TEST_F(SecondHistory, OldDiskAndRolledBackStoreWaitForTheThirdReplica) {
  start_with_lagging_node();
  insert_pieces(kNodeA, 5);
  roll_back_machine_b(old_disk);
  expect_shard_to_wait_for_a();
  heal_faults();
  EXPECT_TRUE(restore_logs());
  expect_convergence();
}

TEST_F(SecondHistory, EmptyDiskAndRolledBackStoreWaitForTheThirdReplica) {
  start_with_lagging_node();
  insert_pieces(kNodeA, 5);
  roll_back_machine_b({});
  expect_shard_to_wait_for_a();
  heal_faults();
  EXPECT_TRUE(restore_logs());
  expect_convergence();
}

TEST_F(SecondHistory, OldDiskAndWipedStoreWaitForTheThirdReplica) {
  start_with_lagging_node();
  insert_pieces(kNodeA, 5);
  old_store = {};
  roll_back_machine_b(old_disk);
  EXPECT_THAT(restore_logs().get_error().message, HasSubstr("--give-up machine-0"));
  heal_faults();
  EXPECT_TRUE(restore_logs());
  expect_convergence();
}

TEST_F(SecondHistory, SavedMapIsReadAgainWhileTheStoreHasNone) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->roll_back_store({});
  for (const NodeId node : cluster->get_nodes()) {
    MemoryFileSystem& disk = cluster->get_disk(node);
    disk.set_fault_hook(
        [](FileOperation /*operation*/, const std::string& /*path*/) { return ErrorCode::kDiskFailure; });
    restart_node(node);
    disk.set_fault_hook({});
  }
  cluster->run_for(10s);
  EXPECT_TRUE(restore_logs());
  expect_convergence();
}

TEST_F(SecondHistory, ReplicaThatAwaitsACheckpointContinuesFromItsOwnRestoredLog) {
  options.replica.log_retention_entries = 8;
  start_with_lagging_node();
  insert_pieces(kNodeA, 30);
  cluster->kill_node(kNodeA);
  cluster->replace_disk(kNodeB);
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(5s);
  EXPECT_TRUE(restore_logs({kNodeA}));
  wait_for_service(kNodeB);
  wait_for_service(kNodeC);
  heal_faults();
  expect_convergence();
}

TEST_F(SecondHistory, StartingReplicaDoesNotIgnoreAPeerThatIsTooFarAheadToFollow) {
  options.replica.log_retention_entries = 8;
  start_with_lagging_node();
  insert_pieces(kNodeA, 30);
  roll_back_machine_b(old_disk);
  heal_faults();
  cluster->run_for(10s);
  EXPECT_FALSE(get_status(kNodeB).accepts_inserts);
  EXPECT_FALSE(get_status(kNodeC).accepts_inserts);
  EXPECT_TRUE(restore_logs());
  expect_convergence();
}

TEST_F(SecondHistory, LogWithAFlippedBitInTheMiddleCountsAsDamaged) {
  start_with_lagging_node();
  insert_pieces(kNodeA, 20);
  cluster->kill_node(kNodeA);
  cluster->get_checker().record_disk_damage(kNodeA);
  MemoryFileSystem& disk = cluster->get_disk(kNodeA);
  const std::string path = get_shard_directory({}) + "/log";
  disk.flip_bit(path, 8 * disk.find_contents(path)->size() / 2);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  heal_faults();
  cluster->run_for(5s);
  // The restart reads the log as it was rewritten.
  restart_node(kNodeA);
  EXPECT_THAT(restore_logs().get_error().message, HasSubstr("2 of 3 replicas have an empty or damaged local log"));
}

TEST_F(SecondHistory, NodesRestartWithAPeerDownWhileTheStoreOnlyHoldsElections) {
  start_with_lagging_node();
  for (const Duration election_time : {500ms, 1500ms}) {
    cluster->get_store().set_quorum(false);
    cluster->run_for(election_time);
    cluster->get_store().set_quorum(true);
    restart_node(kNodeA);
    restart_node(kNodeB);
    wait_for_service(kNodeA);
    wait_for_service(kNodeB);
    insert_pieces(kNodeA, 1);
  }
}

TEST_F(SecondHistory, TwoRunningReplicasVerifyTheStoreAgainAfterItsOutage) {
  start_with_lagging_node();
  cluster->get_store().set_quorum(false);
  cluster->run_for(1min);
  cluster->get_store().set_quorum(true);
  cluster->run_for(6s);
  cluster->replace_disk(kNodeB);
  cluster->start_node(kNodeB);
  wait_for_service(kNodeB);
  insert_pieces(kNodeB, 1);
}

TEST_F(SecondHistory, EvidenceThatADelayedWriteReplacedIsRecordedAgain) {
  start_cluster();
  ASSERT_TRUE(cluster->run_call(LogStore(cluster->get_store(), {}).record_evidence(StoreIncarnation(7))));
  ASSERT_FALSE(cluster->has_store_evidence(kNodeA, {}));
  wait_until([&] { return cluster->has_store_evidence(kNodeA, {}); }, 10s);
}

TEST_F(SecondHistory, GivenUpReplicaAppendsItsBlocksOnceWhenItReturns) {
  options.replica.merge_policy.fan_in = 3;
  start_with_lagging_node();
  const TestPiece retried_piece = cluster->make_piece();
  insert_piece(kNodeA, retried_piece);
  insert_pieces(kNodeA, 10);
  ASSERT_GT(count_entries(EntryType::kMergeParts), 0);
  const Position lost_position = get_status(kNodeA).position;
  roll_back_machine_b(old_disk);
  EXPECT_TRUE(restore_logs({kNodeA}));
  wait_for_service(kNodeB);
  wait_for_service(kNodeC);
  insert_pieces(kNodeB, 20);
  insert_piece(kNodeB, retried_piece);
  EXPECT_EQ(read_pieces(kNodeB, {}, {.min_position = lost_position}).get_error().code, ErrorCode::kLogDiverged);
  EXPECT_TRUE(read_pieces(kNodeB, {}, {.min_position = Position(1)}));

  // A crash in the middle of the recovery must not repeat a block.
  schedule_after_entry(EntryType::kCreatePart, [&] { restart_node(kNodeA); });
  heal_faults();
  expect_convergence();
  EXPECT_EQ(cluster->find_process(kNodeA)->host->get_statistics().quarantined_block_count, 0);
}

TEST_F(SecondHistory, InsertsResumeAfterConsentToTheLossOfARecentPart) {
  start_cluster();
  old_disk = cluster->get_disk(kNodeB).take_image();
  old_store = cluster->get_store().get_image();
  drop_requests(MessageType::kStagePart, kNodeC);
  drop_requests(MessageType::kFetchPart, kNodeC);
  insert_pieces(kNodeA, 1);
  wait_until([&] { return get_status(kNodeC).pending_part_count == 1; });
  cluster->disable_checks();
  cluster->replace_disk(kNodeA);
  roll_back_machine_b(old_disk);
  heal_faults();
  cluster->run_for(5s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
  cluster->run_for(10s);
  insert_pieces(kNodeC, 1);
}

TEST_F(SecondHistory, ReplicaWithTheOnlyCopyOfALoggedPartIsNotGivenUp) {
  start_cluster();
  old_disk = cluster->get_disk(kNodeB).take_image();
  old_store = cluster->get_store().get_image();
  drop_requests(MessageType::kStagePart, kNodeC);
  drop_requests(MessageType::kFetchPart, kNodeC);
  insert_pieces(kNodeA, 1);
  wait_until([&] { return get_status(kNodeC).pending_part_count == 1; });
  roll_back_machine_b(old_disk);
  EXPECT_THAT(restore_logs({kNodeA}).get_error().message, HasSubstr("a part that only a missing replica can hold"));
  heal_faults();
  EXPECT_TRUE(restore_logs());
  expect_convergence();
}

TEST_F(SecondHistory, BlockThatSharesSomeBatchKeysAddsItsOtherBatches) {
  start_with_lagging_node();
  const TestPiece retried_piece = cluster->make_piece();
  const auto first_insert = start_insert(cluster->insert_at_writer(kNodeA, retried_piece));
  const TestPiece other_piece = cluster->make_piece();
  const auto second_insert = start_insert(cluster->insert_at_writer(kNodeA, other_piece));
  ASSERT_EQ(wait_for_insert(first_insert)->front().position, wait_for_insert(second_insert)->front().position);
  roll_back_machine_b(old_disk);
  EXPECT_TRUE(restore_logs({kNodeA}));
  wait_for_service(kNodeB);
  wait_for_service(kNodeC);
  insert_piece(kNodeB, retried_piece);
  heal_faults();
  acknowledged_pieces[{}].insert(other_piece.id);
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

TEST_F(SecondHistory, RestoreKeepsBothForksWhenEitherMayHaveBeenAcknowledged) {
  start_cluster();
  old_store = cluster->get_store().get_image();
  const TestPiece unconfirmed_piece = cluster->make_piece();
  append_unconfirmed_piece_on_c(unconfirmed_piece, [&] {
    insert_pieces(kNodeA, 1);
    cluster->roll_back_store(old_store);
  });
  // The position of the acknowledgement names another entry on C.
  EXPECT_FALSE(read_pieces(kNodeC, {}, {.min_position = Position(1), .allows_stale = true}));

  cluster->replace_disk(kNodeB);
  restart_node(kNodeA);
  heal_faults();
  EXPECT_TRUE(restore_logs());
  acknowledged_pieces[{}].insert(unconfirmed_piece.id);
  expect_convergence();
}

TEST_F(SecondHistory, TailCursorOfAnEntryThatARollbackReplacedIsRefused) {
  start_cluster();
  old_store = cluster->get_store().get_image();
  append_unconfirmed_piece_on_c(cluster->make_piece(), [&] {
    cluster->kill_node(kNodeA);
    cluster->kill_node(kNodeB);
  });
  const auto snapshot = *cluster->run_call(cluster->read_shard(kNodeC, {}, {.purpose = ReadPurpose::kTail}));
  cluster->replace_disk(kNodeC);
  cluster->roll_back_store(old_store);
  heal_faults();
  expect_convergence();
  insert_pieces(kNodeA, 2);
  const ReadRequirement cursor{.min_position = snapshot->position,
                               .min_position_hash = snapshot->unconfirmed_hash,
                               .purpose = ReadPurpose::kTail};
  EXPECT_EQ(read_pieces(kNodeA, {}, cursor).get_error().code, ErrorCode::kBadRequest);
}

// Q3 lets only a give-up invalidate a cursor. A tail that withheld unconfirmed entries would pass.
TEST_F(SecondHistory, TailCursorOutlivesARollbackWithoutAGiveUp) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const ReadRequirement earlier_cursor = read_tail_cursor();
  old_store = cluster->get_store().get_image();
  append_unconfirmed_piece_on_c(cluster->make_piece(), [&] {
    cluster->kill_node(kNodeA);
    cluster->kill_node(kNodeB);
  });
  const ReadRequirement cursor = read_tail_cursor();
  cluster->replace_disk(kNodeC);
  cluster->roll_back_store(old_store);
  heal_faults();
  expect_convergence();
  insert_pieces(kNodeA, 2);
  ASSERT_EQ(read_pieces(kNodeA, {}, earlier_cursor)->size(), 3);
  const auto pieces = read_pieces(kNodeA, {}, cursor);
  const std::string error_message = pieces ? "" : pieces.get_error().message;
  EXPECT_KNOWN_BUG(EXPECT_EQ(error_message, ""), "the cursor names an unconfirmed entry");
}

TEST_F(SecondHistory, TailCursorOutlivesTheRecentEntriesAndARestore) {
  options.replica.log_retention_entries = 8;
  start_cluster();
  insert_pieces(kNodeA, 1);
  const auto snapshot = *cluster->run_call(cluster->read_shard(kNodeC, {}, {.purpose = ReadPurpose::kTail}));
  cluster->roll_back_store({});
  cluster->run_for(5s);
  EXPECT_TRUE(restore_logs());
  expect_convergence();
  insert_pieces(kNodeA, 30);
  const ReadRequirement cursor{.min_position = snapshot->position,
                               .min_position_hash = snapshot->unconfirmed_hash,
                               .purpose = ReadPurpose::kTail};
  EXPECT_EQ(read_pieces(kNodeA, {}, cursor)->size(), 31);
}

TEST_F(SecondHistory, TailCursorOfAnUnconfirmedEntryOutlivesTheRecentEntries) {
  options.replica.log_retention_entries = 8;
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  append_unconfirmed_piece_on_c(piece, [&] {
    cluster->kill_node(kNodeA);
    cluster->kill_node(kNodeB);
  });
  const auto snapshot = *cluster->run_call(cluster->read_shard(kNodeC, {}, {.purpose = ReadPurpose::kTail}));
  ASSERT_TRUE(snapshot->unconfirmed_hash);
  heal_faults();
  acknowledged_pieces[{}].insert(piece.id);
  expect_convergence();
  insert_pieces(kNodeA, 30);
  ReadRequirement cursor{.min_position = snapshot->position,
                         .min_position_hash = snapshot->unconfirmed_hash,
                         .purpose = ReadPurpose::kTail};
  for (const NodeId node : {kNodeA, kNodeC}) EXPECT_EQ(read_pieces(node, {}, cursor)->size(), 31);
  cursor.min_position_hash = ChainHash(1);
  EXPECT_EQ(read_pieces(kNodeC, {}, cursor).get_error().code, ErrorCode::kBadRequest);

  // A restart loses the trimmed hashes.
  cursor.min_position_session = snapshot->unconfirmed_session;
  cursor.min_position_hash = snapshot->unconfirmed_hash;
  insert_pieces(kNodeA, 60);
  restart_node(kNodeC);
  expect_convergence();
  const auto pieces = read_pieces(kNodeC, {}, cursor);
  ASSERT_TRUE(pieces);
  EXPECT_EQ(pieces->size(), 91);
  cursor.min_position_session->id = ChainHash(1);
  EXPECT_EQ(read_pieces(kNodeC, {}, cursor).get_error().code, kUnknownPointCode);
}

}  // namespace
}  // namespace wintrail
