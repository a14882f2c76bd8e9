#include "server/membership.h"

#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "support/memory_file_system.h"
#include "support/simulated_store.h"
#include "unit/coordination/test_maps.h"

namespace wintrail {
namespace {

Task<> store_status(Task<Status> task, std::optional<Status>& status) { status = co_await task; }

TEST(Membership, NodeKeepsRunningOnAForkOfTheMapThatHasItsFormerAddress) {
  constexpr NodeId kNode{0};
  ClusterMap fork = make_placed_map(3, 3, 1);
  NodeRecord record = fork.nodes[kNode.value];
  record.peer_address = "new-host:3200";
  SimulatedRuntime clock;
  SimulatedStore store(clock);
  MemoryFileSystem file_system;
  file_system.create_directories("/data");
  ASSERT_TRUE(clock.run_task(initialize_cluster(store, fork)));
  ClusterDirectory directory(clock, file_system, store, fork.cluster_id, "/data");
  directory.adopt_map(fork);
  std::optional<Status> exit_status;
  TaskScope tasks;
  tasks.spawn_task(
      store_status(maintain_membership(clock, directory, kNode, record, file_system, "/data"), exit_status));
  clock.run_for(10s);
  ASSERT_EQ(directory.get_map()->nodes[kNode.value].peer_address, record.peer_address);
  ASSERT_FALSE(exit_status);

  // After a rollback, a node that missed the registration has edited the old map twice.
  fork.version += 2;
  directory.adopt_map(fork);
  clock.run_for(10s);
  const bool has_exited = exit_status.has_value();
  EXPECT_KNOWN_BUG(EXPECT_FALSE(has_exited), "has_exited");
}

}  // namespace
}  // namespace wintrail
