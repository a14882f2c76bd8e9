// Deletions against merges, rebuilds, old disks, restore-log and retries. The DeletionChecker also judges each test.
#include <gmock/gmock.h>

#include "common/record.h"
#include "coordination/placement.h"
#include "replica/log/local_log.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

class Deletion : public Scenario {
 protected:
  // Stores `secret` between other pieces.
  void start_with_secret() {
    start_cluster();
    insert_pieces(kNodeA, 2);
    secret = cluster->make_piece();
    insert_piece(kNodeA, secret);
    insert_pieces(kNodeA, 2);
    expect_convergence();
  }

  void delete_piece(NodeId node, const TestPiece& piece) {
    const auto row_count = cluster->run_call(cluster->delete_pieces(node, piece.shard, {piece.id}));
    ASSERT_TRUE(row_count) << row_count.get_error().message;
    EXPECT_GT(*row_count, 0);
    acknowledged_pieces[piece.shard].erase(piece.id);
  }

  void expect_secret_hidden(NodeId node, ReadRequirement requirement = {}) {
    const auto pieces = read_pieces(node, {}, requirement);
    EXPECT_TRUE(!pieces || std::ranges::count(*pieces, secret.id) == 0) << "node " << node.value;
  }

  void expect_completion() {
    expect_convergence();
    EXPECT_FALSE(get_status(kNodeA).has_pending_deletion);
    EXPECT_GT(count_entries(EntryType::kCompleteDeletion), 0);
  }

  std::string describe_pending_work() {
    return cluster
        ->run_call(cluster->run_on_node<ShardDeletions>(
            kNodeA, [](NodeProcess& process) { return process.host->list_deletions({}); }))
        ->pending_work;
  }

  void retire_and_kill_third_replica() {
    options.node_count = 4;
    start_with_secret();
    // C saves the map without itself, but keeps its directory until the replicas answer its status requests.
    cluster->intercept_messages([](const NetworkMessage& message) -> Duration {
      return message.type == MessageType::kReplicaStatus && message.sender == kNodeC && !message.is_reply ? 1h : 0h;
    });
    ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) {
      if (map.shards[0].retiring_replicas.empty()) start_move(map, {ShardId(0), kNodeC, kNodeD});
    })));
    wait_until([&] { return cluster->get_newest_map().shards[0].retiring_replicas.empty(); });
    cluster->run_for(5s);
    cluster->kill_node(kNodeC);
    cluster->intercept_messages([](const NetworkMessage&) -> Duration { return 0s; });
  }

  TestPiece secret;
};

TEST_F(Deletion, FormerReplicaWhoseLogCannotBeReplayedIsKept) {
  retire_and_kill_third_replica();
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  const std::string directory = get_shard_directory({});
  std::string log(*disk.find_contents(directory + "/log"));
  const LogFileContents contents = parse_log_file(log);
  ASSERT_FALSE(contents.entries.empty());
  append_record(log, "\xff");
  // The checker decodes only the last record.
  append_record(log, contents.entries.back());
  replace_file(disk, directory, "log", log);
  cluster->start_node(kNodeC);
  cluster->run_for(1min);
  EXPECT_TRUE(disk.find_contents(directory + "/log"));
}

TEST_F(Deletion, CompletesAfterAFormerReplicaThatOpensSlowlyIsRemoved) {
  retire_and_kill_third_replica();
  // The reopened replica stays until its log is read, because that may hold an abandoned branch.
  cluster->set_work_delays(kNodeC, {.disk_delay = 10s});
  cluster->start_node(kNodeC);
  wait_until([&] { return static_cast<bool>(cluster->get_replica_status(kNodeC, {})); });
  cluster->set_work_delays(kNodeC, {});
  cluster->run_for(5s);
  EXPECT_TRUE(cluster->get_replica_status(kNodeC, {}));
  wait_until([&] { return !cluster->get_replica_status(kNodeC, {}); }, 10s);
  cluster->run_for(15s);
  delete_piece(kNodeA, secret);
  expect_completion();
}

TEST_F(Deletion, RewriteRemovesTheRowsAndKeepsTheBatchKey) {
  start_with_secret();
  delete_piece(kNodeB, secret);
  expect_completion();
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  expect_convergence();
  EXPECT_TRUE(cluster->run_call(cluster->insert_at_writer(kNodeC, secret))->front().is_duplicate);
  expect_convergence();
  EXPECT_TRUE(check_garbage_collection(*cluster));
}

TEST_F(Deletion, MergeThatBeganEarlierIsRejected) {
  options.replica.merge_policy.fan_in = 6;
  start_with_secret();
  bool has_sent_merge = false;
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    const bool is_merge =
        node == kNodeA && std::ranges::any_of(transaction.puts, [](const KeyValue& put) {
          return put.key.starts_with("log/") && decode_entry(put.value).entry.type == EntryType::kMergeParts;
        });
    return TransactionDelays{.request = is_merge && !std::exchange(has_sent_merge, true) ? 500ms : 0ms};
  });
  insert_pieces(kNodeB, 1);
  wait_until([&] { return has_sent_merge; });
  delete_piece(kNodeB, secret);
  EXPECT_EQ(count_entries(EntryType::kMergeParts), 0);
  expect_completion();
  EXPECT_EQ(get_status(kNodeA).target_part_count, 1);
}

TEST_F(Deletion, ReplicaWithOnlyTheSourcesOfAMaskedPartRefusesReads) {
  options.replica.merge_policy.fan_in = 6;
  start_with_secret();
  drop_requests(MessageType::kFetchPart, kNodeC);
  insert_pieces(kNodeA, 1);
  wait_until([&] { return count_entries(EntryType::kMergeParts) == 1; });
  EXPECT_TRUE(read_pieces(kNodeC));
  delete_piece(kNodeA, secret);
  EXPECT_THAT(read_pieces(kNodeC).get_error().message, HasSubstr("predate the deletion"));
  EXPECT_FALSE(read_pieces(kNodeC, {}, {.allows_stale = true}));
  heal_faults();
  expect_completion();
}

TEST_F(Deletion, MaskSurvivesTheLossOfItsProposerAndARebuild) {
  start_with_secret();
  set_merges_paused(true);
  cluster->kill_node(kNodeC);
  delete_piece(kNodeA, secret);
  cluster->replace_disk(kNodeA);
  cluster->cut_power(kNodeB);
  heal_faults();
  expect_convergence();
  EXPECT_THAT(describe_pending_work(), HasSubstr("merges are paused"));
  set_merges_paused(false);
  expect_completion();
}

TEST_F(Deletion, NamesTheDiskSpaceThatItsRewriteLacks) {
  start_with_secret();
  set_merges_paused(true);
  delete_piece(kNodeA, secret);
  expect_convergence();
  const auto limit_free_bytes = [&](uint64_t free_bytes) {
    for (const NodeId node : cluster->get_nodes()) {
      MemoryFileSystem& disk = cluster->get_disk(node);
      disk.set_capacity(disk.get_used_bytes() + free_bytes);
    }
  };
  limit_free_bytes(options.replica.reserved_disk_bytes);
  set_merges_paused(false);
  cluster->run_for(10s);
  EXPECT_THAT(describe_pending_work(), HasSubstr("free bytes"));
  limit_free_bytes(1 << 20);
  cluster->run_for(1min);
  expect_completion();
}

TEST_F(Deletion, PeerRewritesThePartIfTheFirstReplicaHasNoSpaceForTheMask) {
  start_with_secret();
  MemoryFileSystem& disk = cluster->get_disk(kNodeA);
  disk.set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool is_log = path.starts_with(get_shard_directory({}) + "/log");
    return operation == FileOperation::kCreate && !is_log ? std::optional(ErrorCode::kDiskFull) : std::nullopt;
  });
  delete_piece(kNodeB, secret);
  cluster->run_for(10s);
  EXPECT_EQ(count_entries(EntryType::kMergeParts), 1);
  EXPECT_EQ(count_entries(EntryType::kCompleteDeletion), 0);
  expect_secret_hidden(kNodeA);
  disk.set_fault_hook({});
  expect_completion();
}

TEST_F(Deletion, PeerRewritesThePartIfTheFirstReplicaCannotFetchIt) {
  start_cluster();
  cluster->kill_node(kNodeA);
  secret = cluster->make_piece();
  insert_piece(kNodeB, secret);
  drop_requests(MessageType::kFetchPart, kNodeA);
  cluster->start_node(kNodeA);
  cluster->run_for(1min);
  delete_piece(kNodeB, secret);
  cluster->run_for(10s);
  EXPECT_EQ(count_entries(EntryType::kMergeParts), 1);
  heal_faults();
  expect_completion();
}

TEST_F(Deletion, DamagedMaskIsFetchedAgain) {
  start_with_secret();
  set_merges_paused(true);
  const std::vector<std::string> old_paths = list_part_paths(kNodeC);
  delete_piece(kNodeA, secret);
  expect_convergence();
  for (const std::string& path : list_part_paths(kNodeC)) {
    if (std::ranges::count(old_paths, path) == 0) cluster->get_disk(kNodeC).flip_bit(path, 100);
  }
  restart_node(kNodeC);
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeC).corrupt_part_count, 1);
}

TEST_F(Deletion, OldDiskNeitherShowsNorKeepsTheRows) {
  options.replica.log_retention_entries = 4;
  start_with_secret();
  const DiskImage old_disk = cluster->get_disk(kNodeC).take_image();
  delete_piece(kNodeA, secret);
  insert_pieces(kNodeA, 20);
  expect_completion();
  cluster->replace_disk(kNodeC, old_disk);
  cluster->start_node(kNodeC);
  for (int count = 0; count < 20; ++count) expect_secret_hidden(kNodeC, {.allows_stale = true, .timeout = 0s});
  expect_convergence();
  EXPECT_TRUE(check_garbage_collection(*cluster));
}

TEST_F(Deletion, CompletionWaitsForAReplacedReplicaUntilItIsRemoved) {
  options.node_count = 4;
  start_with_secret();
  cluster->kill_node(kNodeC);
  delete_piece(kNodeA, secret);
  ASSERT_TRUE(cluster->run_call(cluster->update_map(
      kNodeA, [](ClusterMap& map) { map.shards[0] = {{kNodeA, kNodeB, kNodeD}, {kNodeC}, kNodeD}; })));
  cluster->run_for(30s);
  EXPECT_EQ(count_entries(EntryType::kCompleteDeletion), 0);
  EXPECT_THAT(describe_pending_work(), HasSubstr("node-2"));
  cluster->replace_disk(kNodeC);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { map.nodes[kNodeC.value].state = NodeState::kRemoved; })));
  wait_until([&] { return count_entries(EntryType::kCompleteDeletion) == 1; });
}

TEST_F(Deletion, CompletionRemovesAnOrphanOnAnIdleShard) {
  start_cluster();
  secret = cluster->make_piece();
  delay_appends(kNodeB, {.request = 1h});
  EXPECT_FALSE(try_insert(kNodeB, secret));
  insert_piece(kNodeA, secret);
  heal_faults();
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  expect_convergence();
  ASSERT_EQ(list_part_paths(kNodeC).size(), 2);
  delete_piece(kNodeA, secret);
  expect_completion();
}

// The store forgets the deletion and takes a block from C instead, and B is lost. Only A's log has the deletion, and it
// has fewer blocks than C's.
// The parameter is the number of deletions. The second one is confirmed beyond the end of the fork.
class DeletionsOnAFork : public Deletion, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Counts, DeletionsOnAFork, testing::Values(1, 2));

TEST_P(DeletionsOnAFork, RestoreKeepsAnAcknowledgedDeletionOverALongerFork) {
  start_with_secret();
  set_merges_paused(true);
  const StoreImage old_store = cluster->get_store().get_image();
  bool has_sent_append = false;
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    const bool is_held = node == kNodeC && !transaction.puts.empty();
    has_sent_append |= is_held;
    return TransactionDelays{.request = is_held ? kStoreLeaseTime + 1s : 0ms};
  });
  const Position position = get_status(kNodeC).position;
  const TestPiece forked_piece = cluster->make_piece();
  const auto insert = start_insert(cluster->insert_at_writer(kNodeC, forked_piece));
  wait_until([&] { return has_sent_append; });
  isolate_node(kNodeC);
  cluster->pause_node(kNodeC);
  delete_piece(kNodeA, secret);
  for (int count = 1; count < GetParam(); ++count)
    ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeA, {}, {secret.id})));
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store(old_store);
  cluster->resume_node(kNodeC);
  wait_until([&] { return get_status(kNodeC).log_position == position + 1; });
  EXPECT_FALSE(wait_for_insert(insert));
  heal_faults();
  cluster->run_for(2s);
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  cluster->run_for(10s);
  EXPECT_EQ(get_statistics(kNodeA).rebuild_count, 0) << "the log with the deletion was abandoned";
  acknowledged_pieces[{}].insert(forked_piece.id);
  set_merges_paused(false);
  expect_completion();
}

TEST_F(Deletion, GivenUpReplicaRecoversItsBlocksWithoutTheDeletedRows) {
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 1);
  expect_convergence();
  cluster->kill_node(kNodeC);
  const DiskImage old_disk = cluster->get_disk(kNodeB).take_image();
  const StoreImage old_store = cluster->get_store().get_image();
  secret = cluster->make_piece();
  const TestPiece other_piece = cluster->make_piece();
  const auto first_insert = start_insert(cluster->insert_at_writer(kNodeA, secret));
  const auto second_insert = start_insert(cluster->insert_at_writer(kNodeA, other_piece));
  ASSERT_EQ(wait_for_insert(first_insert)->front().position, wait_for_insert(second_insert)->front().position);
  acknowledged_pieces[{}].insert(other_piece.id);
  delete_piece(kNodeA, secret);

  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeB, old_disk);
  cluster->roll_back_store(old_store);
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(10s);
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
  heal_faults();
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);

  // The recovered block keeps the deleted piece's batch key, so a retry does not store its rows again.
  EXPECT_TRUE(cluster->run_call(cluster->insert_at_writer(kNodeC, secret))->front().is_duplicate);
  expect_convergence();
}

TEST_F(Deletion, CompletionWaitsUntilQuarantinedBlocksAreRemoved) {
  start_with_secret();
  MemoryFileSystem& disk = cluster->get_disk(kNodeB);
  disk.create_directories(kQuarantineDirectory);
  replace_file(disk, kQuarantineDirectory, "1800000000-0-3-00000000000000ab.part",
               *disk.find_contents(find_part_path(kNodeB, 3)));
  delete_piece(kNodeA, secret);
  cluster->run_for(30s);
  EXPECT_THAT(describe_pending_work(), HasSubstr("node-1: recover and remove /data/quarantine/1800000000-0-3"));
  disk.remove_path(fmt::format("{}/1800000000-0-3-00000000000000ab.part", kQuarantineDirectory));
  expect_completion();
}

class LargeDeletion : public Scenario {
 protected:
  void insert_interleaved_pieces() {
    start_cluster();
    cluster->disable_checks();
    std::vector<TestPiece> pieces;
    for (size_t index = 0; index < 12'000; ++index) {
      TestPiece& piece = pieces.emplace_back(cluster->make_piece());
      piece.service = "interleaved";
      piece.message_bytes = 500;
      if (index % 2 == 0) deleted_pieces.insert(piece.id);
      if (index % 2 == 1) kept_pieces.push_back(piece.id);
    }
    ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, pieces)));
    cluster->run_for(5s);
  }

  std::set<PieceId> deleted_pieces;
  std::vector<PieceId> kept_pieces;
};

TEST_F(LargeDeletion, MaskOfOnePartIsLoggedInBoundedSteps) {
  options.replica.max_mask_bytes = 1000;
  insert_interleaved_pieces();
  const uint64_t part_count = get_status(kNodeA).target_part_count;
  delete_pieces(kNodeA, "", deleted_pieces);
  EXPECT_GT(count_entries(EntryType::kMaskRows), part_count);
  for (const NodeId node : cluster->get_nodes()) EXPECT_EQ(*read_pieces(node), kept_pieces);
}

TEST_F(LargeDeletion, SlowPushOfAMaskOutlastsManyInserts) {
  options.replica.fetch_chunk_bytes = 10'000;
  options.replica.part_interval = 10ms;
  insert_interleaved_pieces();
  set_merges_paused(true);
  cluster->intercept_messages([](const NetworkMessage& message) { return std::optional(message.is_bulk ? 5s : 0s); });
  start_load(kNodeA, {}, 20ms);
  const Position position = get_status(kNodeA).log_position;
  delete_pieces(kNodeA, "", deleted_pieces);
  stop_load();
  EXPECT_GT(get_status(kNodeA).log_position, position + 100);
}

TEST_F(LargeDeletion, MaskTravelsOnBulkConnections) {
  options.replica.fetch_chunk_bytes = 10'000;
  insert_interleaved_pieces();
  set_merges_paused(true);
  std::map<MessageType, std::set<bool>> bulk_flags;
  cluster->intercept_messages([&](const NetworkMessage& message) -> std::optional<Duration> {
    const bool is_push = message.type == MessageType::kStagePart && message.bytes.size() > 10'000;
    if (!message.is_reply && (is_push || message.type == MessageType::kReadMaskFile))
      bulk_flags[message.type].insert(message.is_bulk);
    return is_push && message.receiver == kNodeC ? std::nullopt : std::optional(0s);
  });
  delete_pieces(kNodeA, "", deleted_pieces);
  cluster->run_for(5s);
  cluster->intercept_messages({});
  EXPECT_EQ(bulk_flags[MessageType::kStagePart], std::set{true});
  EXPECT_EQ(bulk_flags[MessageType::kReadMaskFile], std::set{true});
}

}  // namespace
}  // namespace wintrail
