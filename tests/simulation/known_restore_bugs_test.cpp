// A needless refusal of restore-log, as the README's known issues describe.
#include <gmock/gmock.h>

#include "coordination/placement.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

using UnstartedReplica = Scenario;

TEST_F(UnstartedReplica, RestoreNeedsNoConsentAfterTheLossOfTheStoreAndOneDisk) {
  options.node_count = 4;
  start_cluster();
  insert_pieces(kNodeA, 3);
  expect_convergence();
  cluster->kill_node(kNodeD);
  ASSERT_TRUE(cluster->run_call(
      cluster->update_map(kNodeA, [](ClusterMap& map) { start_move(map, {ShardId(0), kNodeC, kNodeD}); })));
  cluster->run_for(10s);
  cluster->replace_disk(kNodeA);
  cluster->roll_back_store({});
  heal_faults();
  cluster->run_for(15s);
  const Status status = cluster->run_call(cluster->restore_logs(kNodeB));
  if (!status) {
    ASSERT_THAT(status.get_error().message, testing::HasSubstr("2 of 3 replicas have an empty or damaged local log"));
    ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeB, {.allows_data_loss = true})));
  }
  // No acknowledged piece was lost.
  expect_convergence();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(status), "status");
}

}  // namespace
}  // namespace wintrail
