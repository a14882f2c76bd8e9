// A given-up replica returns with the only record of a deletion, whose rows the kept history still has.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "part/service_key.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

// The parameter says whether the returning replica has rewritten its parts. Otherwise it has their masks.
class DeletionReplay : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    options.node_count = 4;
    options.replica.merge_policy.fan_in = 4;
    options.replica.log_retention_entries = 32;
    start_cluster();
    // The checker's model forgets a deletion that was given up.
    cluster->disable_checks();
    set_merges_paused(!GetParam());
    for (int block = 0; block < 6; ++block) {
      std::vector<TestPiece> batch;
      for (const char* const tenant : {"", "", "red"}) {
        batch.push_back(cluster->make_piece());
        batch.back().service = make_service_key(tenant, "api");
        acknowledged_pieces[{}].insert(batch.back().id);
      }
      ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, batch)));
    }
    cluster->run_for(5s);
    cluster->kill_node(kNodeC);
    // Block 2 loses every row.
    delete_pieces(kNodeA, "", {PieceId(1), PieceId(4), PieceId(5), PieceId(17)});
    delete_pieces(kNodeA, "red", {PieceId(6), PieceId(15)});
    cluster->run_for(20s);
    ASSERT_EQ(get_status(kNodeA).masked_row_count == 0, GetParam());
  }

  void give_up_holder() {
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(10s);
    ASSERT_THAT(*read_pieces(kNodeC), testing::SizeIs(18));
  }

  // They outlast a restart, delay no other deletion, and end when the operator deletes their files.
  void expect_deletion_reports() {
    restart_node(kNodeA);
    delete_pieces(kNodeB, "red", {PieceId(6)});
    set_merges_paused(false, kNodeB);
    wait_until([&] { return !get_status(kNodeB).has_pending_deletion; });
    const std::vector<std::string> reports = get_statistics(kNodeA).unrepeated_deletions;
    for (const std::string tenant : {"default tenant", "tenant red"}) {
      EXPECT_THAT(reports, testing::Contains(
                               testing::ContainsRegex("deletion [0-9a-f]{16} \\(" + tenant + ", from .* through ")));
    }
    for (const std::string& report : reports)
      cluster->get_disk(kNodeA).remove_path(report.substr(report.rfind(' ') + 1));
    wait_until([&] { return get_statistics(kNodeA).unrepeated_deletions.empty(); });
  }

  void expect_remaining_pieces() {
    heal_faults();
    cluster->run_for(30s);
    const auto pieces = read_pieces(kNodeB);
    ASSERT_TRUE(pieces) << pieces.get_error().message;
    EXPECT_THAT(*pieces, testing::ElementsAreArray(acknowledged_pieces[{}]));
    set_merges_paused(false, kNodeB);
    wait_until([&] { return !get_status(kNodeB).has_pending_deletion; });
    for (const NodeId node : cluster->get_nodes()) {
      for (const std::string& path : list_part_paths(node)) {
        EXPECT_THAT(read_part_pieces(read_whole_file(cluster->get_disk(node), path)),
                    testing::IsSubsetOf(acknowledged_pieces[{}]));
      }
    }
  }
};

TEST_P(DeletionReplay, RemovesExactlyTheDeletedRows) {
  give_up_holder();
  expect_remaining_pieces();
  EXPECT_THAT(get_statistics(kNodeA).unrepeated_deletions, testing::IsEmpty());
}

TEST_P(DeletionReplay, UnreadablePartDelaysNoOtherPartOrBlock) {
  set_merges_paused(true);
  insert_pieces(kNodeA, 3);
  std::set<std::string> unreadable_paths{find_part_path(kNodeA, 6), find_part_path(kNodeA, 8)};
  // A merge may have joined blocks 1 and 6.
  unreadable_paths.erase(find_part_path(kNodeA, 1));
  give_up_holder();
  cluster->get_disk(kNodeA).set_fault_hook([unreadable_paths](FileOperation operation, const std::string& path) {
    return operation == FileOperation::kRead && unreadable_paths.contains(path) ? std::optional(ErrorCode::kDiskFailure)
                                                                                : std::nullopt;
  });
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  EXPECT_THAT(*read_pieces(kNodeB), testing::IsSupersetOf({PieceId(19), PieceId(21)}));
  // The deletion waits for the unreadable block first.
  cluster->run_for(150s);
  const std::vector<PieceId> pieces = *read_pieces(kNodeB);
  EXPECT_THAT(pieces, testing::IsSupersetOf({PieceId(19), PieceId(21)}));
  EXPECT_THAT(pieces, testing::Not(testing::Contains(PieceId(1))));
  EXPECT_THAT(get_status(kNodeA).problem, testing::HasSubstr("of an abandoned branch"));
  restart_node(kNodeA);
  cluster->run_for(30s);
  cluster->get_disk(kNodeA).set_fault_hook({});
  cluster->run_for(30s);
  const uint64_t quarantined_count = get_statistics(kNodeA).quarantined_block_count;
  if (quarantined_count == 1) acknowledged_pieces[{}].erase(PieceId(20));
  EXPECT_THAT(*read_pieces(kNodeB), testing::ElementsAreArray(acknowledged_pieces[{}]));
  EXPECT_EQ(get_status(kNodeA).problem, "");
}

TEST_P(DeletionReplay, UnreadableMaskDelaysNoOtherBlock) {
  set_merges_paused(true);
  insert_pieces(kNodeA, 2);
  const auto list_files = [&] { return cluster->get_disk(kNodeA).list_directory(get_shard_directory({})); };
  const std::vector<DirectoryEntry> old_files = list_files();
  delete_pieces(kNodeA, "", {PieceId(19)});
  give_up_holder();
  std::set<std::string> mask_paths;
  for (const DirectoryEntry& file : list_files()) {
    if (std::ranges::count(old_files, file.name, &DirectoryEntry::name) == 0)
      mask_paths.insert(get_shard_directory({}) + "/" + file.name);
  }
  ASSERT_THAT(mask_paths, testing::SizeIs(1));
  cluster->get_disk(kNodeA).set_fault_hook([mask_paths](FileOperation operation, const std::string& path) {
    return operation == FileOperation::kRead && mask_paths.contains(path) ? std::optional(ErrorCode::kDiskFailure)
                                                                          : std::nullopt;
  });
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  EXPECT_THAT(*read_pieces(kNodeB), testing::IsSupersetOf(acknowledged_pieces[{}]));
  cluster->run_for(150s);
  EXPECT_THAT(*read_pieces(kNodeB), testing::ElementsAreArray(acknowledged_pieces[{}]));
  EXPECT_THAT(get_status(kNodeA).problem, testing::HasSubstr("of an abandoned branch"));
}

class DiskFailureAtReturn : public DeletionReplay {
 protected:
  void return_with_unreadable_block(Duration failure_time) {
    set_merges_paused(true);
    insert_pieces(kNodeA, 3);
    const std::string unreadable_path = find_part_path(kNodeA, 8);
    give_up_holder();
    fail_reads(unreadable_path);
    cluster->start_node(kNodeA);
    cluster->run_for(failure_time);
    cluster->get_disk(kNodeA).set_fault_hook({});
    cluster->run_for(30s);
  }

  void fail_reads(const std::string& unreadable_path) {
    cluster->get_disk(kNodeA).set_fault_hook([unreadable_path](FileOperation operation, const std::string& path) {
      return operation == FileOperation::kRead && path == unreadable_path ? std::optional(ErrorCode::kDiskFailure)
                                                                          : std::nullopt;
    });
  }
};

TEST_P(DiskFailureAtReturn, BlockIsAppendedAfterAShortFailure) {
  return_with_unreadable_block(30s);
  expect_remaining_pieces();
}

TEST_P(DiskFailureAtReturn, BlockIsAppendedAfterAShortFailureAndALongOutage) {
  set_merges_paused(true);
  insert_pieces(kNodeA, 1);
  const std::string unreadable_path = find_part_path(kNodeA, 7);
  give_up_holder();
  fail_reads(unreadable_path);
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  cluster->get_store().set_quorum(false);
  cluster->get_disk(kNodeA).set_fault_hook({});
  cluster->run_for(2min);
  EXPECT_EQ(get_status(kNodeA).branch_problem, "");
  expect_remaining_pieces();
}

TEST_P(DiskFailureAtReturn, BlockIsQuarantinedAfterALongFailure) {
  return_with_unreadable_block(3min);
  EXPECT_THAT(cluster->get_checker().list_quarantined_pieces(kNodeA), testing::ElementsAre(PieceId(20)));
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 1);
}

TEST_P(DiskFailureAtReturn, DeletionIsRepeatedOnceItsPartHasBeenFetchedAgain) {
  const std::string path = find_part_path(kNodeA, 1);
  const PartId id = cluster->find_process(kNodeA)->host->get_replica_status({}, StatusDetail::kParts)->parts.at(0).id;
  give_up_holder();
  fail_reads(path);
  drop_requests(MessageType::kFetchPart, kNodeA);
  cluster->start_node(kNodeA);
  wait_until([&] { return get_status(kNodeA).problem.find("abandoned branch") != std::string::npos; });
  cluster->find_process(kNodeA)->host->report_suspect_part({}, id);
  cluster->run_for(20s);
  cluster->get_disk(kNodeA).set_fault_hook({});
  expect_remaining_pieces();
}

TEST_P(DiskFailureAtReturn, DeletionIsReportedAfterDamageToItsFiles) {
  give_up_holder();
  for (const std::string& path : list_part_paths(kNodeA)) cluster->get_disk(kNodeA).flip_bit(path, 20);
  heal_faults();
  cluster->run_for(30s);
  expect_deletion_reports();
}

TEST_P(DiskFailureAtReturn, DeletionIsReportedAfterTheLossOfItsFiles) {
  give_up_holder();
  for (const std::string& path : list_part_paths(kNodeA)) cluster->get_disk(kNodeA).remove_path(path);
  heal_faults();
  cluster->run_for(30s);
  expect_deletion_reports();
}

INSTANTIATE_TEST_SUITE_P(WithMasks, DiskFailureAtReturn, testing::Values(false));

TEST_P(DeletionReplay, KeepsTheBlocksOfBothBranches) {
  insert_pieces(kNodeA, 10);
  delete_pieces(kNodeA, "", {PieceId(20), PieceId(22)});
  cluster->run_for(10s);
  give_up_holder();
  insert_pieces(kNodeB, 10);
  expect_remaining_pieces();
}

TEST_P(DeletionReplay, FollowsMergesAnotherDeletionAndATrim) {
  give_up_holder();
  set_merges_paused(false, kNodeB);
  insert_pieces(kNodeB, 100);
  delete_pieces(kNodeB, "", {PieceId(2), PieceId(4)});
  expect_remaining_pieces();
}

TEST_P(DeletionReplay, ContinuesAfterMergesAndAPowerCut) {
  give_up_holder();
  drop_requests(MessageType::kReplayDeletion, kNodeA);
  cluster->start_node(kNodeA);
  wait_until([&] { return get_status(kNodeA).state == ReplicaState::kActive; });
  set_merges_paused(false, kNodeB);
  insert_pieces(kNodeB, 100);
  cluster->run_for(10s);
  ASSERT_THAT(*read_pieces(kNodeB), testing::Contains(PieceId(1)));
  cluster->cut_power(kNodeA);
  expect_remaining_pieces();
}

TEST_P(DeletionReplay, PrecedesTheRetirementOfAReplacedHolder) {
  give_up_holder();
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeC, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeA, kNodeD}); })));
  wait_until([&] { return cluster->get_newest_map().shards[0].retiring_replicas.empty(); });
  expect_remaining_pieces();
  EXPECT_FALSE(cluster->get_replica_status(kNodeA));
}

TEST_P(DeletionReplay, DamagedFileDeletesNoRow) {
  give_up_holder();
  for (const std::string& path : list_part_paths(kNodeA)) cluster->get_disk(kNodeA).flip_bit(path, 20);
  for (uint64_t id = 1; id <= 18; ++id) acknowledged_pieces[{}].emplace(id);
  heal_faults();
  cluster->run_for(30s);
  EXPECT_THAT(*read_pieces(kNodeB), testing::ElementsAreArray(acknowledged_pieces[{}]));
}

TEST_P(DeletionReplay, IsReportedIfABatchWasStoredAgainAfterTheGiveUp) {
  TestPiece piece = cluster->make_piece();
  piece.service = "api";
  insert_piece(kNodeA, piece);
  delete_pieces(kNodeA, "", {piece.id});
  give_up_holder();
  insert_piece(kNodeB, piece);
  heal_faults();
  cluster->run_for(30s);
  const auto pieces = read_pieces(kNodeB);
  ASSERT_TRUE(pieces) << pieces.get_error().message;
  ASSERT_EQ(std::ranges::count(*pieces, PieceId(1)), 0);
  expect_deletion_reports();
}

INSTANTIATE_TEST_SUITE_P(RewrittenParts, DeletionReplay, testing::Bool());

}  // namespace
}  // namespace wintrail
