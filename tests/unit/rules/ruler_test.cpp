#include <gmock/gmock.h>

#include <bit>

#include "unit/rules/ruler_fixture.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

TEST_F(RulerTest, DividesTheRulesAndEvaluatesEachOnce) {
  std::string rules;
  for (int index = 0; index < 200; ++index) rules += fmt::format("{{alert: A{}, expr: vector(1)}},", index);
  rulers_.start_all_nodes(make_file("{alert: A0, expr: vector(1)}"));
  run_for(30s);
  rulers_.queries.clear();
  for (size_t node = 0; node < 4; ++node) {
    rulers_.set_rules(node, make_file(rules));
    run_for(20ms);
  }
  run_for(10s);
  EXPECT_LE(rulers_.queries.size(), 400);
  rulers_.queries.clear();
  run_for(100s);
  EXPECT_EQ(rulers_.queries.size(), 2000);
  for (size_t node = 0; node < 4; ++node) {
    EXPECT_THAT(rulers_.get_ruler(node).get_statistics().tenants[""].assigned_rule_count,
                testing::AllOf(testing::Gt(30), testing::Lt(70)));
  }
}

TEST_F(RulerTest, KeepsThePendingTimeThroughARollingRestartWithoutTheOldLines) {
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1), for: 3h}"));
  set_condition(true);
  run_for(2h);
  const int64_t active_ns = get_state().active_alerts.begin()->second.active_ns;
  for (size_t node = 0; node < 4; ++node) {
    changes_ = {{rulers_.get_time_ns() - 30s / 1ns, InstantVector{{{}, 1}}}};
    rulers_.kill_node(node);
    run_for(3s);
    rulers_.start_node(node);
    run_for(3s);
  }
  run_for(59min);
  EXPECT_EQ(get_state().active_alerts.begin()->second.active_ns, active_ns);
  EXPECT_FALSE(is_firing());
  run_for(1min);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerTest, RestoresThePendingTimeFromTheLogsAfterAllNodesRestart) {
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1), for: 10m}"));
  set_condition(true);
  run_for(8min);
  for (size_t node = 0; node < 4; ++node) rulers_.kill_node(node);
  run_for(1min);
  for (size_t node = 0; node < 4; ++node) rulers_.start_node(node);
  run_for(55s);
  EXPECT_FALSE(is_firing());
  run_for(20s);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerTest, ReadsNoHistoryForAnInactiveRuleAndAnHourAtMostForAnActiveOne) {
  const auto get_longest_range = [&] {
    int64_t range_ns = 0;
    for (const MetricRequest& query : rulers_.queries) range_ns = std::max(range_ns, query.end_ns - query.start_ns);
    return Duration(range_ns);
  };
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1), for: 24h}"));
  run_for(1min);
  EXPECT_EQ(get_longest_range(), 0s);
  set_condition(true);
  run_for(1min);
  rulers_.set_rules(0, make_file("{alert: B, expr: vector(1), for: 24h}"));
  run_for(1min);
  EXPECT_EQ(get_longest_range(), 1h);
}

TEST_F(RulerTest, KeepsAnAlertFiringAndTheRuleUnhealthyWhileQueriesFail) {
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1)}"));
  set_condition(true);
  run_for(20s);
  std::ranges::fill(rulers_.query_faults, QueryFault::kFails);
  run_for(3h);
  EXPECT_TRUE(is_firing());
  EXPECT_EQ(get_state().get_error(), "shard 1 is unavailable");
  EXPECT_EQ(rulers_.get_ruler(0).get_statistics().tenants[""].unhealthy_rule_count +
                rulers_.get_ruler(1).get_statistics().tenants[""].unhealthy_rule_count +
                rulers_.get_ruler(2).get_statistics().tenants[""].unhealthy_rule_count +
                rulers_.get_ruler(3).get_statistics().tenants[""].unhealthy_rule_count,
            1);
  std::ranges::fill(rulers_.query_faults, QueryFault::kNone);
  EXPECT_EQ(measure_gap(20s), 0s);
  EXPECT_EQ(get_state().get_error(), "");
}

TEST_F(RulerTest, GoesOnPastATimeAtWhichTheQueryAlwaysFails) {
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1)}"));
  run_for(20s);
  std::ranges::fill(rulers_.query_faults, QueryFault::kFails);
  set_result(Error{ErrorCode::kBadRequest, "pipeline error"});
  run_for(30s);
  set_condition(true);
  std::ranges::fill(rulers_.query_faults, QueryFault::kNone);
  run_for(11s);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerTest, DeliversAnAlertThatEndedWhileEveryAlertmanagerWasDown) {
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1)}"));
  run_for(20s);
  for (ModelAlertmanager& alertmanager : rulers_.alertmanagers) alertmanager.is_frozen = true;
  set_condition(true);
  run_for(20s);
  set_condition(false);
  run_for(10min);
  EXPECT_THAT(get_state().get_error(), HasSubstr("cannot send to http://alertmanager"));
  rulers_.alertmanagers[0].is_frozen = false;
  EXPECT_LT(measure_gap(20s), 20s);
  run_for(20s);
  EXPECT_FALSE(is_firing());
  EXPECT_EQ(get_state().get_error(), "");
}

TEST_F(RulerTest, DropsAResolutionThatAFreezeHasMadeObsolete) {
  EXPECT_EQ(measure_gap_after_frozen_resolution(/*is_standby=*/false), 0s);
}

TEST_F(RulerTest, CorrectsAtOnceAResolutionThatAFreezeHasDelayedAfterItsLastCheck) {
  rulers_.checks_deadline_before_sending = false;
  EXPECT_LT(measure_gap_after_frozen_resolution(/*is_standby=*/false), 100ms);
}

TEST_F(RulerTest, CorrectsSuchAResolutionAsAStandbyToo) {
  rulers_.checks_deadline_before_sending = false;
  EXPECT_LT(measure_gap_after_frozen_resolution(/*is_standby=*/true), 100ms);
}

TEST_F(RulerTest, RunsTheUnionOfTheNodesFilesDuringARollout) {
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1)}"));
  set_condition(true);
  run_for(20s);
  const std::string edited_file = make_file("{alert: B, expr: vector(1)}, {alert: A, expr: vector(2), for: 1h}");
  rulers_.set_rules(0, edited_file);
  rulers_.set_rules(1, edited_file);
  run_for(1s);
  EXPECT_TRUE(is_firing("B"));
  const RuleListing listing = rulers_.list_rules(3);
  ASSERT_EQ(listing.entries.size(), 2);
  EXPECT_EQ(std::ranges::count_if(listing.entries, &RuleListing::Entry::has_several_versions), 1);
  for (size_t node = 0; node < 4; ++node) {
    rulers_.kill_node(node);
    run_for(5min);
    EXPECT_TRUE(is_firing("A") && is_firing("B"));
    rulers_.start_node(node);
    run_for(1s);
  }
}

TEST_F(RulerTest, KeepsAnAlertFiringWhileItsGroupIsRenamedAndLetsThatOfARemovedRuleExpire) {
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1), for: 5m}"));
  set_condition(true);
  run_for(6min);
  for (size_t node = 0; node < 4; ++node)
    rulers_.set_rules(node, "groups: [{name: h, rules: [{alert: A, expr: vector(1), for: 5m}]}]");
  EXPECT_EQ(measure_gap(5min), 0s);
  for (size_t node = 0; node < 4; ++node) rulers_.set_rules(node, "");
  run_for(241s);
  EXPECT_FALSE(is_firing());
}

TEST_F(RulerTest, ExpandsAnnotationsWithQueriesAndFiresIfOneFails) {
  rulers_.get_result = [](const std::string& query, int64_t) -> Result<InstantVector> {
    if (query == "vector(1)") return InstantVector{{{}, 1}};
    if (query == "pods") return InstantVector{{{{"a", "1"}, {"pod", "y"}}, 2000}, {{{"a", "2"}, {"pod", "x"}}, 3}};
    if (query == "y") return InstantVector{{{}, 7}};
    return Error{ErrorCode::kNotEnoughReplicas, "shard 1 is unavailable"};
  };
  rulers_.start_all_nodes(make_file(R"({alert: A, expr: vector(1), annotations: {
    list: '{{ range query "pods" | sortByLabel "pod" }}{{ .Labels.pod }}={{ .Value | humanize }} {{ end }}',
    nested: '{{ query "pods" | first | label "pod" | query | first | value }}',
    failed: '{{ query "z" }}'}})"));
  run_for(1s);
  EXPECT_TRUE(is_firing());
  EXPECT_EQ(
      get_state().active_alerts.begin()->second.annotations,
      (LabelSet{
          {"list", "x=3 y=2k "}, {"nested", "7"}, {"failed", "<error expanding template: shard 1 is unavailable>"}}));
}

TEST_F(RulerTest, KeepsTheNodesOwnUrlOutOfLabels) {
  rulers_.start_all_nodes(make_file(
      "{alert: A, expr: vector(1), labels: {a: '{{ $externalURL }}'}, annotations: {a: '{{ $externalURL }}'}}"));
  set_condition(true);
  run_for(20s);
  EXPECT_TRUE(is_firing());
  EXPECT_EQ(get_state().active_alerts.begin()->second.annotations.at("a"),
            fmt::format("http://node-{}", rulers_.get_evaluator()));
}

TEST_F(RulerTest, SlowRulesDoNotDelayTheOthers) {
  std::string rules = "{alert: A, expr: vector(1)},";
  for (int index = 0; index < 200; ++index) rules += fmt::format("{{alert: S{}, expr: vector(2)}},", index);
  rulers_.slow_query = "vector(2)";
  rulers_.start_all_nodes(make_file(rules));
  run_for(10min);
  set_condition(true);
  run_for(11s);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerTest, EndsARecordedSeriesWithAStalenessMarkerAfterATakeover) {
  rulers_.start_all_nodes(make_file("{record: r, expr: vector(1), labels: {team: a}}"));
  set_condition(true);
  run_for(30s);
  rulers_.kill_node(rulers_.get_evaluator());
  set_condition(false);
  run_for(30s);
  std::vector<uint64_t> values;
  for (const auto& [time_ms, value] : rulers_.samples[{{"__name__", "r"}, {"team", "a"}}])
    values.push_back(std::bit_cast<uint64_t>(value));
  const auto one = std::bit_cast<uint64_t>(1.0);
  EXPECT_THAT(values, testing::ElementsAre(one, one, one, 0x7ff0000000000002));
}

class SharedMachineRulerTest : public RulerTest {
 protected:
  SharedMachineRulerTest() : RulerTest(12, 4) {}
};

TEST_F(SharedMachineRulerTest, PlacesTheHoldersOnDistinctMachines) {
  std::string rules;
  for (int index = 0; index < 50; ++index) rules += fmt::format("{{alert: A{}, expr: vector(1)}},", index);
  rulers_.start_all_nodes(make_file(rules));
  run_for(20s);
  for (const RuleListing::Entry& entry : rulers_.list_rules(0).entries) {
    std::vector<uint32_t> machines;
    machines.reserve(entry.holders.size());
    for (const NodeId node : entry.holders) machines.push_back(node.value / 4);
    EXPECT_THAT(machines, testing::ElementsAre(0, 1, 2));
  }
}

}  // namespace
}  // namespace wintrail
