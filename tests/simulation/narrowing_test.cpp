// The narrowing of a service's group, from the traffic reports to the routing change.
#include <gtest/gtest.h>

#include "coordination/narrowing_policy.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class Narrowing : public Scenario {};

TEST_F(Narrowing, GroupNarrowsAlthoughTheClusterHasNoTraffic) {
  options.shard_count = 2;
  options.shards_per_group = 1;
  start_cluster();
  const std::string service = "service";
  ASSERT_TRUE(cluster->run_call(spread_service_on_node(*cluster, kNodeA, service, ShardId(0), 2)));
  cluster->get_clock().run_for((2 * NarrowingPolicy::kPeriod) + 1min);
  const ShardRouter router(cluster->get_newest_map());
  EXPECT_EQ(router.get_group(router.select_group(service)).shard_count, 1);
}

}  // namespace
}  // namespace wintrail
