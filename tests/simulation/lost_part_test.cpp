// No running replica has a part, and the operator accepts its loss. The checker's model has no such loss.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "replica/log/log_messages.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class LostPart : public Scenario {
 protected:
  void start_with_first_block() {
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 1);
    cluster->run_for(2s);
    lost_piece = cluster->make_piece();
  }

  // `lost_piece` is block 2 of 3. The writer keeps running, so its index has the piece's key.
  void damage_every_copy(const std::function<void(MemoryFileSystem&, const std::string& path)>& damage) {
    start_with_first_block();
    insert_piece(kNodeA, lost_piece);
    insert_pieces(kNodeA, 1);
    cluster->run_for(2s);
    saved_path_ = find_part_path(kNodeC, 2);
    saved_bytes_ = read_whole_file(cluster->get_disk(kNodeC), saved_path_);
    for (const NodeId node : cluster->get_nodes()) damage(cluster->get_disk(node), find_part_path(node, 2));
    wait_until_part_is_missing();
  }

  void wait_until_part_is_missing() {
    wait_until(
        [&] {
          return std::ranges::all_of(cluster->get_nodes(),
                                     [&](NodeId node) { return get_status(node).pending_part_count == 1; });
        },
        30min);
  }

  void remove_every_copy() { damage_every_copy(&MemoryFileSystem::remove_path); }

  void restore_saved_file() {
    replace_file(cluster->get_disk(kNodeC), get_shard_directory({}), saved_path_.substr(saved_path_.rfind('/') + 1),
                 saved_bytes_);
  }

  // Runs `pause` between the two halves of the file.
  void copy_saved_file(const std::function<void()>& pause) {
    const auto file = cluster->get_disk(kNodeC).create_file(saved_path_, WriteMode::kSmallAppends);
    file->append_bytes(saved_bytes_.substr(0, saved_bytes_.size() / 2));
    pause();
    file->append_bytes(saved_bytes_.substr(saved_bytes_.size() / 2));
    file->sync_data();
  }

  // Leaves A stopped with the only copy of `lost_piece`.
  void stop_only_holder() {
    start_with_first_block();
    drop_requests(MessageType::kStagePart, kNodeC);
    drop_requests(MessageType::kFetchPart, kNodeC);
    insert_piece(kNodeA, lost_piece);
    insert_pieces(kNodeA, 2);
    cluster->run_for(5s);
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    heal_faults();
    cluster->kill_node(kNodeA);
    cluster->run_for(10s);
  }

  void accept_loss() {
    ASSERT_FALSE(read_pieces(kNodeC));
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
    cluster->run_for(10s);
    const auto pieces = read_pieces(kNodeC);
    ASSERT_TRUE(pieces) << pieces.get_error().message;
    EXPECT_THAT(*pieces, testing::Contains(PieceId(1)));
    EXPECT_THAT(*pieces, testing::Not(testing::Contains(lost_piece.id)));
  }

  void expect_acknowledged_pieces(uint64_t quarantined_count = 0) {
    cluster->run_for(70s);
    for (const NodeId node : cluster->get_nodes()) {
      const auto pieces = read_pieces(node);
      ASSERT_TRUE(pieces) << pieces.get_error().message;
      EXPECT_THAT(*pieces, testing::ElementsAreArray(acknowledged_pieces[{}]));
      quarantined_count -= get_statistics(node).quarantined_block_count;
    }
    EXPECT_EQ(quarantined_count, 0);
  }

  TestPiece lost_piece;

 private:
  std::string saved_path_;
  std::string saved_bytes_;
};

TEST_F(LostPart, FailsQueriesWithoutConsent) {
  remove_every_copy();
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC)));
  cluster->run_for(30s);
  EXPECT_FALSE(read_pieces(kNodeC));
}

TEST_F(LostPart, ReplacementIsMergedWithItsNeighbours) {
  options.replica.merge_policy.fan_in = 4;
  remove_every_copy();
  accept_loss();
  acknowledged_pieces[{}].erase(lost_piece.id);
  insert_pieces(kNodeA, 30);
  expect_acknowledged_pieces();
  EXPECT_EQ(find_part_path(kNodeA, 1), find_part_path(kNodeA, 3));
}

TEST_F(LostPart, RetryIsStoredOnceEvenIfTheFileReturns) {
  remove_every_copy();
  accept_loss();
  insert_piece(kNodeA, lost_piece);
  expect_acknowledged_pieces();
  restore_saved_file();
  restart_node(kNodeC);
  expect_acknowledged_pieces();
}

TEST_F(LostPart, FileThatReturnsToARunningNodeIsAppended) {
  remove_every_copy();
  accept_loss();
  insert_pieces(kNodeA, 100);
  restore_saved_file();
  expect_acknowledged_pieces();
  EXPECT_EQ(list_part_paths(kNodeC).size(), get_status(kNodeC).target_part_count);
}

TEST_F(LostPart, FileIsAppendedAfterASlowCopy) {
  remove_every_copy();
  accept_loss();
  insert_pieces(kNodeA, 100);
  copy_saved_file([&] { cluster->run_for(3min); });
  expect_acknowledged_pieces();
}

TEST_F(LostPart, FileIsAppendedIfTheNodeRestartsDuringItsCopy) {
  remove_every_copy();
  accept_loss();
  insert_pieces(kNodeA, 100);
  copy_saved_file([&] {
    restart_node(kNodeC);
    cluster->run_for(20s);
  });
  expect_acknowledged_pieces();
}

TEST_F(LostPart, TruncatedFileIsQuarantinedOnceItHasStoppedGrowing) {
  remove_every_copy();
  accept_loss();
  insert_pieces(kNodeA, 100);
  acknowledged_pieces[{}].erase(lost_piece.id);
  copy_saved_file([&] {
    cluster->run_for(6min);
    expect_acknowledged_pieces(1);
  });
}

TEST_F(LostPart, MaskFileDelaysNoDeletionAfterARestart) {
  remove_every_copy();
  accept_loss();
  set_merges_paused(true);
  delete_pieces(kNodeA, "red", {PieceId(1)});
  cluster->run_for(2s);
  restart_node(kNodeC);
  cluster->run_for(5s);
  set_merges_paused(false);
  wait_until([&] { return !get_status(kNodeA).has_pending_deletion; });
}

TEST_F(LostPart, SourceFileThatReturnsIsQuarantinedButAnotherOrphanIsDeleted) {
  options.replica.merge_policy.fan_in = 2;
  start_with_first_block();
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  std::map<std::string, std::string> saved_files;
  const auto save_file = [&](uint64_t block) {
    const std::string path = find_part_path(kNodeC, block);
    saved_files[path.substr(path.rfind('/') + 1)] = read_whole_file(disk, path);
  };
  save_file(1);
  const std::string source_bytes = saved_files.begin()->second;
  insert_pieces(kNodeA, 2);
  cluster->run_for(10s);
  ASSERT_EQ(find_part_path(kNodeC, 1), find_part_path(kNodeC, 2));
  for (const NodeId node : cluster->get_nodes()) cluster->get_disk(node).remove_path(find_part_path(node, 1));
  wait_until_part_is_missing();
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
  cluster->run_for(10s);
  set_merges_paused(true);
  insert_pieces(kNodeA, 1);
  cluster->run_for(2s);
  save_file(4);
  set_merges_paused(false);
  insert_pieces(kNodeA, 10);
  cluster->run_for(10s);

  for (const auto& [name, bytes] : saved_files) replace_file(disk, get_shard_directory({}), name, bytes);
  cluster->run_for(70s);
  ASSERT_EQ(list_part_paths(kNodeC).size(), get_status(kNodeC).target_part_count + 2);
  insert_pieces(kNodeA, 100);
  cluster->run_for(20s);
  std::vector<std::string> paths = list_part_paths(kNodeC);
  EXPECT_EQ(std::erase_if(paths, [](const std::string& path) { return path.starts_with(get_shard_directory({})); }),
            get_status(kNodeC).target_part_count);
  ASSERT_THAT(paths, testing::ElementsAre(testing::HasSubstr("/quarantine/")));
  EXPECT_EQ(read_whole_file(disk, paths[0]), source_bytes);
}

TEST_F(LostPart, ReplacedNodeWithoutItsLogQuarantinesASource) {
  options.node_count = 4;
  options.replica.merge_policy.fan_in = 2;
  start_with_first_block();
  const std::string source_bytes = read_whole_file(cluster->get_disk(kNodeB), find_part_path(kNodeB, 1));
  cluster->kill_node(kNodeB);
  cluster->get_disk(kNodeB).remove_path(get_shard_directory({}) + "/log");
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeB, kNodeD}); })));
  wait_until([&] { return cluster->get_newest_map().shards[0].retiring_replicas.empty(); });
  insert_pieces(kNodeA, 2);
  cluster->run_for(10s);
  ASSERT_EQ(find_part_path(kNodeC, 1), find_part_path(kNodeC, 2));
  for (const NodeId node : {kNodeA, kNodeC, kNodeD}) cluster->get_disk(node).remove_path(find_part_path(node, 1));
  cluster->run_for(2min);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
  cluster->run_for(10s);
  cluster->start_node(kNodeB);
  cluster->run_for(30s);
  const std::vector<std::string> paths = list_part_paths(kNodeB);
  ASSERT_THAT(paths, testing::ElementsAre(testing::HasSubstr("/quarantine/")));
  EXPECT_EQ(read_whole_file(cluster->get_disk(kNodeB), paths[0]), source_bytes);
  EXPECT_FALSE(cluster->get_replica_status(kNodeB));
}

TEST_F(LostPart, DamagedCopiesAreQuarantined) {
  damage_every_copy([](auto& disk, const std::string& path) { disk.flip_bit(path, 100); });
  accept_loss();
  acknowledged_pieces[{}].erase(lost_piece.id);
  expect_acknowledged_pieces(3);
}

TEST_F(LostPart, HolderThatReturnsAppendsIt) {
  stop_only_holder();
  accept_loss();
  cluster->start_node(kNodeA);
  expect_acknowledged_pieces();
}

TEST_F(LostPart, AdjacentPartsAtTheStartOfTheShardAreAppended) {
  options.replica.merge_policy.fan_in = 4;
  start_with_first_block();
  drop_requests(MessageType::kStagePart, kNodeC);
  drop_requests(MessageType::kFetchPart, kNodeC);
  insert_pieces(kNodeA, 6);
  cluster->run_for(10s);
  ASSERT_EQ(find_part_path(kNodeA, 1), find_part_path(kNodeA, 4));
  insert_pieces(kNodeA, 2);
  cluster->run_for(5s);
  ASSERT_GT(get_status(kNodeC).pending_part_count, 1);
  // The new process has not indexed the keys of the lost parts.
  cluster->kill_node(kNodeC);
  cluster->replace_disk(kNodeB);
  heal_faults();
  cluster->kill_node(kNodeA);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
  cluster->run_for(10s);
  cluster->start_node(kNodeA);
  expect_acknowledged_pieces();
}

TEST_F(LostPart, HolderThatRestartsBeforeItsRecoveryAppendsIt) {
  options.replica.merge_policy.fan_in = 2;
  stop_only_holder();
  accept_loss();
  drop_requests(MessageType::kAppendBlock, kNodeA);
  cluster->start_node(kNodeA);
  wait_until([&] {
    return cluster->get_replica_status(kNodeA) && get_status(kNodeA).log_position == get_status(kNodeC).log_position;
  });
  cluster->cut_power(kNodeA);
  heal_faults();
  expect_acknowledged_pieces();
}

// C has only the first source of the merged part.
TEST_F(LostPart, HolderOfAMergedPartThatReturnsAfterATrimAppendsItsOtherBlocks) {
  options.replica.log_retention_entries = 8;
  options.replica.merge_policy.fan_in = 2;
  stop_only_holder();
  ASSERT_LT(get_status(kNodeC).target_part_count, 4);
  accept_loss();
  insert_pieces(kNodeB, 100);
  cluster->start_node(kNodeA);
  expect_acknowledged_pieces();
  EXPECT_EQ(get_statistics(kNodeA).rebuild_count, 1);
}

TEST_F(LostPart, RecoveredSourceIsNotQuarantinedAfterARestart) {
  options.replica.merge_policy.fan_in = 2;
  stop_only_holder();
  accept_loss();
  cluster->start_node(kNodeA);
  expect_acknowledged_pieces();
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  cluster->run_for(10s);
  insert_pieces(kNodeA, 100);
  expect_acknowledged_pieces();
}

TEST_F(LostPart, NewWriterRefusesInsertsUntilTheLossIsAccepted) {
  remove_every_copy();
  restart_node(kNodeA);
  cluster->run_for(10s);
  const InsertReplies replies = try_insert(kNodeA, cluster->make_piece());
  ASSERT_FALSE(replies);
  EXPECT_FALSE(replies.get_error().is_outcome_unknown);
  EXPECT_THAT(replies.get_error().message, testing::HasSubstr("no replica holds the batch keys"));
  accept_loss();
  insert_pieces(kNodeA, 1);
}

// One part holds `deleted_batch` and `kept_piece`, and a deletion has removed the first of them.
class LostPartWithDeletion : public Scenario {
 protected:
  void start_with_deletion() {
    options.max_shard_count = 2;
    options.replica.merge_policy.fan_in = 2;
    start_cluster();
    cluster->disable_checks();
    deleted_batch = {cluster->make_piece()};
    deleted_batch[0].service = "a";
    ASSERT_TRUE(retry_batch());
    kept_piece = cluster->make_piece();
    insert_piece(kNodeA, kept_piece);
    cluster->run_for(5s);
    delete_pieces(kNodeA, "", {deleted_batch[0].id});
    cluster->run_for(30s);
    ASSERT_EQ(get_status(kNodeA).target_part_count, 1);
  }

  void lose_object() {
    options.tiering_age = 3s;
    start_with_deletion();
    ASSERT_EQ(std::erase_if(
                  cluster->get_bucket().objects,
                  [](const auto& pair) { return !pair.first.ends_with("/marker") && !is_announcement(pair.first); }),
              1);
    const PartId id = cluster->get_replica_status(kNodeA, {}, StatusDetail::kParts)->parts.at(0).id;
    for (const NodeId node : cluster->get_nodes()) cluster->find_process(node)->host->report_suspect_part({}, id);
    cluster->run_for(10s);
    accept_loss();
    ASSERT_THAT(*read_pieces(kNodeA), testing::IsEmpty());
  }

  void accept_loss() {
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {.allows_data_loss = true})));
    cluster->run_for(20s);
  }

  void restart_nodes() {
    for (const NodeId node : cluster->get_nodes()) restart_node(node);
    cluster->run_for(10s);
  }

  Result<BatchReceipt> retry_batch() { return cluster->run_call(send_routed_batch(*cluster, kNodeA, deleted_batch)); }

  void expect_refused_retry() {
    const Result<BatchReceipt> receipt = retry_batch();
    ASSERT_FALSE(receipt);
    EXPECT_EQ(receipt.get_error().code, ErrorCode::kRetryIncomplete);
    EXPECT_TRUE(receipt.get_error().is_outcome_unknown);
    EXPECT_EQ(read_cluster_pieces(*cluster)->count(deleted_batch[0].id), 0);
  }

  std::vector<TestPiece> deleted_batch;
  TestPiece kept_piece;
};

TEST_F(LostPartWithDeletion, RetryIsRefusedByEveryWriterAndAfterAMerge) {
  lose_object();
  expect_refused_retry();
  restart_nodes();
  expect_refused_retry();
  insert_pieces(kNodeA, 8);
  cluster->run_for(20s);
  restart_nodes();
  expect_refused_retry();
}

TEST_F(LostPartWithDeletion, RetryIsRefusedFromAKeyFile) {
  options.replica.key_files_per_window = 3600;
  options.replica.min_keys_per_file = 1;
  lose_object();
  insert_pieces(kNodeA, 8);
  restart_nodes();
  insert_pieces(kNodeA, 8);
  expect_refused_retry();
}

TEST_F(LostPartWithDeletion, RetryIsRefusedAfterItsServiceHasMoved) {
  lose_object();
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, 1)));
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, "a", ShardId(1), 1)));
  restart_nodes();
  // The gateway requests the shard's key filter after some lookups.
  for (int attempt = 0; attempt < 20 && !HasFailure(); ++attempt) expect_refused_retry();
}

TEST_F(LostPartWithDeletion, PartWithUnreadableKeysIsReplacedOnlyAfterTheDeduplicationWindow) {
  options.replica.deduplication_time = 5min;
  start_with_deletion();
  for (const NodeId node : cluster->get_nodes()) cluster->get_disk(node).remove_path(find_part_path(node, 1));
  restart_nodes();
  accept_loss();
  restart_nodes();
  EXPECT_FALSE(retry_batch());
  // The restart has ended the consent.
  accept_loss();
  EXPECT_FALSE(retry_batch());
  EXPECT_FALSE(read_pieces(kNodeA));
  cluster->run_for(5min);
  EXPECT_THAT(*read_pieces(kNodeA), testing::IsEmpty());
  insert_pieces(kNodeA, 1);
}

}  // namespace
}  // namespace wintrail
