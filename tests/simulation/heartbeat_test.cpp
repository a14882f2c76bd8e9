// The store's heartbeat after the loss of its writers.
#include "replica/log/log_messages.h"
#include "simulation/scenario.h"
#include "support/known_bug.h"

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

class UpgradedSurvivor : public Scenario {
 protected:
  // Starts an incarnation in which `old_nodes` neither report it nor record evidence, as in 0.1.0, and kills B and C.
  void stop_peers(const std::set<NodeId>& old_nodes) {
    start_cluster();
    insert_pieces(kNodeA, 1);
    drop_evidence_writes({kNodeA, kNodeB, kNodeC});
    cluster->roll_back_store(cluster->get_store().get_image());
    cluster->run_for(20s);
    ASSERT_FALSE(cluster->has_store_evidence(kNodeA, {}));
    for (const NodeId node : old_nodes) {
      auto reply = cluster->run_call(cluster->run_on_node<LogExchange>(
          kNodeA, [node](NodeProcess& process) { return call_node(*process.network, node, SyncLogRequest{}); }));
      ASSERT_TRUE(reply && reply->is_current);
      reply->store_incarnation.reset();
      serve_requests<SyncLogRequest>(*cluster->find_process(node)->network, [reply](NodeId, auto) {
        return [](Result<LogExchange> exchange) -> Task<Result<LogExchange>> { co_return exchange; }(reply);
      });
    }
    // A's pending write, which rests on an earlier reply, times out.
    cluster->run_for(20s);
    drop_evidence_writes({kNodeB, kNodeC});
    cluster->run_for(20s);
    ASSERT_TRUE(read_pieces(kNodeA));
    for (const NodeId node : {kNodeB, kNodeC}) cluster->kill_node(node);
    cluster->run_for(20s);
  }

  void drop_evidence_writes(const std::set<NodeId>& nodes) {
    cluster->intercept_transactions([nodes](NodeId node, const Transaction& transaction) {
      const bool is_dropped =
          nodes.contains(node) && std::ranges::count(transaction.puts, "evidence/000000", &KeyValue::key) > 0;
      return is_dropped ? TransactionDelays{.request = std::nullopt} : TransactionDelays{};
    });
  }
};

TEST_F(UpgradedSurvivor, AnswersAfterTheDeathOfOneOldAndOneUpgradedPeer) {
  ASSERT_NO_FATAL_FAILURE(stop_peers({kNodeB}));
  EXPECT_TRUE(cluster->has_store_evidence(kNodeA, {}));
  EXPECT_TRUE(read_pieces(kNodeA));
}

TEST_F(UpgradedSurvivor, AnswersAfterTheDeathOfTwoOldPeers) {
  ASSERT_NO_FATAL_FAILURE(stop_peers({kNodeB, kNodeC}));
  const auto pieces = read_pieces(kNodeA);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(pieces) << pieces.get_error().message, "cannot rule out that the store was rolled back");
}

}  // namespace
}  // namespace wintrail
