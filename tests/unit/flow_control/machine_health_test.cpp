#include "flow_control_fixture.h"

namespace wintrail {
namespace {

class Health : public FlowControlFixture {
 protected:
  Health() { run_calls(1s); }

  // Every node that is not demoted answers 20 calls a second.
  void run_calls(Duration duration) {
    for (int step = 0; step < duration / 50ms; ++step) {
      for (NodeId node; node.value < kNodeCount; node = node + 1) {
        if (!health.is_demoted(node)) health.record_round_trip(node, round_trips[node.value]);
      }
      runtime.run_for(50ms);
    }
  }

  uint32_t select_node(ReplicaUse use = ReplicaUse::kInsert) {
    return health.rank_replicas(ShardId(0), use).front().value;
  }

  MachineHealth& health = flow_control->health;
  // Node 1 is in another region.
  std::array<Duration, kNodeCount> round_trips{1ms, 120ms, 1ms, 1ms, 1ms, 1ms, 1ms, 1ms, 1ms, 0ms};
};

TEST_F(Health, SlowMachineLosesItsWritersAndReadersAndADistantOneDoesNot) {
  round_trips[0] = 80ms;
  run_calls(1100ms);
  EXPECT_EQ(select_node(ReplicaUse::kInsert), 1);
  EXPECT_EQ(select_node(ReplicaUse::kQuery), 1);
  round_trips[0] = 1ms;
  run_calls(10s);
  EXPECT_EQ(select_node(), 0);
}

TEST_F(Health, SlowMachineKeepsItsWritersWhileEachCommitNeedsIt) {
  round_trips[0] = 80ms;
  run_calls(1100ms);
  endpoints[2].reset();
  EXPECT_FALSE(runtime.run_task(endpoints.back()->send_request(NodeId(2), MessageType::kPing, {}, {})));
  EXPECT_EQ(select_node(ReplicaUse::kInsert), 0);
  EXPECT_EQ(select_node(ReplicaUse::kQuery), 1);
}

TEST_F(Health, MachineIsNotPromptAfterAMissedReplyOrWhileThisNodeIsLate) {
  health.record_missed_reply(NodeId(0));
  EXPECT_FALSE(health.is_prompt(ShardId(0), NodeId(0)));
  EXPECT_TRUE(health.is_prompt(ShardId(0), NodeId(2)));
  run_calls(1s);
  EXPECT_TRUE(health.is_prompt(ShardId(0), NodeId(0)));
  health.record_own_delay(1s);
  EXPECT_FALSE(health.is_prompt(ShardId(0), NodeId(2)));
}

TEST_F(Health, SlowCommitsDemoteAMachine) {
  for (int second = 0; second < 5; ++second) {
    health.record_round_trip(NodeId(0), 1ms);
    health.record_commit_time(NodeId(0), 450ms);
    runtime.run_for(1s);
  }
  EXPECT_EQ(select_node(), 1);
}

TEST_F(Health, ExaminationDemotesASlowMachineAndCostsAHealthyOneTwoPings) {
  std::map<NodeId, int> ping_counts;
  network.set_interceptor([&](const NetworkMessage& message) {
    ping_counts[message.receiver] += message.is_reply ? 0 : 1;
    return message.receiver == NodeId(0) ? 100ms : 0ms;
  });
  for (int step = 0; step < 10; ++step) {
    for (const NodeId node : {NodeId(0), NodeId(2)}) health.examine_node(node);
    runtime.run_for(100ms);
  }
  EXPECT_TRUE(health.is_demoted(NodeId(0)));
  EXPECT_FALSE(health.is_demoted(NodeId(2)));
  EXPECT_EQ(ping_counts[NodeId(2)], 2);
  network.set_interceptor({});
}

TEST_F(Health, OnePauseDemotesNothing) {
  round_trips[0] = 400ms;
  run_calls(400ms);
  round_trips[0] = 1ms;
  run_calls(1s);
  EXPECT_EQ(health.count_demoted_machines(), 0);
}

TEST_F(Health, SlownessOfAllMachinesDemotesNothing) {
  for (Duration& round_trip : round_trips) round_trip += 300ms;
  run_calls(5s);
  EXPECT_EQ(health.count_demoted_machines(), 0);
}

TEST_F(Health, MachineThatStaysSlowIsTriedLessAndLessOften) {
  round_trips[0] = 80ms;
  int used_step_count = 0;
  for (int step = 0; step < 3000; ++step) {
    run_calls(100ms);
    used_step_count += select_node() == 0 ? 1 : 0;
  }
  EXPECT_LT(used_step_count, 60);
}

TEST_F(Health, AtMostAFifthOfTheMachinesAreDemoted) {
  round_trips[3] = 80ms;
  run_calls(2s);
  ASSERT_TRUE(health.is_demoted(NodeId(3)));
  EXPECT_TRUE(health.demote_machine(NodeId(4)));
  EXPECT_TRUE(health.demote_machine(NodeId(5)));
  EXPECT_FALSE(health.is_demoted(NodeId(3)));
  EXPECT_FALSE(health.demote_machine(NodeId(6)));
  EXPECT_EQ(health.count_demoted_machines(), 2);
}

TEST_F(Health, MissedReplyMovesOnlyQueriesAndOnlyBriefly) {
  health.record_missed_reply(NodeId(0));
  EXPECT_EQ(select_node(ReplicaUse::kQuery), 1);
  EXPECT_EQ(select_node(ReplicaUse::kInsert), 0);
  runtime.run_for(500ms);
  EXPECT_EQ(select_node(ReplicaUse::kQuery), 0);
}

}  // namespace
}  // namespace wintrail
