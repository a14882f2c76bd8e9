// Cluster maps that the store returns damaged, or that a rollback has forked.
#include <gtest/gtest.h>

#include "coordination/cluster_directory.h"
#include "support/memory_file_system.h"
#include "support/simulated_store.h"

namespace wintrail {
namespace {

class MapVerification : public testing::Test {
 protected:
  MapVerification() {
    replace_stored_map(live_map);
    runtime.run_task(directory.refresh_map()).throw_if_error();
  }

  void replace_stored_map(const ClusterMap& map) {
    store.restore_image({});
    runtime.run_task(claim_store(store, map)).throw_if_error();
  }

  void flip_map_bit(size_t bit_index) {
    StoreImage image = store.get_image();
    char& byte = image.at("map").at(bit_index / 8);
    byte = static_cast<char>(byte ^ (1 << (bit_index % 8)));
    store.restore_image(std::move(image));
  }

  // It outranks live_map, but branched off before node d joined and took the replica of node a.
  ClusterMap make_fork() const {
    ClusterMap fork = live_map;
    fork.nodes.pop_back();
    fork.shards[0].replicas[0] = NodeId(0);
    fork.restore_count = 1;
    return fork;
  }

  Status pause_merges() {
    return runtime.run_task(directory.update_map([](ClusterMap& map) { map.are_merges_paused = true; }));
  }

  // The map of a node that holds `saved_map` and then polls the store.
  std::optional<ClusterMap> poll_as_other_node(const ClusterMap& saved_map = {}) {
    ClusterDirectory other(runtime, disk, store, live_map.cluster_id, "/other");
    other.adopt_map(saved_map);
    (void)runtime.run_task(other.refresh_map());
    return other.get_map() ? std::optional(*other.get_map()) : std::nullopt;
  }

  const ClusterMap live_map{.cluster_id = ClusterId(1),
                            .nodes = {{"a", "a"}, {"b", "b"}, {"c", "c"}, {"d", "d"}},
                            .shards = {{.replicas = {NodeId(3), NodeId(1), NodeId(2)}}},
                            .format_version = 2,
                            .retention = 720h};
  SimulatedRuntime runtime;
  MemoryFileSystem disk;
  SimulatedStore store{runtime};
  ClusterDirectory directory{runtime, disk, store, live_map.cluster_id, "/data"};
};

TEST_F(MapVerification, NoFlippedBitIsAdopted) {
  for (size_t bit_index = 0; bit_index < 8 * store.get_image().at("map").size(); ++bit_index) {
    flip_map_bit(bit_index);
    ASSERT_FALSE(poll_as_other_node()) << "bit " << bit_index;
    flip_map_bit(bit_index);
  }
}

TEST_F(MapVerification, UpdateReplacesDamagedMapWithIntactCopy) {
  flip_map_bit(8 * store.get_image().at("map").rfind('d'));
  ASSERT_TRUE(pause_merges());
  EXPECT_EQ(poll_as_other_node().value_or(ClusterMap{}).nodes, live_map.nodes);
}

TEST_F(MapVerification, RestoreReplacesUndecodableMap) {
  flip_map_bit(7);
  ASSERT_TRUE(runtime.run_task(directory.restore_map()));
  EXPECT_EQ(poll_as_other_node(), *directory.get_map());
}

TEST_F(MapVerification, ForkThatLacksANodeIsNeitherAdoptedNorEdited) {
  replace_stored_map(make_fork());
  ASSERT_TRUE(runtime.run_task(directory.refresh_map()));
  EXPECT_TRUE(directory.is_store_behind());
  EXPECT_FALSE(pause_merges());
  EXPECT_EQ(*directory.get_map(), live_map);
}

TEST_F(MapVerification, MapThatAnEarlierReleaseSavedIsCompleted) {
  ClusterMap complete_map = live_map;
  complete_map.first_position = Position(5);
  complete_map.restore_time_ns = 6;
  complete_map.bootstrap_id = 7;
  replace_stored_map(complete_map);
  ASSERT_TRUE(runtime.run_task(directory.refresh_map()));
  EXPECT_FALSE(directory.is_store_behind());
  EXPECT_EQ(*directory.get_map(), complete_map);
}

TEST_F(MapVerification, MapOfAnotherLineageIsNeitherAdoptedNorEditedNorMerged) {
  ASSERT_TRUE(runtime.run_task(directory.update_map([](ClusterMap& map) { enter_lineage(map, {{GiveUpId(1)}}); })));
  const ClusterMap own_map = *directory.get_map();
  ClusterMap other_map = live_map;
  enter_lineage(other_map, {{GiveUpId(2), GiveUpId(3)}});
  other_map.version = other_map.restore_count = 100'000;
  replace_stored_map(other_map);
  ASSERT_TRUE(runtime.run_task(directory.refresh_map()));
  EXPECT_FALSE(directory.check_lineage());
  EXPECT_FALSE(pause_merges());
  EXPECT_FALSE(runtime.run_task(directory.restore_map()));
  EXPECT_EQ(*directory.get_map(), own_map);
  enter_lineage(other_map, {{GiveUpId(2), GiveUpId(3), GiveUpId(4)}, {GiveUpId(1)}});
  replace_stored_map(other_map);
  ASSERT_TRUE(runtime.run_task(directory.refresh_map()));
  EXPECT_TRUE(directory.check_lineage());
  EXPECT_EQ(*directory.get_map(), other_map);
}

TEST_F(MapVerification, TimesOfEarlierGiveUpsOrderNothing) {
  std::array<ClusterMap, 2> maps{live_map, live_map};
  maps[0].restore_count = 1'790'000'000;
  maps[1].restore_count = 1'790'003'600;
  EXPECT_TRUE(is_older(live_map, maps[0]));
  EXPECT_FALSE(is_older(maps[0], maps[1]));
  EXPECT_FALSE(is_older(maps[1], maps[0]));
  // The previous release has counted a restore without a give-up.
  ClusterMap counted_map = maps[0];
  ++counted_map.restore_count;
  EXPECT_TRUE(is_successor(counted_map, maps[0]));
  EXPECT_FALSE(is_older(counted_map, maps[0]));
  // The raise and a later restore keep the id of that give-up.
  ClusterMap restored_map = maps[0];
  restored_map.format_version = kClusterFormatVersion;
  raise_restore_count(restored_map, maps[1].restore_count + 1);
  EXPECT_TRUE(is_older(maps[0], restored_map));
  EXPECT_FALSE(is_older(maps[1], restored_map));
}

TEST_F(MapVerification, RestoreKeepsCompletedMoveAndSupersedesFork) {
  replace_stored_map(make_fork());
  ASSERT_TRUE(runtime.run_task(directory.restore_map()));
  EXPECT_EQ(directory.get_map()->nodes, live_map.nodes);
  EXPECT_EQ(directory.get_map()->shards, live_map.shards);
  EXPECT_EQ(poll_as_other_node(make_fork()), *directory.get_map());
}

TEST_F(MapVerification, RestoreSupersedesForkThatDiffersOnlyInItsRecoveryRun) {
  ClusterMap fork = live_map;
  fork.quarantine_run_count += 2;
  replace_stored_map(fork);
  ASSERT_TRUE(runtime.run_task(directory.restore_map()));
  EXPECT_FALSE(directory.is_store_behind());
  EXPECT_EQ(directory.get_map()->quarantine_run_count, fork.quarantine_run_count);
  EXPECT_EQ(poll_as_other_node(live_map), *directory.get_map());
}

TEST_F(MapVerification, RestoreRemovesNodeThatTookTheIdOfAReplica) {
  ClusterMap fork = make_fork();
  fork.nodes.push_back({"e", "e"});
  replace_stored_map(fork);
  ASSERT_TRUE(runtime.run_task(directory.restore_map()));
  std::vector<NodeRecord> expected_nodes = live_map.nodes;
  expected_nodes.push_back({.name = "e", .machine = "e", .state = NodeState::kRemoved});
  EXPECT_EQ(directory.get_map()->nodes, expected_nodes);
  EXPECT_EQ(poll_as_other_node(fork), *directory.get_map());
}

}  // namespace
}  // namespace wintrail
