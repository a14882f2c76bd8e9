// Interleavings that break simpler versions of the protocol.
#include "coordination/placement.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using Counterexample = Scenario;

TEST_F(Counterexample, ReplicaOnAForkDoesNotMistakeAnEqualPositionForFreshness) {
  start_cluster();
  insert_pieces(kNodeA, 10);
  expect_convergence();
  const StoreImage store_at_10 = cluster->get_store().get_image();
  // C stages Y, and its append is held back while A and B acknowledge X and the store rolls back.
  bool has_sent_append = false;
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    const bool is_held = node == kNodeC && !transaction.puts.empty();
    has_sent_append |= is_held;
    return TransactionDelays{.request = is_held ? 500ms : 0ms};
  });
  const TestPiece piece_y = cluster->make_piece();
  const auto insert_y = start_insert(cluster->insert_at_writer(kNodeC, piece_y));
  wait_until([&] { return has_sent_append; });
  isolate_node(kNodeC);
  const TestPiece piece_x = cluster->make_piece();
  insert_piece(kNodeA, piece_x);
  cluster->get_store().restore_image(store_at_10);
  wait_until([&] { return get_status(kNodeC).position == Position(11); });
  heal_faults();

  EXPECT_EQ(read_pieces(kNodeC).get_error().code, ErrorCode::kLogDiverged);
  EXPECT_TRUE(wait_for_insert(insert_y).get_error().is_outcome_unknown);
  // restore-log deletes no branch, so Y is stored too, exactly once.
  acknowledged_pieces[{}].insert(piece_y.id);
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  expect_convergence();
}

TEST_F(Counterexample, DuplicateIsNotAcknowledgedByTheHolderOfTheOnlyCopy) {
  start_cluster();
  drop_requests(MessageType::kStagePart, kNodeC);
  drop_requests(MessageType::kFetchPart, kNodeC);
  schedule_after_entry(EntryType::kCreatePart, [&] { cluster->replace_disk(kNodeA); });
  const TestPiece piece = cluster->make_piece();
  EXPECT_FALSE(try_insert(kNodeA, piece));
  wait_until(
      [&] { return get_status(kNodeB).log_position == Position(1) && get_status(kNodeC).log_position == Position(1); });

  EXPECT_TRUE(try_insert(kNodeB, piece).get_error().is_outcome_unknown);
  heal_faults();
  EXPECT_TRUE(try_insert(kNodeB, piece)->front().is_duplicate);
  expect_convergence();
}

TEST_F(Counterexample, LostReplicaKeepsABlockThatNoMergeCouldCopy) {
  options.replica.log_retention_entries = 4;
  options.replica.merge_policy.fan_in = 2;
  start_cluster();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 1);
  // C takes later pushes, but can fetch neither the first block nor a merge of it.
  cluster->kill_node(kNodeB);
  drop_requests(MessageType::kFetchPart, kNodeC);
  cluster->start_node(kNodeC);
  wait_until([&] { return get_status(kNodeC).accepts_inserts; });
  insert_pieces(kNodeA, 30);
  EXPECT_EQ(count_entries(EntryType::kMergeParts), 0);

  cluster->start_node(kNodeB);
  wait_until([&] { return get_statistics(kNodeB).rebuild_count == 1; });
  cluster->run_for(10s);
  cluster->replace_disk(kNodeA);
  heal_faults();
  expect_convergence();
}

TEST_F(Counterexample, RemovedReplicaDoesNotVouchForFreshness) {
  options.node_count = 4;
  start_cluster();
  insert_pieces(kNodeA, 10);
  expect_convergence();
  isolate_node(kNodeB);
  cluster->get_store().cut_off_node(kNodeB);
  EXPECT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) {
    if (map.shards[0].retiring_replicas.empty()) start_move(map, {ShardId(0), kNodeC, kNodeD});
  })));
  wait_until([&] { return count_entries(EntryType::kChangeReplicas) == 2 && get_status(kNodeD).accepts_inserts; });
  // From here on B and C reach only each other.
  cluster->get_network().unblock_links();
  cluster->get_store().cut_off_node(kNodeC);
  for (const NodeId old_node : {kNodeB, kNodeC}) {
    for (const NodeId new_node : {kNodeA, kNodeD}) {
      cluster->get_network().block_link(old_node, new_node);
      cluster->get_network().block_link(new_node, old_node);
    }
  }
  insert_pieces(kNodeA, 1);

  for (const NodeId node : {kNodeB, kNodeC}) {
    EXPECT_EQ(*cluster->run_call(cluster->read_all_shards(node)), 0);
    EXPECT_FALSE(read_pieces(node));
  }
  heal_faults();
  expect_convergence();
  EXPECT_EQ(*cluster->run_call(cluster->read_all_shards(kNodeA)), 1);
}

TEST_F(Counterexample, WipedReplicaRelearnsTheEntryThatItConfirmed) {
  start_cluster();
  insert_pieces(kNodeA, 10);
  expect_convergence();
  isolate_node(kNodeC);
  cluster->get_store().cut_off_node(kNodeC);
  schedule_after_entry(EntryType::kCreatePart, [&] { cluster->set_work_delays(kNodeA, {.disk_delay = 3s}); });
  const TestPiece piece = cluster->make_piece();
  const auto insert = start_insert(cluster->insert_at_writer(kNodeA, piece));
  cluster->run_for(500ms);
  cluster->replace_disk(kNodeB);
  cluster->start_node(kNodeB);
  wait_until([&] { return get_status(kNodeB).accepts_inserts; });
  ASSERT_FALSE(insert->has_value());
  ASSERT_TRUE(wait_for_insert(insert));
  acknowledged_pieces[{}].insert(piece.id);

  cluster->get_network().unblock_links();
  isolate_node(kNodeA);
  cluster->get_store().set_quorum(false);
  expect_no_stale_read(kNodeB, piece);
  expect_no_stale_read(kNodeC, piece);
  cluster->set_work_delays(kNodeA, {});
  heal_faults();
  expect_convergence();
}

TEST_F(Counterexample, ReplicasThatRestartWithoutTheStoreDoNotWaitForEachOther) {
  start_cluster();
  insert_pieces(kNodeA, 3);
  cluster->run_for(1s);
  cluster->get_store().set_quorum(false);
  restart_node(kNodeA);
  restart_node(kNodeB);
  cluster->run_for(5s);
  for (const NodeId node : cluster->get_nodes()) EXPECT_EQ(read_pieces(node)->size(), 3);
}

TEST_F(Counterexample, BatchWithAFrozenWriterIsUnknownRatherThanRefused) {
  options.node_count = 4;
  options.replica.part_interval = 1s;
  start_cluster();
  cluster->get_store().cut_off_node(kNodeB);
  cluster->get_store().cut_off_node(kNodeC);
  cluster->run_for(4s);
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    if (node != kNodeA || transaction.puts.empty()) return TransactionDelays{};
    cluster->pause_node(kNodeA);
    return TransactionDelays{.request = 8s};
  });
  const TestPiece piece = cluster->make_piece();
  EXPECT_TRUE(cluster->run_call(cluster->insert_batch(kNodeD, {piece})).get_error().is_outcome_unknown);
  EXPECT_EQ(count_entries(EntryType::kCreatePart), 0);

  heal_faults();
  wait_until([&] { return count_entries(EntryType::kCreatePart) == 1; });
  EXPECT_TRUE(try_insert(kNodeB, piece)->front().is_duplicate);
  expect_convergence();
}

TEST_F(Counterexample, ExpiredPartInTheDeduplicationWindowDoesNotBlockInserts) {
  options.replica.retention = 10s;
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  wait_until([&] { return list_part_paths(kNodeB).empty() && count_entries(EntryType::kDropRange) == 1; });
  EXPECT_TRUE(try_insert(kNodeB, piece)->front().is_duplicate);
  acknowledged_pieces.clear();
  insert_pieces(kNodeB, 1);
  expect_convergence();
}

// The parameter is true for a truncation, and false for a flipped bit.
class CorruptPart : public Scenario, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Counterexample, CorruptPart, testing::Bool());

TEST_P(CorruptPart, PartThatIsCorruptEverywhereDoesNotBlockInserts) {
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  expect_convergence();
  for (const NodeId node : cluster->get_nodes()) {
    cluster->get_checker().record_disk_damage(node);
    const std::string path = find_part_path(node, 1);
    GetParam() ? cluster->get_disk(node).truncate_file(path, 10) : cluster->get_disk(node).flip_bit(path, 100);
  }
  EXPECT_TRUE(cluster->run_call(cluster->insert_batch(kNodeB, {cluster->make_piece()})));
  restart_node(kNodeA);
  cluster->run_for(1s);
  EXPECT_TRUE(cluster->run_call(cluster->insert_batch(kNodeB, {cluster->make_piece()})));
}

// The simulator found the rest.

TEST_F(Counterexample, ReadErrorOnTheLastCopyDoesNotForgetItsBatchKeys) {
  start_cluster();
  cluster->kill_node(kNodeC);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  cluster->replace_disk(kNodeA);
  cluster->get_disk(kNodeB).set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool fails = operation == FileOperation::kRead && path.ends_with(".part");
    return fails ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  heal_faults();
  cluster->run_for(5s);
  EXPECT_FALSE(try_insert(kNodeC, piece));

  cluster->get_disk(kNodeB).set_fault_hook({});
  expect_convergence();
  EXPECT_TRUE(try_insert(kNodeC, piece)->front().is_duplicate);
}

TEST_F(Counterexample, FileWhoseSyncFailedIsNotResumedInPlace) {
  start_cluster();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 1);
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  disk.set_fault_hook([&](FileOperation operation, const std::string& path) -> std::optional<ErrorCode> {
    if (operation != FileOperation::kSyncData || path.find('-') == std::string::npos) return std::nullopt;
    cluster->halt_and_crash(kNodeC, [&] { disk.set_fault_hook({}), restart_node(kNodeC); });
    return ErrorCode::kDiskFailure;
  });
  cluster->start_node(kNodeC);
  expect_convergence();
}

TEST_F(Counterexample, TwoVotersOfAnUnfinishedChangeDoNotVouchForAnOldDisk) {
  options.node_count = 4;
  start_cluster();
  cluster->intercept_transactions([&](NodeId /*node*/, const Transaction& transaction) {
    const bool is_append = !transaction.puts.empty() && transaction.puts[0].key.starts_with("head/");
    return TransactionDelays{.request = is_append && count_entries(EntryType::kChangeReplicas) == 1 ? 1s : 0s};
  });
  EXPECT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeB, kNodeD}); })));
  wait_until([&] { return count_entries(EntryType::kChangeReplicas) == 1; });
  cluster->run_for(500ms);
  // B and C never learn that the change completes, and that A and D then acknowledge a piece.
  const DiskImage disk_image = cluster->get_disk(kNodeA).take_image();
  const StoreImage store_image = cluster->get_store().get_image();
  for (const NodeId node : {kNodeB, kNodeC}) cluster->pause_node(node);
  cluster->intercept_messages([](const NetworkMessage& message) -> std::optional<Duration> {
    return message.receiver == kNodeB || message.receiver == kNodeC ? std::nullopt : std::optional<Duration>(0s);
  });
  for (const NodeId node : {kNodeB, kNodeC}) cluster->get_store().cut_off_node(node);
  wait_until([&] { return count_entries(EntryType::kChangeReplicas) == 2; });
  cluster->run_for(3s);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);

  cluster->kill_node(kNodeD);
  cluster->replace_disk(kNodeA, disk_image);
  cluster->roll_back_store(store_image);
  cluster->intercept_messages({});
  cluster->get_store().reconnect_nodes();
  for (const NodeId node : {kNodeB, kNodeC}) cluster->resume_node(node);
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  expect_no_stale_read(kNodeA, piece);
  expect_no_stale_read(kNodeC, piece);
  heal_faults();
  cluster->run_for(5s);
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeD)));
  expect_convergence();
}

TEST_F(Counterexample, IncomingReplicaDoesNotVouchForAForkThatBroughtItIn) {
  options.node_count = 4;
  start_cluster();
  // C starts to replace B, and its append is held back while A and B acknowledge a piece and the store rolls back.
  std::optional<StoreImage> image;
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    if (transaction.puts.empty() || !transaction.puts[0].key.starts_with("head/")) return TransactionDelays{};
    if (node == kNodeC && !image) image = cluster->get_store().get_image();
    return TransactionDelays{.request = node == kNodeC ? 500ms : 0ms};
  });
  cluster->get_store().cut_off_node(kNodeA);
  EXPECT_TRUE(cluster->run_call(cluster->update_map(kNodeC, [](ClusterMap& map) {
    if (map.shards[0].retiring_replicas.empty()) start_move(map, {ShardId(0), kNodeB, kNodeD});
  })));
  wait_until([&] { return image.has_value(); });
  drop_requests(MessageType::kStagePart, kNodeC);
  drop_requests(MessageType::kConfirm, kNodeC);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeB, piece);
  cluster->get_store().restore_image(*image);
  cluster->kill_node(kNodeA);
  cluster->kill_node(kNodeB);
  wait_until([&] { return contains_node(get_status(kNodeD).replicas, kNodeD); });
  cluster->get_store().set_quorum(false);
  cluster->run_for(3s);

  EXPECT_FALSE(read_pieces(kNodeC));
  EXPECT_FALSE(read_pieces(kNodeD));
  heal_faults();
  cluster->run_for(1s);
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  expect_convergence();
}

TEST_F(Counterexample, RestoreDoesNotSettleForOneLaggingLog) {
  start_cluster();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 1);
  cluster->kill_node(kNodeA);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(1s);
  EXPECT_FALSE(cluster->run_call(cluster->restore_logs(kNodeC)));

  heal_faults();
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  expect_convergence();
}

TEST_F(Counterexample, IsolatedReplicaDoesNotTrustAStoreThatWasRolledBackToItsOwnPosition) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const StoreImage old_store = cluster->get_store().get_image();
  isolate_node(kNodeC);
  cluster->get_store().cut_off_node(kNodeC);
  insert_pieces(kNodeA, 1);
  cluster->roll_back_store(old_store);
  cluster->get_store().reconnect_nodes();
  cluster->run_for(3s);
  EXPECT_FALSE(read_pieces(kNodeC));
  EXPECT_EQ(read_pieces(kNodeC, {}, {.allows_stale = true})->size(), 1U);

  heal_faults();
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  expect_convergence();
}

TEST_F(Counterexample, LoneSurvivorServesFreshReadsFromAStoreThatKeptRunning) {
  start_cluster();
  insert_pieces(kNodeA, 2);
  expect_convergence();
  cluster->run_for(1s);
  cluster->kill_node(kNodeA);
  cluster->kill_node(kNodeB);
  cluster->run_for(1min);
  EXPECT_EQ(read_pieces(kNodeC)->size(), 2U);
}

TEST_F(Counterexample, RestoreWaitsForAReplicaThatIsRunningButCannotOpenItsLog) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const DiskImage old_disk = cluster->get_disk(kNodeB).take_image();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 1);
  cluster->roll_back_store({});
  cluster->replace_disk(kNodeB, old_disk);
  cluster->get_disk(kNodeA).set_fault_hook([](FileOperation, const std::string& path) {
    return path.ends_with("/log") ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  restart_node(kNodeA);
  heal_faults();
  cluster->run_for(1s);
  EXPECT_FALSE(cluster->run_call(cluster->restore_logs(kNodeB)));

  cluster->get_disk(kNodeA).set_fault_hook({});
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
  expect_convergence();
}

}  // namespace
}  // namespace wintrail
