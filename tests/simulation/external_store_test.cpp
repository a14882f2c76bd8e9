// An etcd that no coordinator supervises. Nothing shows its rollbacks, so it is never evidence.
#include "common/encoding.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class ExternalStore : public Scenario {
 protected:
  void SetUp() override {
    options.has_coordinators = false;
    options.node_count = 4;
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
  }

  // Shows the log of `image`, and leaves the other keys.
  void replace_store_log(const StoreImage& image) {
    const auto is_log_key = [](const auto& pair) {
      return pair.first.starts_with("head/") || pair.first.starts_with("log/");
    };
    StoreImage result = cluster->get_store().get_image();
    std::erase_if(result, is_log_key);
    std::ranges::copy_if(image, std::inserter(result, result.end()), is_log_key);
    cluster->get_store().restore_image(result);
  }

  // Advances the heartbeat as the nodes of release 0.3.0 do.
  Task<> write_node_heartbeats() {
    struct Heartbeat {
      uint32_t format_version = 1;
      uint64_t incarnation = 7;
      uint64_t sequence = 0;
      uint64_t challenge = 0;
      uint8_t writer = 1;
    };
    for (Heartbeat heartbeat;; ++heartbeat.sequence) {
      (void)co_await cluster->get_store().execute_transaction({.puts = {{kHeartbeatKey, encode_value(heartbeat)}}}, 1s);
      co_await sleep_for(cluster->get_clock(), 200ms);
    }
  }
};

// Like an etcd behind an HTTP proxy, the simulated store ends no connection.
TEST_F(ExternalStore, LoneReplicaDoesNotAnswerAfterAFastRestoreBehindAProxy) {
  isolate_node(kNodeC);
  cluster->pause_node(kNodeC);
  const StoreImage old_store = cluster->get_store().get_image();
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  replace_store_log(old_store);
  cluster->resume_node(kNodeC);
  expect_no_stale_read(kNodeC, piece);
}

// The diverged member has an entry that no replica has applied, so the replicas verify the quorum's log.
TEST_F(ExternalStore, LoneReplicaDoesNotAnswerBesideADivergedMember) {
  cluster->disable_checks();
  const StoreImage quorum_store = cluster->get_store().get_image();
  StoreImage member_store;
  schedule_after_entry(EntryType::kCreatePart, [&] {
    cluster->kill_node(kNodeA);
    member_store = cluster->get_store().get_image();
    cluster->roll_back_store(quorum_store);
  });
  ASSERT_FALSE(try_insert(kNodeA, cluster->make_piece()));
  heal_faults();
  cluster->run_for(20s);
  isolate_node(kNodeC);
  cluster->pause_node(kNodeC);
  replace_store_log(member_store);
  cluster->run_for(2s);
  const TestPiece piece = cluster->make_piece();
  insert_piece(kNodeA, piece);
  replace_store_log(quorum_store);
  cluster->resume_node(kNodeC);
  expect_no_stale_read(kNodeC, piece);
}

TEST_F(ExternalStore, HeartbeatOfAnEarlierReleasesNodeIsNoEvidence) {
  TaskScope writers;
  writers.spawn_task(write_node_heartbeats());
  cluster->run_for(10s);
  isolate_node(kNodeC);
  EXPECT_FALSE(read_pieces(kNodeC));
  EXPECT_TRUE(read_pieces(kNodeC, {}, {.allows_stale = true}));
}

TEST_F(ExternalStore, RestartedReplicaWaitsForItsDeadPeer) {
  cluster->kill_node(kNodeC);
  restart_node(kNodeB);
  cluster->run_for(20s);
  EXPECT_EQ(get_status(kNodeB).awaited_nodes, ReplicaSet{kNodeC});
  heal_faults();
  expect_convergence();
}

TEST_F(ExternalStore, DeadReplicaIsReplaced) {
  cluster->kill_node(kNodeC);
  ASSERT_TRUE(cluster->run_call(cluster->update_map(kNodeA, [](ClusterMap& map) {
    map.shards[0] = {.replicas = {kNodeA, kNodeB, kNodeD}, .retiring_replicas = {kNodeC}, .incoming_replica = kNodeD};
  })));
  wait_until([&] { return static_cast<bool>(read_pieces(kNodeD)); });
  cluster->kill_node(kNodeB);
  insert_pieces(kNodeA, 1);
}

}  // namespace
}  // namespace wintrail
