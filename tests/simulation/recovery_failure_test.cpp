// Failures of disks, catch-up and rebuilds that similar systems have had. docs/internals/testing.md lists them.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "replica/parts/part_messages.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

class RecoveryFailure : public Scenario {
 protected:
  // Leaves C stopped, and behind the trimmed log.
  void lose_node_c(size_t piece_count, size_t message_bytes = 8) {
    options.replica.log_retention_entries = 4;
    start_cluster();
    set_merges_paused(true);
    insert_pieces(kNodeA, 2);
    cluster->kill_node(kNodeC);
    insert_pieces(kNodeA, piece_count, message_bytes);
  }

  void corrupt_block(NodeId node, uint64_t block) {
    cluster->get_checker().record_disk_damage(node);
    cluster->get_disk(node).flip_bit(find_part_path(node, block), 100);
  }
};

class DamagedBranch : public RecoveryFailure {
 protected:
  // Gives up A, whose only copy of block 2 is damaged, and starts it without access to a checkpoint.
  void SetUp() override {
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 1);
    cluster->run_for(2s);
    cluster->kill_node(kNodeC);
    insert_pieces(kNodeA, 1);
    part_id = cluster->find_process(kNodeA)->host->get_replica_status({}, StatusDetail::kParts)->parts.at(1).id;
    corrupt_block(kNodeA, 2);
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(10s);
    drop_requests(MessageType::kReadCheckpoint, kNodeA);
    cluster->start_node(kNodeA);
    cluster->run_for(2s);
  }

  void expect_quarantined_file() {
    heal_faults();
    cluster->run_for(30s);
    EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 1);
  }

  PartId part_id;
};

TEST_F(DamagedBranch, FileIsQuarantinedIfItsRecoveryFindsTheDamage) { expect_quarantined_file(); }

TEST_F(DamagedBranch, FileIsQuarantinedIfTheDamageWasFoundEarlier) {
  cluster->find_process(kNodeA)->host->report_suspect_part({}, part_id);
  wait_until([&] { return get_statistics(kNodeA).corrupt_part_count == 1; });
  expect_quarantined_file();
}

TEST_F(RecoveryFailure, PowerCutEverywhereAtEachFileOperationLosesNothing) {
  options.replica.merge_policy.fan_in = 2;
  start_cluster();
  for (uint64_t operation_count = 0; operation_count < 90 && !HasFailure(); ++operation_count) {
    const NodeId trigger(operation_count % 3);
    bool is_halted = false;
    cluster->get_disk(trigger).halt_after(operation_count / 3, [&] { is_halted = true, cluster->pause_node(trigger); });
    std::vector<TestPiece> pieces;
    while (!is_halted && !HasFailure()) {
      const auto insert = start_insert(cluster->insert_at_writer(kNodeA, pieces.emplace_back(cluster->make_piece())));
      wait_until([&] { return is_halted || insert->has_value(); });
    }
    for (const NodeId node : cluster->get_nodes()) cluster->cut_power(node, PowerCutMode::kLoseAll);
    heal_faults();
    wait_until([&] { return get_status(kNodeA).accepts_inserts && get_status(kNodeB).accepts_inserts; });
    // Only the last piece is in doubt, so only it is sent again.
    insert_piece(kNodeA, pieces.back());
    for (const TestPiece& piece : pieces) acknowledged_pieces[{}].insert(piece.id);
    expect_convergence();
  }
}

// The faults of `long-absence`. The simulation has no processor or disk costs, so it shows only the freshness check.
TEST_F(RecoveryFailure, OnlySourceOfACloneKeepsItsReadLatency) {
  lose_node_c(200);
  cluster->intercept_transactions(
      [](NodeId /*node*/, const Transaction& /*transaction*/) { return TransactionDelays{.reply = 5ms}; });
  const auto is_cloning = [&] {
    const auto status = cluster->get_replica_status(kNodeC);
    return !status || status->state != ReplicaState::kActive;
  };
  const auto measure_p99_us = [&](bool ends_with_clone = false) {
    std::vector<Duration> latencies;
    while (latencies.size() < 1000 && (!ends_with_clone || is_cloning())) {
      const TimePoint start_time = cluster->get_clock().get_time();
      EXPECT_TRUE(cluster->run_call(cluster->read_shard(kNodeA, {}, {})));
      latencies.push_back(cluster->get_clock().get_time() - start_time);
      cluster->run_for(10ms);
    }
    std::ranges::sort(latencies);
    return latencies.at(((latencies.size() * 99) - 1) / 100) / 1us;
  };
  const int64_t max_p99_us = measure_p99_us() * 12 / 10;
  cluster->kill_node(kNodeB);
  // This read acquires the store's lease.
  ASSERT_TRUE(read_pieces(kNodeA));
  cluster->start_node(kNodeC);
  const int64_t clone_p99_us = measure_p99_us(/*ends_with_clone=*/true);
  ASSERT_FALSE(is_cloning());
  ASSERT_LE(measure_p99_us(), max_p99_us);
  EXPECT_KNOWN_BUG(EXPECT_LE(clone_p99_us, max_p99_us), "clone_p99_us");
}

TEST_F(RecoveryFailure, ReplicaRepairs200DamagedParts) {
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 200);
  expect_convergence();
  cluster->get_checker().record_disk_damage(kNodeB);
  MemoryFileSystem& disk = cluster->get_disk(kNodeB);
  uint64_t index = 0;
  for (const std::string& path : list_part_paths(kNodeB)) {
    ++index % 2 == 0 ? disk.flip_bit(path, index * 31) : disk.truncate_file(path, index / 2);
  }
  restart_node(kNodeB);
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeB).corrupt_part_count, 200);
}

TEST_F(RecoveryFailure, FullDiskCountsForNothingAndNeedsOnlyFreeSpace) {
  options.replica.merge_policy.fan_in = 3;
  start_cluster();
  insert_pieces(kNodeA, 4);
  MemoryFileSystem& disk = cluster->get_disk(kNodeA);
  disk.set_capacity(disk.get_used_bytes() + 30);
  insert_pieces(kNodeA, 10);
  disk.set_capacity(0);
  restart_node(kNodeA);
  const uint64_t merge_count = count_entries(EntryType::kMergeParts);
  insert_pieces(kNodeB, 40);
  EXPECT_GT(count_entries(EntryType::kMergeParts), merge_count);
  EXPECT_THAT(get_status(kNodeA).problem, HasSubstr("no space"));
  cluster->kill_node(kNodeC);
  EXPECT_FALSE(try_insert(kNodeB, cluster->make_piece()));

  disk.set_capacity(std::nullopt);
  heal_faults();
  expect_convergence();
}

TEST_F(RecoveryFailure, MergeSourceThatIsCorruptOnTwoReplicasIsRepairedByTheThird) {
  options.replica.merge_policy.fan_in = 3;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 3);
  expect_convergence();
  corrupt_block(kNodeA, 2);
  corrupt_block(kNodeB, 2);
  set_merges_paused(false);
  wait_until([&] { return count_entries(EntryType::kMergeParts) == 1; });
  expect_convergence();
}

TEST_F(RecoveryFailure, PartThatIsCorruptEverywhereFailsReadsLoudlyWhileOtherMergesGoOn) {
  options.replica.merge_policy.fan_in = 3;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 8);
  expect_convergence();
  for (const NodeId node : cluster->get_nodes()) corrupt_block(node, 2);
  set_merges_paused(false);
  cluster->run_for(40s);
  for (const NodeId node : cluster->get_nodes()) {
    EXPECT_THAT(read_pieces(node).get_error().message, HasSubstr("blocks 2 to 2"));
  }
  insert_pieces(kNodeA, 300);
  cluster->run_for(5s);
  EXPECT_LT(get_status(kNodeA).target_part_count, 20);
}

TEST_F(RecoveryFailure, PartsAndLogStayBoundedWhileTheMergerIsDownFor20Minutes) {
  options.replica.part_interval = 1s;
  options.replica.log_retention_entries = 100;
  start_cluster();
  start_load(kNodeC, {}, 500ms);
  schedule_after_entry(EntryType::kMergeParts, [&] { cluster->kill_node(kNodeA); });
  for (int minute = 0; minute < 21; ++minute) {
    cluster->run_for(1min);
    EXPECT_LT(get_status(kNodeB).target_part_count, options.replica.merge_policy.fan_in * 5 / 2);
    EXPECT_LT(cluster->get_store().get_image().size(), 120);
  }
  stop_load();
  EXPECT_LE(std::ranges::max(acknowledgement_times), 2500ms);
  heal_faults();
  expect_convergence();
}

TEST_F(RecoveryFailure, StaleMergePlanIsRejected) {
  options.replica.merge_policy.fan_in = 3;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 3);
  // A freezes with its merge of blocks 1 to 3 on the way to the store, and B merges a longer run.
  set_merges_paused(false);
  bool is_frozen = false;
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    if (node != kNodeA || transaction.puts.empty()) return TransactionDelays{};
    if (!std::exchange(is_frozen, true)) cluster->pause_node(kNodeA);
    return TransactionDelays{.request = 15s, .reply = std::nullopt};
  });
  wait_until([&] { return is_frozen; });
  insert_pieces(kNodeB, 1);
  wait_until([&] { return count_entries(EntryType::kMergeParts) == 1; }, 10s);
  heal_faults();
  cluster->run_for(20s);
  expect_convergence();
  EXPECT_EQ(count_entries(EntryType::kMergeParts), 1);
}

TEST_F(RecoveryFailure, StagedMergeResultIsDeletedWhenItsBlocksExpire) {
  options.replica.merge_policy.fan_in = 3;
  options.replica.retention = 40s;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 3);
  set_merges_paused(false);
  bool has_proposed = false;
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    if (node != kNodeA || transaction.puts.empty()) return TransactionDelays{};
    has_proposed = true;
    return TransactionDelays{.request = 1h, .reply = std::nullopt};
  });
  wait_until([&] { return has_proposed; });
  set_merges_paused(true, kNodeB);
  cluster->run_for(10s);
  EXPECT_EQ(list_part_paths(kNodeB).size(), 4);
  heal_faults();
  wait_until([&] { return list_part_paths(kNodeA).empty() && list_part_paths(kNodeB).empty(); });
  EXPECT_EQ(count_entries(EntryType::kMergeParts), 0);
}

TEST_F(RecoveryFailure, InterruptedInsertDoesNotOutliveTheRetentionOnAnIdleShard) {
  options.replica.retention = 40s;
  start_cluster();
  insert_pieces(kNodeA, 1);
  cluster->intercept_transactions([](NodeId, const Transaction& transaction) {
    return transaction.puts.empty() ? TransactionDelays{} : TransactionDelays{.request = 1h, .reply = std::nullopt};
  });
  EXPECT_FALSE(try_insert(kNodeA, cluster->make_piece()));
  cluster->kill_node(kNodeA);
  cluster->kill_node(kNodeB);
  heal_faults();
  EXPECT_EQ(list_part_paths(kNodeB).size(), 2);
  cluster->run_for(options.replica.retention + 10s);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) EXPECT_THAT(list_part_paths(node), testing::IsEmpty());
  const uint64_t entry_count = count_entries(EntryType::kDropRange);
  cluster->run_for(2min);
  EXPECT_EQ(count_entries(EntryType::kDropRange), entry_count);
}

// A start adopts files by name and size, so a crash must never leave other bytes under a part's name.
TEST_F(RecoveryFailure, ReproducedMergeWithOtherBytesNeverGetsThePartsName) {
  options.replica.reproduces_merges = true;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 3);
  expect_convergence();
  NodeProcess& proposer = *cluster->find_process(kNodeA);
  const ReplicaStatus status = *proposer.host->get_replica_status({}, StatusDetail::kParts);
  const LoggedPart part = describe_merged_part(
      status.parts, PartId(7), {.checksum = 1, .byte_count = 100, .format_version = kPartFormatVersion});

  std::map<FileOperation, int> part_operation_counts;
  cluster->get_disk(kNodeB).set_fault_hook([&](FileOperation operation, const std::string& path) {
    part_operation_counts[operation] += path.find("0000000000000007") != std::string::npos ? 1 : 0;
    return std::optional<ErrorCode>();
  });
  const LogExchange log{status.epoch, proposer.host->list_log_entries({})->back().point};
  const StagePartRequest request{.log = log, .part = part, .last_position = status.position + 8};
  const auto reply = cluster->run_call(call_node(*proposer.network, kNodeB, request));
  cluster->get_disk(kNodeB).set_fault_hook({});
  ASSERT_TRUE(reply) << reply.get_error().message;
  EXPECT_FALSE(reply->is_staged);
  EXPECT_GT(part_operation_counts[FileOperation::kCreate], 0);
  EXPECT_EQ(part_operation_counts[FileOperation::kRename], 0);
}

TEST_F(RecoveryFailure, MergeWritesTheNewestFormatAndIsReproduced) {
  options.replica.reproduces_merges = true;
  start_cluster();
  insert_pieces(kNodeA, 3);
  cluster->run_for(1min);
  expect_convergence();
  const ReplicaStatus status = *cluster->find_process(kNodeB)->host->get_replica_status({}, StatusDetail::kParts);
  ASSERT_EQ(status.parts.size(), 1);
  EXPECT_EQ(status.parts[0].summary.format_version, kMaxPartFormatVersion);
  EXPECT_GT(get_statistics(kNodeB).reproduced_merge_count, 0);
}

TEST_F(RecoveryFailure, PlantedCopyIsAdoptedIfValidAndReplacedIfNot) {
  lose_node_c(10);
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  cluster->get_checker().record_disk_damage(kNodeC);
  for (const uint64_t block : {3, 4}) {
    const std::string path = find_part_path(kNodeA, block);
    replace_file(disk, get_shard_directory({}), path.substr(path.rfind('/') + 1),
                 *cluster->get_disk(kNodeA).find_contents(path));
  }
  disk.flip_bit(find_part_path(kNodeA, 4), 100);
  cluster->start_node(kNodeC);
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeC).corrupt_part_count, 1);
  EXPECT_EQ(get_statistics(kNodeC).fetched_part_count, 9);
}

TEST_F(RecoveryFailure, LogOfAnotherShardIsKeptAndTheReplicaIsRebuilt) {
  options.shard_count = 2;
  start_cluster();
  insert_pieces(kNodeA, 5);
  cluster->kill_node(kNodeC);
  cluster->get_checker().record_disk_damage(kNodeC);
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  const std::string foreign_log(*disk.find_contents(get_shard_directory(ShardId(0)) + "/log"));
  replace_file(disk, get_shard_directory(ShardId(1)), "log", foreign_log);
  cluster->start_node(kNodeC);
  expect_convergence();
  EXPECT_EQ(*disk.find_contents(get_shard_directory(ShardId(1)) + "/log.foreign"), foreign_log);
}

TEST_F(RecoveryFailure, FetchFromASenderThatStallsMovesToTheOtherPeer) {
  options.replica.fetch_chunk_bytes = 1000;
  lose_node_c(10, 3000);
  // A answers heartbeats, but its chunks stop arriving.
  int chunk_count = 0;
  cluster->intercept_messages([&](const NetworkMessage& message) -> Duration {
    const bool is_chunk = message.type == MessageType::kFetchPart && message.is_reply && message.sender == kNodeA;
    return is_chunk && ++chunk_count > 2 ? 1h : 0h;
  });
  cluster->start_node(kNodeC);
  start_load(kNodeB, {}, 300ms);
  wait_until([&] { return get_status(kNodeC).state == ReplicaState::kActive; }, 15s);
  stop_load();
  EXPECT_GT(chunk_count, 2);
  expect_convergence();
}

TEST_F(RecoveryFailure, RebuildKeepsThePartsThatItsSourceLacks) {
  options.replica.log_retention_entries = 4;
  start_cluster();
  set_merges_paused(true);
  drop_requests(MessageType::kFetchPart, kNodeC);
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 3);
  cluster->kill_node(kNodeA);
  cluster->start_node(kNodeC);
  wait_until([&] { return get_status(kNodeC).accepts_inserts; });
  insert_pieces(kNodeB, 100);
  cluster->replace_disk(kNodeB);
  heal_faults();
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeA).rebuild_count, 1);
}

TEST_F(RecoveryFailure, RebuildThatIsPausedAtEachMessageWhileItsPeersMoveOnEndsEqual) {
  options.replica.merge_policy.fan_in = 3;
  lose_node_c(20);
  set_merges_paused(false);
  for (int step = 0; step < 20 && !HasFailure(); ++step) {
    cluster->replace_disk(kNodeC);
    cluster->start_node(kNodeC);
    int message_count = 0;
    cluster->intercept_messages([&](const NetworkMessage& message) {
      if (message.sender == kNodeC && message_count++ == step) cluster->pause_node(kNodeC);
      return 0s;
    });
    insert_pieces(kNodeA, 25);
    heal_faults();
    if (const auto pieces = read_pieces(kNodeC)) EXPECT_EQ(pieces->size(), acknowledged_pieces[{}].size());
    expect_convergence();
  }
}

TEST_F(RecoveryFailure, RebuildThatCrashesAtEveryStepKeepsWhatItHas) {
  lose_node_c(30);
  uint64_t fetched_count = 0;
  uint64_t crash_count = 0;
  for (; get_status(kNodeC).state != ReplicaState::kActive && !HasFailure(); ++crash_count) {
    crash_count % 2 == 0 ? cluster->kill_node(kNodeC) : cluster->cut_power(kNodeC);
    cluster->start_node(kNodeC);
    MemoryFileSystem& disk = cluster->get_disk(kNodeC);
    disk.halt_after(crash_count, [&] { cluster->pause_node(kNodeC); });
    wait_until([&] { return disk.is_halted() || get_status(kNodeC).state == ReplicaState::kActive; });
    fetched_count += get_statistics(kNodeC).fetched_part_count;
  }
  EXPECT_GT(crash_count, 15);
  EXPECT_LE(fetched_count, 30);
  restart_node(kNodeC);
  expect_convergence();
}

TEST_F(RecoveryFailure, ShardRecoversWhenAllThreeReplicasAreLost) {
  options.replica.log_retention_entries = 4;
  start_cluster();
  insert_pieces(kNodeA, 10);
  // Each in turn falls behind the trimmed log, and cannot finish its rebuild.
  for (const NodeId node : cluster->get_nodes()) drop_requests(MessageType::kFetchPart, node);
  set_merges_paused(true);
  for (const NodeId node : cluster->get_nodes()) {
    const NodeId writer((node.value + 1) % 3);
    cluster->kill_node(node);
    insert_pieces(writer, 10);
    cluster->start_node(node);
    wait_until([&] { return get_status(node).accepts_inserts; });
  }
  for (const NodeId node : cluster->get_nodes()) EXPECT_EQ(get_status(node).state, ReplicaState::kLost);
  cluster->replace_disk(kNodeB);
  heal_faults();
  expect_convergence();
}

TEST_F(RecoveryFailure, LogIsTrimmedDespiteAnUnfinishedMoveAndAMalformedKey) {
  options.node_count = 4;
  options.replica.log_retention_entries = 16;
  start_cluster();
  StoreImage image = cluster->get_store().get_image();
  image["log/000000"] = "malformed";
  cluster->get_store().restore_image(image);
  cluster->get_disk(kNodeD).set_capacity(0);
  EXPECT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) {
    if (map.shards[0].retiring_replicas.empty()) start_move(map, {ShardId(0), kNodeC, kNodeD});
  })));
  insert_pieces(kNodeA, 200);
  EXPECT_LT(cluster->get_store().get_image().size(), 25);
  EXPECT_NE(get_status(kNodeD).problem, "");
  EXPECT_FALSE(list_part_paths(kNodeC).empty());
  cluster->get_disk(kNodeD).set_capacity(std::nullopt);
  expect_convergence();
  wait_until([&] { return list_part_paths(kNodeC).empty(); });
}

class StoreLoss : public Scenario, public testing::WithParamInterface<bool> {};

TEST_P(StoreLoss, RefusesInsertsAndDeletesNothingUntilRestored) {
  const bool is_wiped = GetParam();
  start_cluster();
  insert_pieces(kNodeA, 5);
  const StoreImage backup = cluster->get_store().get_image();
  cluster->run_for(10min);
  insert_pieces(kNodeA, 2);
  expect_convergence();
  cluster->roll_back_store(is_wiped ? StoreImage{} : backup);
  if (is_wiped) cluster->replace_disk(kNodeA), cluster->start_node(kNodeA);
  const auto paths = list_part_paths(kNodeB);
  cluster->run_for(kStoreLeaseTime + 2s);

  EXPECT_EQ(try_insert(kNodeB, cluster->make_piece()).get_error().code, ErrorCode::kLogDiverged);
  EXPECT_THAT(get_status(kNodeC).problem, HasSubstr("restore-log"));
  EXPECT_EQ(read_pieces(kNodeC)->size(), 7);
  cluster->run_for(5min);
  EXPECT_EQ(list_part_paths(kNodeB), paths);
  const Position position = get_status(kNodeB).position;
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
  expect_convergence();
  EXPECT_GT(try_insert(kNodeA, cluster->make_piece())->front().position, position);
}

INSTANTIATE_TEST_SUITE_P(RolledBackOrWiped, StoreLoss, testing::Bool());

}  // namespace
}  // namespace wintrail
