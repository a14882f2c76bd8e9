// Nodes that start at a new address, and paused replicas that must rule that out without the store.
#include "simulation/scenario.h"

namespace wintrail {
namespace {

class AddressChange : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    insert_pieces(kNodeA, 1);
    expect_convergence();
  }

  // A process of `node` that runs on stands for the old one.
  void register_new_address(NodeId node) {
    ASSERT_TRUE(cluster->run_call(
        cluster->update_map(kNodeC, [node](ClusterMap& map) { map.nodes[node.value].peer_address += "new"; })));
  }

  void pause_nodes(const ReplicaSet& nodes) {
    for (const NodeId node : nodes) cluster->pause_node(node);
    cluster->run_for(10s);
    for (const NodeId node : nodes) cluster->resume_node(node);
    cluster->run_for(3s);
  }
};

TEST_F(AddressChange, ReplicaWaitsForEveryPeerAlsoAfterARestart) {
  cluster->kill_node(kNodeA);
  isolate_node(kNodeB);
  register_new_address(kNodeA);
  for (int count = 0; count < 2; ++count) {
    restart_node(kNodeA);
    cluster->run_for(20s);
    EXPECT_EQ(get_status(kNodeA).awaited_nodes, ReplicaSet{kNodeB});
  }
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeB}})));
  wait_until([&] { return get_status(kNodeA).accepts_inserts; });
  heal_faults();
  expect_convergence();
}

TEST_F(AddressChange, ReplicaWaitsUntilEveryPeerKnowsItsAddress) {
  cluster->kill_node(kNodeA);
  cluster->get_store().cut_off_node(kNodeB);
  drop_requests(MessageType::kClusterMap, kNodeB);
  register_new_address(kNodeA);
  cluster->start_node(kNodeA);
  cluster->run_for(20s);
  EXPECT_FALSE(get_status(kNodeA).is_voting);
  heal_faults();
  expect_convergence();
}

TEST_F(AddressChange, LaterRestartNeedsOnlyOnePeer) {
  cluster->kill_node(kNodeA);
  register_new_address(kNodeA);
  cluster->start_node(kNodeA);
  cluster->run_for(5s);
  cluster->kill_node(kNodeB);
  restart_node(kNodeA);
  wait_until([&] { return get_status(kNodeA).accepts_inserts; });
}

TEST_F(AddressChange, PeerThatKnowsTheNewAddressDoesNotVouchForTheOldProcess) {
  cluster->get_store().cut_off_node(kNodeA);
  drop_requests(MessageType::kClusterMap, kNodeA);
  register_new_address(kNodeA);
  cluster->run_for(3s);
  EXPECT_FALSE(read_pieces(kNodeA));
}

TEST_F(AddressChange, PausedReplicasAnswerWithoutTheStoreWhileAllRun) {
  cluster->get_store().set_quorum(false);
  pause_nodes({kNodeA, kNodeB, kNodeC});
  for (const NodeId node : cluster->get_nodes()) EXPECT_TRUE(read_pieces(node));
  cluster->run_for(30s);
  for (const NodeId node : cluster->get_nodes()) EXPECT_TRUE(read_pieces(node));
}

TEST_F(Scenario, ReplicaThatIsFarBehindConfirmsTheAddressesWithoutTheStore) {
  options.replica.log_retention_entries = 10;
  start_cluster();
  insert_pieces(kNodeA, 1);
  expect_convergence();
  cluster->kill_node(kNodeC);
  insert_pieces(kNodeA, 50);
  cluster->get_store().set_quorum(false);
  cluster->start_node(kNodeC);
  cluster->run_for(20s);
  ASSERT_FALSE(get_status(kNodeC).is_voting);
  EXPECT_TRUE(read_pieces(kNodeA));
}

// To A and B, this equals a partition behind which the operator has replaced them.
TEST_F(AddressChange, TwoReplicasDoNotAnswerWithoutTheStoreAndTheThird) {
  cluster->get_store().set_quorum(false);
  cluster->run_for(10s);
  ASSERT_TRUE(read_pieces(kNodeA));
  cluster->kill_node(kNodeC);
  EXPECT_FALSE(read_pieces(kNodeA));
  EXPECT_TRUE(read_pieces(kNodeA, {}, {.allows_stale = true}));
  cluster->get_store().set_quorum(true);
  wait_until([&] { return static_cast<bool>(read_pieces(kNodeA)); });
}

TEST_F(AddressChange, TwoPausedReplicasDoNotAnswerWithoutTheStoreAndTheThird) {
  cluster->get_store().set_quorum(false);
  cluster->kill_node(kNodeC);
  pause_nodes({kNodeA, kNodeB});
  cluster->run_for(10s);
  EXPECT_FALSE(read_pieces(kNodeA));
}

// New processes of A and B could now acknowledge inserts, because C knows their addresses.
TEST_F(AddressChange, TwoOldProcessesStopAnsweringOnceTheThirdReplicaKnowsTheirNewAddresses) {
  for (const NodeId node : {kNodeA, kNodeB}) {
    cluster->get_store().cut_off_node(node);
    drop_requests(MessageType::kClusterMap, node);
  }
  cluster->run_for(10s);
  ASSERT_TRUE(read_pieces(kNodeA));
  isolate_node(kNodeC);
  for (const NodeId node : {kNodeA, kNodeB}) register_new_address(node);
  for (const NodeId node : {kNodeA, kNodeB}) EXPECT_FALSE(read_pieces(node));
}

// A new process under either name could now acknowledge inserts with C, which this answer would lack.
TEST_F(AddressChange, TwoGivenUpReplicasThatKeepRunningDoNotAnswer) {
  cluster->disable_checks();
  isolate_node(kNodeC);
  for (const NodeId node : {kNodeA, kNodeB}) cluster->get_store().cut_off_node(node);
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->run_call(cluster->restore_logs(kNodeC, {{kNodeA, kNodeB}, /*allows_data_loss=*/true})));
  cluster->run_for(20s);
  ASSERT_EQ(get_status(kNodeC).epoch, Epoch(2));
  EXPECT_FALSE(read_pieces(kNodeA));
}

}  // namespace
}  // namespace wintrail
