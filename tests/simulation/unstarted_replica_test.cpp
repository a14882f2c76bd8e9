// One disk is lost, with or without the store, while the map names a replica that has never been current.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

class UnstartedReplica : public Scenario {
 protected:
  // Leaves D stopped, as the target of a move.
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
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB)));
  expect_convergence();
}

TEST_F(UnstartedReplica, RestoreIsRefusedIfTheReplicaRanAndItsDiskWasRolledBack) {
  cluster->disable_checks();
  const DiskImage old_disk = cluster->get_disk(kNodeD).take_image();
  cluster->kill_node(kNodeB);
  cluster->start_node(kNodeD);
  wait_until([&] { return get_status(kNodeD).accepts_inserts; });
  cluster->run_for(5s);
  cluster->kill_node(kNodeC);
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
  insert_pieces(kNodeB, 1);
  expect_convergence();
}

TEST_F(UnstartedReplica, TargetThatCannotSaveItsLogIsNoVoter) {
  cluster->get_disk(kNodeD).set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool is_log_write = operation == FileOperation::kAppend && path.starts_with(get_shard_directory({}) + "/log");
    return is_log_write ? std::optional(ErrorCode::kDiskFull) : std::nullopt;
  });
  cluster->start_node(kNodeD);
  cluster->run_for(20s);
  EXPECT_EQ(count_entries(EntryType::kChangeReplicas), 0);
  cluster->get_disk(kNodeD).set_fault_hook({});
  wait_until([&] { return count_entries(EntryType::kChangeReplicas) == 2; });
  expect_convergence();
}

class UnstartedShard : public UnstartedReplica {
  void SetUp() override {
    cluster.emplace(options);
    cluster->kill_node(kNodeC);
    cluster->disable_checks();
    cluster->run_for(10s);
    // Unlike `cluster bootstrap`, the simulator leaves no evidence in the store.
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {{kNodeC}})));
    wait_until([&] { return get_status(kNodeA).accepts_inserts && get_status(kNodeB).accepts_inserts; });
    insert_pieces(kNodeA, 3);
  }
};

// The disks would be the same if C had started, had acknowledged a piece with A, and had been lost too.
TEST_F(UnstartedShard, RestoreNeedsNoConsentAfterTheLossOfTheStoreAndOneDisk) {
  lose_store_and_disk();
  const Status status = cluster->run_call(cluster->restore_logs(kNodeB));
  if (!status) expect_refusal();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(status), "status");
}

// A disk from before the shard's start has no log, and the power cut ends the proof that the store was not rolled back.
TEST_F(UnstartedShard, RestoreNeedsNoConsentAfterAPowerCutAndTheLossOfOneDisk) {
  cluster->replace_disk(kNodeA);
  cluster->cut_power(kNodeB);
  cluster->roll_back_store(cluster->get_store().get_image());
  heal_faults();
  cluster->run_for(15s);
  const Status status = cluster->run_call(cluster->restore_logs(kNodeB));
  if (!status) expect_refusal();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(status), "status");
}

}  // namespace
}  // namespace wintrail
