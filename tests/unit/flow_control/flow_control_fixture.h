#pragma once

#include <gmock/gmock.h>

#include "flow_control/flow_control.h"
#include "support/simulated_network.h"

namespace wintrail {

// Ten machines with one node each. Shard s is on nodes s, s + 1 and s + 2, and the last node is the local one.
class FlowControlFixture : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 10;

  FlowControlFixture() {
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      map->nodes.push_back({fmt::format("node-{}", index), fmt::format("machine-{}", index)});
      map->shards.push_back({{NodeId(index), NodeId((index + 1) % kNodeCount), NodeId((index + 2) % kNodeCount)}});
      endpoints.push_back(network.attach_node(NodeId(index), runtime));
    }
    flow_control.emplace(
        NodeId(kNodeCount - 1), runtime, *endpoints.back(), [this] { return map; },
        [this] { return count_link_bytes(); });
  }

  virtual LinkByteCounts count_link_bytes() const { return {}; }

  SimulatedRuntime runtime;
  SimulatedNetwork network{runtime};
  std::vector<std::unique_ptr<Network>> endpoints;
  std::shared_ptr<ClusterMap> map = std::make_shared<ClusterMap>();
  std::optional<FlowControl> flow_control;
};

}  // namespace wintrail
