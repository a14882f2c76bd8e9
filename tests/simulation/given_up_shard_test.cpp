// A give-up removes an added shard from the cluster map, and its only holder returns.
#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

constexpr ShardId kAddedShard{1};

class GivenUpShard : public Scenario {
 protected:
  // Leaves A stopped, after the client has stored every batch again.
  void SetUp() override {
    options.max_shard_count = 2;
    start_cluster();
    // The checker's model has one history for each shard.
    cluster->disable_checks();
    insert_pieces(kNodeA, 1);
    cluster->run_for(2s);
    cluster->kill_node(kNodeC);
    add_shard(kNodeA);
    for (int index = 0; index < 20; ++index) pieces_.push_back(cluster->make_piece());
    insert_batches(kNodeA);
    cluster->run_for(2s);
    change_added_shard();
    old_position = get_status(kNodeA, kAddedShard).position;
    ASSERT_GT(get_status(kNodeA, kAddedShard).target_row_count, 0);
    cluster->kill_node(kNodeA);
    cluster->replace_disk(kNodeB);
    cluster->roll_back_store({});
    cluster->start_node(kNodeB);
    cluster->start_node(kNodeC);
    cluster->run_for(15s);
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA}})));
    cluster->run_for(10s);
    insert_batches(kNodeC);
  }

  virtual void change_added_shard() {}

  void add_shard(NodeId node) {
    const Status status = cluster->run_call(add_shards_on_node(*cluster, node, 2, 2));
    ASSERT_TRUE(status) << status.get_error().message;
  }

  void insert_batches(NodeId gateway) {
    for (const TestPiece& piece : pieces_) {
      ASSERT_TRUE(cluster->run_call(cluster->run_on_node<BatchReceipt>(gateway, [&](NodeProcess& process) {
        const KeyedRows batch = make_insert_request(piece).batch;
        return process.batch_router->send_batch(
            {process.batch_router->get_router(), batch.key, {{.rows = batch.rows}}, false, [](const DecodedPiece&) {
               return PieceClass::kOrdinary;
             }});
      })));
      acknowledged_pieces[{}].insert(piece.id);
    }
  }

  void expect_quarantined_blocks() {
    cluster->run_for(30s);
    EXPECT_EQ(get_statistics(kNodeA).quarantined_block_count, pieces_.size());
    for (const NodeId node : cluster->get_nodes()) EXPECT_FALSE(get_status(node, kAddedShard).needs_restore);
    EXPECT_THAT(*read_pieces(kNodeA), testing::ElementsAreArray(acknowledged_pieces[{}]));
  }

  void expect_empty_shard() {
    const auto pieces = read_pieces(kNodeA, kAddedShard);
    ASSERT_TRUE(pieces) << pieces.get_error().message;
    EXPECT_THAT(*pieces, testing::IsEmpty());
    const auto old_read = read_pieces(kNodeB, kAddedShard, {.min_position = old_position});
    ASSERT_FALSE(old_read);
    EXPECT_EQ(old_read.get_error().code, ErrorCode::kLogDiverged);
  }

  Position old_position;

 private:
  std::vector<TestPiece> pieces_;
};

TEST_F(GivenUpShard, BlocksAreQuarantinedBeforeTheShardIsAddedAgain) {
  cluster->start_node(kNodeA);
  expect_quarantined_blocks();
  add_shard(kNodeC);
  cluster->run_for(5s);
  expect_empty_shard();
}

TEST_F(GivenUpShard, BlocksAreQuarantinedAfterTheShardWasAddedAgain) {
  add_shard(kNodeC);
  cluster->start_node(kNodeA);
  expect_quarantined_blocks();
  expect_empty_shard();
}

TEST_F(GivenUpShard, BlocksAreQuarantinedAfterARestartWithTheRestoredMap) {
  cluster->get_disk(kNodeA).set_fault_hook([](FileOperation /*operation*/, const std::string& path) {
    return path.starts_with(kQuarantineDirectory) ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  cluster->start_node(kNodeA);
  cluster->run_for(10s);
  cluster->cut_power(kNodeA);
  cluster->get_disk(kNodeA).set_fault_hook({});
  cluster->start_node(kNodeA);
  expect_quarantined_blocks();
}

TEST_F(GivenUpShard, AnotherGiveUpOfTheSameEpochStartsAnotherLog) {
  add_shard(kNodeC);
  ClusterMap map = cluster->get_newest_map();
  const auto make_head = [&] {
    Transaction transaction;
    LogStore(*cluster->find_process(kNodeC)->store, kAddedShard).add_replacement(transaction, map, {});
    return std::ranges::find(transaction.puts, "head/000001", &KeyValue::key)->value;
  };
  const std::string head = make_head();
  map.lineage.kept_ids.back() = map.lineage.get_id() + 1;
  EXPECT_NE(make_head(), head);
}

TEST_F(GivenUpShard, DeletionWaitsForItsQuarantinedBlocks) {
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  const auto remove_files = [&](const auto& is_removed) {
    for (const std::string& path : list_part_paths(kNodeA)) {
      if (path.starts_with(kQuarantineDirectory) && is_removed(path)) cluster->get_disk(kNodeA).remove_path(path);
    }
    cluster->run_for(30s);
  };
  delete_pieces(kNodeB, "", {PieceId(2)});
  remove_files([](const std::string& path) { return path.find("-0-") != std::string::npos; });
  EXPECT_TRUE(get_status(kNodeB).has_pending_deletion);
  remove_files([](const std::string& /*path*/) { return true; });
  EXPECT_FALSE(get_status(kNodeB).has_pending_deletion);
}

class TieredGivenUpShard : public GivenUpShard {
 protected:
  TieredGivenUpShard() { options.tiering_age = 3s; }

  void change_added_shard() override {
    cluster->run_for(30s);
    for (const auto& [name, object] : cluster->get_bucket().objects) given_up_names_.insert(name);
  }

  // Returns the number of objects that the given-up history had written for `shard`.
  size_t erase_given_up_objects(ShardId shard) {
    return std::erase_if(cluster->get_bucket().objects, [&](const auto& object) {
      return given_up_names_.contains(object.first) && absl::StrContains(object.first, fmt::format("/{}/", shard));
    });
  }

 private:
  std::set<std::string> given_up_names_;
};

TEST_F(TieredGivenUpShard, DeletionWaitsForItsObjects) {
  cluster->replace_disk(kNodeA);
  cluster->start_node(kNodeA);
  cluster->run_for(30s);
  ASSERT_TRUE(cluster->run_call(cluster->resume_collection(kNodeB)));
  erase_given_up_objects(ShardId(0));
  delete_pieces(kNodeB, "", {PieceId(2)});
  cluster->run_for(5min);
  EXPECT_TRUE(get_status(kNodeB).has_pending_deletion);
  ASSERT_GT(erase_given_up_objects(kAddedShard), 0);
  cluster->run_for(30s);
  EXPECT_FALSE(get_status(kNodeB).has_pending_deletion);
}

// The client's retries have stored the deleted piece again, in shard 0.
class DeletionInGivenUpShard : public GivenUpShard {
 protected:
  void change_added_shard() override {
    const std::set pieces{read_pieces(kNodeA, kAddedShard)->front()};
    ASSERT_TRUE(cluster->run_call(cluster->delete_pieces(kNodeA, kAddedShard, pieces)));
  }

  void expect_report() {
    cluster->start_node(kNodeA);
    cluster->run_for(30s);
    EXPECT_THAT(get_statistics(kNodeA).unrepeated_deletions,
                testing::ElementsAre(testing::HasSubstr("deletion 0000000000000001")));
  }
};

TEST_F(DeletionInGivenUpShard, IsReported) { expect_report(); }

TEST_F(DeletionInGivenUpShard, IsReportedAfterTheShardWasAddedAgain) {
  add_shard(kNodeC);
  expect_report();
}

}  // namespace
}  // namespace wintrail
