// Full disks, vanished directories, and parts that no replica can read.
#include <gmock/gmock.h>

#include "replica/log/local_log.h"
#include "replica/parts/part_file.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

class StorageFailure : public Scenario {
 protected:
  // Stops every node, and damages its copy of block 1 with `damage`. Returns the intact disk of A.
  DiskImage damage_every_copy(const std::function<void(MemoryFileSystem&, const std::string& path)>& damage) {
    DiskImage image = cluster->get_disk(kNodeA).take_image();
    for (const NodeId node : cluster->get_nodes()) {
      const std::string path = find_part_path(node, 1);
      cluster->kill_node(node);
      cluster->get_checker().record_disk_damage(node);
      damage(cluster->get_disk(node), path);
    }
    heal_faults();
    cluster->run_for(10s);
    return image;
  }

  // Leaves C stopped behind the trimmed log, with a disk that its expired parts have nearly filled.
  void expire_parts_of_absent_node() {
    options.replica.log_retention_entries = 4;
    options.replica.retention = 5min;
    options.replica.reserved_disk_bytes = 10000;
    start_cluster();
    set_merges_paused(true);
    insert_pieces(kNodeA, 20, 4000);
    expect_convergence();
    cluster->kill_node(kNodeC);
    MemoryFileSystem& disk = cluster->get_disk(kNodeC);
    disk.set_capacity(disk.get_used_bytes() * 3 / 2);
    wait_until([&] { return get_status(kNodeA).target_part_count == 0; }, 6min);
    acknowledged_pieces.clear();
    insert_pieces(kNodeA, 20, 4000);
    cluster->run_for(30s);
  }
};

TEST_F(StorageFailure, ExpiryFreesDisksWithoutAFreeByte) {
  options.replica.retention = 20s;
  start_cluster();
  insert_pieces(kNodeA, 3, 8000);
  expect_convergence();
  for (const NodeId node : cluster->get_nodes()) {
    cluster->get_disk(node).set_capacity(cluster->get_disk(node).get_used_bytes());
  }
  acknowledged_pieces.clear();
  cluster->run_for(30s);
  for (const NodeId node : cluster->get_nodes()) ASSERT_THAT(list_part_paths(node), testing::IsEmpty());
  insert_pieces(kNodeA, 1);
  expect_convergence();
}

TEST_F(StorageFailure, ReplicaKeepsSpaceForAPartThatItHasYetToFetch) {
  start_cluster();
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  disk.set_capacity(disk.get_used_bytes() + 50'000);
  drop_requests(MessageType::kFetchPart, kNodeC);
  insert_pieces(kNodeA, 1, 100'000);
  cluster->run_for(1s);
  cluster->kill_node(kNodeB);
  const InsertReplies replies = try_insert(kNodeA, cluster->make_piece());
  ASSERT_FALSE(replies);
  EXPECT_EQ(replies.get_error().code, ErrorCode::kDiskFull);
  disk.set_capacity(std::nullopt);
  heal_faults();
  expect_convergence();
}

TEST_F(StorageFailure, UnwritableDiskDownloadsNoPartRepeatedly) {
  for (const ErrorCode code : {ErrorCode::kDiskFull, ErrorCode::kDiskFailure}) {
    acknowledged_pieces.clear();
    start_cluster();
    set_merges_paused(true);
    cluster->get_disk(kNodeC).set_fault_hook([code](FileOperation operation, const std::string& path) {
      return operation == FileOperation::kAppend && path.find("/log") == std::string::npos ? std::optional(code)
                                                                                           : std::nullopt;
    });
    insert_pieces(kNodeA, 5, 8000);
    cluster->run_for(5s);
    const auto received_bytes = get_statistics(kNodeC).received_bytes;
    cluster->run_for(30s);
    EXPECT_EQ(get_statistics(kNodeC).received_bytes, received_bytes);
    cluster->get_disk(kNodeC).set_fault_hook({});
    expect_convergence();
  }
}

TEST_F(StorageFailure, ReplicaWithoutSpaceForAPartTakesNoLaterOne) {
  start_cluster();
  set_merges_paused(true);
  const auto limit_free_bytes = [&](NodeId node, uint64_t free_bytes) {
    MemoryFileSystem& disk = cluster->get_disk(node);
    disk.set_capacity(disk.get_used_bytes() + options.replica.reserved_disk_bytes + free_bytes);
  };
  insert_pieces(kNodeA, 1);
  expect_convergence();
  limit_free_bytes(kNodeC, 1500);
  insert_pieces(kNodeA, 1, 8000);
  cluster->run_for(5s);
  EXPECT_TRUE(get_status(kNodeC).is_incomplete_for_space);
  insert_pieces(kNodeA, 1, 10);
  cluster->run_for(5s);
  limit_free_bytes(kNodeC, 1500);
  limit_free_bytes(kNodeB, 0);
  limit_free_bytes(kNodeA, 1500);
  const InsertReplies replies = try_insert(kNodeA, cluster->make_piece());
  ASSERT_FALSE(replies);
  EXPECT_EQ(replies.get_error().code, ErrorCode::kDiskFull);
  for (const NodeId node : cluster->get_nodes()) limit_free_bytes(node, 1 << 20);
  cluster->run_for(10s);
  insert_pieces(kNodeA, 1);
  expect_convergence();
}

TEST_F(StorageFailure, FreedDiskTakesInsertsWhileItFetchesItsBacklog) {
  options.replica.send_bytes_per_second = 20'000;
  start_cluster();
  set_merges_paused(true);
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  disk.set_capacity(disk.get_used_bytes() + options.replica.reserved_disk_bytes);
  insert_pieces(kNodeA, 60, 10'000);
  cluster->run_for(60s);
  ASSERT_TRUE(get_status(kNodeC).is_incomplete_for_space);
  disk.set_capacity(std::nullopt);
  cluster->kill_node(kNodeB);
  cluster->run_for(2s);
  ASSERT_GT(get_status(kNodeC).pending_part_count, 20);
  insert_pieces(kNodeA, 1);
}

class ReservedSpace : public testing::Test {
 protected:
  static constexpr uint64_t kReservedBytes = 100'000;

  ReservedSpace() {
    disk.create_directories("/data");
    disk.set_capacity(2 * kReservedBytes);
  }

  std::shared_ptr<OwnedFile> make_file(const std::string& name) {
    return std::make_shared<OwnedFile>("/data/" + name, std::make_shared<DeletionQueue>(), true);
  }

  MemoryFileSystem disk;
};

TEST_F(ReservedSpace, SeveralAppendsLeaveIt) {
  PartFileWriter writer(disk, make_file("a.tmp"), make_file("a.part"), {}, kReservedBytes, WriteMode::kCached);
  while (capture_failure([&] { writer.append_bytes(std::string(1000, 'x')); })) {
  }
  EXPECT_EQ(disk.get_free_bytes("/data"), kReservedBytes);
}

TEST_F(ReservedSpace, CopyOfAPartialFileLeavesIt) {
  replace_file(disk, "/data", "old.tmp", std::string(80'000, 'x'));
  PartFileWriter writer(disk, make_file("a.tmp"), make_file("a.part"), {make_file("old.tmp"), 80'000}, kReservedBytes,
                        WriteMode::kCached);
  EXPECT_FALSE(capture_failure([&] { writer.append_bytes("x"); }));
  EXPECT_GE(disk.get_free_bytes("/data"), kReservedBytes);
}

TEST_F(StorageFailure, OneReplicaAnswersAfterPartsThatEachFitOnAnotherPair) {
  start_cluster();
  set_merges_paused(true);
  for (const auto& [node, free_bytes] : {std::pair(kNodeA, 140'000), {kNodeB, 115'000}, {kNodeC, 65'000}}) {
    MemoryFileSystem& disk = cluster->get_disk(node);
    disk.set_capacity(disk.get_used_bytes() + options.replica.reserved_disk_bytes + free_bytes);
  }
  // The pieces have 2, 3 and 1 rows, so the parts have 90, 40 and 10 kB.
  insert_pieces(kNodeA, 1, 45'000);
  for (const size_t byte_count : {13'300, 10'000}) {
    cluster->run_for(5s);
    TestPiece piece = cluster->make_piece();
    piece.message_bytes = byte_count;
    if (try_insert(kNodeC, piece)) acknowledged_pieces[{}].insert(piece.id);
  }
  cluster->run_for(20s);
  EXPECT_TRUE(std::ranges::any_of(cluster->get_nodes(), [&](NodeId node) {
    const auto pieces = read_pieces(node);
    return pieces && std::ranges::equal(*pieces, acknowledged_pieces[{}]);
  }));
}

TEST_F(StorageFailure, ExpiryFreesFullDisksAfterARestart) {
  options.replica.retention = 20s;
  start_cluster();
  insert_pieces(kNodeA, 3, 8000);
  expect_convergence();
  for (const NodeId node : cluster->get_nodes()) {
    cluster->get_disk(node).set_capacity(cluster->get_disk(node).get_used_bytes());
    restart_node(node);
  }
  acknowledged_pieces.clear();
  cluster->run_for(30s);
  for (const NodeId node : cluster->get_nodes()) ASSERT_THAT(list_part_paths(node), testing::IsEmpty());
  insert_pieces(kNodeA, 1);
  expect_convergence();
}

TEST_F(StorageFailure, PartWhoseRenameWasLostIsAdoptedOnFullDisks) {
  start_cluster();
  set_merges_paused(true);
  // In some of the inserts, the directory is synced before the rename.
  size_t temporary_file_count = 0;
  for (int round = 0; round < 10; ++round) {
    insert_pieces(kNodeA, 1);
    for (const NodeId node : cluster->get_nodes()) {
      cluster->cut_power(node, PowerCutMode::kLoseAll);
      MemoryFileSystem& disk = cluster->get_disk(node);
      temporary_file_count +=
          std::ranges::count_if(disk.list_file_paths(), [](auto path) { return path.ends_with(".tmp"); });
      disk.set_capacity(disk.get_used_bytes());
      cluster->start_node(node);
    }
    cluster->run_for(3s);
    for (const NodeId node : cluster->get_nodes()) {
      EXPECT_THAT(cluster->get_disk(node).list_file_paths(),
                  testing::Not(testing::Contains(testing::MatchesRegex(".*\\.[0-9a-f]{16}\\.tmp"))));
      cluster->get_disk(node).set_capacity(std::nullopt);
    }
    expect_convergence();
  }
  EXPECT_GT(temporary_file_count, 0);
}

TEST_F(StorageFailure, RebuildGetsTheSpaceOfObsoleteParts) {
  expire_parts_of_absent_node();
  heal_faults();
  expect_convergence();
}

TEST_F(StorageFailure, RebuildGetsThatSpaceOnADiskWithoutAFreeByte) {
  expire_parts_of_absent_node();
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  const uint64_t capacity = disk.get_used_bytes();
  disk.set_capacity(capacity);
  cluster->start_node(kNodeC);
  wait_until([&] { return disk.get_used_bytes() < capacity / 2; });
  disk.set_capacity(std::nullopt);
  expect_convergence();
}

TEST_F(StorageFailure, RebuildKeepsObsoletePartsUntilBothPeersAreComplete) {
  expire_parts_of_absent_node();
  const std::vector<std::string> old_paths = list_part_paths(kNodeC);
  drop_requests(MessageType::kReplicaStatus, kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(40s);
  EXPECT_THAT(get_status(kNodeC).problem, HasSubstr("free bytes"));
  EXPECT_THAT(list_part_paths(kNodeC), testing::IsSupersetOf(old_paths));
  // The new process no longer knows which blocks those files hold.
  restart_node(kNodeC);
  heal_faults();
  expect_convergence();
}

TEST_F(StorageFailure, RebuildGetsTheSpaceOfExpiredPartsWhileAPeerIsDown) {
  expire_parts_of_absent_node();
  cluster->kill_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(2min);
  const ReplicaStatus status = get_status(kNodeC);
  const bool is_rebuilt = status.state != ReplicaState::kLost;
  if (!is_rebuilt) ASSERT_THAT(status.problem, HasSubstr("free bytes"));
  heal_faults();
  expect_convergence();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_rebuilt), "is_rebuilt");
}

TEST_F(StorageFailure, VanishedShardDirectoryIsRepairedWithoutARestart) {
  start_cluster();
  insert_pieces(kNodeA, 2);
  expect_convergence();
  const std::string part_path = find_part_path(kNodeB, 1);
  const std::string directory = part_path.substr(0, part_path.rfind('/'));
  MemoryFileSystem& disk = cluster->get_disk(kNodeB);
  cluster->get_checker().record_disk_damage(kNodeB);
  disk.remove_path(directory);
  insert_pieces(kNodeA, 1);
  wait_until([&] { return disk.find_contents(directory + "/log") && list_part_paths(kNodeB).size() == 3; }, 10s);
  expect_convergence();
}

TEST_F(StorageFailure, LogThatWasReplacedByAnOlderFileConfirmsNothingUntilItIsRewritten) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const std::string part_path = find_part_path(kNodeB, 1);
  const std::string directory = part_path.substr(0, part_path.rfind('/'));
  MemoryFileSystem& disk = cluster->get_disk(kNodeB);
  const std::string old_log = read_whole_file(disk, directory + "/log");
  insert_pieces(kNodeA, 1);
  expect_convergence();
  cluster->get_checker().record_disk_damage(kNodeB);
  replace_file(disk, directory, "log", old_log);
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 1);
  const LogFileContents log = parse_log_file(read_whole_file(disk, directory + "/log"));
  EXPECT_EQ(log.header.checkpoint.state.head.position + log.entries.size(), get_status(kNodeA).log_position);
}

TEST_F(StorageFailure, FilesOfADirectoryThatHasReturnedAreCleanedUp) {
  options.replica.retention = 30s;
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const std::string part_path = find_part_path(kNodeB, 1);
  const std::string directory = part_path.substr(0, part_path.rfind('/'));
  MemoryFileSystem& disk = cluster->get_disk(kNodeB);
  const DiskImage image = disk.take_image();
  cluster->get_checker().record_disk_damage(kNodeB);
  disk.remove_path(directory);
  cluster->run_for(10s);
  for (const auto& [name, contents] : image.at(directory)) replace_file(disk, directory, name, contents);
  cluster->run_for(3min);
  ASSERT_EQ(get_status(kNodeB).target_part_count, 0);
  EXPECT_THAT(list_part_paths(kNodeB), testing::IsEmpty());
}

TEST_F(StorageFailure, DeletionCompletesAfterAnOldFileHasReturned) {
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  expect_convergence();
  const std::string directory = get_shard_directory({});
  MemoryFileSystem& disk = cluster->get_disk(kNodeB);
  const DiskImage image = disk.take_image();
  cluster->get_checker().record_disk_damage(kNodeB);
  disk.remove_path(directory);
  cluster->run_for(10s);
  for (const auto& [name, contents] : image.at(directory)) replace_file(disk, directory, name, contents);
  ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeA, {}, {piece.id})));
  wait_until([&] { return !get_status(kNodeA).has_pending_deletion; }, 90s);
}

TEST_F(StorageFailure, RetryIsRefusedWhileEveryCopyOfItsBlockIsMissing) {
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  expect_convergence();
  const DiskImage image = damage_every_copy([](auto& disk, const std::string& path) { disk.remove_path(path); });
  const InsertReplies refused = try_insert(kNodeA, piece);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.get_error().message, HasSubstr("blocks 1 to 1"));
  cluster->replace_disk(kNodeA, image);
  heal_faults();
  expect_convergence();
  EXPECT_TRUE(try_insert(kNodeA, piece)->front().is_duplicate);
}

TEST_F(StorageFailure, DamagedCopyStillSuppliesItsKeys) {
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  expect_convergence();
  damage_every_copy([](auto& disk, const std::string& path) { disk.flip_bit(path, 100); });
  insert_pieces(kNodeA, 1);
  EXPECT_FALSE(try_insert(kNodeA, piece));
  EXPECT_EQ(count_entries(EntryType::kCreatePart), 2);
}

TEST_F(StorageFailure, InsertsResumeWhenALostBlockLeavesTheRetryPeriod) {
  options.replica.deduplication_time = 1min;
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  damage_every_copy([](auto& disk, const std::string& path) { disk.truncate_file(path, 10); });
  EXPECT_FALSE(try_insert(kNodeA, cluster->make_piece()));
  cluster->run_for(1min);
  insert_pieces(kNodeA, 1);
}

TEST_F(StorageFailure, MergeWhoseResultIsDamagedBeforeItIsStagedIsRepeatedAtOnce) {
  options.replica.merge_policy.fan_in = 2;
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 2);
  expect_convergence();
  const std::vector<std::string> source_paths = list_part_paths(kNodeA);
  drop_requests(MessageType::kFetchPart, kNodeA);
  set_merges_paused(false);
  wait_until([&] { return list_part_paths(kNodeA).size() > source_paths.size(); });
  cluster->get_checker().record_disk_damage(kNodeA);
  for (const std::string& path : list_part_paths(kNodeA)) {
    if (std::ranges::count(source_paths, path) == 0) cluster->get_disk(kNodeA).flip_bit(path, 100);
  }
  heal_faults();
  wait_until([&] { return count_entries(EntryType::kMergeParts) > 0; }, 25s);
}

}  // namespace
}  // namespace wintrail
