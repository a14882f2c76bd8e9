// How many freshness probes reads cost, and how long they wait for a late peer.
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class FreshnessProbe : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
    cluster->get_network().set_interceptor([this](const NetworkMessage& message) -> Duration {
      if (message.type != MessageType::kSyncLog || message.is_reply || message.sender != kNodeA) return 0s;
      probed_peers.push_back(message.receiver);
      return message.receiver == late_peer ? 100ms : 0ms;
    });
  }
  void TearDown() override {
    cluster->get_network().set_interceptor({});
    Scenario::TearDown();
  }

  Duration measure_read(const ReadRequirement& requirement = {}) {
    const TimePoint start_time = cluster->get_time();
    EXPECT_TRUE(cluster->run_call(cluster->read_shard(kNodeA, ShardId(0), requirement)));
    return cluster->get_time() - start_time;
  }

  std::vector<NodeId> probed_peers;
  std::optional<NodeId> late_peer;
};

TEST_F(FreshnessProbe, SecondPeerIsAskedAfterTheObservedLatency) {
  for (int index = 0; index < 300; ++index) measure_read();
  EXPECT_EQ(probed_peers.size(), 300);
  late_peer = probed_peers.back();
  EXPECT_LT(measure_read(), 4ms);
}

TEST_F(FreshnessProbe, HedgedReadAsksBothPeersAtOnce) {
  measure_read();
  late_peer = probed_peers.back();
  EXPECT_LT(measure_read({.urgency = ReadUrgency::kHedge}), 2ms);
  measure_read();
  EXPECT_EQ(probed_peers.size(), 4);
}

}  // namespace
}  // namespace wintrail
