// The store's heartbeat after the loss of its writers.
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using Heartbeat = Scenario;

TEST_F(Heartbeat, OutlastsTheNodesOfShardZeroInAnExternalStore) {
  options.has_coordinators = false;
  options.node_count = 4;
  options.shard_count = 2;
  start_cluster();
  cluster->run_for(10s);
  for (const NodeId node : {kNodeA, kNodeB, kNodeC}) cluster->kill_node(node);
  cluster->run_for(30s);
  EXPECT_TRUE(read_pieces(kNodeD, ShardId(1)));
}

// The coordinators of format version 1 write none.
TEST_F(Heartbeat, NodesResumeItAfterTheLastCoordinatorThatWroteIt) {
  options.has_coordinators = false;
  start_cluster();
  {
    StoreLease lease(cluster->get_clock(), cluster->get_store());
    TaskScope coordinator;
    coordinator.spawn_task(lease.maintain_heartbeat(HeartbeatWriter::kCoordinator, /*starts_incarnation=*/false));
    cluster->run_for(10s);
  }
  cluster->run_for(30s);
  cluster->kill_node(kNodeC);
  restart_node(kNodeB);
  wait_until([&] { return get_status(kNodeB).accepts_inserts; });
}

}  // namespace
}  // namespace wintrail
