#include "coordination/cluster_store.h"

#include <gtest/gtest.h>

#include "coordination/log_store.h"
#include "support/memory_file_system.h"
#include "support/simulated_store.h"
#include "unit/coordination/test_maps.h"

namespace wintrail {
namespace {

class ClusterStoreTest : public testing::Test {
 protected:
  ClusterStoreTest() { directory.adopt_map(map); }

  void replace_cluster(ClusterId cluster_id) {
    ClusterMap new_map = map;
    new_map.cluster_id = cluster_id;
    runtime.run_task(store.execute_transaction({.deletions = {{"a", "z"}}}, 1s)).throw_if_error();
    runtime.run_task(initialize_cluster(store, new_map)).throw_if_error();
  }
  bool can_read_head() {
    const auto head = runtime.run_task(LogStore(cluster_store, ShardId(0)).read_head(0s));
    return head && head->has_value();
  }

  const ClusterMap map = make_placed_map(3, 3, 1);
  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store{runtime};
  ClusterDirectory directory{runtime, disk, store, map.cluster_id, "/data"};
  ClusterStore cluster_store{store, directory};
};

TEST_F(ClusterStoreTest, ReadsNothingOfAnotherClusterBeforeTheFirstPollOrAfterAPause) {
  for (int round = 0; round < 2; ++round) {
    replace_cluster(map.cluster_id + 1);
    runtime.run_for(2s);
    EXPECT_FALSE(can_read_head());
    EXPECT_FALSE(runtime.run_task(cluster_store.execute_transaction({.puts = {{"key", "value"}}}, 1s)));
    replace_cluster(map.cluster_id);
    ASSERT_TRUE(runtime.run_task(directory.refresh_map()));
    EXPECT_TRUE(can_read_head());
  }
}

TEST_F(ClusterStoreTest, AnotherClustersStoreIsNoQuorum) {
  replace_cluster(map.cluster_id + 1);
  directory.start_polling();
  runtime.run_for(1s);
  EXPECT_FALSE(directory.has_quorum());
}

TEST_F(ClusterStoreTest, DamagedVersionIsNotTakenForAnotherCluster) {
  replace_cluster(map.cluster_id);
  ASSERT_TRUE(runtime.run_task(store.execute_transaction({.puts = {{ClusterDirectory::kVersionKey, "x"}}}, 1s)));
  EXPECT_TRUE(can_read_head());
}

}  // namespace
}  // namespace wintrail
