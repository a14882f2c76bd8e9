#include "coordination/self_repair.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "support/memory_file_system.h"
#include "support/simulated_network.h"
#include "support/simulated_store.h"
#include "unit/coordination/test_maps.h"

namespace wintrail {
namespace {

constexpr uint32_t kNodeCount = 12;
constexpr uint32_t kMachineCount = 6;

struct RepairingNode {
  RepairingNode(NodeId node, SimulatedRuntime& clock, SimulatedNetwork& simulated_network,
                SimulatedStore& simulated_store, const ClusterMap& map, SelfRepairOptions options = {})
      : network(simulated_network.attach_node(node, clock)),
        store(simulated_store.connect_node(node, clock)),
        directory(clock, *file_system, *store, map.cluster_id, "/data") {
    file_system->create_directories("/data");
    directory.adopt_map(map);
    directory.start_polling();
    repair.emplace(node, clock, *network, directory, options, [this] { return read_health(); });
  }
  Task<SelfRepair::LocalHealth> read_health() const { co_return health; }

  std::shared_ptr<MemoryFileSystem> file_system = std::make_shared<MemoryFileSystem>();
  std::unique_ptr<Network> network;
  std::unique_ptr<KeyValueStore> store;
  ClusterDirectory directory;
  SelfRepair::LocalHealth health;
  std::optional<SelfRepair> repair;
};

class SelfRepairTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(clock.run_task(initialize_cluster(store, initial_map)));
    nodes.resize(kNodeCount);
    for (uint32_t machine = 0; machine < kMachineCount; ++machine) start_machine(machine);
    clock.run_for(1min);
  }

  void start_machine(uint32_t machine) {
    for (uint32_t node = machine; node < kNodeCount; node += kMachineCount) {
      nodes[node] = std::make_unique<RepairingNode>(NodeId(node), clock, network, store, initial_map);
    }
  }
  void stop_machine(uint32_t machine) {
    for (uint32_t node = machine; node < kNodeCount; node += kMachineCount) nodes[node].reset();
  }

  const ClusterMap& get_map() const { return *nodes.back()->directory.get_map(); }
  void update_map(const std::function<void(ClusterMap&)>& change) {
    ASSERT_TRUE(clock.run_task(nodes.back()->directory.update_map(change)));
  }
  void complete_moves_repeatedly() {
    for (int round = 0; round < 10; ++round) {
      update_map(complete_moves);
      clock.run_for(5s);
    }
  }

  // Reports every shard of `node` as active, and shard 0 as lagging.
  void report_lag(NodeId node) {
    SelfRepair::LocalHealth& health = nodes[node.value]->health;
    health.active_shards.emplace();
    for (ShardId shard; shard.value < initial_map.shards.size(); shard = shard + 1) health.active_shards->insert(shard);
    health.lagging_shards = {ShardId(0)};
  }
  void interrupt_node(NodeId node, Duration duration) {
    const SelfRepair::LocalHealth health = nodes[node.value]->health;
    nodes[node.value].reset();
    clock.run_for(duration);
    nodes[node.value] = std::make_unique<RepairingNode>(node, clock, network, store, initial_map);
    nodes[node.value]->health = health;
  }

  const ClusterMap initial_map = make_placed_map(kNodeCount, kMachineCount, 32);
  SimulatedRuntime clock;
  SimulatedNetwork network{clock};
  SimulatedStore store{clock};
  std::vector<std::unique_ptr<RepairingNode>> nodes;
};

TEST_F(SelfRepairTest, DrainWaitsForALaggingPeerOnlyForThirtyMinutes) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  report_lag(replicas[1]);
  update_map([&](ClusterMap& map) { drain_node(map, replicas[0]); });
  clock.run_for(25min);
  complete_moves_repeatedly();
  EXPECT_EQ(get_map().shards[0].replicas, replicas);
  clock.run_for(6min);
  EXPECT_FALSE(contains_node(get_map().shards[0].replicas, replicas[0]));
}

TEST_F(SelfRepairTest, MissedProbeDoesNotRestartTheWaitForALaggingPeer) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  report_lag(replicas[1]);
  update_map([&](ClusterMap& map) { drain_node(map, replicas[0]); });
  clock.run_for(20min);
  interrupt_node(replicas[1], 10s);
  complete_moves_repeatedly();
  clock.run_for(11min);
  EXPECT_FALSE(contains_node(get_map().shards[0].replicas, replicas[0]));
}

TEST_F(SelfRepairTest, ShortAbsenceOfADrainingNodeDoesNotMoveTheLastCompleteReplica) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  report_lag(replicas[1]);
  report_lag(replicas[2]);
  update_map([&](ClusterMap& map) { drain_node(map, replicas[0]); });
  complete_moves_repeatedly();
  interrupt_node(replicas[0], 3min);
  complete_moves_repeatedly();
  EXPECT_EQ(get_map().shards[0].replicas, replicas);
  // It is restarting its replicas.
  nodes[replicas[0].value]->health.active_shards.emplace();
  complete_moves_repeatedly();
  EXPECT_EQ(get_map().shards[0].replicas, replicas);
  nodes[replicas[0].value].reset();
  clock.run_for(6min);
  EXPECT_FALSE(contains_node(get_map().shards[0].replicas, replicas[0]));
}

TEST_F(SelfRepairTest, ReplacementDuringAShortAbsenceDoesNotMoveTheLastCompleteReplica) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  report_lag(replicas[1]);
  report_lag(replicas[2]);
  // The old node's machine has a second node, which can join the same peers.
  const NodeId new_node((replicas[0].value + kMachineCount) % kNodeCount);
  const auto is_moved = [&] {
    ClusterMap map = get_map();
    MovePolicy policy = clock.run_task(nodes.back()->repair->survey_nodes());
    policy.max_moves_per_machine = initial_map.shards.size();
    replace_node(map, replicas[0], new_node, policy);
    return map.shards[0].replicas != replicas;
  };
  ASSERT_FALSE(is_moved());
  nodes[replicas[0].value].reset();
  EXPECT_FALSE(is_moved());
  nodes[replicas[1].value]->health.lagging_shards.clear();
  EXPECT_TRUE(is_moved());
}

TEST_F(SelfRepairTest, ReplacementOfADeadNodeWaitsForACompletePeerOnlyForFiveMinutes) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  report_lag(replicas[1]);
  report_lag(replicas[2]);
  const NodeId new_node((replicas[0].value + kMachineCount) % kNodeCount);
  nodes[replicas[0].value].reset();
  const MovePolicy policy = clock.run_task(nodes.back()->repair->survey_nodes());
  update_map([&](ClusterMap& map) { replace_node(map, replicas[0], new_node, policy); });
  complete_moves_repeatedly();
  EXPECT_EQ(get_map().shards[0].replicas, replicas);
  clock.run_for(5min);
  EXPECT_TRUE(contains_node(get_map().shards[0].replicas, new_node));
}

TEST_F(SelfRepairTest, BrokenLinkToADrainingNodeDoesNotMoveTheLastCompleteReplica) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  ASSERT_EQ(replicas[0], NodeId(0));
  report_lag(replicas[0]);
  report_lag(replicas[2]);
  update_map([&](ClusterMap& map) { drain_node(map, replicas[1]); });
  clock.run_for(7min);
  complete_moves_repeatedly();
  ASSERT_EQ(get_map().shards[0].replicas, replicas);
  network.block_link(NodeId(0), replicas[1]);
  clock.run_for(7min);
  EXPECT_EQ(get_map().shards[0].replicas, replicas);
  // The five minutes have started again.
  interrupt_node(replicas[1], 1min);
  clock.run_for(10s);
  EXPECT_EQ(get_map().shards[0].replicas, replicas);
  nodes[replicas[1].value].reset();
  clock.run_for(6min);
  EXPECT_FALSE(contains_node(get_map().shards[0].replicas, replicas[1]));
}

TEST_F(SelfRepairTest, EarlierBrokenLinkDoesNotShortenTheWaitForTheLastCompleteReplica) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  ASSERT_EQ(replicas[0], NodeId(0));
  report_lag(replicas[0]);
  report_lag(replicas[2]);
  network.block_link(NodeId(0), replicas[1]);
  clock.run_for(7min);
  nodes[replicas[1].value].reset();
  update_map([&](ClusterMap& map) { drain_node(map, replicas[1]); });
  complete_moves_repeatedly();
  const bool is_moved = get_map().shards[0].replicas != replicas;
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_moved), "is_moved");
}

TEST_F(SelfRepairTest, ReplacementOfADeadNodeDoesNotWaitWhileInsertsAreRefused) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  report_lag(replicas[1]);
  report_lag(replicas[2]);
  nodes[replicas[1].value]->health.unwritable_shards = {ShardId(0)};
  const NodeId new_node((replicas[0].value + kMachineCount) % kNodeCount);
  nodes[replicas[0].value].reset();
  const MovePolicy policy = clock.run_task(nodes.back()->repair->survey_nodes());
  update_map([&](ClusterMap& map) { replace_node(map, replicas[0], new_node, policy); });
  complete_moves_repeatedly();
  const bool is_moved = get_map().shards[0].replicas != replicas;
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_moved), "is_moved");
}

TEST_F(SelfRepairTest, DrainWaitsForARebuildAlthoughThatPeerLagsInAnotherShard) {
  const ReplicaSet replicas = get_map().shards[0].replicas;
  SelfRepair::LocalHealth& health = nodes[replicas[1].value]->health;
  health.active_shards.emplace();
  for (ShardId shard(1); shard.value < initial_map.shards.size(); shard = shard + 1)
    health.active_shards->insert(shard);
  health.lagging_shards = *health.active_shards;
  update_map([&](ClusterMap& map) { drain_node(map, replicas[0]); });
  clock.run_for(35min);
  complete_moves_repeatedly();
  EXPECT_EQ(get_map().shards[0].replicas, replicas);
  health.active_shards->insert(ShardId(0));
  complete_moves_repeatedly();
  EXPECT_FALSE(contains_node(get_map().shards[0].replicas, replicas[0]));
}

TEST_F(SelfRepairTest, RepairsTheObserversMachineAfterThirtyMinutes) {
  stop_machine(0);
  clock.run_for(29min);
  EXPECT_EQ(get_map().shards, initial_map.shards);
  clock.run_for(3min);
  const auto is_moving = [](const ShardPlacement& shard) { return !shard.retiring_replicas.empty(); };
  EXPECT_THAT(std::ranges::count_if(get_map().shards, is_moving), testing::AllOf(testing::Ge(8), testing::Le(10)));

  complete_moves_repeatedly();
  std::vector<int> counts = count_replicas(get_map());
  EXPECT_EQ(std::erase(counts, 0), 2U);
  EXPECT_EQ(count_replicas(get_map())[0] + count_replicas(get_map())[kMachineCount], 0);
  EXPECT_LE(get_spread(counts), 2);
}

TEST_F(SelfRepairTest, MovesNoReplicaToAnUnwritableDisk) {
  for (const uint32_t node : {1, 2, 7, 8}) nodes[node]->health.has_disk_problem = true;
  stop_machine(0);
  clock.run_for(32min);
  complete_moves_repeatedly();
  const std::vector<int> counts = count_replicas(get_map());
  EXPECT_EQ(counts[0] + counts[kMachineCount], 0);
  for (const uint32_t node : {1, 2, 7, 8}) EXPECT_EQ(counts[node], count_replicas(initial_map)[node]);
}

TEST_F(SelfRepairTest, RedirectsAMoveWhoseTargetStaysUnwritable) {
  const NodeId source = initial_map.shards[0].replicas[0];
  const NodeId target((source.value + kMachineCount) % kNodeCount);
  update_map([&](ClusterMap& map) { start_move(map, {ShardId(0), source, target}); });
  nodes[target.value]->health = {.active_shards = std::set<ShardId>(), .has_disk_problem = true};
  clock.run_for(29min);
  EXPECT_TRUE(contains_node(get_map().shards[0].replicas, target));
  clock.run_for(3min);
  EXPECT_FALSE(contains_node(get_map().shards[0].replicas, target));
}

TEST_F(SelfRepairTest, IgnoresRepeatedTwentyMinuteAbsences) {
  for (int count = 0; count < 2; ++count) {
    stop_machine(2);
    clock.run_for(20min);
    start_machine(2);
    clock.run_for(1min);
  }
  EXPECT_EQ(get_map().shards, initial_map.shards);
}

TEST_F(SelfRepairTest, IgnoresAMassOutageAndGivesItsLastMachineTheFullTime) {
  stop_machine(1);
  stop_machine(2);
  clock.run_for(40min);
  start_machine(1);
  clock.run_for(25min);
  EXPECT_EQ(get_map().shards, initial_map.shards);
  clock.run_for(7min);
  EXPECT_NE(get_map().shards, initial_map.shards);
}

TEST_F(SelfRepairTest, IgnoresAPartitionedObserver) {
  for (uint32_t node = 2; node < kNodeCount; ++node) network.block_link(NodeId(0), NodeId(node));
  clock.run_for(35min);
  EXPECT_EQ(get_map().shards, initial_map.shards);
}

TEST_F(SelfRepairTest, NextNodeObservesIfTheFirstReachesNoOther) {
  network.set_interceptor([](const NetworkMessage& message) -> Duration {
    return message.sender == NodeId(0) && !message.is_reply && message.receiver != NodeId(0) ? 1h : 0h;
  });
  update_map([](ClusterMap& map) { drain_node(map, NodeId(0)); });
  clock.run_for(2min);
  complete_moves_repeatedly();
  EXPECT_EQ(count_replicas(get_map())[0], 0);
}

TEST_F(SelfRepairTest, MovesNoReplicaToANodeThatReachesNoOtherAndRedirectsItsMove) {
  const NodeId source = initial_map.shards[0].replicas[0];
  const NodeId target((source.value + kMachineCount) % kNodeCount);
  network.set_interceptor([target](const NetworkMessage& message) -> Duration {
    return message.sender == target && !message.is_reply && message.receiver != target ? 2h : 0h;
  });
  update_map([&](ClusterMap& map) { start_move(map, {ShardId(0), source, target}); });
  nodes[target.value]->health.active_shards.emplace();
  clock.run_for(33min);
  EXPECT_FALSE(contains_node(get_map().shards[0].replicas, target));
  stop_machine((target.value + 3) % kMachineCount);
  clock.run_for(33min);
  complete_moves_repeatedly();
  EXPECT_EQ(count_replicas(get_map())[target.value], count_replicas(initial_map)[target.value]);
}

TEST_F(SelfRepairTest, IgnoresANodeThatOnlyTheObserverCannotReach) {
  network.block_link(NodeId(0), NodeId(3));
  clock.run_for(35min);
  EXPECT_EQ(get_map().shards, initial_map.shards);
}

TEST_F(SelfRepairTest, CarriesADrainAndARebalanceForward) {
  update_map([](ClusterMap& map) { drain_node(map, NodeId(4)); });
  complete_moves_repeatedly();
  EXPECT_EQ(count_replicas(get_map())[4], 0);

  update_map([](ClusterMap& map) {
    resume_node(map, NodeId(4));
    start_rebalance(map);
  });
  complete_moves_repeatedly();
  EXPECT_LE(get_spread(count_replicas(get_map())), 1);
  EXPECT_FALSE(get_map().is_rebalancing);
}

TEST_F(SelfRepairTest, DeadSiteWithoutReplicasDoesNotBlockTheNextRepair) {
  update_map([](ClusterMap& map) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      const uint32_t machine = node % kMachineCount;
      map.nodes[node].site = machine == 0 ? "single" : fmt::format("site-{}", machine % 2);
    }
    place_shards(map, map.shards.size());
  });
  for (const uint32_t machine : {0, 1}) {
    stop_machine(machine);
    clock.run_for(33min);
    complete_moves_repeatedly();
    EXPECT_EQ(count_replicas(get_map())[machine] + count_replicas(get_map())[machine + kMachineCount], 0);
  }
}

TEST_F(SelfRepairTest, SendsTwoProbesPerNodeAndIntervalWhenIdle) {
  uint32_t probe_count = 0;
  network.set_interceptor([&](const NetworkMessage& message) {
    probe_count += !message.is_reply;
    return Duration(0);
  });
  clock.run_for(5min);
  EXPECT_LE(probe_count, 2 * kNodeCount * (5min / 2s));
  EXPECT_GT(probe_count, 0U);
}

// Twelve machines in three sites, with 600 shards and a repair after 3 minutes.
// Every replica is current, and a temporary one is not active.
class TemporaryMoveTest : public testing::Test {
 protected:
  static ClusterMap make_map() {
    ClusterMap map = make_placed_map(kNodeCount, kNodeCount, 600, 3);
    map.format_version = kClusterFormatVersion;
    return map;
  }

  void SetUp() override {
    ASSERT_TRUE(clock.run_task(initialize_cluster(store, initial_map)));
    nodes.resize(kNodeCount);
    for (uint32_t node = 0; node < kNodeCount; ++node) start_node(node);
    clock.run_for(5s);
  }

  void start_node(uint32_t node) {
    nodes[node] = std::make_unique<RepairingNode>(NodeId(node), clock, network, store, initial_map,
                                                  SelfRepairOptions{.repair_after = 3min});
    SelfRepair::LocalHealth& health = nodes[node]->health;
    health.active_shards.emplace();
    for (ShardId shard; shard.value < initial_map.shards.size(); shard = shard + 1) {
      health.current_shards.insert(shard);
      if (contains_node(initial_map.shards[shard.value].replicas, NodeId(node))) health.active_shards->insert(shard);
    }
  }

  const ClusterMap& get_map() const { return *nodes.back()->directory.get_map(); }
  int count_temporary_moves() const {
    return std::ranges::count_if(get_map().shards, [](const auto& shard) { return shard.absent_replica.has_value(); });
  }
  int count_permanent_moves() const {
    return std::ranges::count_if(get_map().shards, &ShardPlacement::is_moving) - count_temporary_moves();
  }
  void expect_original_replicas() const {
    EXPECT_EQ(count_temporary_moves(), 0);
    EXPECT_TRUE(std::ranges::equal(get_map().shards, initial_map.shards, {}, &ShardPlacement::replicas,
                                   &ShardPlacement::replicas));
  }

  const ClusterMap initial_map = make_map();
  SimulatedRuntime clock;
  SimulatedNetwork network{clock};
  SimulatedStore store{clock};
  std::vector<std::unique_ptr<RepairingNode>> nodes;
};

TEST_F(TemporaryMoveTest, LostSiteWithTheObserverCausesNoRebuildAndReturnsAtOnce) {
  for (uint32_t node = 0; node < kNodeCount; node += 3) nodes[node].reset();
  clock.run_for(15s);
  EXPECT_EQ(count_temporary_moves(), 600);
  std::vector<int> counts = count_replicas(get_map());
  EXPECT_EQ(std::erase(counts, 0), 4U);
  EXPECT_LE(get_spread(counts), 2);
  const uint64_t version = get_map().version;
  clock.run_for(4min);
  EXPECT_EQ(get_map().version, version);
  for (uint32_t node = 0; node < kNodeCount; node += 3) start_node(node);
  clock.run_for(5s);
  expect_original_replicas();
}

TEST_F(TemporaryMoveTest, MachineIsReplacedWithinItsSiteAndReturnsOnlyOnceItStays) {
  nodes[4].reset();
  clock.run_for(15s);
  EXPECT_EQ(count_temporary_moves(), 150);
  for (const ShardPlacement& shard : get_map().shards) {
    if (shard.absent_replica) EXPECT_EQ(get_map().nodes[shard.incoming_replica.value].site, "site-1");
  }
  const uint64_t version = get_map().version;
  for (int count = 0; count < 3; ++count) {
    start_node(4);
    clock.run_for(7s);
    nodes[4].reset();
    clock.run_for(5s);
  }
  EXPECT_EQ(get_map().version, version);
  start_node(4);
  clock.run_for(15s);
  expect_original_replicas();
}

TEST_F(TemporaryMoveTest, BecomesPermanentAtTheRateOfARepair) {
  nodes[4].reset();
  clock.run_for(2min);
  EXPECT_EQ(count_permanent_moves(), 0);
  clock.run_for(2min);
  // Two for each other machine of the site, which keeps what it has received.
  EXPECT_EQ(count_permanent_moves(), 6);
  EXPECT_EQ(count_temporary_moves(), 144);
  for (const ShardPlacement& shard : get_map().shards) EXPECT_LE(shard.retiring_replicas.size(), 1U);
}

TEST_F(TemporaryMoveTest, ReplacementTakesOverFromTheTemporaryReplicas) {
  nodes[4].reset();
  clock.run_for(15s);
  ClusterMap map = get_map();
  EXPECT_THROW(remove_node(map, NodeId(4)), Failure);
  const NodeId new_node = add_node(map, make_node_record(kNodeCount, 13, 3));
  replace_node(map, NodeId(4), new_node, clock.run_task(nodes.back()->repair->survey_nodes()));
  for (size_t index = 0; index < map.shards.size(); ++index) {
    ReplicaSet expected_replicas = initial_map.shards[index].replicas;
    std::ranges::replace(expected_replicas, NodeId(4), new_node);
    EXPECT_EQ(map.shards[index].replicas, expected_replicas);
    EXPECT_FALSE(map.shards[index].absent_replica);
  }
}

TEST_F(TemporaryMoveTest, DrainOfATemporaryReplicasNodeKeepsTheMoveTemporary) {
  nodes[4].reset();
  clock.run_for(15s);
  ASSERT_TRUE(clock.run_task(nodes.back()->directory.update_map([](ClusterMap& map) { drain_node(map, NodeId(7)); })));
  clock.run_for(5s);
  EXPECT_EQ(count_temporary_moves(), 150);
  for (const ShardPlacement& shard : get_map().shards) EXPECT_FALSE(shard.is_temporary_replica(NodeId(7)));
}

TEST_F(TemporaryMoveTest, NodeWithAFullDiskDoesNotReturn) {
  nodes[4].reset();
  clock.run_for(15s);
  start_node(4);
  nodes[4]->health.has_disk_problem = true;
  clock.run_for(2min);
  EXPECT_EQ(count_temporary_moves(), 150);
  clock.run_for(2min);
  EXPECT_GT(count_permanent_moves(), 0);
}

TEST_F(TemporaryMoveTest, IgnoresANodeThatOnlyTheObserverCannotReach) {
  network.block_link(NodeId(0), NodeId(4));
  clock.run_for(1min);
  expect_original_replicas();
}

}  // namespace
}  // namespace wintrail
