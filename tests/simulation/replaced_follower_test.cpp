// A replaced node follows the log until it deletes its replica. Meanwhile every replica and the store are rolled back.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class ReplacedFollower : public Scenario {
 protected:
  void SetUp() override {
    options.node_count = 4;
    start_cluster();
    insert_pieces(kNodeA, 2);
    // The checker's model loses at most one disk.
    cluster->disable_checks();
    // Without these replies, C keeps its replica.
    drop_requests(MessageType::kReplicaStatus, kNodeC);
    ASSERT_TRUE(cluster->run_call(
        cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
    wait_until([&] { return cluster->get_newest_map().shards[0].retiring_replicas.empty(); });
    cluster->run_for(3s);
  }

  // Leaves C with the only entry for the piece.
  PieceId insert_piece_and_roll_back() {
    std::map<NodeId, DiskImage> disks;
    for (const NodeId node : {kNodeA, kNodeB, kNodeD}) disks[node] = cluster->get_disk(node).take_image();
    const StoreImage store = cluster->get_store().get_image();
    const TestPiece piece = cluster->make_piece();
    insert_piece(kNodeA, piece);
    cluster->run_for(5s);
    EXPECT_EQ(get_status(kNodeC).log_position, get_status(kNodeA).log_position);
    for (const auto& [node, disk] : disks) cluster->replace_disk(node, disk);
    cluster->roll_back_store(store);
    heal_faults();
    cluster->run_for(15s);
    EXPECT_TRUE(cluster->run_call(cluster->restore_logs(kNodeA)));
    cluster->run_for(5s);
    return piece.id;
  }
};

TEST_F(ReplacedFollower, DoesNotPassOnAnEntryWhosePartIsLost) {
  drop_requests(MessageType::kFetchPart, kNodeC);
  acknowledged_pieces[{}].erase(insert_piece_and_roll_back());
  const auto pieces = read_pieces(kNodeA);
  ASSERT_TRUE(pieces) << pieces.get_error().message;
  wait_until([&] { return !cluster->get_replica_status(kNodeC); });
  EXPECT_THAT(*read_pieces(kNodeA), testing::ElementsAreArray(acknowledged_pieces[{}]));
}

TEST_F(ReplacedFollower, AppendsTheBlockOfWhichItHasTheOnlyCopy) {
  insert_piece_and_roll_back();
  wait_until([&] { return !cluster->get_replica_status(kNodeC); });
  const auto pieces = read_pieces(kNodeA);
  ASSERT_TRUE(pieces) << pieces.get_error().message;
  EXPECT_THAT(*pieces, testing::ElementsAreArray(acknowledged_pieces[{}]));
}

}  // namespace
}  // namespace wintrail
