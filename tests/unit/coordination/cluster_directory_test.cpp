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

TEST(ClusterDirectory, RoutingUpdateAppliesOnlyToThePrecedingMap) {
  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store(runtime);
  const ClusterMap old_map{.cluster_id = ClusterId(1), .shards = std::vector<ShardPlacement>(4)};
  ClusterDirectory directory(runtime, disk, store, old_map.cluster_id, "/data");
  directory.adopt_map(old_map);
  ClusterMap new_map = old_map;
  ++new_map.version;
  new_map.routing_changes.push_back({.spreads = {{1, ShardId(0), 4}}});
  ClusterMap forked_map = new_map;
  forked_map.are_merges_paused = true;
  directory.adopt_routing_update(make_routing_update(forked_map));
  EXPECT_EQ(*directory.get_map(), old_map);
  for (int delivery = 0; delivery < 2; ++delivery) {
    directory.adopt_routing_update(make_routing_update(new_map));
    EXPECT_EQ(*directory.get_map(), new_map);
  }
}

}  // namespace
}  // namespace wintrail
