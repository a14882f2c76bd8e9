// The holder of a given-up history returns at an inconvenient time, and no line may be lost or hidden.
#include <gmock/gmock.h>

#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

constexpr ShardId kAddedShard{1};

class ReturningHolder : public Scenario {
 protected:
  // Leaves C stopped with the only map that has the added shard. A has missed that, and B has lost its disk.
  void lose_growth(size_t earlier_piece_count = 0) {
    options.max_shard_count = 2;
    start_cluster();
    cluster->disable_checks();
    common_piece = cluster->make_piece();
    insert_piece(kNodeA, common_piece);
    cluster->run_for(5s);
    const StoreImage old_store = cluster->get_store().get_image();
    cluster->kill_node(kNodeA);
    insert_pieces(kNodeB, earlier_piece_count);
    ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeB, 2, 1)));
    cluster->run_for(5s);
    insert_pieces(kNodeC, 1);
    added_piece = cluster->make_piece(kAddedShard);
    insert_piece(kNodeC, added_piece);
    cluster->run_for(5s);
    cluster->kill_node(kNodeC);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store(old_store);
    for (const NodeId node : {kNodeA, kNodeB}) cluster->start_node(node);
    cluster->run_for(15s);
  }

  // A copies the log of C, which stops again before it has sent its map.
  void start_holder_briefly() {
    drop_requests(MessageType::kClusterMap, kNodeC);
    cluster->start_node(kNodeC);
    cluster->run_for(3s);
    cluster->kill_node(kNodeC);
    cluster->intercept_messages({});
  }

  void give_up_holder() {
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA, {.allows_data_loss = true})));
    cluster->run_for(10s);
  }

  bool is_stored_or_quarantined(const TestPiece& piece) {
    return read_cluster_pieces(*cluster)->contains(piece.id) ||
           std::ranges::any_of(cluster->get_nodes(), [&](NodeId node) {
             return cluster->get_checker().list_quarantined_pieces(node).contains(piece.id);
           });
  }

  TestPiece common_piece;
  TestPiece added_piece;
};

TEST_F(ReturningHolder, PartOfAGivenUpShardIsQuarantinedAfterAReadError) {
  lose_growth();
  give_up_holder();
  cluster->get_store().cut_off_node(kNodeC);
  cluster->start_node(kNodeC);
  cluster->run_for(3s);
  cluster->get_disk(kNodeC).set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool fails = operation == FileOperation::kRead && path.ends_with(".part");
    return fails ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  const auto status = cluster->get_replica_status(kNodeC, kAddedShard, StatusDetail::kFiles);
  cluster->find_process(kNodeC)->host->report_suspect_part(kAddedShard, status->files.at(0).id);
  wait_until([&] { return get_statistics(kNodeC).corrupt_part_count > 0; });
  cluster->get_disk(kNodeC).set_fault_hook({});
  heal_faults();
  cluster->run_for(60s);
  EXPECT_TRUE(is_stored_or_quarantined(added_piece));
}

// The kept log names a source of the holder's merged part, and has not yet replaced that source by an empty part.
TEST_F(ReturningHolder, CommonBlockIsRecoveredFromAMergedPartThatReturnsBeforeTheReplacement) {
  options.replica.merge_policy.fan_in = 2;
  start_cluster();
  cluster->disable_checks();
  for (const MessageType type : {MessageType::kStagePart, MessageType::kFetchPart}) drop_requests(type, kNodeA);
  common_piece = cluster->make_piece();
  insert_piece(kNodeC, common_piece);
  cluster->run_for(5s);
  cluster->kill_node(kNodeA);
  insert_pieces(kNodeC, 1);
  cluster->run_for(20s);
  ASSERT_EQ(list_part_paths(kNodeC).size(), 1);
  cluster->kill_node(kNodeC);
  cluster->replace_disk(kNodeB);
  cluster->roll_back_store({});
  for (const NodeId node : {kNodeA, kNodeB}) cluster->start_node(node);
  cluster->run_for(15s);
  give_up_holder();
  cluster->start_node(kNodeC);
  cluster->run_for(5s);
  heal_faults();
  cluster->run_for(60s);
  EXPECT_TRUE(is_stored_or_quarantined(common_piece));
}

TEST_F(ReturningHolder, LineOfTheRemainingReplicaStaysVisibleAfterItHasCopiedTheGivenUpLog) {
  lose_growth();
  start_holder_briefly();
  give_up_holder();
  EXPECT_TRUE(std::ranges::count(*read_pieces(kNodeA), common_piece.id) == 1);
}

TEST_F(ReturningHolder, NoEntryIsTakenFromAReplyThatEndsBeforeTheRefusedRoutingChange) {
  options.replica.log_retention_entries = 5000;
  options.replica.part_interval = 10ms;
  lose_growth(/*earlier_piece_count=*/1100);
  const Position position = get_status(kNodeA).log_position;
  start_holder_briefly();
  EXPECT_EQ(get_status(kNodeA).log_position, position);
  give_up_holder();
  EXPECT_EQ(std::ranges::count(*read_pieces(kNodeA), common_piece.id), 1);
}

TEST_F(ReturningHolder, PlainRestoreWithoutTheSavedMapLeavesAUsableLogToAConcurrentGiveUp) {
  lose_growth();
  cluster->get_disk(kNodeC).set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool fails = operation == FileOperation::kRead && path.ends_with("/cluster_map");
    return fails ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  // The give-up has surveyed the shard without C, and its record reaches the store after the plain restore.
  bool is_recording = false;
  cluster->intercept_transactions([&](NodeId node, const Transaction& transaction) {
    const bool is_record = node == kNodeA && std::ranges::count(transaction.puts, "map", &KeyValue::key) > 0;
    is_recording |= is_record;
    return is_record ? TransactionDelays{std::nullopt} : TransactionDelays{};
  });
  TaskScope give_up;
  give_up.spawn_task([](CheckedCluster& checked) -> Task<> {
    (void)co_await checked.restore_logs(kNodeA, {.allows_data_loss = true});
  }(*cluster));
  wait_until([&] { return is_recording; });
  cluster->start_node(kNodeC);
  cluster->run_for(1s);
  const Status status = cluster->run_call(cluster->restore_logs(kNodeC));
  EXPECT_THAT(status ? "" : status.get_error().message, testing::HasSubstr("which the cluster map lacks"));
  cluster->intercept_transactions({});
  wait_until([&] { return give_up.get_task_count() == 0; });
  cluster->get_disk(kNodeC).set_fault_hook({});
  cluster->run_for(60s);
  EXPECT_EQ(std::ranges::count(*read_pieces(kNodeA), common_piece.id), 1);
  EXPECT_TRUE(is_stored_or_quarantined(added_piece));
}

}  // namespace
}  // namespace wintrail
