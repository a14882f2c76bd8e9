// The limits in docs/guarantees.md that lose a line or give a wrong answer. Each test ends with the promise that its
// limit breaks, and fails once that limit is gone.
#include <gmock/gmock.h>

#include "simulation/routed_client.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

constexpr Duration kWindow = 8s;

class GuaranteeLimits : public Scenario {
 protected:
  // The checker would report each of these outcomes.
  void start_unchecked_cluster() {
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 1);
    cluster->run_for(2s);
    piece = cluster->make_piece();
  }

  // Only A's disk keeps what A and B have acknowledged while C was down.
  void give_up_last_holder() {
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    for (const NodeId node : {kNodeB, kNodeC}) cluster->start_node(node);
    cluster->run_for(15s);
    ASSERT_FALSE(cluster->run_call(cluster->restore_logs(kNodeC)));
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(10s);
  }

  void use_short_window() {
    options.replica.deduplication_time = kWindow;
    options.replica.deduplication_blocks = 4;
  }

  void advance_window() {
    for (const TimePoint end_time = cluster->get_time() + (2 * kWindow); is_running_before(end_time);) {
      insert_pieces(kNodeA, 1);
      cluster->run_for(1s);
    }
  }

  // Throws if a read fails, so that a refusal does not pass for the wrong answer.
  size_t count_copies() { return read_cluster_pieces(*cluster)->count(piece.id); }

  TestPiece piece;
};

TEST_F(GuaranteeLimits, LineOutlivesTheDamageOfEveryCopy) {
  start_unchecked_cluster();
  insert_piece(kNodeA, piece);
  cluster->run_for(2s);
  for (const NodeId node : cluster->get_nodes()) cluster->get_disk(node).flip_bit(find_part_path(node, 2), 100);
  wait_until(
      [&] {
        return get_status(kNodeA).pending_part_count + get_status(kNodeB).pending_part_count +
                   get_status(kNodeC).pending_part_count ==
               3;
      },
      30min);
  ASSERT_FALSE(read_pieces(kNodeA));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true})));
  cluster->run_for(10s);
  const size_t copy_count = count_copies();
  EXPECT_KNOWN_BUG(EXPECT_EQ(copy_count, 1), "copy_count");
}

TEST_F(GuaranteeLimits, LineIsVisibleWhileItsGivenUpHolderIsAway) {
  start_unchecked_cluster();
  cluster->kill_node(kNodeC);
  insert_piece(kNodeA, piece);
  give_up_last_holder();
  const auto copy_count = std::ranges::count(*read_pieces(kNodeC), piece.id);
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  expect_convergence();
  EXPECT_KNOWN_BUG(EXPECT_EQ(copy_count, 1), "copy_count");
}

TEST_F(GuaranteeLimits, DeletedLineStaysHiddenWhileTheGivenUpHolderOfItsDeletionIsAway) {
  start_unchecked_cluster();
  insert_piece(kNodeA, piece);
  cluster->run_for(2s);
  cluster->kill_node(kNodeC);
  delete_pieces(kNodeA, "", {piece.id});
  give_up_last_holder();
  const auto copy_count = std::ranges::count(*read_pieces(kNodeC), piece.id);
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  ASSERT_EQ(count_copies(), 0);
  EXPECT_KNOWN_BUG(EXPECT_EQ(copy_count, 0), "copy_count");
}

TEST_F(GuaranteeLimits, LineOutlivesTwoFastClocks) {
  options.replica.retention = 24h;
  start_unchecked_cluster();
  insert_piece(kNodeA, piece);
  cluster->set_wall_clock_offset(kNodeA, 48h);
  cluster->run_for(60s);
  ASSERT_EQ(count_copies(), 1);
  cluster->set_wall_clock_offset(kNodeB, 48h);
  cluster->run_for(60s);
  EXPECT_EQ(count_copies(), 1);
}

// A disk that ignores fdatasync returns from a power cut with an older state.
TEST_F(GuaranteeLimits, LineOutlivesTwoOldDisksAndARollbackOfTheStore) {
  start_unchecked_cluster();
  cluster->kill_node(kNodeC);
  const StoreImage old_store = cluster->get_store().get_image();
  const std::array old_disks{cluster->get_disk(kNodeA).take_image(), cluster->get_disk(kNodeB).take_image()};
  insert_piece(kNodeA, piece);
  for (const NodeId node : {kNodeA, kNodeB}) cluster->replace_disk(node, old_disks.at(node.value));
  cluster->roll_back_store(old_store);
  heal_faults();
  cluster->run_for(20s);
  const size_t copy_count = count_copies();
  EXPECT_KNOWN_BUG(EXPECT_EQ(copy_count, 1), "copy_count");
}

TEST_F(GuaranteeLimits, TieredLineOutlivesOldDisksAfterItsObjectWasRewritten) {
  options.tiering_age = 3s;
  start_unchecked_cluster();
  const std::vector batch{piece, cluster->make_piece()};
  ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, batch)));
  cluster->run_for(1min);
  const StoreImage old_store = cluster->get_store().get_image();
  std::map<NodeId, DiskImage> old_disks;
  for (const NodeId node : cluster->get_nodes()) old_disks[node] = cluster->get_disk(node).take_image();
  delete_pieces(kNodeA, "", {batch[1].id});
  wait_until([&] { return !get_status(kNodeA).has_pending_deletion; }, 5min);
  ASSERT_EQ(count_copies(), 1);
  for (const auto& [node, image] : old_disks) cluster->replace_disk(node, image);
  cluster->roll_back_store(old_store);
  heal_faults();
  cluster->run_for(5min);
  const uint64_t lost_object_count = get_status(kNodeA).tier.lost_object_count;
  EXPECT_KNOWN_BUG(EXPECT_EQ(lost_object_count, 0), "lost_object_count");
}

// Only D, which holds no replica, keeps the record of the give-up of A and B.
class ContinuedHistory : public GuaranteeLimits {
 protected:
  void SetUp() override;

  GiveUpId give_up_id;
};

void ContinuedHistory::SetUp() {
  options.node_count = 4;
  options.max_shard_count = 2;
  start_unchecked_cluster();
  const StoreImage old_store = cluster->get_store().get_image();
  for (const NodeId node : {kNodeA, kNodeB}) cluster->kill_node(node);
  restart_node(kNodeC);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA, kNodeB}, /*allows_data_loss=*/true})));
  give_up_id = get_lineage(cluster->get_newest_map()).get_id();
  cluster->kill_node(kNodeD);
  cluster->replace_disk(kNodeC);
  cluster->roll_back_store(old_store);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) cluster->start_node(node);
  cluster->run_for(15s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 2, 1)));
  cluster->run_for(5s);
  insert_piece(kNodeA, piece);
  ASSERT_EQ(count_copies(), 1);

  cluster->start_node(kNodeD);
  cluster->run_for(15s);
}

TEST_F(ContinuedHistory, HistoryOfGivenUpReplicasOutlastsTheReturnOfTheGiveUp) {
  (void)cluster->run_call(cluster->restore_logs(kNodeD, {.allows_data_loss = true}));
  cluster->run_for(30s);
  EXPECT_EQ(count_copies(), 1);
  EXPECT_FALSE(cluster->find_process(kNodeD)->directory->check_lineage());

  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeD, {.kept_lineages = {GiveUpId()}})));
  cluster->run_for(30s);
  EXPECT_EQ(count_copies(), 1);
  EXPECT_TRUE(cluster->find_process(kNodeD)->directory->check_lineage());
  insert_pieces(kNodeA, 1);
}

TEST_F(ContinuedHistory, NeedsAChoiceAfterAFurtherLossOfTheStore) {
  cluster->roll_back_store({});
  for (const NodeId node : cluster->get_nodes()) restart_node(node);
  cluster->run_for(30s);
  const Status refusal = cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true}));
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.get_error().message, testing::HasSubstr("lineage 0000000000000000 is on node-0, node-1, node-2"));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.kept_lineages = {GiveUpId()}})));
  cluster->run_for(30s);
  EXPECT_EQ(count_copies(), 1);
}

// Every log of shard 0 has a routing change that the chosen history lacks.
TEST_F(ContinuedHistory, LineFromBeforeTheForkOutlastsTheChoiceOfTheGiveUp) {
  ASSERT_TRUE(
      cluster->run_call(cluster->restore_logs(kNodeD, {.allows_data_loss = true, .kept_lineages = {give_up_id}})));
  cluster->run_for(30s);
  const PieceId common_id(1);
  const size_t copy_count = read_cluster_pieces(*cluster)->count(common_id);
  ASSERT_TRUE(copy_count > 0 || cluster->get_checker().list_quarantined_pieces(kNodeA).contains(common_id));
  ASSERT_TRUE(count_copies() > 0 || cluster->get_checker().list_quarantined_pieces(kNodeA).contains(piece.id));
  EXPECT_KNOWN_BUG(EXPECT_EQ(copy_count, 1), "copy_count");
}

TEST_F(GuaranteeLimits, RetryWithoutItsAgeIsStoredOnceAfterItsKeyHasExpired) {
  use_short_window();
  start_unchecked_cluster();
  insert_piece(kNodeA, piece);
  advance_window();
  insert_piece(kNodeA, piece);
  const size_t copy_count = count_copies();
  EXPECT_KNOWN_BUG(EXPECT_EQ(copy_count, 1), "copy_count");
}

}  // namespace
}  // namespace wintrail
