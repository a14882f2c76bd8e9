// A replica returns after the kept history has trimmed every entry that the two logs share.
#include <gmock/gmock.h>

#include "simulation/saved_state.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

// The parameter says whether the returning log has writer sessions. One that was last written before release 0.3.0 has
// none.
class TrimmedLog : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  TrimmedLog() {
    options.replica.log_retention_entries = 8;
    options.replica.merge_policy.fan_in = 4;
  }

  // Leaves A and B in the first of two histories. The checker's model has only one.
  void start_first_history() {
    start_cluster();
    insert_pieces(kNodeA, 5);
    expect_convergence();
    cluster->disable_checks();
    old_disk_ = cluster->get_disk(kNodeB).take_image();
    give_up_node(kNodeC, kNodeA);
    first_lineage_ = cluster->get_newest_map().lineage;
  }

  void give_up_node(NodeId absent_node, NodeId survivor) {
    cluster->cut_power(absent_node);
    cluster->replace_disk(kNodeB, old_disk_);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(survivor);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {{absent_node}})));
    wait_until([&] { return get_status(kNodeB).accepts_inserts && get_status(survivor).accepts_inserts; });
  }

  void start_returning_node(NodeId node) {
    if (!GetParam()) update_saved_state(*cluster, node, {}, [](ShardState& state) { state.writer_sessions.clear(); });
    const Lineage lineage = cluster->get_newest_map().lineage;
    cluster->start_node(node);
    if (lineage.descends_from(first_lineage_)) return;
    cluster->run_for(3s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.kept_lineages = {lineage.get_id()}})));
  }

  void delete_piece(const TestPiece& piece) {
    ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeB, {}, {piece.id})));
    cluster->run_for(20s);
    ASSERT_EQ(get_status(kNodeB).masked_row_count, 0);
    acknowledged_pieces[{}].erase(piece.id);
  }

  void expect_every_piece_once() {
    cluster->run_for(30s);
    const auto pieces = read_pieces(kNodeB);
    ASSERT_TRUE(pieces) << pieces.get_error().message;
    EXPECT_THAT(*pieces, testing::ElementsAreArray(acknowledged_pieces[{}]));
  }

  void miss_deletion_and_key_expiry() {
    cluster->disable_checks();
    insert_pieces(kNodeA, 5);
    const TestPiece piece = cluster->make_piece();
    insert_piece(kNodeA, piece);
    cluster->run_for(5s);
    cluster->kill_node(kNodeC);
    // One merged part then spans more than the key window.
    cluster->run_for(61min);
    insert_pieces(kNodeA, 4200);
    cluster->run_for(30s);
    ASSERT_EQ(find_part_path(kNodeA, 1), find_part_path(kNodeA, 3700));
    delete_piece(piece);
    start_returning_node(kNodeC);
    expect_every_piece_once();
  }

  void restore_shard(size_t piece_count = 4) {
    insert_pieces(kNodeA, piece_count);
    cluster->roll_back_store({});
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
    expect_convergence();
  }

  void miss_expiry() {
    cluster->disable_checks();
    insert_pieces(kNodeA, 6);
    cluster->run_for(5s);
    cluster->kill_node(kNodeC);
    insert_pieces(kNodeA, 60);
    for (const Duration retention : {Duration(10s), Duration(24h)}) {
      ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [retention](ClusterMap& map) {
        map.retention = retention;
        ++map.retention_version;
      })));
      cluster->run_for(1min);
    }
    acknowledged_pieces.clear();
    start_returning_node(kNodeC);
    expect_every_piece_once();
  }

  void stop_during_rebuild() {
    insert_pieces(kNodeA, 6);
    expect_convergence();
    cluster->kill_node(kNodeC);
    insert_pieces(kNodeA, 60);
    drop_requests(MessageType::kCompareBlock, kNodeC);
    drop_requests(MessageType::kFetchPart, kNodeC);
    start_returning_node(kNodeC);
    cluster->run_for(20s);
    cluster->kill_node(kNodeC);
  }

  void return_with_full_disk() {
    cluster->get_checker().record_full_disk(kNodeC);
    insert_pieces(kNodeA, 3, 300'000);
    expect_convergence();
    cluster->kill_node(kNodeC);
    insert_pieces(kNodeA, 1, 300'000);
    insert_pieces(kNodeA, 60);
    cluster->run_for(10s);
    ASSERT_EQ(find_part_path(kNodeA, 1), find_part_path(kNodeA, 4));
    MemoryFileSystem& disk = cluster->get_disk(kNodeC);
    disk.set_capacity(cluster->get_disk(kNodeA).get_used_bytes() + (disk.get_used_bytes() / 2) +
                      options.replica.reserved_disk_bytes);
    start_returning_node(kNodeC);
    cluster->run_for(10s);
    insert_pieces(kNodeA, 100);
  }

 private:
  DiskImage old_disk_;
  Lineage first_lineage_;
};

TEST_P(TrimmedLog, ForkIsKeptIfARetryHasTheSameBlockNumberInBothHistories) {
  start_first_history();
  const TestPiece forked_piece = cluster->make_piece();
  const TestPiece retried_piece = cluster->make_piece();
  insert_piece(kNodeB, forked_piece);
  insert_piece(kNodeB, retried_piece);
  give_up_node(kNodeA, kNodeC);
  insert_pieces(kNodeB, 1);
  insert_piece(kNodeB, retried_piece);
  insert_pieces(kNodeB, 60);
  start_returning_node(kNodeA);
  expect_every_piece_once();
}

TEST_P(TrimmedLog, ForkIsKeptIfADeletionHasEmptiedTheComparedBlock) {
  start_first_history();
  const TestPiece forked_piece = cluster->make_piece();
  insert_piece(kNodeB, forked_piece);
  give_up_node(kNodeA, kNodeC);
  const TestPiece deleted_piece = cluster->make_piece();
  insert_piece(kNodeB, deleted_piece);
  insert_pieces(kNodeB, 60);
  delete_piece(deleted_piece);
  start_returning_node(kNodeA);
  expect_every_piece_once();
}

TEST_P(TrimmedLog, ForkIsKeptWhileNoReplicaCanCompareIt) {
  start_first_history();
  insert_pieces(kNodeB, 2);
  give_up_node(kNodeA, kNodeC);
  insert_pieces(kNodeB, 60);
  cluster->run_for(10s);
  const std::string path = find_part_path(kNodeB, 7);
  const std::string bytes = read_whole_file(cluster->get_disk(kNodeB), path);
  for (const NodeId node : {kNodeB, kNodeC}) cluster->get_disk(node).remove_path(find_part_path(node, 7));
  start_returning_node(kNodeA);
  cluster->run_for(30s);
  replace_file(cluster->get_disk(kNodeB), get_shard_directory({}), path.substr(path.rfind('/') + 1), bytes);
  restart_node(kNodeB);
  expect_every_piece_once();
}

// As after the restore of a writer with its memory.
TEST_P(TrimmedLog, SessionThatContinuesInBothHistoriesDoesNotHideAFork) {
  start_first_history();
  insert_pieces(kNodeB, 2);
  give_up_node(kNodeA, kNodeC);
  insert_pieces(kNodeB, 60);
  ChainHash session_id;
  cluster->kill_node(kNodeC);
  update_saved_state(*cluster, kNodeC, {}, [&](ShardState& state) { session_id = state.writer_sessions.back().id; });
  update_saved_state(*cluster, kNodeA, {}, [&](ShardState& state) { state.writer_sessions.back().id = session_id; });
  cluster->start_node(kNodeC);
  start_returning_node(kNodeA);
  expect_every_piece_once();
}

TEST_P(TrimmedLog, PrefixIsDeletedWithTheLinesThatWereDeletedInItsAbsence) {
  start_cluster();
  insert_pieces(kNodeA, 5);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  expect_convergence();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 60);
  delete_piece(piece);
  start_returning_node(kNodeC);
  expect_convergence();
  wait_until([&] { return !get_status(kNodeA).has_pending_deletion; });
  EXPECT_EQ(get_statistics(kNodeC).rebuild_count, 1);
  EXPECT_EQ(get_statistics(kNodeC).quarantined_block_count, 0);
}

TEST_P(TrimmedLog, DeletedPrefixWithoutBatchKeysIsNotQuarantined) {
  start_cluster();
  miss_deletion_and_key_expiry();
  EXPECT_EQ(get_statistics(kNodeC).quarantined_block_count, 0);
}

TEST_P(TrimmedLog, DeletedPrefixInARestoredShardIsQuarantinedOnlyWithoutSessions) {
  start_cluster();
  restore_shard();
  miss_deletion_and_key_expiry();
  EXPECT_EQ(get_statistics(kNodeC).quarantined_block_count, GetParam() ? 0 : 1);
}

TEST_P(TrimmedLog, PrefixThatExpiredUnderAShorterRetentionIsNotQuarantined) {
  start_cluster();
  miss_expiry();
  EXPECT_EQ(get_statistics(kNodeC).quarantined_block_count, 0);
}

TEST_P(TrimmedLog, PrefixIsNotQuarantinedAfterARestartDuringTheRebuild) {
  start_cluster();
  stop_during_rebuild();
  heal_faults();
  expect_convergence();
  EXPECT_EQ(get_statistics(kNodeC).quarantined_block_count, 0);
}

TEST_P(TrimmedLog, RebuildOnAFullDiskGetsTheSpaceOfExpiredParts) {
  options.replica.retention = 2min;
  start_cluster();
  insert_pieces(kNodeA, 20, 3000);
  expect_convergence();
  cluster->kill_node(kNodeC);
  cluster->run_for(150s);
  acknowledged_pieces.clear();
  insert_pieces(kNodeA, 20, 3000);
  start_returning_node(kNodeC);
  MemoryFileSystem& disk = cluster->get_disk(kNodeC);
  const uint64_t capacity = disk.get_used_bytes();
  disk.set_capacity(capacity);
  wait_until([&] { return disk.get_used_bytes() < capacity / 2; });
  disk.set_capacity(std::nullopt);
  expect_convergence();
}

TEST_P(TrimmedLog, RebuildOnAFullDiskGetsTheSpaceOfMergedParts) {
  start_cluster();
  return_with_full_disk();
  wait_until([&] { return get_status(kNodeC).state == ReplicaState::kActive; });
  expect_every_piece_once();
}

// Without sessions, nothing shows that the blocks are no acknowledged fork, so they are kept where no query sees them.
TEST_P(TrimmedLog, ExpiredPrefixInARestoredShardIsQuarantinedOnlyWithoutSessions) {
  // Their batch keys would show it too.
  options.replica.deduplication_time = 5s;
  options.replica.deduplication_blocks = 0;
  start_cluster();
  restore_shard();
  miss_expiry();
  EXPECT_EQ(get_statistics(kNodeC).quarantined_block_count == 0, GetParam());
}

TEST_P(TrimmedLog, RebuildOnAFullDiskDoesNotWaitInARestoredShard) {
  start_cluster();
  restore_shard(0);
  return_with_full_disk();
  wait_until([&] { return get_status(kNodeC).state == ReplicaState::kActive; });
}

INSTANTIATE_TEST_SUITE_P(WriterSessions, TrimmedLog, testing::Bool());

}  // namespace
}  // namespace wintrail
