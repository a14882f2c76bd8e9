// One disk is lost, with or without the store, while the log names a replica that has never been current.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

class UnstartedReplica : public Scenario {
 protected:
  // Leaves D stopped, and logged as a replica.
  void SetUp() override {
    options.node_count = 4;
    start_cluster();
    insert_pieces(kNodeA, 3);
    expect_convergence();
    cluster->kill_node(kNodeD);
    ASSERT_TRUE(cluster->run_call(
        cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
    cluster->run_for(10s);
  }

  void lose_store_and_disk() {
    cluster->replace_disk(kNodeA);
    cluster->roll_back_store({});
    heal_faults();
    cluster->run_for(15s);
  }

  void expect_refusal() {
    const Status status = cluster->run_call(cluster->restore_logs(kNodeB));
    ASSERT_FALSE(status);
    EXPECT_THAT(status.get_error().message, testing::HasSubstr("2 of 3 replicas have an empty or damaged local log"));
  }
};

TEST_F(UnstartedReplica, RestoreNeedsNoConsentAfterTheLossOfTheStoreAndOneDisk) {
  lose_store_and_disk();
  const Status status = cluster->run_call(cluster->restore_logs(kNodeB));
  if (!status) {
    expect_refusal();
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.allows_data_loss = true})));
  }
  // No acknowledged piece was lost.
  expect_convergence();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(status), "status");
}

// The disks equal those of the test above, but an acknowledged piece is lost.
TEST_F(UnstartedReplica, RestoreIsRefusedIfTheReplicaRanAndItsDiskWasRolledBack) {
  cluster->disable_checks();
  const DiskImage old_disk = cluster->get_disk(kNodeD).take_image();
  for (const NodeId node : {kNodeB, kNodeC}) cluster->kill_node(node);
  cluster->start_node(kNodeD);
  wait_until([&] { return get_status(kNodeD).accepts_inserts; });
  insert_pieces(kNodeA, 1);
  cluster->replace_disk(kNodeD, old_disk);
  lose_store_and_disk();
  expect_refusal();
}

TEST_F(UnstartedReplica, ShardRecoversFromTheLossOfOneDisk) {
  cluster->replace_disk(kNodeA);
  heal_faults();
  cluster->run_for(60s);
  insert_pieces(kNodeB, 1);
  expect_convergence();
}

TEST_F(UnstartedReplica, ShardRecoversFromTheLossOfOneDiskAndARestartOfTheStore) {
  cluster->replace_disk(kNodeA);
  // The current image loses no write, so this only starts a new incarnation of the store.
  cluster->roll_back_store(cluster->get_store().get_image());
  heal_faults();
  cluster->run_for(60s);
  const bool is_acknowledged = static_cast<bool>(try_insert(kNodeB, cluster->make_piece()));
  if (!is_acknowledged) expect_refusal();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_acknowledged), "is_acknowledged");
}

}  // namespace
}  // namespace wintrail
