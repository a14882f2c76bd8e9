// Interleavings of uploads and collection. The ObjectChecker judges every commit and deletion besides.
#include <gmock/gmock.h>

#include "coordination/map_ancestry.h"
#include "recovery/collection_consent.h"
#include "replica/read/backup_source.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

class Tier : public Scenario {
 protected:
  Tier() {
    options.tiering_age = 3s;
    options.replica.late_write_timeout = 2s;
  }

  // Without the marker and the announcements.
  std::vector<std::string> list_objects() {
    std::vector<std::string> names;
    for (const auto& [name, object] : cluster->get_bucket().objects) {
      if (!name.ends_with("/marker") && !is_announcement(name)) names.push_back(name);
    }
    return names;
  }

  void wait_until_tiered(NodeId node = kNodeA) {
    wait_until([&] { return get_status(node).tier.remote_part_count == get_status(node).target_part_count; });
  }

  // The first two pieces are in one object.
  void start_with_one_object(bool is_checked = true) {
    options.replica.merge_policy.fan_in = 2;
    start_cluster();
    if (!is_checked) cluster->disable_checks();
    insert_pieces(kNodeA, 2);
    wait_until_tiered();
    cluster->run_for(10s);
    ASSERT_EQ(list_objects().size(), 1);
    first_object = list_objects().front();
  }

  void delete_first_piece() {
    const PieceId piece = *acknowledged_pieces[{}].begin();
    ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeA, {}, {piece})));
    acknowledged_pieces[{}].erase(piece);
  }

  std::string get_pending_work() {
    return cluster->run_call(cluster->find_process(kNodeA)->host->list_deletions({}))->pending_work;
  }

  bool has_first_object() { return cluster->get_bucket().objects.contains(first_object); }

  std::string first_object;
};

TEST_F(Tier, ReplicasKeepOnlyStubsAndNeedNoObjectToStartRebuildOrDeduplicate) {
  start_cluster();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  insert_pieces(kNodeA, 4, /*message_bytes=*/5000);
  wait_until_tiered();
  cluster->run_for(10s);
  EXPECT_EQ(list_part_paths(kNodeC).size(), list_objects().size());
  EXPECT_LT(get_status(kNodeC).target_byte_count * 5, get_status(kNodeC).tier.remote_byte_count);

  cluster->get_bucket().faults.refusal_probability = 1;
  const uint64_t read_count = cluster->get_bucket().read_count;
  cluster->replace_disk(kNodeA);
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  expect_convergence();
  EXPECT_TRUE(try_insert(kNodeA, piece)->front().is_duplicate);
  EXPECT_EQ(cluster->get_bucket().read_count, read_count);
}

TEST_F(Tier, SupersededUploaderResumesAndCommitsNothing) {
  start_cluster();
  // A has written its object, and waits for the verification.
  cluster->intercept_messages([&](const NetworkMessage& message) {
    if (message.type == MessageType::kVerifyObject && message.is_reply && count_entries(EntryType::kBeginUpload) == 1)
      cluster->pause_node(kNodeA);
    return 0s;
  });
  insert_pieces(kNodeA, 1);
  wait_until_tiered(kNodeB);
  cluster->run_for(30s);
  EXPECT_EQ(list_objects().size(), 2) << "an object was deleted although a replica did not answer";
  heal_faults();
  wait_until([&] { return list_objects().size() == 1; });
  expect_convergence();
  EXPECT_EQ(count_entries(EntryType::kCommitUpload), 1);
}

TEST_F(Tier, DamagedUploadIsNeverCommitted) {
  start_cluster();
  cluster->get_bucket().faults.damaged_write_probability = 1;
  insert_pieces(kNodeA, 1);
  cluster->run_for(60s);
  EXPECT_GT(count_entries(EntryType::kBeginUpload), 2);
  EXPECT_EQ(count_entries(EntryType::kCommitUpload), 0);
  EXPECT_THAT(get_status(kNodeA).tier.problem + get_status(kNodeB).tier.problem, HasSubstr("no peer has verified"));
  cluster->get_bucket().faults = {};
  wait_until_tiered();
  wait_until([&] { return list_objects().size() == 1; });
  expect_convergence();
}

TEST_F(Tier, NodesThatDoNotFindTheMarkerWriteAndConfirmNothing) {
  start_with_one_object();
  cluster->kill_node(kNodeC);
  delete_first_piece();
  wait_until([&] { return get_status(kNodeA).tier.obsolete_object_count == 1; });
  // As after a restart without the mount.
  auto objects = std::exchange(cluster->get_bucket().objects, {});
  cluster->start_node(kNodeC);
  cluster->run_for(60s);
  EXPECT_TRUE(list_objects().empty());
  EXPECT_THAT(get_pending_work(), HasSubstr("check this node's endpoint or mount"));
  cluster->get_bucket().objects = std::move(objects);
  expect_convergence();
  EXPECT_FALSE(has_first_object());
}

TEST_F(Tier, RewrittenObjectStaysUntilEveryReplicaKnows) {
  start_with_one_object();
  cluster->kill_node(kNodeC);
  delete_first_piece();
  cluster->run_for(5min);
  EXPECT_TRUE(has_first_object());
  EXPECT_TRUE(get_status(kNodeA).has_pending_deletion);
  heal_faults();
  expect_convergence();
  EXPECT_FALSE(has_first_object());
  EXPECT_EQ(list_objects().size(), 1);
}

TEST_F(Tier, SnapshotKeepsAnExpiredObject) {
  options.replica.retention = 60s;
  start_with_one_object();
  std::optional snapshot = cluster->run_call(cluster->read_shard(kNodeC, {}));
  cluster->run_for(10min);
  EXPECT_EQ(get_status(kNodeA).target_part_count, 0);
  EXPECT_TRUE(has_first_object());
  snapshot.reset();
  wait_until([&] { return !has_first_object() && get_status(kNodeB).tier.obsolete_object_count == 0; });
}

TEST_F(Tier, DeletionKeepsFewRewritesOnTheDisk) {
  options.replica.merge_policy.max_part_bytes = 1;
  start_cluster();
  std::set<PieceId> pieces;
  for (int index = 0; index < 10; ++index) {
    const TestPiece piece = cluster->make_piece();
    const PendingInsert insert = start_insert(cluster->insert_at_writer(kNodeA, piece));
    insert_pieces(kNodeA, 1);
    ASSERT_TRUE(wait_for_insert(insert));
    pieces.insert(piece.id);
    wait_until_tiered();
  }
  cluster->get_bucket().faults.damaged_write_probability = 1;
  ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeA, {}, pieces)));
  cluster->run_for(60s);
  EXPECT_EQ(get_status(kNodeA).target_part_count - get_status(kNodeA).tier.remote_part_count, 4);
  cluster->get_bucket().faults = {};
  expect_convergence();
}

TEST_F(Tier, UnreferencedObjectBlocksADeletionAndIsNeverDeleted) {
  start_with_one_object();
  const std::string name = first_object.substr(0, first_object.rfind('/')) + "/0123456789abcdef";
  cluster->get_bucket().objects[name] = {"rows of another history"};
  delete_first_piece();
  cluster->run_for(2h);
  EXPECT_THAT(get_pending_work(), HasSubstr(name));
  EXPECT_EQ(cluster->get_bucket().objects.erase(name), 1);
  expect_convergence();
}

TEST_F(Tier, CommitThatARollbackHidesHasDroppedNoCopy) {
  start_cluster();
  StoreImage old_store;
  cluster->set_entry_observer([&](NodeId, ShardId, const LogEntry& entry) {
    if (entry.type == EntryType::kBeginUpload && old_store.empty())
      cluster->get_clock().post_callback([&] { old_store = cluster->get_store().get_image(); });
    if (entry.type != EntryType::kCommitUpload || count_entries(entry.type) > 1) return;
    for (const NodeId node : {kNodeB, kNodeC}) cluster->halt_and_crash(node, [=, this] { cluster->cut_power(node); });
  });
  insert_pieces(kNodeA, 1);
  wait_until_tiered();
  cluster->run_for(60s);
  EXPECT_EQ(list_part_paths(kNodeA).size(), 2);
  cluster->kill_node(kNodeA);
  cluster->roll_back_store(old_store);
  heal_faults();
  cluster->run_for(10s);
  EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
  wait_until_tiered(kNodeB);
  expect_convergence();
}

TEST_F(Tier, GivenUpReplicaReturnsWithBlocksThatOnlyItsObjectsHold) {
  start_with_one_object();
  const DiskImage old_disk = cluster->get_disk(kNodeB).take_image();
  const StoreImage old_store = cluster->get_store().get_image();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 4);
  wait_until_tiered();
  cluster->run_for(10s);
  ASSERT_EQ(list_part_paths(kNodeA).size(), list_objects().size());
  cluster->kill_node(kNodeA);
  cluster->replace_disk(kNodeB, old_disk);
  cluster->roll_back_store(old_store);
  for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {{kNodeA}})));
  cluster->run_for(10s);
  insert_pieces(kNodeB, 2);

  // An outage only postpones the recovery.
  cluster->get_bucket().faults.refusal_probability = 1;
  heal_faults();
  cluster->run_for(5min);
  EXPECT_THAT(get_status(kNodeA).branch_problem, HasSubstr("object storage"));
  cluster->get_bucket().faults = {};
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, 0);
}

TEST_F(Tier, LostObjectIsReportedUntilItIsRepaired) {
  start_with_one_object();
  const std::string bytes = cluster->get_bucket().objects.at(first_object).bytes;
  cluster->get_bucket().objects.at(first_object).bytes[3] ^= 1;
  wait_until([&] { return get_status(kNodeA).tier.lost_object_count == 1; }, 5min);
  EXPECT_THAT(get_status(kNodeA).tier.problem, HasSubstr(first_object));
  insert_pieces(kNodeA, 1);
  cluster->get_bucket().objects.at(first_object).bytes = bytes;
  wait_until([&] { return get_status(kNodeA).tier.problem.empty(); });
  expect_convergence();
}

TEST_F(Tier, StubThatEveryReplicaHasLostIsReadFromItsObject) {
  start_with_one_object(/*is_checked=*/false);
  for (const NodeId node : cluster->get_nodes()) {
    cluster->kill_node(node);
    for (const std::string& path : list_part_paths(node)) cluster->get_disk(node).remove_path(path);
  }
  heal_faults();
  expect_convergence();
}

TEST_F(Tier, IntactObjectIsNotGivenUpWhileItsStubsAndTheBucketAreAway) {
  start_with_one_object(/*is_checked=*/false);
  cluster->get_bucket().faults.refusal_probability = 1;
  for (const NodeId node : cluster->get_nodes()) {
    cluster->kill_node(node);
    for (const std::string& path : list_part_paths(node)) cluster->get_disk(node).remove_path(path);
  }
  heal_faults();
  cluster->run_for(30s);
  EXPECT_THAT(get_status(kNodeA).problem, HasSubstr("the object storage at"));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.allows_data_loss = true})));
  cluster->run_for(60s);
  cluster->get_bucket().faults = {};
  expect_convergence();
  EXPECT_EQ(count_entries(EntryType::kReplaceLostPart), 0);
}

TEST_F(Tier, ObjectThatHasJustBeenRepairedIsNotGivenUp) {
  start_with_one_object();
  const auto object = cluster->get_bucket().objects.extract(first_object);
  for (const NodeId node : cluster->get_nodes()) {
    const PartId id = cluster->get_replica_status(node, {}, StatusDetail::kParts)->parts.at(0).id;
    cluster->find_process(node)->host->report_suspect_part({}, id);
  }
  cluster->run_for(2s);
  cluster->get_bucket().objects[first_object] = object.mapped();
  ASSERT_EQ(get_status(kNodeC).tier.lost_object_count, 1);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.allows_data_loss = true})));
  cluster->run_for(60s);
  EXPECT_EQ(count_entries(EntryType::kReplaceLostPart), 0);
  expect_convergence();
}

TEST_F(Tier, OnlyTheOperatorGivesALostObjectUp) {
  // The checker's model has no such loss.
  start_with_one_object(/*is_checked=*/false);
  acknowledged_pieces.clear();
  insert_pieces(kNodeA, 1);
  cluster->get_bucket().objects.erase(first_object);
  wait_until([&] { return get_status(kNodeA).tier.lost_object_count == 1; }, 5min);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
  cluster->run_for(60s);
  EXPECT_EQ(count_entries(EntryType::kReplaceLostPart), 0);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.allows_data_loss = true})));
  wait_until([&] { return count_entries(EntryType::kReplaceLostPart) == 1; });
  expect_convergence();
}

// Only A's first disk has the first give-up. The second history, which runs, has rewritten the first object.
class ForkedTier : public Tier {
 protected:
  void give_up_node(NodeId absent_node, NodeId node) {
    cluster->roll_back_store({});
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(node, {{absent_node}})));
    cluster->run_for(10s);
  }

  void SetUp() override {
    start_with_one_object(/*is_checked=*/false);
    const DiskImage common_disk = cluster->get_disk(kNodeB).take_image();
    cluster->kill_node(kNodeC);
    give_up_node(kNodeC, kNodeA);
    first_id = get_lineage(cluster->get_newest_map()).get_id();
    first_disk = cluster->get_disk(kNodeA).take_image();
    cluster->replace_disk(kNodeA);
    cluster->replace_disk(kNodeB, common_disk);
    cluster->roll_back_store({});
    for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
    give_up_node(kNodeA, kNodeC);
    EXPECT_THAT(cluster->run_call(cluster->resume_collection(kNodeB)).get_error().message, HasSubstr("not answer"));
    // With an empty disk, A is a voter of the second history.
    cluster->start_node(kNodeA);
    expect_convergence();
    delete_pieces(kNodeA, "red", {*acknowledged_pieces[{}].begin()});
    cluster->run_for(60s);
  }

  void return_first_disk() {
    cluster->replace_disk(kNodeA, first_disk);
    cluster->start_node(kNodeA);
    cluster->run_for(15s);
  }

  GiveUpId first_id;
  DiskImage first_disk;
};

TEST_F(ForkedTier, KeptHistoryHasTheObjectThatTheRejectedOneRewrote) {
  EXPECT_THAT(get_pending_work(), HasSubstr("wintrail admin resume-collection"));
  EXPECT_THAT(get_status(kNodeA).tier.problem, HasSubstr("wintrail admin resume-collection"));
  return_first_disk();
  EXPECT_THAT(cluster->run_call(cluster->resume_collection(kNodeB)).get_error().message, HasSubstr("another history"));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.kept_lineages = {first_id}})));
  cluster->run_for(5min);
  EXPECT_TRUE(has_first_object());
  // The rejected history's holders have repeated its deletion.
  const std::vector expected_pieces(acknowledged_pieces[{}].begin(), acknowledged_pieces[{}].end());
  EXPECT_EQ(*read_pieces(kNodeA), expected_pieces);
  ASSERT_TRUE(cluster->run_call(cluster->resume_collection(kNodeB)));
  wait_until([&] { return !has_first_object(); });
  EXPECT_EQ(*read_pieces(kNodeA), expected_pieces);
}

TEST_F(ForkedTier, HistoryThatHasResumedTheCollectionIsRejectedOnlyWithConsent) {
  const GiveUpId second_id = get_lineage(cluster->get_newest_map()).get_id();
  const auto resume_first_lineage = [&](NodeProcess& process) {
    return resume_collection(process.get_environment(), first_id);
  };
  EXPECT_FALSE(cluster->run_call(cluster->run_on_node<Ok>(kNodeB, resume_first_lineage)));
  ASSERT_TRUE(cluster->run_call(cluster->resume_collection(kNodeB)));
  wait_until([&] { return !has_first_object() && !get_status(kNodeA).has_pending_deletion; });
  return_first_disk();
  const Status refusal = cluster->run_call(cluster->restore_logs(kNodeB, {.kept_lineages = {first_id}}));
  EXPECT_THAT(refusal.get_error().message, HasSubstr("--allow-data-loss"));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.kept_lineages = {second_id}})));
  cluster->run_for(60s);
  EXPECT_EQ(*read_pieces(kNodeA), std::vector(acknowledged_pieces[{}].begin(), acknowledged_pieces[{}].end()));
}

TEST_F(Tier, ObjectStaysWhileANodeWithoutAReplicaIsDown) {
  options.node_count = 4;
  options.replica.retention = 60s;
  start_with_one_object();
  cluster->kill_node(kNodeD);
  cluster->run_for(5min);
  EXPECT_EQ(get_status(kNodeA).tier.problem, "");
  cluster->run_for(10min);
  EXPECT_THAT(get_status(kNodeA).tier.problem, HasSubstr("may still need it"));
  EXPECT_TRUE(has_first_object());
  heal_faults();
  wait_until([&] { return !has_first_object() && get_status(kNodeA).tier.problem.empty(); });
}

TEST_F(Tier, PeersCompleteADeletionForAFirstReplicaWithBadCredentials) {
  start_with_one_object();
  cluster->get_bucket().faults.denied_node = kNodeA;
  const PieceId piece = *acknowledged_pieces[{}].begin();
  EXPECT_FALSE(cluster->run_call(cluster->delete_pieces(kNodeA, {}, {piece})));
  EXPECT_THAT(get_status(kNodeA).tier.problem, HasSubstr("cannot read an object"));
  ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeB, {}, {piece})));
  acknowledged_pieces[{}].erase(piece);
  cluster->run_for(2s);
  wait_until([&] { return !get_status(kNodeA).has_pending_deletion; });
  EXPECT_FALSE(has_first_object());
  wait_until_tiered();
  // No query reads an object meanwhile.
  cluster->get_bucket().faults = {};
  wait_until([&] { return get_status(kNodeA).tier.problem.empty(); }, 15s);
  expect_convergence();
}

TEST_F(Tier, DeletionWaitsForNoUploadThatFailedAfterIt) {
  options.replica.late_write_timeout = 1h;
  start_with_one_object();
  set_merges_paused(true);
  delete_first_piece();
  cluster->run_for(5s);
  // The rewrite cannot download its source, while the uploads of a new part fail.
  cluster->get_bucket().faults = {.damaged_read_probability = 1};
  insert_pieces(kNodeA, 1);
  set_merges_paused(false);
  wait_until([&] { return get_status(kNodeA).tier.obsolete_object_count > 0; });
  ASSERT_GT(get_status(kNodeA).masked_row_count, 0);
  cluster->get_bucket().faults = {};
  wait_until([&] { return !get_status(kNodeA).has_pending_deletion; });
  EXPECT_GT(get_status(kNodeA).tier.obsolete_object_count, 0);
}

TEST_F(Tier, ObjectOfARepeatedWriteOutlastsTheFirstRequest) {
  options.replica.late_write_timeout = 30s;
  start_cluster();
  cluster->get_bucket().faults.first_write_delay = 20s;
  insert_pieces(kNodeA, 1);
  wait_until_tiered();
  cluster->get_bucket().faults = {};
  delete_first_piece();
  cluster->run_for(25s);
  wait_until([&] { return !get_status(kNodeA).has_pending_deletion; });
  EXPECT_TRUE(list_objects().empty());
}

TEST_F(Tier, ObjectOfARepeatedWriteOutlastsTheFirstRequestAfterARestart) {
  options.replica.late_write_timeout = 60s;
  options.replica.announcement_interval = 2s;
  start_cluster();
  cluster->get_bucket().faults.first_write_delay = 45s;
  insert_pieces(kNodeA, 1);
  wait_until_tiered();
  cluster->get_bucket().faults = {};
  restart_node(kNodeA);
  cluster->run_for(5s);
  delete_first_piece();
  cluster->run_for(50s);
  wait_until([&] { return !get_status(kNodeA).has_pending_deletion; });
  EXPECT_TRUE(list_objects().empty());
}

TEST_F(Tier, CollectionKeepsItsProgressThroughRefusals) {
  options.replica.merge_policy.max_part_bytes = 1;
  start_cluster();
  insert_pieces(kNodeA, 70);
  wait_until([&] { return get_status(kNodeA).tier.remote_part_count == 70; }, 5min);
  cluster->get_bucket().faults.refusal_probability = 0.2;
  ASSERT_TRUE(cluster->run_call(cluster->update_map(
      kNodeA, [](ClusterMap& map) { map.assign_retention_setting({get_next_retention_version(map), 1s}); })));
  cluster->disable_checks();
  wait_until([&] { return list_objects().empty(); }, 2min);
}

TEST_F(Tier, AnotherReplicaAnnouncesIfTheFirstCannotWrite) {
  start_with_one_object(/*is_checked=*/false);
  int announcement_count = 0;
  cluster->get_bucket().on_write = [&](NodeId node, const std::string& name) {
    if (node == kNodeA) throw_failure(ErrorCode::kObjectUnavailable, "the credentials are read-only");
    announcement_count += is_announcement(name) ? 1 : 0;
  };
  cluster->run_for(10 * options.replica.announcement_interval);
  EXPECT_GE(announcement_count, 3);
  cluster->get_bucket().on_write = {};
}

TEST_F(Tier, AnotherClustersAnnouncementStopsTheCollectionUntilItIsAdopted) {
  start_with_one_object();
  const auto announce_other_cluster = [&](int id) {
    const std::string directory = first_object.substr(0, first_object.find('/'));
    cluster->get_bucket().objects[fmt::format("{}/announcements/{:016x}", directory, id)] = {"text"};
  };
  announce_other_cluster(1);
  delete_first_piece();
  cluster->run_for(2min);
  EXPECT_TRUE(has_first_object());
  EXPECT_THAT(get_status(kNodeA).tier.problem, HasSubstr("a copy of this cluster"));
  // It is still running.
  ASSERT_TRUE(cluster->run_call(cluster->resume_collection(kNodeB)));
  cluster->run_for(2 * options.replica.announcement_interval);
  announce_other_cluster(2);
  cluster->run_for(2min);
  EXPECT_TRUE(has_first_object());
  ASSERT_TRUE(cluster->run_call(cluster->resume_collection(kNodeB)));
  wait_until([&] { return !has_first_object() && get_status(kNodeA).tier.problem.empty(); });
  EXPECT_EQ(cluster->get_bucket().objects.size(), list_objects().size() + 2);
}

TEST_F(Tier, OwnAnnouncementsAreRecognisedThroughLateWritesAndAnOutageOfWrites) {
  options.replica.announcement_interval = 1s;
  start_with_one_object();
  cluster->get_bucket().faults.first_write_delay = 20s;
  cluster->run_for(30s);
  cluster->get_bucket().faults = {.lost_reply_probability = 1, .max_effect_delay = 10s};
  cluster->run_for(3min);
  cluster->get_bucket().faults = {};
  cluster->replace_disk(kNodeA);
  cluster->start_node(kNodeA);
  expect_convergence();
  delete_first_piece();
  wait_until([&] { return !has_first_object(); });
}

TEST_F(Tier, OldDiskReadsNoStubWhoseObjectIsGone) {
  start_with_one_object();
  set_merges_paused(true);
  delete_first_piece();
  cluster->run_for(5s);
  const DiskImage old_disk = cluster->get_disk(kNodeC).take_image();
  set_merges_paused(false);
  wait_until([&] { return !has_first_object() && !get_status(kNodeA).has_pending_deletion; });
  cluster->replace_disk(kNodeC, old_disk);
  cluster->get_bucket().faults.denied_node = kNodeC;
  drop_requests(MessageType::kFetchPart, kNodeC);
  cluster->start_node(kNodeC);
  cluster->run_for(10s);
  EXPECT_THAT(cluster->run_call(cluster->read_shard(kNodeC, {})).get_error().message, HasSubstr("yet to fetch"));
  cluster->get_bucket().faults = {};
  heal_faults();
  expect_convergence();
}

TEST_F(Tier, SourceWithAReadErrorStaysUntilItsStubArrives) {
  start_cluster();
  set_merges_paused(true);
  insert_pieces(kNodeA, 1);
  cluster->run_for(2s);
  const std::string path = find_part_path(kNodeC, 1);
  const PartId id = cluster->get_replica_status(kNodeC, {}, StatusDetail::kParts)->parts.at(0).id;
  // Every read of the source fails, and no part file has room.
  cluster->get_disk(kNodeC).set_fault_hook([&](FileOperation operation, const std::string& other_path) {
    if (operation == FileOperation::kRead)
      return other_path == path ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
    const bool is_new_part = other_path.ends_with(".tmp") && other_path.find("/log") == std::string::npos;
    return is_new_part && operation == FileOperation::kAppend ? std::optional(ErrorCode::kDiskFull) : std::nullopt;
  });
  cluster->find_process(kNodeC)->host->report_suspect_part({}, id);
  cluster->run_for(2s);
  set_merges_paused(false);
  wait_until_tiered();
  cluster->run_for(60s);
  EXPECT_TRUE(cluster->get_disk(kNodeC).find_contents(path));
  cluster->get_disk(kNodeC).set_fault_hook({});
  expect_convergence();
  wait_until([&] { return !cluster->get_disk(kNodeC).find_contents(path); });
}

TEST_F(Tier, BackupHasTheWholePartsAndNamesNoObject) {
  start_with_one_object();
  BackupSource& source = cluster->find_process(kNodeB)->host->get_backup_source();
  const BackupLease lease = *cluster->run_call(source.create_lease({}));
  EXPECT_THAT(lease.image.state, testing::Not(HasSubstr(first_object)));
  // The lease keeps the object through a rewrite.
  const std::vector expected_pieces(acknowledged_pieces[{}].begin(), acknowledged_pieces[{}].end());
  delete_first_piece();
  cluster->run_for(40s);
  const ShardFile file = lease.image.files.at(0);
  const std::string bytes = *cluster->run_call(source.read_file(lease.id, file.id, 0, file.byte_count));
  EXPECT_EQ(compute_checksum(bytes), file.checksum);
  EXPECT_EQ(read_part_pieces(bytes), expected_pieces);
  source.release_lease(lease.id, std::nullopt);
  expect_convergence();
}

}  // namespace
}  // namespace wintrail
