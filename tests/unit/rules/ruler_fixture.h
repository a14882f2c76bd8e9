// Simulated rulers whose queries all return one result, which a test changes over time.
#pragma once

#include <gmock/gmock.h>

#include "unit/rules/simulated_rulers.h"

namespace wintrail {

using QueryFault = SimulatedRulers::QueryFault;

inline std::string make_file(std::string_view rules) {
  return fmt::format("groups: [{{name: g, interval: 10s, query_offset: 0s, rules: [{}]}}]", rules);
}

class RulerTest : public testing::Test {
 protected:
  explicit RulerTest(size_t node_count = 4, size_t nodes_per_machine = 1) : rulers_(1, node_count, nodes_per_machine) {
    rulers_.get_result = [this](const std::string&, int64_t time_ns) -> Result<InstantVector> {
      const auto change = changes_.upper_bound(time_ns);
      return change == changes_.begin() ? InstantVector{} : std::prev(change)->second;
    };
  }

  void set_result(Result<InstantVector> result) { changes_.insert_or_assign(rulers_.get_time_ns(), std::move(result)); }
  void set_condition(bool holds) { set_result(holds ? InstantVector{{{}, 1}} : InstantVector{}); }
  void run_for(Duration duration) { rulers_.clock.run_for(duration); }
  bool is_firing(const std::string& name = "A") {
    return rulers_.alertmanagers[0].is_firing({{"alertname", name}}, rulers_.get_time_ns());
  }
  RuleState get_state(size_t node = 0) { return rulers_.list_rules(node).entries.at(0).report.state; }

  // Returns the longest time for which the alert is not firing.
  Duration measure_gap(Duration duration, const std::string& name = "A") {
    Duration longest_gap{};
    for (Duration gap{}; duration > 0s; duration -= 1ms) {
      run_for(1ms);
      gap = is_firing(name) ? 0s : gap + 1ms;
      longest_gap = std::max(longest_gap, gap);
    }
    return longest_gap;
  }

  // Freezes the evaluator as it sends a resolution, lets the alert fire again, and resumes the evaluator.
  Duration measure_gap_after_frozen_resolution(bool is_standby) {
    rulers_.start_all_nodes(make_file("{alert: A, expr: vector(1)}"));
    set_condition(true);
    run_for(30s);
    const size_t first_holder = rulers_.get_evaluator();
    if (is_standby) rulers_.query_faults[first_holder] = QueryFault::kFails;
    set_condition(false);
    std::optional<size_t> frozen_node;
    rulers_.on_alerts_connecting = [&](size_t node, const std::string&) {
      if (frozen_node || (node == first_holder) == is_standby) return;
      rulers_.query_faults[first_holder] = QueryFault::kNone;
      rulers_.freeze_node(frozen_node.emplace(node));
      set_condition(true);
    };
    run_for(35s);
    EXPECT_TRUE(is_firing());
    rulers_.resume_node(frozen_node.value());
    return measure_gap(20s);
  }

  SimulatedRulers rulers_;
  std::map<int64_t, Result<InstantVector>> changes_;
};

}  // namespace wintrail
