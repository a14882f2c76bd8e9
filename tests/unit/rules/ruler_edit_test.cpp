// What a rule keeps through edits and restarts, and the labels that it sends.
#include <cmath>

#include "support/known_bug.h"
#include "unit/rules/ruler_fixture.h"

namespace wintrail {
namespace {

constexpr std::string_view kCheckoutRule = "{alert: A, expr: vector(1), for: 2h}";
constexpr std::string_view kCartRule = "{alert: A, expr: vector(2), for: 2h}";

class RulerEditTest : public RulerTest {
 protected:
  void reload_nodes(const std::string& yaml, Duration pause = 0s) {
    for (size_t node = 0; node < rulers_.get_node_count(); ++node) {
      rulers_.set_rules(node, yaml);
      run_for(pause);
    }
  }
  void restart_nodes(const std::string& yaml) {
    for (size_t node = 0; node < rulers_.get_node_count(); ++node) {
      rulers_.kill_node(node);
      rulers_.set_rules(node, yaml);
      rulers_.start_node(node);
      run_for(15s);
    }
  }
  // No replay reaches back over its `for`, so only the rule's state keeps the alert.
  void start_firing_checkout_rule() {
    rulers_.get_result = [](const std::string& query, int64_t) -> Result<InstantVector> {
      return query == "vector(2)" ? InstantVector{} : InstantVector{{{}, 1}};
    };
    rulers_.start_all_nodes(make_file(kCheckoutRule));
    run_for(2h);
    ASSERT_TRUE(is_firing());
    rulers_.alertmanagers[0].on_alert = [this](const LabelSet&, const ModelAlertmanager::StoredAlert& alert) {
      EXPECT_GT(alert.end_ns, rulers_.get_time_ns());
    };
  }
  bool is_stale(const std::string& team) {
    return std::isnan(rulers_.samples.at({{"__name__", "r"}, {"team", team}}).rbegin()->second);
  }
};

TEST_F(RulerEditTest, KeepsAnAlertWhileRulesWithItsNameAreAddedMovedEditedAndRemoved) {
  start_firing_checkout_rule();
  for (const std::string& rules :
       {fmt::format("{}, {}", kCartRule, kCheckoutRule), fmt::format("{}, {}", kCheckoutRule, kCartRule),
        fmt::format("{}, {{alert: A, expr: vector(3), for: 2h}}", kCartRule),
        std::string("{alert: A, expr: vector(3), for: 2h}")}) {
    reload_nodes(make_file(rules), 15s);
    run_for(5min);
    ASSERT_TRUE(is_firing()) << rules;
  }
}

TEST_F(RulerEditTest, KeepsAnAlertWhileARollingRestartAddsARuleWithItsName) {
  start_firing_checkout_rule();
  restart_nodes(make_file(fmt::format("{}, {}", kCartRule, kCheckoutRule)));
  run_for(5min);
  EXPECT_TRUE(is_firing());
}

TEST_F(RulerEditTest, KeepsAnAlertThroughALongerAndThenAShorterInterval) {
  start_firing_checkout_rule();
  reload_nodes(fmt::format("groups: [{{name: g, interval: 24h, rules: [{}]}}]", kCheckoutRule));
  for (int index = 0; index < 30 * 60; ++index) {
    run_for(1min);
    ASSERT_TRUE(is_firing()) << index;
  }
  reload_nodes(make_file(kCheckoutRule));
  run_for(1min);
  EXPECT_TRUE(get_state().active_alerts.begin()->second.fired_ns);
}

TEST_F(RulerEditTest, ReplaysNoTimeBeforeAnIntervalWasShortened) {
  rulers_.start_all_nodes("groups: [{name: g, interval: 1h, rules: [{alert: A, expr: vector(1)}]}]");
  run_for(1min);
  run_for(Duration(get_state().evaluated_ns - rulers_.get_time_ns()) + 65min);
  set_condition(true);
  run_for(1min);
  set_condition(false);
  run_for(20min);
  reload_nodes(make_file("{alert: A, expr: vector(1)}"));
  run_for(1min);
  EXPECT_TRUE(rulers_.alertmanagers[0].alerts.empty());
}

TEST_F(RulerEditTest, RestoresAnAlertThatAFlappingConditionKeepsFiring) {
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1), for: 1m, keep_firing_for: 1m}"));
  set_condition(true);
  run_for(2min);
  for (int index = 0; index < 60; ++index) {
    if (index == 30) {
      for (size_t node = 0; node < 4; ++node) rulers_.kill_node(node);
      for (size_t node = 0; node < 4; ++node) rulers_.start_node(node);
    }
    set_condition(index % 2 == 1);
    run_for(20s);
    ASSERT_TRUE(is_firing()) << index;
  }
}

TEST_F(RulerEditTest, EndsTheSeriesOfARelabelledOrRemovedRuleOnceNoNodeHasIt) {
  set_condition(true);
  rulers_.start_all_nodes(make_file("{record: r, expr: vector(1), labels: {team: a}}"));
  run_for(30s);
  const std::string edited_file = make_file("{record: r, expr: vector(1), labels: {team: b}}");
  for (size_t node = 0; node < 4; ++node) {
    EXPECT_FALSE(is_stale("a"));
    rulers_.set_rules(node, edited_file);
    run_for(1min);
  }
  EXPECT_TRUE(is_stale("a"));
  EXPECT_FALSE(is_stale("b"));
  rulers_.is_remote_write_down = true;
  reload_nodes("");
  run_for(1min);
  rulers_.is_remote_write_down = false;
  run_for(30s);
  EXPECT_TRUE(is_stale("b"));
}

TEST_F(RulerEditTest, ContinuesASeriesWhoseGroupIsRenamed) {
  set_condition(true);
  rulers_.start_all_nodes(make_file("{record: r, expr: vector(1), labels: {team: a}}"));
  run_for(30s);
  reload_nodes("groups: [{name: h, interval: 1h, rules: [{record: r, expr: vector(1), labels: {team: a}}]}]");
  run_for(1min);
  EXPECT_FALSE(is_stale("a"));
}

TEST_F(RulerEditTest, EndsTheSeriesOfARuleThatARollingRestartRemoves) {
  set_condition(true);
  rulers_.start_all_nodes(make_file("{record: r, expr: vector(1), labels: {team: a}}"));
  run_for(30s);
  restart_nodes("");
  run_for(2min);
  const bool has_marker = is_stale("a");
  EXPECT_KNOWN_BUG(EXPECT_TRUE(has_marker), "has_marker");
}

TEST_F(RulerEditTest, SendsOnlyLabelNamesThatTheDestinationsAccept) {
  set_result(InstantVector{{{{"größe", "1"}, {"gr__e", "2"}, {"a.b", "3"}, {"9", "4"}}, 1}});
  rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1)}, {record: r, expr: vector(1)}"));
  run_for(30s);
  const auto make_labels = [](const char* name, const char* value) {
    return LabelSet{{name, value}, {"gr__e_", "1"}, {"gr__e", "2"}, {"a_b", "3"}, {"_9", "4"}};
  };
  EXPECT_TRUE(rulers_.alertmanagers[0].is_firing(make_labels("alertname", "A"), rulers_.get_time_ns()));
  EXPECT_TRUE(rulers_.samples.contains(make_labels("__name__", "r")));
}

}  // namespace
}  // namespace wintrail
