#include "coordination/cluster_directory.h"

#include <gtest/gtest.h>

#include "support/memory_file_system.h"
#include "support/simulated_store.h"

namespace wintrail {
namespace {

TEST(ClusterDirectory, HasItsSavedMapBeforeTheEventLoopRuns) {
  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store(runtime);
  const ClusterMap map{.cluster_id = ClusterId(1),
                       .shards_per_group = 1,
                       .nodes = std::vector<NodeRecord>(3),
                       .shards = {{.replicas = {NodeId(0), NodeId(1), NodeId(2)}}}};
  runtime.run_task(initialize_cluster(store, map)).throw_if_error();
  {
    ClusterDirectory directory(runtime, disk, store, map.cluster_id, "/data");
    directory.start_polling();
    EXPECT_EQ(directory.get_map(), nullptr);
    runtime.run_for(1s);
  }
  ClusterDirectory restarted(runtime, disk, store, map.cluster_id, "/data");
  restarted.start_polling();
  ASSERT_NE(restarted.get_map(), nullptr);
  EXPECT_EQ(restarted.get_map()->shards, map.shards);
}

}  // namespace
}  // namespace wintrail
