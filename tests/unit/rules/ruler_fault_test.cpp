// What a node may send while it cannot show that its state is current, and what it replays afterwards.
#include "query/shard/shard_server.h"
#include "support/known_bug.h"
#include "unit/rules/ruler_fixture.h"

namespace wintrail {
namespace {

class RulerFaultTest : public RulerTest {
 protected:
  RulerFaultTest() : RulerTest(3) {
    rulers_.alertmanagers[0].on_alert = [this](const LabelSet&, const ModelAlertmanager::StoredAlert& alert) {
      ++(alert.end_ns > rulers_.get_time_ns() + 1s / 1ns ? firing_count_ : resolution_count_);
    };
  }

  // Returns the evaluator.
  size_t start_rule(std::string_view rule = "{alert: A, expr: vector(1)}") {
    rulers_.start_all_nodes(make_file(rule));
    run_for(20s);
    return rulers_.get_evaluator();
  }
  void hold_condition(bool holds, Duration duration) {
    set_condition(holds);
    run_for(duration);
  }
  // Returns the number of evaluation times between the first and the last sample that have none.
  int64_t count_missing_samples() {
    const std::map<int64_t, double>& samples = rulers_.samples.at({{"__name__", "r"}});
    EXPECT_GE(samples.rbegin()->first * 1'000'000, rulers_.get_time_ns() - 11s / 1ns);
    return ((samples.rbegin()->first - samples.begin()->first) / 10'000) + 1 - std::ssize(samples);
  }
  // The query fails at one evaluation time in the middle of an outage of the remote-write URL.
  int64_t count_samples_lost_to_error(const Error& error) {
    set_condition(true);
    start_rule("{record: r, expr: vector(1)}");
    rulers_.is_remote_write_down = true;
    run_for(5min);
    set_result(error);
    run_for(10s);
    hold_condition(true, 5min);
    rulers_.is_remote_write_down = false;
    run_for(30s);
    return count_missing_samples();
  }

  size_t firing_count_ = 0;
  size_t resolution_count_ = 0;
};

TEST_F(RulerFaultTest, IsolatedNodeRepeatsNoResolution) {
  const size_t node = start_rule();
  hold_condition(true, 20s);
  hold_condition(false, 30s);
  rulers_.isolate_node(node);
  hold_condition(true, 15s);
  resolution_count_ = 0;
  run_for(5min);
  EXPECT_EQ(resolution_count_, 0);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerFaultTest, IsolatedNodeDoesNotFireAnAlertThatTheOthersHaveResolved) {
  const size_t node = start_rule();
  hold_condition(true, 20s);
  rulers_.isolate_node(node);
  hold_condition(false, 40s);
  firing_count_ = 0;
  run_for(10min);
  EXPECT_EQ(firing_count_, 0);
}

TEST_F(RulerFaultTest, IsolatedNodeLetsAnAlertExpireThatEndsDuringARestartOfTheOthers) {
  start_rule();
  hold_condition(true, 20s);
  rulers_.isolate_node(0);
  for (const size_t node : {1, 2}) rulers_.kill_node(node);
  hold_condition(false, 20s);
  for (const size_t node : {1, 2}) rulers_.start_node(node);
  run_for(10min);
  const bool has_expired = !is_firing();
  EXPECT_KNOWN_BUG(EXPECT_TRUE(has_expired), "has_expired");
}

TEST_F(RulerFaultTest, LastNodeKeepsAnAlertFiringWhetherOrNotAlertmanagerListsAlerts) {
  start_rule();
  hold_condition(true, 20s);
  rulers_.alertmanagers[1].lists_alerts = false;
  rulers_.kill_node(1);
  rulers_.kill_node(2);
  rulers_.query_faults[0] = QueryFault::kFails;
  run_for(2h);
  EXPECT_TRUE(is_firing());
  EXPECT_TRUE(rulers_.alertmanagers[1].is_firing({{"alertname", "A"}}, rulers_.get_time_ns()));
}

TEST_F(RulerFaultTest, LastNodeResendsAnAlertAfterEachRestartOfAlertmanager) {
  start_rule();
  hold_condition(true, 20s);
  rulers_.kill_node(1);
  rulers_.kill_node(2);
  rulers_.query_faults[0] = QueryFault::kFails;
  // Only the first restart precedes every listing, and is detected by the clock.
  for (const Duration clock_offset : {0h, -1h}) {
    rulers_.alertmanagers[0].restart_process(rulers_.get_time_ns() + clock_offset.count());
    run_for(15s);
    EXPECT_TRUE(is_firing());
    run_for(5min);
  }
}

TEST_F(RulerFaultTest, IsolatedNodeResendsNoAlertThatWasResolvedBeforeARestartOfAlertmanager) {
  const size_t node = start_rule();
  hold_condition(true, 20s);
  rulers_.isolate_node(node);
  hold_condition(false, 40s);
  firing_count_ = 0;
  rulers_.alertmanagers[0].restart_process(rulers_.get_time_ns());
  run_for(10min);
  EXPECT_EQ(firing_count_, 0);
}

TEST_F(RulerFaultTest, LastNodeResendsAnAlertThatWasUndeliveredOrHasExpired) {
  start_rule();
  rulers_.kill_node(1);
  rulers_.kill_node(2);
  for (const Duration outage_duration : {20s, 300s}) {
    for (ModelAlertmanager& alertmanager : rulers_.alertmanagers) alertmanager.status = 503;
    hold_condition(true, outage_duration);
    rulers_.query_faults[0] = QueryFault::kFails;
    run_for(20s);
    ASSERT_FALSE(is_firing());
    for (ModelAlertmanager& alertmanager : rulers_.alertmanagers) alertmanager.status = 200;
    run_for(15s);
    EXPECT_TRUE(is_firing());
  }
}

TEST_F(RulerFaultTest, LastNodeDeliversAnAlertThatEndedDuringAnOutageOfAlertmanager) {
  start_rule();
  rulers_.kill_node(1);
  rulers_.kill_node(2);
  for (ModelAlertmanager& alertmanager : rulers_.alertmanagers) alertmanager.status = 503;
  hold_condition(true, 20s);
  hold_condition(false, 1min);
  for (ModelAlertmanager& alertmanager : rulers_.alertmanagers) alertmanager.status = 200;
  run_for(1min);
  EXPECT_GT(firing_count_, 0);
  EXPECT_FALSE(is_firing());
}

TEST_F(RulerFaultTest, ReconnectedNodeRepeatsNoAlertThatTheOthersHaveDelivered) {
  const size_t node = start_rule();
  rulers_.isolate_node(node);
  hold_condition(true, 20s);
  // The others forget the alert meanwhile.
  hold_condition(false, 10min);
  rulers_.query_faults[node] = QueryFault::kHangs;
  run_for(10s);
  firing_count_ = 0;
  rulers_.reconnect_node(node);
  rulers_.query_faults[node] = QueryFault::kNone;
  run_for(1min);
  EXPECT_EQ(firing_count_, 0);
}

TEST_F(RulerFaultTest, NodeWhoseQueriesRecoverBeforeItsPeersAnswerRepeatsNoAlert) {
  const size_t node = start_rule();
  rulers_.isolate_node(node);
  hold_condition(true, 20s);
  hold_condition(false, 10min);
  firing_count_ = 0;
  rulers_.network.set_interceptor([&](const NetworkMessage& message) -> std::optional<Duration> {
    if (message.sender.value == node || message.receiver.value == node) return std::nullopt;
    return 0s;
  });
  rulers_.reconnect_node(node);
  run_for(1min);
  // Now its state, which knows of no delivery, is ahead of the others'.
  std::ranges::fill(rulers_.query_faults, QueryFault::kFails);
  rulers_.query_faults[node] = QueryFault::kNone;
  run_for(30s);
  rulers_.network.set_interceptor({});
  run_for(1min);
  EXPECT_EQ(firing_count_, 0);
}

TEST_F(RulerFaultTest, DeliversAMissedAlertWhileOneMachineIsDown) {
  rulers_.kill_node(start_rule());
  std::ranges::fill(rulers_.query_faults, QueryFault::kFails);
  hold_condition(true, 20s);
  hold_condition(false, 1min);
  std::ranges::fill(rulers_.query_faults, QueryFault::kNone);
  run_for(1min);
  EXPECT_GT(firing_count_, 0);
  EXPECT_FALSE(is_firing());
}

TEST_F(RulerFaultTest, RuleThatIsSlowerThanItsIntervalResolvesAndFiresAlsoWithoutOneMachine) {
  const size_t node = start_rule();
  rulers_.query_time = 15s;
  hold_condition(true, 1min);
  EXPECT_TRUE(is_firing());
  hold_condition(false, 1min);
  EXPECT_FALSE(is_firing());
  rulers_.kill_node(node);
  hold_condition(true, 1min);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerFaultTest, QueryThatReachesTheTimeLimitIsNoResult) {
  start_rule("{alert: A, expr: vector(1), for: 3m}");
  hold_condition(true, 1min);
  std::ranges::fill(rulers_.query_faults, QueryFault::kTimesOut);
  hold_condition(false, 10s);
  hold_condition(true, 90s);
  std::ranges::fill(rulers_.query_faults, QueryFault::kNone);
  run_for(80s);
  EXPECT_EQ(firing_count_, 0);
  run_for(30s);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerFaultTest, AlertAfterTimesThatReachTheTimeLimitIsDelayedByAtMostOneTimeout) {
  start_rule();
  rulers_.delays_time_limit_errors = true;
  set_result(make_time_limit_error({}));
  run_for(1min);
  hold_condition(true, QueryOptions().timeout + 15s);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerFaultTest, InvalidTimeCostsOnlyItsOwnSample) {
  EXPECT_EQ(count_samples_lost_to_error({ErrorCode::kBadRequest, "pipeline error"}), 1);
}

TEST_F(RulerFaultTest, TimeThatAlwaysReachesTheTimeLimitCostsOnlyItsOwnSample) {
  EXPECT_EQ(count_samples_lost_to_error(make_time_limit_error({})), 1);
}

TEST_F(RulerFaultTest, NodeThatStartsInAPartitionWithAFastClockResolvesNothing) {
  const size_t node = start_rule();
  hold_condition(true, 20s);
  rulers_.kill_node(node);
  rulers_.set_clock_offset(node, 45s);
  rulers_.isolate_node(node);
  rulers_.query_faults[node] = QueryFault::kHangs;
  rulers_.start_node(node);
  run_for(15s);
  rulers_.reconnect_node(node);
  rulers_.query_faults[node] = QueryFault::kNone;
  run_for(5min);
  EXPECT_EQ(resolution_count_, 0);
  EXPECT_EQ(get_state().active_alerts.size(), 1);
  EXPECT_LT(get_state().active_alerts.begin()->second.active_ns, rulers_.get_time_ns() - 5min / 1ns);
}

TEST_F(RulerFaultTest, HolderWithoutAnAlertmanagerLeavesTheDeliveryToAnother) {
  const size_t node = start_rule();
  rulers_.kill_node(node);
  rulers_.nodes_without_alertmanager = {node};
  rulers_.start_node(node);
  hold_condition(true, 30s);
  EXPECT_TRUE(is_firing());
  hold_condition(false, 30s);
  EXPECT_FALSE(is_firing());
}

TEST_F(RulerFaultTest, RefusalByOneAlertmanagerIsNoDeliveryWhileAnotherIsDown) {
  start_rule();
  rulers_.alertmanagers[0].status = 503;
  rulers_.alertmanagers[1].status = 400;
  hold_condition(true, 20s);
  hold_condition(false, 1min);
  rulers_.alertmanagers[0].status = 200;
  run_for(20s);
  EXPECT_GT(firing_count_, 0);
}

TEST_F(RulerFaultTest, WritesTheSamplesOfAnOutageOfAllHolders) {
  set_condition(true);
  start_rule("{record: r, expr: vector(1)}");
  for (size_t node = 0; node < 3; ++node) rulers_.kill_node(node);
  run_for(1min);
  for (size_t node = 0; node < 3; ++node) rulers_.start_node(node);
  run_for(1min);
  EXPECT_EQ(count_missing_samples(), 0);
}

TEST_F(RulerFaultTest, FirstHolderWithAnEmptyDiskWritesTheSamplesOfAnOutageOfAllHolders) {
  set_condition(true);
  const size_t first_holder = start_rule("{record: r, expr: vector(1)}");
  for (size_t node = 0; node < 3; ++node) rulers_.kill_node(node);
  rulers_.erase_disk(first_holder);
  run_for(1min);
  for (size_t node = 0; node < 3; ++node) rulers_.start_node(node);
  run_for(1min);
  EXPECT_EQ(count_missing_samples(), 0);
}

}  // namespace
}  // namespace wintrail
