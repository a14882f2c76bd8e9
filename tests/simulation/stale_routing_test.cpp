// See journal/bugs/bug-new-shard-position-refused.md.
#include "replica/routing/routing_admin.h"
#include "replica/routing/routing_messages.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using StaleRouting = Scenario;

TEST_F(StaleRouting, ReplicaThatMissedAChangeDoesNotConfirmTheOldVersion) {
  options.node_count = 5;
  options.shard_count = 2;
  options.max_shard_count = 3;
  start_cluster();
  cluster->get_store().set_stale_reads(kNodeC, cluster->get_store().get_image());
  isolate_node(kNodeC);
  cluster->pause_node(kNodeC);
  cluster->run_for(3s);
  ASSERT_TRUE(cluster->run_call(add_shards_on_node(*cluster, kNodeA, 3)));
  cluster->get_network().unblock_links();
  cluster->resume_node(kNodeC);
  const auto request_version = [&] {
    return cluster->run_call(cluster->run_on_node<RoutingVersion>(
        kNodeC, [](NodeProcess& process) { return call_node(*process.network, kNodeC, ChangeRoutingRequest{}); }));
  };
  const RoutingVersion expected_version = cluster->get_newest_map().get_routing_version();
  // The replica may refuse while it is behind.
  for (int attempt = 0; attempt < 20; ++attempt) {
    const Result<RoutingVersion> version = request_version();
    EXPECT_TRUE(!version || *version == expected_version) << "attempt " << attempt;
    cluster->run_for(50ms);
  }
  cluster->get_store().set_stale_reads(kNodeC, std::nullopt);
  ASSERT_TRUE(cluster->run_call(cluster->run_on_node<Ok>(
      kNodeC, [](NodeProcess& process) { return confirm_routing(process.get_environment(), 5s); })));
  EXPECT_EQ(cluster->find_process(kNodeC)->directory->get_map()->shards.size(), 3);
}

}  // namespace
}  // namespace wintrail
