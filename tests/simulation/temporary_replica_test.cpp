// Temporary replicas against second failures, stale maps, lost disks, deletions and rollbacks of the store.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "replica/read/backup_source.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using testing::ElementsAre;

class TemporaryReplica : public Scenario {
 protected:
  TemporaryReplica() {
    options.node_count = 4;
    options.repair = SelfRepairOptions();
  }

  ShardPlacement get_placement() const { return cluster->get_newest_map().shards[0]; }
  bool is_voter(NodeId node) const { return get_status(node).is_current && get_status(node).is_voting; }
  uint64_t count_fetched_parts(NodeId node) const { return get_statistics(node).fetched_part_count; }

  // The history stays in five inserted parts.
  void start_with_history() {
    start_cluster();
    set_merges_paused(true);
    old_piece = cluster->make_piece();
    insert_piece(kNodeA, old_piece);
    insert_pieces(kNodeA, 4);
    expect_convergence();
  }

  void replace_node_temporarily(NodeId node = kNodeC) {
    cluster->cut_power(node);
    wait_until([this] { return is_voter(kNodeD); }, 20s);
    ASSERT_TRUE(get_placement().is_absent_replica(node));
  }

  void expect_original_placement() {
    expect_convergence();
    EXPECT_THAT(get_placement().replicas, ElementsAre(kNodeA, kNodeB, kNodeC));
  }

  // Does what the status asks for, as an operator would.
  void restore_logs_until_converged() {
    for (int attempt = 0; attempt < 10 && find_divergence(*cluster); ++attempt) {
      (void)cluster->run_call(cluster->restore_logs(kNodeA));
      cluster->run_for(8s);
    }
  }

  TestPiece old_piece;
};

TEST_F(TemporaryReplica, RestartCopiesNoHistory) {
  start_with_history();
  const std::vector<std::string> old_paths = list_part_paths(kNodeA);
  replace_node_temporarily(kNodeA);
  EXPECT_THAT(get_placement().replicas, ElementsAre(kNodeB, kNodeC, kNodeD));
  insert_pieces(kNodeB, 3);
  cluster->run_for(1min);
  EXPECT_EQ(list_part_paths(kNodeD).size(), 3U);
  EXPECT_GT(get_status(kNodeD).postponed_byte_count, 0U);
  cluster->start_node(kNodeA);
  expect_original_placement();
  EXPECT_EQ(count_fetched_parts(kNodeD), 0U);
  EXPECT_EQ(count_fetched_parts(kNodeA), 3U);
  EXPECT_THAT(list_part_paths(kNodeA), testing::IsSupersetOf(old_paths));
}

TEST_F(TemporaryReplica, FormerOneCopiesNoHistoryAfterItsOwnRestart) {
  start_with_history();
  replace_node_temporarily();
  cluster->kill_node(kNodeD);
  cluster->start_node(kNodeC);
  wait_until([this] { return !get_placement().is_moving(); });
  // The replica is deleted only once all three others have answered.
  cluster->kill_node(kNodeB);
  cluster->start_node(kNodeD);
  cluster->run_for(2s);
  restart_node(kNodeD);
  const std::vector<std::string> paths = list_part_paths(kNodeD);
  cluster->run_for(5s);
  EXPECT_TRUE(get_status(kNodeD).is_current);
  EXPECT_THAT(paths, testing::IsEmpty());
  EXPECT_EQ(count_fetched_parts(kNodeD), 0U);
}

TEST_F(TemporaryReplica, OpensOnANodeFromWhichABackupWasReadingTheShard) {
  start_with_history();
  BackupSource& source = cluster->find_process(kNodeC)->host->get_backup_source();
  const BackupLease lease = *cluster->run_call(source.create_lease({}));
  const auto renew_lease = [&] { (void)cluster->run_call(source.read_file(lease.id, lease.image.files[0].id, 0, 1)); };
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
  wait_until([&] { return !cluster->get_replica_status(kNodeC); }, 30s);
  renew_lease();
  cluster->cut_power(kNodeA);
  wait_until([&] { return cluster->get_replica_status(kNodeC) && is_voter(kNodeC); }, 20s);
}

TEST_F(TemporaryReplica, ShortAbsenceMovesNothing) {
  start_with_history();
  cluster->cut_power(kNodeC);
  cluster->run_for(8s);
  cluster->start_node(kNodeC);
  cluster->run_for(30s);
  EXPECT_EQ(count_entries(EntryType::kChangeReplicas), 0U);
}

TEST_F(TemporaryReplica, MoveDoesNotFinishAlthoughTheReplicaIsComplete) {
  start_cluster();
  replace_node_temporarily();
  insert_pieces(kNodeA, 2);
  cluster->run_for(1min);
  EXPECT_EQ(get_status(kNodeD).state, ReplicaState::kActive);
  EXPECT_THAT(get_placement().retiring_replicas, ElementsAre(kNodeC));
  cluster->start_node(kNodeC);
  expect_original_placement();
}

TEST_F(TemporaryReplica, NoneStartsBeforeFormatVersionFour) {
  options.format_version = 2;
  start_with_history();
  cluster->cut_power(kNodeC);
  cluster->run_for(1min);
  EXPECT_FALSE(get_placement().is_moving());
}

TEST_F(TemporaryReplica, InsertsPauseOnlyBrieflyForBothMoves) {
  start_with_history();
  cluster->cut_power(kNodeC);
  cluster->run_for(5s);
  start_load(kNodeB, {}, 50ms);
  wait_until([this] { return is_voter(kNodeD); }, 15s);
  cluster->start_node(kNodeC);
  wait_until([this] { return !get_placement().is_moving(); });
  stop_load();
  EXPECT_LT(std::ranges::max(acknowledgement_times), 500ms);
}

TEST_F(TemporaryReplica, RebootWithoutAStoreQuorumNeedsNoOperator) {
  start_with_history();
  replace_node_temporarily();
  insert_pieces(kNodeA, 2);
  cluster->cut_power(kNodeB);
  cluster->get_store().set_quorum(false);
  cluster->run_for(10s);
  cluster->get_store().set_quorum(true);
  // The store restarts with all of its data, in a new incarnation.
  cluster->roll_back_store(StoreImage(cluster->get_store().get_image()));
  cluster->start_node(kNodeB);
  cluster->run_for(12s);
  insert_pieces(kNodeB, 1);
  EXPECT_EQ(read_pieces(kNodeB)->size(), 8U);
}

TEST_F(TemporaryReplica, PowerCutAfterTheMoveNeedsNoOperator) {
  start_with_history();
  replace_node_temporarily();
  for (const NodeId node : {kNodeA, kNodeB, kNodeD}) cluster->cut_power(node);
  cluster->roll_back_store(StoreImage(cluster->get_store().get_image()));
  for (const NodeId node : {kNodeA, kNodeB, kNodeD}) cluster->start_node(node);
  cluster->run_for(15s);
  insert_pieces(kNodeA, 1);
  EXPECT_EQ(read_pieces(kNodeB)->size(), 6U);
}

TEST_F(TemporaryReplica, FetchesTheHistoryOnceAPeerIsDestroyed) {
  start_with_history();
  replace_node_temporarily();
  cluster->replace_disk(kNodeA);
  insert_pieces(kNodeB, 1);
  insert_piece(kNodeB, old_piece);
  wait_until([this] { return get_status(kNodeD).state == ReplicaState::kActive; }, 5s);
  EXPECT_EQ(read_pieces(kNodeD)->size(), 6U);
  heal_faults();
  expect_original_placement();
}

TEST_F(TemporaryReplica, RetriesThatBothPeersConfirmCopyNoMergedPart) {
  start_with_history();
  const TestPiece second_piece = cluster->make_piece();
  insert_piece(kNodeA, second_piece);
  set_merges_paused(false);
  wait_until([this] { return get_status(kNodeA).target_part_count == 1; });
  replace_node_temporarily();
  for (const TestPiece& piece : {old_piece, second_piece}) insert_piece(kNodeA, piece);
  cluster->run_for(5s);
  EXPECT_EQ(count_fetched_parts(kNodeD), 0U);
}

// Both peers are active, as far as the temporary replica can tell, but only it can give the second confirmation.
TEST_F(TemporaryReplica, ConfirmsARetryInsideALargePartBehindABrokenLink) {
  options.replica.merge_policy.fan_in = 4;
  start_cluster();
  cluster->disable_checks();
  old_piece = cluster->make_piece();
  insert_piece(kNodeA, old_piece);
  insert_pieces(kNodeA, 3, 3 * kFullBufferBytes / 8);
  wait_until([this] { return get_status(kNodeA).target_part_count == 1; });
  ASSERT_GT(get_status(kNodeA).target_byte_count, kFullBufferBytes);
  replace_node_temporarily();
  insert_piece(kNodeA, old_piece);
  cluster->run_for(5s);
  EXPECT_EQ(count_fetched_parts(kNodeD), 0U);
  cluster->get_network().block_link(kNodeA, kNodeB);
  insert_piece(kNodeA, old_piece);
  EXPECT_EQ(count_fetched_parts(kNodeD), 1U);
}

TEST_F(TemporaryReplica, StoreIsNoEvidenceForItsProcessAtAnotherAddress) {
  start_with_history();
  // The regular check of the evidence has become rare by then.
  cluster->run_for(3min);
  replace_node_temporarily();
  cluster->run_for(2s);
  cluster->kill_node(kNodeD);
  isolate_node(kNodeB);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { map.nodes[kNodeD.value].peer_address += "new"; })));
  cluster->start_node(kNodeD);
  cluster->run_for(8s);
  EXPECT_EQ(get_status(kNodeD).awaited_nodes, ReplicaSet{kNodeB});
  heal_faults();
  expect_original_placement();
}

// The node would delete the log with which it has joined, and count as a lost disk.
TEST_F(TemporaryReplica, FormerOneDoesNotJoinAgainWithAnOldMap) {
  start_with_history();
  replace_node_temporarily();
  drop_requests(MessageType::kReplicaStatus, kNodeD);
  cluster->start_node(kNodeC);
  wait_until([this] { return !get_placement().is_moving(); });
  cluster->run_for(2s);
  cluster->get_store().cut_off_node(kNodeD);
  drop_requests(MessageType::kClusterMap, kNodeD);
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) {
    if (!map.shards[0].is_moving()) start_move(map, {ShardId(0), kNodeC, kNodeD});
  })));
  cluster->run_for(5s);
  EXPECT_EQ(count_entries(EntryType::kChangeReplicas), 4U);
  heal_faults();
  expect_convergence();
}

TEST_F(TemporaryReplica, IsReplacedWhenItFailsItself) {
  options.node_count = 5;
  start_with_history();
  replace_node_temporarily();
  cluster->cut_power(kNodeD);
  const NodeId spare_node(4);
  wait_until([&] { return is_voter(spare_node); }, 20s);
  EXPECT_TRUE(get_placement().is_absent_replica(kNodeC));
  insert_pieces(kNodeA, 2);
  heal_faults();
  expect_original_placement();
  EXPECT_EQ(count_fetched_parts(spare_node) + count_fetched_parts(kNodeD), 0U);
}

TEST_F(TemporaryReplica, DrainMakesItPermanentWhileASecondVoterIsDown) {
  options.node_count = 5;
  start_with_history();
  replace_node_temporarily();
  cluster->cut_power(kNodeA);
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeB, [](ClusterMap& map) { drain_node(map, kNodeC); })));
  const NodeId spare_node(4);
  wait_until([&] { return is_voter(spare_node); });
  EXPECT_THAT(get_placement().replicas, ElementsAre(kNodeB, kNodeD, spare_node));
  EXPECT_THAT(get_placement().retiring_replicas, ElementsAre(kNodeA));
  EXPECT_EQ(read_pieces(kNodeD)->size(), 5U);
  heal_faults();
  expect_convergence();
}

TEST_F(TemporaryReplica, FlappingNodeMeetsAStaleMap) {
  options.repair->temporary_replica_after = 1s;
  start_with_history();
  for (int round = 0; round < 8; ++round) {
    cluster->kill_node(kNodeC);
    wait_until([this] { return get_placement().absent_replica.has_value(); });
    // B keeps the map of one of the two moves, and reaches the store again some time after the other.
    cluster->run_for(round * 300ms);
    cluster->get_store().cut_off_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->run_for(round * 1s);
    cluster->get_store().reconnect_nodes();
    cluster->run_for(2s);
    insert_pieces(kNodeB, 1);
    wait_until([this] { return !get_placement().is_moving(); });
  }
  expect_original_placement();
}

TEST_F(TemporaryReplica, DeletionDuringTheAbsenceCompletesAfterTheReturn) {
  start_with_history();
  set_merges_paused(false);
  replace_node_temporarily();
  const TestPiece new_piece = cluster->make_piece();
  insert_piece(kNodeA, new_piece);
  ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeA, {}, {old_piece.id, new_piece.id})));
  for (const PieceId id : {old_piece.id, new_piece.id}) acknowledged_pieces[{}].erase(id);
  cluster->run_for(30s);
  EXPECT_EQ(count_entries(EntryType::kCompleteDeletion), 0U);
  cluster->start_node(kNodeC);
  expect_original_placement();
  EXPECT_EQ(count_entries(EntryType::kCompleteDeletion), 1U);
}

TEST_F(TemporaryReplica, LostStoreIsRestoredWithoutGivingUpTheAbsentNode) {
  start_with_history();
  replace_node_temporarily();
  insert_pieces(kNodeA, 2);
  cluster->roll_back_store({});
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
  cluster->run_for(3s);
  insert_pieces(kNodeA, 1);
  EXPECT_EQ(count_fetched_parts(kNodeD), 0U);
  cluster->start_node(kNodeC);
  expect_original_placement();
}

// The chosen log is only on a temporary replica, and the others hold its older lines in a part that it does not name.
class LineageOfTemporaryReplica : public TemporaryReplica {
 protected:
  // The other replicas have merged the common blocks with `inserted_count` further ones.
  void choose_lineage(size_t inserted_count);
};

void LineageOfTemporaryReplica::choose_lineage(size_t inserted_count) {
  std::map<NodeId, DiskImage> old_disks;
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) old_disks[node] = cluster->get_disk(node).take_image();
  const auto give_up_node = [this](NodeId given_up_node, const ReplicaSet& running_nodes) {
    for (const NodeId node : cluster->get_nodes()) cluster->cut_power(node);
    cluster->roll_back_store({});
    for (const NodeId node : running_nodes) cluster->start_node(node);
    cluster->run_for(12s);
    EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {{given_up_node, kNodeD}})));
    cluster->run_for(3s);
  };
  give_up_node(kNodeC, {kNodeA, kNodeB, kNodeD});
  wait_until([this] { return is_voter(kNodeD); });
  const GiveUpId first_id = get_lineage(cluster->get_newest_map()).get_id();
  for (const auto& [node, image] : old_disks) cluster->replace_disk(node, image);
  give_up_node(kNodeB, {kNodeA, kNodeC});
  cluster->start_node(kNodeB);
  insert_pieces(kNodeA, inserted_count);
  set_merges_paused(false);
  wait_until([this] { return get_status(kNodeB).target_part_count == 1; });
  cluster->run_for(5s);

  cluster->start_node(kNodeD);
  cluster->run_for(5s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.kept_lineages = {first_id}})));
  cluster->run_for(20s);
  ASSERT_FALSE(read_pieces(kNodeA));
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true})));
  cluster->run_for(20s);
}

TEST_F(LineageOfTemporaryReplica, ChoiceOfItsLineageKeepsTheOtherReplicasCopiesOfTheHistory) {
  start_with_history();
  cluster->disable_checks();
  ASSERT_NO_FATAL_FAILURE(choose_lineage(0));
  EXPECT_THAT(*read_pieces(kNodeA), testing::ElementsAreArray(acknowledged_pieces[{}]));
}

// The replacement of a part with deleted rows needs its batch keys, which only the other history's merge result has.
TEST_F(LineageOfTemporaryReplica, PartWithDeletedRowsIsReplacedAtOnce) {
  start_with_history();
  cluster->disable_checks();
  const std::vector batch{cluster->make_piece(), cluster->make_piece()};
  ASSERT_TRUE(cluster->run_call(cluster->insert_batch(kNodeA, batch)));
  acknowledged_pieces[{}].insert(batch[1].id);
  delete_pieces(kNodeA, "", {batch[0].id});
  cluster->run_for(2s);
  ASSERT_NO_FATAL_FAILURE(choose_lineage(2));
  const auto pieces = read_pieces(kNodeA);
  ASSERT_TRUE(pieces) << pieces.get_error().message;
  std::set<PieceId> kept_pieces(pieces->begin(), pieces->end());
  for (const NodeId node : cluster->get_nodes())
    kept_pieces.merge(cluster->get_checker().list_quarantined_pieces(node));
  EXPECT_EQ(kept_pieces, acknowledged_pieces[{}]);
  (void)cluster->run_call(cluster->insert_batch(kNodeA, batch));
  EXPECT_THAT(*read_pieces(kNodeA), testing::Not(testing::Contains(batch[0].id)));
}

enum class ReturningDisk : uint8_t { kIntact, kEmpty, kOld, kTrimmed };

class ReturningReplica : public TemporaryReplica, public testing::WithParamInterface<ReturningDisk> {};

TEST_P(ReturningReplica, VotesAgainWhileASecondNodeIsDown) {
  if (GetParam() == ReturningDisk::kTrimmed) options.replica.log_retention_entries = 1;
  start_with_history();
  const DiskImage old_disk = cluster->get_disk(kNodeC).take_image();
  insert_pieces(kNodeA, 2);
  replace_node_temporarily();
  if (GetParam() == ReturningDisk::kEmpty) cluster->replace_disk(kNodeC);
  if (GetParam() == ReturningDisk::kOld) cluster->replace_disk(kNodeC, old_disk);
  cluster->cut_power(kNodeA);
  insert_pieces(kNodeB, 12);
  cluster->start_node(kNodeC);
  // Then A gets a temporary replica in turn.
  wait_until([this] { return get_placement().is_absent_replica(kNodeA) && is_voter(kNodeD); });
  EXPECT_EQ(read_pieces(kNodeC)->size(), 19U);
  if (GetParam() == ReturningDisk::kTrimmed) EXPECT_EQ(count_fetched_parts(kNodeC), 12U);
  cluster->start_node(kNodeA);
  expect_original_placement();
}

INSTANTIATE_TEST_SUITE_P(Disks, ReturningReplica,
                         testing::Values(ReturningDisk::kIntact, ReturningDisk::kEmpty, ReturningDisk::kOld,
                                         ReturningDisk::kTrimmed));

struct Interruption {
  uint32_t node;
  bool is_return;
  bool rolls_back_store;
};

class InterruptedMove : public TemporaryReplica, public testing::WithParamInterface<Interruption> {};

TEST_P(InterruptedMove, KeepsEveryLineWhicheverMessageWasTheLast) {
  options.repair->temporary_replica_after = 1s;
  const NodeId victim(GetParam().node);
  bool has_move_ended = false;
  for (int message_limit = 1; !has_move_ended && !HasFailure(); ++message_limit) {
    SCOPED_TRACE(message_limit);
    acknowledged_pieces.clear();
    start_with_history();
    if (GetParam().is_return) replace_node_temporarily();
    insert_pieces(kNodeA, 1);
    const StoreImage image = cluster->get_store().get_image();
    GetParam().is_return ? cluster->start_node(kNodeC) : cluster->kill_node(kNodeC);
    wait_until([this] { return get_placement().absent_replica.has_value() != GetParam().is_return; });
    int message_count = 0;
    cluster->intercept_messages([&](const NetworkMessage& message) -> Duration {
      message_count += message.type == MessageType::kSyncLog || message.type == MessageType::kReadCheckpoint ? 1 : 0;
      return 0s;
    });
    wait_until([&] {
      has_move_ended = GetParam().is_return ? !get_placement().is_moving() : is_voter(kNodeD);
      return has_move_ended || message_count >= message_limit;
    });
    cluster->intercept_messages({});
    cluster->cut_power(victim);
    if (GetParam().rolls_back_store) cluster->roll_back_store(image);
    cluster->run_for(5s);
    const TestPiece piece = cluster->make_piece();
    (void)try_insert(victim == kNodeA ? kNodeB : kNodeA, piece);
    heal_faults();
    cluster->run_for(8s);
    if (GetParam().rolls_back_store) restore_logs_until_converged();
    wait_until([this] { return !get_placement().is_moving() && get_status(kNodeA).accepts_inserts; });
    insert_piece(kNodeA, piece);
    expect_original_placement();
    ASSERT_EQ(cluster->get_checker().get_violation(), std::nullopt);
  }
}

std::vector<Interruption> list_interruptions() {
  std::vector<Interruption> interruptions;
  for (const NodeId node : {kNodeA, kNodeB, kNodeD}) {
    for (const bool is_return : {false, true}) {
      for (const bool rolls_back_store : {false, true})
        interruptions.push_back({node.value, is_return, rolls_back_store});
    }
  }
  return interruptions;
}

INSTANTIATE_TEST_SUITE_P(Victims, InterruptedMove, testing::ValuesIn(list_interruptions()));

}  // namespace
}  // namespace wintrail
