// Replicas whose logs predate moves or restores: the start rule, restore-log, branch recovery and the end of a move.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

constexpr NodeId kNodeE{4};

class SupersededReplicas : public Scenario {
 protected:
  SupersededReplicas() {
    options.node_count = 5;
    options.replica.log_retention_entries = 8;
  }

  // Leaves C stopped after one piece, and saves the disk of A and the store at that point.
  void start_with_stopped_replica() {
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
    cluster->kill_node(kNodeC);
    old_disk = cluster->get_disk(kNodeA).take_image();
    old_store = cluster->get_store().get_image();
  }

  void start_replica_move(NodeId source, NodeId target) {
    ASSERT_TRUE(cluster->run_call(
        cluster->update_map(kNodeA, [=](ClusterMap& map) { start_move(map, {ShardId(0), source, target}); })));
  }

  bool is_moving() const { return !cluster->get_newest_map().shards[0].retiring_replicas.empty(); }

  void move_replica(NodeId source, NodeId target) {
    start_replica_move(source, target);
    wait_until([&] { return !is_moving(); });
  }

  // Leaves the shard on A, D and E. C is stopped with its old log, and B has deleted its replica.
  void replace_two_replicas() {
    start_with_stopped_replica();
    move_replica(kNodeC, kNodeD);
    move_replica(kNodeB, kNodeE);
    wait_until([&] { return !cluster->get_replica_status(kNodeB); });
    insert_pieces(kNodeA, 30);
  }

  void roll_back_machine_a(const DiskImage& disk) {
    cluster->replace_disk(kNodeA, disk);
    cluster->roll_back_store(old_store);
    cluster->start_node(kNodeA);
    cluster->start_node(kNodeC);
    cluster->run_for(20s);
  }

  void expect_old_replicas_to_wait() {
    for (const NodeId node : {kNodeA, kNodeC}) {
      EXPECT_FALSE(read_pieces(node));
      EXPECT_FALSE(try_insert(node, cluster->make_piece()));
    }
  }

  // Returns the error message, or an empty string on success.
  std::string restore_logs(RestoreConsent consent = {}) {
    const Status status = cluster->run_call(cluster->restore_logs(kNodeB, std::move(consent)));
    return status ? "" : status.get_error().message;
  }

  // A and B acknowledge `piece_count` pieces. B and C then start a second history in the same epoch, as nodes of 0.1.0
  // do, while A is down. The checker's model has only one.
  void start_second_history(size_t piece_count, size_t deleted_count = 0) {
    start_cluster();
    insert_pieces(kNodeA, 20);
    expect_convergence();
    cluster->kill_node(kNodeC);
    old_disk = cluster->get_disk(kNodeB).take_image();
    old_store = cluster->get_store().get_image();
    insert_pieces(kNodeA, piece_count);
    cluster->run_for(5s);
    for (size_t index = 0; index < deleted_count; ++index) {
      const TestPiece piece = cluster->make_piece();
      insert_piece(kNodeA, piece);
      ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeA, {}, {piece.id})));
      acknowledged_pieces[{}].erase(piece.id);
      wait_until([&] { return get_status(kNodeA).masked_row_count == 0; });
      cluster->run_for(3s);
    }
    cluster->disable_checks();
    cluster->cut_power(kNodeA);
    cluster->replace_disk(kNodeB, old_disk);
    cluster->roll_back_store(old_store);
    cluster->start_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->run_for(15s);
    const auto incarnation = cluster->find_process(kNodeB)->directory->get_store_lease().get_incarnation();
    ASSERT_TRUE(cluster->run_call(LogStore(cluster->get_store(), {}).record_evidence(*incarnation)));
    wait_until([&] { return get_status(kNodeB).accepts_inserts && get_status(kNodeC).accepts_inserts; });
  }

  // For tests without the checker, which expect_convergence needs.
  void expect_every_piece_once(NodeId node) {
    cluster->run_for(30s);
    const auto pieces = read_pieces(node);
    ASSERT_TRUE(pieces) << pieces.get_error().message;
    EXPECT_TRUE(std::ranges::equal(*pieces, acknowledged_pieces[{}]))
        << pieces->size() << " pieces of " << acknowledged_pieces[{}].size();
  }

  // Gives A a map with the old placement and the same nodes, whose version exceeds that of the live map.
  void fork_map_on_machine_a() {
    for (const NodeId node : cluster->get_nodes()) cluster->kill_node(node);
    roll_back_machine_a(old_disk);
    for (int count = 0; count < 10; ++count) set_merges_paused(count % 2 == 0);
  }

  // Leaves B stopped, as an earlier release would have left it.
  void fork_map_without_retirement_record() {
    replace_two_replicas();
    fork_map_on_machine_a();
    remove_retirement_record(kNodeB);
  }

  void remove_retirement_record(NodeId node) {
    std::vector<std::string> record_paths = cluster->get_disk(node).list_file_paths();
    std::erase_if(record_paths, [](const std::string& path) { return path.find("/retired-") == std::string::npos; });
    ASSERT_EQ(record_paths.size(), 1);
    cluster->get_disk(node).remove_path(record_paths[0]);
    // As after the first start on a directory of an older release.
    const std::string directory = record_paths[0].substr(0, record_paths[0].rfind('/'));
    replace_file(cluster->get_disk(node), directory, "inferred_retirements", "");
  }

  // `node` has retired under an older release, and now starts on this one.
  void upgrade_retired_node(NodeId node) {
    cluster->kill_node(node);
    remove_retirement_record(node);
    cluster->start_node(node);
    cluster->run_for(10s);
  }

  // B stops after it has saved the forked map, and before it has written a log.
  void restart_retired_node_after_it_saves_the_fork() {
    cluster->get_disk(kNodeB).set_fault_hook([](FileOperation /*operation*/, const std::string& path) {
      return path.find("/shards/") != std::string::npos ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
    });
    cluster->start_node(kNodeB);
    cluster->run_for(10s);
    cluster->kill_node(kNodeB);
    cluster->get_disk(kNodeB).set_fault_hook({});
    cluster->start_node(kNodeB);
    cluster->run_for(10s);
    ASSERT_TRUE(cluster->get_replica_status(kNodeB));
  }

  // Leaves B stopped.
  void replace_successors_too() {
    options.node_count = 7;
    replace_two_replicas();
    cluster->kill_node(kNodeB);
    move_replica(kNodeD, NodeId(5));
    move_replica(kNodeE, NodeId(6));
    wait_until([&] { return !cluster->get_replica_status(kNodeD) && !cluster->get_replica_status(kNodeE); });
    cluster->run_for(2s);
  }

  size_t count_omitted_pieces() {
    const auto pieces = read_pieces(kNodeA);
    return pieces ? acknowledged_pieces[{}].size() - pieces->size() : 0;
  }

  DiskImage old_disk;
  StoreImage old_store;
};

TEST_F(SupersededReplicas, RetiredNodeDoesNotCountAsAnEmptyDisk) {
  replace_two_replicas();
  roll_back_machine_a({});
  expect_old_replicas_to_wait();
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, OldDiskAndReplacedNodeDoNotAnswerDuringAStoreOutage) {
  replace_two_replicas();
  cluster->get_store().set_quorum(false);
  cluster->replace_disk(kNodeA, old_disk);
  cluster->start_node(kNodeA);
  cluster->start_node(kNodeC);
  cluster->run_for(10s);
  expect_old_replicas_to_wait();
  heal_faults();
  expect_convergence();
}

TEST_F(SupersededReplicas, RetiredNodeThatIsMovingBackDoesNotCountAsAnEmptyDisk) {
  replace_two_replicas();
  drop_requests(MessageType::kReadCheckpoint, kNodeB);
  start_replica_move(kNodeE, kNodeB);
  wait_until([&] { return static_cast<bool>(cluster->get_replica_status(kNodeB)); });
  roll_back_machine_a(old_disk);
  expect_old_replicas_to_wait();
  heal_faults();
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, RestoreWaitsForTheSuccessorsOfARetiredNode) {
  replace_two_replicas();
  cluster->kill_node(kNodeD);
  cluster->kill_node(kNodeE);
  old_store = {};
  roll_back_machine_a(old_disk);
  EXPECT_THAT(restore_logs(), HasSubstr("no answer from node-"));
  heal_faults();
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, RetiredNodeIsNoEmptyDiskInAForkOfTheMapWithTheSameNodes) {
  replace_two_replicas();
  fork_map_on_machine_a();
  cluster->start_node(kNodeB);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->get_replica_status(kNodeB));
  expect_old_replicas_to_wait();
  EXPECT_THAT(restore_logs(), HasSubstr("node-1 retired from shard 0"));
  heal_faults();
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, NodeRetiredByAnEarlierReleaseIsNoEmptyDiskInAForkOfTheMap) {
  fork_map_without_retirement_record();
  cluster->start_node(kNodeB);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->get_replica_status(kNodeB));
  expect_old_replicas_to_wait();
  // B has saved the forked map by now.
  restart_node(kNodeB);
  cluster->run_for(10s);
  expect_old_replicas_to_wait();
  EXPECT_THAT(restore_logs(), HasSubstr("--give-up machine-3 --give-up machine-4"));
  heal_faults();
  cluster->run_for(10s);
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, NodeRetiredByAnEarlierReleaseIsNoEmptyDiskAfterItHasSavedTheFork) {
  replace_two_replicas();
  upgrade_retired_node(kNodeB);
  fork_map_on_machine_a();
  restart_retired_node_after_it_saves_the_fork();
  expect_old_replicas_to_wait();
  heal_faults();
  cluster->run_for(10s);
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, NodeThatIsUpgradedOnlyAfterTheForkIsNoEmptyDisk) {
  fork_map_without_retirement_record();
  restart_retired_node_after_it_saves_the_fork();
  EXPECT_EQ(count_omitted_pieces(), 0);
}

TEST_F(SupersededReplicas, UpgradedNodeThatNeverHeldTheShardTakesItLater) {
  start_cluster();
  insert_pieces(kNodeA, 5);
  cluster->kill_node(kNodeD);
  ClusterMap map = cluster->get_newest_map();
  map.format_version = 2;
  const std::vector<std::string> paths = cluster->get_disk(kNodeD).list_file_paths();
  const std::string path =
      *std::ranges::find_if(paths, [](const std::string& name) { return name.ends_with("/cluster_map"); });
  const std::string directory = path.substr(0, path.rfind('/'));
  save_cluster_map(cluster->get_disk(kNodeD), directory, map);
  cluster->start_node(kNodeD);
  cluster->run_for(10s);
  EXPECT_FALSE(read_whole_file(cluster->get_disk(kNodeD), directory + "/inferred_retirements").empty());
  move_replica(kNodeC, kNodeD);
  insert_pieces(kNodeD, 1);
  cluster->roll_back_store({});
  cluster->run_for(10s);
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, DiskFromBeforeAMoveOntoItStartsAfterAPowerCutWithoutTheFormerReplica) {
  start_with_stopped_replica();
  old_disk = cluster->get_disk(kNodeD).take_image();
  move_replica(kNodeC, kNodeD);
  insert_pieces(kNodeA, 3);
  cluster->run_for(2s);
  for (const NodeId node : {kNodeA, kNodeB}) cluster->cut_power(node);
  cluster->replace_disk(kNodeD, old_disk);
  // The store keeps its keys, and starts another incarnation.
  cluster->roll_back_store(cluster->get_store().get_image());
  for (const NodeId node : {kNodeA, kNodeB, kNodeD}) cluster->start_node(node);
  expect_convergence(kNodeC);
}

TEST_F(SupersededReplicas, RestoreWaitsIfTheSuccessorsOfAnUnrecordedRetirementHaveRetiredToo) {
  replace_successors_too();
  for (const NodeId node : {kNodeD, kNodeE}) upgrade_retired_node(node);
  remove_retirement_record(kNodeB);
  cluster->start_node(kNodeB);
  cluster->run_for(10s);
  fork_map_on_machine_a();
  for (int count = 0; count < 10; ++count) set_merges_paused(count % 2 == 0);
  for (const NodeId node : {kNodeB, kNodeD, kNodeE}) cluster->start_node(node);
  cluster->run_for(10s);
  expect_old_replicas_to_wait();
  EXPECT_THAT(restore_logs(), HasSubstr("retired from shard 0"));
  expect_old_replicas_to_wait();
}

TEST_F(SupersededReplicas, RestoreWaitsIfRetiredSuccessorsAreUpgradedOnlyAfterTheFork) {
  replace_successors_too();
  fork_map_on_machine_a();
  for (int count = 0; count < 10; ++count) set_merges_paused(count % 2 == 0);
  for (const NodeId node : {kNodeB, kNodeD, kNodeE}) {
    remove_retirement_record(node);
    cluster->start_node(node);
  }
  cluster->run_for(10s);
  expect_old_replicas_to_wait();
  (void)restore_logs();
  cluster->run_for(10s);
  EXPECT_EQ(count_omitted_pieces(), 0);
}

TEST_F(SupersededReplicas, DiskFromBeforeAMoveOntoItLetsAPeerRestartWithoutTheStore) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  old_disk = cluster->get_disk(kNodeD).take_image();
  move_replica(kNodeC, kNodeD);
  wait_until([&] { return !cluster->get_replica_status(kNodeC); });
  cluster->get_store().set_quorum(false);
  cluster->replace_disk(kNodeD, old_disk);
  cluster->start_node(kNodeD);
  cluster->run_for(5s);
  restart_node(kNodeA);
  cluster->run_for(15s);
  EXPECT_TRUE(read_pieces(kNodeB));
  heal_faults();
  expect_convergence();
}

TEST_F(SupersededReplicas, RestoreFindsTheLogsThatAForkOfTheMapDoesNotPlace) {
  options.node_count = 6;
  replace_two_replicas();
  fork_map_on_machine_a();
  start_replica_move(kNodeB, NodeId(5));
  heal_faults();
  cluster->run_for(10s);
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, GiveUpWaitsForTheNodesThatMayHaveTakenOverTheShard) {
  replace_two_replicas();
  for (const NodeId node : {kNodeB, kNodeD, kNodeE}) cluster->kill_node(node);
  roll_back_machine_a(old_disk);
  ASSERT_EQ(get_status(kNodeC).awaited_nodes, ReplicaSet{kNodeB});
  const Status status = cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeB}}));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("node-3"));
  heal_faults();
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, RepeatedRetirementsLeaveOneRecord) {
  start_cluster();
  for (int round = 0; round < 3; ++round) {
    if (round > 0) move_replica(kNodeD, kNodeC);
    insert_pieces(kNodeA, 1);
    move_replica(kNodeC, kNodeD);
    expect_convergence();
    EXPECT_THAT(cluster->get_disk(kNodeC).list_file_paths(), testing::Contains(HasSubstr("/retired-")).Times(1));
  }
}

TEST_F(SupersededReplicas, TwoVotersAreNotGivenUpWithoutConsentToDataLoss) {
  replace_two_replicas();
  for (const NodeId node : {kNodeB, kNodeD, kNodeE}) cluster->kill_node(node);
  cluster->kill_node(kNodeA);
  cluster->roll_back_store({});
  cluster->start_node(kNodeC);
  cluster->run_for(10s);
  ASSERT_FALSE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA, kNodeB}})));
  const Status status = cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA, kNodeB, kNodeD, kNodeE}}));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("--allow-data-loss"));
  heal_faults();
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
}

TEST_F(SupersededReplicas, ReplacedReplicaOnAForkAppendsItsBlocksBeforeItRetires) {
  options.replica.log_retention_entries = 1000;
  start_second_history(3);
  insert_pieces(kNodeB, 5);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeB, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeA, kNodeD}); })));
  wait_until([&] { return !is_moving(); });
  cluster->start_node(kNodeA);
  expect_every_piece_once(kNodeB);
  EXPECT_FALSE(cluster->get_replica_status(kNodeA));
}

TEST_F(SupersededReplicas, ForkThatTheStoreHasTrimmedIsNotTakenForAPrefix) {
  options.replica.merge_policy.fan_in = 4;
  start_second_history(3);
  insert_pieces(kNodeB, 60);
  cluster->start_node(kNodeA);
  expect_every_piece_once(kNodeB);
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

TEST_F(SupersededReplicas, ForkIsRecoveredDespiteADeletionInTheOtherHistory) {
  options.replica.merge_policy.fan_in = 4;
  start_second_history(3);
  insert_pieces(kNodeB, 2);
  // It has the number of the fork's last block.
  const TestPiece deleted_piece = cluster->make_piece();
  insert_piece(kNodeB, deleted_piece);
  insert_pieces(kNodeB, 60);
  ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeB, {}, {deleted_piece.id})));
  cluster->run_for(20s);
  ASSERT_EQ(get_status(kNodeB).masked_row_count, 0);
  cluster->start_node(kNodeA);
  acknowledged_pieces[{}].erase(deleted_piece.id);
  expect_every_piece_once(kNodeB);
}

TEST_F(SupersededReplicas, BlockIsQuarantinedOnceTheLogHasForgottenALaterDeletion) {
  options.replica.log_retention_entries = 5000;
  start_with_stopped_replica();
  insert_pieces(kNodeA, 1);
  cluster->disable_checks();
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
  cluster->run_for(5s);
  for (size_t index = 0; index < kMaxLoggedDeletionCount; ++index) {
    ASSERT_TRUE(cluster->run_call(cluster->run_on_node<uint64_t>(kNodeC, [index](NodeProcess& process) {
      DeletionRequest request;
      request.id = decltype(request.id)(index + 1);
      request.tenant = "other";
      return process.host->mask_rows({}, request, [](auto&&...) -> Task<Result<RowMask>> { co_return RowMask(); });
    })));
  }
  cluster->start_node(kNodeA);
  cluster->run_for(20s);
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 1);
}

TEST_F(SupersededReplicas, DiskWithoutInodesRetires) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  cluster->disable_checks();
  const std::string part_path = list_part_paths(kNodeC).at(0);
  bool has_free_inode = false;
  cluster->get_disk(kNodeC).set_fault_hook([&](FileOperation operation, const std::string& path) {
    has_free_inode |= operation == FileOperation::kRemove && path == part_path;
    return !has_free_inode && path.find("retired-") != std::string::npos ? std::optional(ErrorCode::kDiskFull)
                                                                         : std::nullopt;
  });
  move_replica(kNodeC, kNodeD);
  wait_until([&] { return !cluster->get_replica_status(kNodeC); });
  cluster->get_disk(kNodeC).set_fault_hook({});
}

TEST_F(SupersededReplicas, ForkWhoseLastBlocksWereDeletedIsRecovered) {
  start_second_history(3, 12);
  insert_pieces(kNodeB, 120);
  cluster->start_node(kNodeA);
  expect_every_piece_once(kNodeB);
}

TEST_F(SupersededReplicas, TrimmedPrefixIsNotQuarantined) {
  options.replica.deduplication_blocks = 4;
  options.replica.deduplication_time = 1s;
  options.replica.merge_policy.fan_in = 4;
  start_with_stopped_replica();
  insert_pieces(kNodeA, 60);
  heal_faults();
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeC).rebuild_count, 1);
  EXPECT_EQ(get_statistics(kNodeC).quarantined_block_count, 0);
}

// Both restores start from the same log. Only the maps of the other nodes know the first.
TEST_F(SupersededReplicas, BranchOfAnEqualGiveUpIsAppended) {
  start_cluster();
  insert_pieces(kNodeA, 5);
  expect_convergence();
  cluster->disable_checks();
  const DiskImage disk_b = cluster->get_disk(kNodeB).take_image();
  for (const auto& [absent_node, node, piece_count] : {std::tuple(kNodeC, kNodeA, 3), std::tuple(kNodeA, kNodeC, 30)}) {
    cluster->cut_power(absent_node);
    cluster->replace_disk(kNodeB, disk_b);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(node);
    cluster->run_for(15s);
    EXPECT_EQ(restore_logs({{absent_node}}), "");
    wait_until([&] { return get_status(kNodeB).accepts_inserts && get_status(node).accepts_inserts; });
    insert_pieces(kNodeB, piece_count);
  }
  cluster->start_node(kNodeA);
  expect_every_piece_once(kNodeB);
}

TEST_F(SupersededReplicas, FullDiskRetiresOnceTwoReplicasAreComplete) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  cluster->get_disk(kNodeA).set_capacity(cluster->get_disk(kNodeA).get_used_bytes() + 2000);
  insert_pieces(kNodeB, 5, 3000);
  move_replica(kNodeC, kNodeD);
  cluster->run_for(20s);
  EXPECT_TRUE(cluster->get_replica_status(kNodeC)) << "a disk with free space keeps the third copy";
  cluster->get_disk(kNodeC).set_capacity(cluster->get_disk(kNodeC).get_used_bytes());
  wait_until([&] { return list_part_paths(kNodeC).empty(); });
  cluster->get_disk(kNodeA).set_capacity(std::nullopt);
  expect_convergence();
}

TEST_F(SupersededReplicas, ShardWithoutAnyLogRestartsEmptyOnlyWithConsent) {
  start_cluster();
  insert_pieces(kNodeA, 30);
  cluster->disable_checks();
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) cluster->replace_disk(node);
  heal_faults();
  cluster->run_for(10s);
  EXPECT_THAT(restore_logs(), HasSubstr("no replica that answered has a local log"));
  EXPECT_EQ(restore_logs({.allows_data_loss = true}), "");
  wait_until([&] { return get_status(kNodeA).accepts_inserts && get_status(kNodeB).accepts_inserts; });
  acknowledged_pieces.clear();
  insert_pieces(kNodeA, 20);
  expect_every_piece_once(kNodeC);
  EXPECT_FALSE(read_pieces(kNodeA, {}, {.min_position = Position(10)}));
}

TEST_F(SupersededReplicas, EmptyRestartReusesNoEpoch) {
  start_cluster();
  cluster->roll_back_store({});
  cluster->run_for(10s);
  EXPECT_EQ(restore_logs(), "");
  expect_convergence();
  const Epoch epoch = get_status(kNodeA).epoch;
  cluster->disable_checks();
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) cluster->replace_disk(node);
  cluster->roll_back_store({});
  heal_faults();
  cluster->run_for(10s);
  // The first run gives the empty nodes a map.
  (void)cluster->run_call(cluster->restore_logs(kNodeD));
  cluster->run_for(5s);
  EXPECT_EQ(restore_logs({.allows_data_loss = true}), "");
  EXPECT_GT(cluster->get_store_head({})->epoch, epoch);
}

TEST_F(SupersededReplicas, LogOfARetiringNodeDoesNotExcuseTwoEmptyLogs) {
  start_with_stopped_replica();
  drop_requests(MessageType::kFetchPart, kNodeD);
  start_replica_move(kNodeC, kNodeD);
  wait_until([&] { return cluster->get_replica_status(kNodeD) && get_status(kNodeD).is_voting; });
  cluster->run_for(3s);
  cluster->kill_node(kNodeB);
  insert_pieces(kNodeA, 1);
  ASSERT_TRUE(is_moving());
  // Two lost disks exceed the checker's fault model.
  cluster->disable_checks();
  cluster->replace_disk(kNodeA);
  cluster->replace_disk(kNodeD);
  cluster->roll_back_store({});
  heal_faults();
  cluster->run_for(10s);
  EXPECT_THAT(restore_logs(), HasSubstr("2 of 3 replicas have an empty or damaged local log"));
}

TEST_F(SupersededReplicas, BranchLongerThanTheRetainedEntriesIsAppended) {
  options.replica.deduplication_blocks = 60;
  options.replica.deduplication_time = 1s;
  start_cluster();
  insert_pieces(kNodeA, 150);
  expect_convergence();
  cluster->kill_node(kNodeB);
  insert_pieces(kNodeA, 20);
  cluster->cut_power(kNodeA);
  cluster->replace_disk(kNodeC);
  cluster->roll_back_store({});
  cluster->start_node(kNodeB);
  cluster->start_node(kNodeC);
  cluster->run_for(10s);
  EXPECT_EQ(restore_logs({{kNodeA}}), "");
  heal_faults();
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

TEST_F(SupersededReplicas, ReplacedNodeThatAwaitsACheckpointDoesNotForgetTheMoves) {
  start_with_stopped_replica();
  insert_pieces(kNodeA, 30);
  move_replica(kNodeC, kNodeD);
  // Without these replies, B neither retires nor finds a checkpoint.
  drop_requests(MessageType::kReplicaStatus, kNodeB);
  move_replica(kNodeB, kNodeE);
  cluster->run_for(5s);
  cluster->pause_node(kNodeB);
  insert_pieces(kNodeA, 30);
  cluster->resume_node(kNodeB);
  wait_until([&] { return get_status(kNodeB).state == ReplicaState::kLost; });
  const Position position = get_status(kNodeB).log_position;
  roll_back_machine_a(old_disk);
  heal_faults();
  cluster->run_for(20s);
  EXPECT_GE(get_status(kNodeB).log_position, position);
  EXPECT_FALSE(get_status(kNodeA).accepts_inserts);
}

// A and B are current, and voters by their own logs. The restarted C and D are not current.
TEST_F(SupersededReplicas, TwoVotersThatFrozeDuringAMoveDoNotOutrankTheirSuccessors) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  const auto cut_off_node = [&](NodeId node) {
    isolate_node(node);
    // A blocked link would deliver these later.
    for (const MessageType type : {MessageType::kSyncLog, MessageType::kConfirm, MessageType::kStagePart,
                                   MessageType::kFetchPart, MessageType::kReadKeys})
      drop_requests(type, node);
    cluster->get_store().cut_off_node(node);
  };
  cut_off_node(kNodeA);
  cluster->get_store().cut_off_node(kNodeB);
  cluster->set_entry_observer([&](NodeId, ShardId, const LogEntry& entry) {
    if (entry.type == EntryType::kChangeReplicas && entry.map_version == 0) cut_off_node(kNodeB);
  });
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeC, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeA, kNodeD}); })));
  wait_until([&] { return !is_moving(); });
  cluster->set_entry_observer({});
  insert_pieces(kNodeC, 30);
  const Position position = get_status(kNodeC).position;
  cluster->roll_back_store({});
  for (const NodeId node : {kNodeC, kNodeD}) restart_node(node);
  heal_faults();
  for (const NodeId node : {kNodeC, kNodeD}) drop_requests(MessageType::kSyncLog, node);
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  heal_faults();
  expect_convergence();
  EXPECT_TRUE(read_pieces(kNodeC, {}, {.min_position = position}));
}

class BranchBeforeWindow : public SupersededReplicas {
 protected:
  void give_up_branch(size_t piece_count = 2, Duration deduplication_time = 1s) {
    options.replica.deduplication_blocks = 4;
    options.replica.deduplication_time = deduplication_time;
    start_with_stopped_replica();
    const TestPiece retried_piece = cluster->make_piece();
    insert_piece(kNodeA, retried_piece);
    insert_pieces(kNodeA, piece_count);
    cluster->cut_power(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(10s);
    insert_piece(kNodeB, retried_piece);
    cluster->run_for(5s);
    insert_pieces(kNodeB, 60);
  }
};

TEST_F(BranchBeforeWindow, BranchIsAppendedOnceAfterTheDeduplicationWindow) {
  give_up_branch();
  heal_faults();
  expect_every_piece_once(kNodeB);
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

TEST_F(BranchBeforeWindow, RecoveryThatOutlastsTheWindowAppendsEveryBlock) {
  // The blocks of a merged part share one search.
  options.replica.merge_policy.fan_in = 16;
  give_up_branch(30, 1ms);
  heal_faults();
  expect_every_piece_once(kNodeB);
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

TEST_F(BranchBeforeWindow, FailedKeySearchIsRepeated) {
  give_up_branch();
  for (const MessageType type : {MessageType::kReadKeys, MessageType::kFetchPart}) drop_requests(type, kNodeA);
  cluster->start_node(kNodeA);
  cluster->run_for(1min);
  heal_faults();
  expect_every_piece_once(kNodeB);
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

TEST_F(SupersededReplicas, WrongClockDeletesNoQuarantinedBlock) {
  options.node_count = 3;
  start_cluster();
  const std::string name = fmt::format("{}-0-1-0.part", cluster->get_clock().get_unix_time_ns());
  cluster->get_disk(kNodeA).create_directories(kQuarantineDirectory);
  replace_file(cluster->get_disk(kNodeA), kQuarantineDirectory, name, "lines");
  cluster->disable_checks();
  cluster->set_wall_clock_offset(kNodeA, 2 * options.replica.retention);
  restart_node(kNodeA);
  cluster->run_for(61min);
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 1);
}

TEST_F(SupersededReplicas, StaleLogDoesNotEndAMoveBack) {
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  // C keeps reading the cluster map, but learns of no log entry.
  isolate_node(kNodeC);
  cluster->intercept_transactions([](NodeId node, const Transaction& transaction) {
    const bool reads_entries = std::ranges::any_of(transaction.reads, [](const KeyRange& range) {
      const auto& [first_key, end_key, limit] = range;
      return first_key.starts_with("log/");
    });
    return TransactionDelays{.request = node == kNodeC && reads_entries ? 10s : 0s};
  });
  move_replica(kNodeC, kNodeD);
  insert_pieces(kNodeA, 30);
  start_replica_move(kNodeD, kNodeC);
  cluster->run_for(20s);
  EXPECT_TRUE(is_moving());
  heal_faults();
  expect_convergence();
}

TEST_F(SupersededReplicas, ReplicaReturnsToItsSourceWhenTheTargetDies) {
  options.node_count = 4;
  start_cluster();
  insert_pieces(kNodeA, 5);
  drop_requests(MessageType::kFetchPart, kNodeD);
  start_replica_move(kNodeC, kNodeD);
  wait_until([&] { return count_entries(EntryType::kChangeReplicas) == 2; });
  cluster->kill_node(kNodeD);
  insert_pieces(kNodeA, 5);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { advance_moves(map, {.failed_nodes = {kNodeD}}); })));
  expect_convergence(kNodeD);
}

// The log has followed a reverted move from D to A, and the map has since started a move from B to E.
TEST_F(SupersededReplicas, MoveToADeadTargetIsRedirectedAfterARepairOfTheMap) {
  constexpr NodeId kDeadNode{4};
  options.node_count = 5;
  options.repair = {.repair_after = 6s, .temporary_replica_after = 0s};
  start_cluster();
  insert_pieces(kNodeA, 5);
  cluster->kill_node(kDeadNode);
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [&](ClusterMap& map) {
    map.shards[0] = {
        .replicas = {kNodeD, kDeadNode, kNodeC}, .retiring_replicas = {kNodeB}, .incoming_replica = kDeadNode};
  })));
  expect_convergence(kDeadNode);
}

TEST_F(SupersededReplicas, NodeThatNeverStartedAfterTheBootstrapCanBeGivenUp) {
  cluster.emplace(options);
  cluster->kill_node(kNodeC);
  cluster->run_for(10s);
  EXPECT_THAT(restore_logs(), HasSubstr("--give-up machine-2"));
  EXPECT_EQ(restore_logs({{kNodeC}}), "");
  wait_until([&] { return get_status(kNodeA).accepts_inserts && get_status(kNodeB).accepts_inserts; });
  insert_pieces(kNodeA, 1);
  heal_faults();
  expect_convergence();
}

}  // namespace
}  // namespace wintrail
