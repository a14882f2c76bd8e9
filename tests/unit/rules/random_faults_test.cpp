// Random alert conditions beside random faults, one machine at a time. The Alertmanagers and Prometheus must see what
// one ruler without faults would send. WINTRAIL_RULE_SEEDS sets the number of seeds.
#include <gtest/gtest.h>

#include "rules/rule_file.h"
#include "unit/rules/simulated_rulers.h"

namespace wintrail {
namespace {

using QueryFault = SimulatedRulers::QueryFault;

constexpr size_t kRuleCount = 4;
constexpr size_t kSeriesCount = 2;
constexpr int64_t kTimeCount = 400;
constexpr int kFaultCount = 8;

class SeededRun {
 public:
  explicit SeededRun(uint64_t seed)
      : random_(seed),
        interval_(random_.draw_element({2s, 5s, 10s})),
        nodes_per_machine_(random_.draw_integer(1, 2)),
        machine_count_(random_.draw_integer(2, 5)),
        rulers_(seed, machine_count_ * nodes_per_machine_, nodes_per_machine_) {
    std::string yaml =
        fmt::format("groups:\n- name: g\n  interval: {}s\n  query_offset: 1s\n  rules:\n", interval_ / 1s);
    for (size_t rule = 0; rule < kRuleCount; ++rule) {
      const int64_t hold_count = random_.draw_element({0, 0, 2, 9});
      const int64_t keep_count = random_.draw_element({0, 0, 3});
      yaml += fmt::format("  - {{alert: A{0}, expr: vector({0}), for: {1}s, keep_firing_for: {2}s}}\n", rule,
                          hold_count * interval_ / 1s, keep_count * interval_ / 1s);
      for (size_t index = 0; index < kSeriesCount; ++index) add_series(rule, index, hold_count, keep_count);
    }
    yaml += "  - {record: r, expr: vector(9)}\n";
    first_time_ns_ =
        parse_rule_file("", "rules.yaml", yaml)[0]->get_evaluation_time_ns(rulers_.get_time_ns() + 15s / 1ns);
    rulers_.get_result = std::bind_front(&SeededRun::get_result, this);
    rulers_.start_all_nodes(yaml);
  }

  void run_faults() {
    for (int index = 0; index < kFaultCount && !testing::Test::HasFailure(); ++index) {
      // Most faults start while an evaluation is in progress.
      run_checked(15s + random_.draw_duration(0s, 5 * interval_));
      run_checked(Duration(get_time_ns(get_present_index() + 1) - rulers_.get_time_ns()) +
                  random_.draw_skewed_duration(interval_));
      if (!testing::Test::HasFailure()) run_fault();
    }
    run_checked(3 * interval_ + 15s);
    check_samples();
    EXPECT_FALSE(testing::Test::HasFailure()) << fmt::format("{} machines of {} nodes, interval {} s{}", machine_count_,
                                                             nodes_per_machine_, interval_ / 1s, trace_);
  }

 private:
  struct Episode {
    int64_t fired_index = 0;
    int64_t resolved_index = 0;
    std::array<bool, 2> has_arrived{};
  };
  struct ModelSeries {
    std::string query;
    LabelSet alert_labels;
    std::vector<bool> is_present;  // At each evaluation time.
    std::vector<Episode> episodes;
  };

  int64_t get_time_ns(int64_t index) const { return first_time_ns_ + (index * interval_.count()); }
  int64_t get_present_index() const { return (rulers_.get_time_ns() - first_time_ns_) / interval_.count(); }

  void add_series(size_t rule, size_t index, int64_t hold_count, int64_t keep_count) {
    ModelSeries& series =
        series_.emplace_back(fmt::format("vector({})", rule),
                             LabelSet{{"alertname", fmt::format("A{}", rule)}, {"pod", std::to_string(index)}});
    for (bool is_present = false; std::ssize(series.is_present) < kTimeCount; is_present = !is_present) {
      series.is_present.insert(series.is_present.end(), random_.draw_element({1, 1, 2, 5, 12, 30, 150}), is_present);
    }
    series.is_present.resize(kTimeCount);
    series.is_present.resize(kTimeCount + keep_count + 1, false);
    int64_t present_count = 0;
    int64_t absent_count = 0;
    bool is_firing = false;
    for (int64_t time = 0; time < std::ssize(series.is_present); ++time) {
      present_count = series.is_present[time] ? present_count + 1 : 0;
      absent_count = series.is_present[time] ? 0 : absent_count + 1;
      if (!is_firing && present_count > hold_count) {
        series.episodes.push_back({time});
        is_firing = true;
      } else if (is_firing && absent_count > keep_count) {
        series.episodes.back().resolved_index = time;
        is_firing = false;
      }
    }
  }

  Result<InstantVector> get_result(const std::string& query, int64_t time_ns) const {
    const int64_t elapsed_ns = time_ns + 1s / 1ns - first_time_ns_;
    EXPECT_EQ(elapsed_ns % interval_.count(), 0) << "an evaluation time is not aligned";
    const int64_t index = elapsed_ns / interval_.count();
    if (query == "vector(9)") return InstantVector{{{}, static_cast<double>(index)}};
    InstantVector result;
    for (const ModelSeries& series : series_) {
      if (series.query == query && index >= 0 && index < kTimeCount && series.is_present[index]) {
        result.emplace_back(LabelSet{{"pod", series.alert_labels.at("pod")}}, 1);
      }
    }
    return result;
  }

  void run_fault() {
    const size_t first_node = random_.draw_index(machine_count_) * nodes_per_machine_;
    const Duration duration = random_.draw_bool(0.15) ? 5min : random_.draw_duration(0s, 6 * interval_);
    const auto run_machine_fault = [&](auto begin_fault, auto end_fault) {
      for (size_t node = first_node; node < first_node + nodes_per_machine_; ++node) begin_fault(node);
      run_checked(duration);
      for (size_t node = first_node; node < first_node + nodes_per_machine_; ++node) end_fault(node);
    };
    const uint64_t kind = random_.draw_index(10);
    trace_ += fmt::format("\nfault {} of node {} at index {} for {} ms", kind, first_node, get_present_index(),
                          duration / 1ms);
    if (kind <= 1) {
      run_machine_fault(
          [&](size_t node) {
            rulers_.kill_node(node);
            rulers_.network.set_silent(NodeId(node), kind == 1);
          },
          [&](size_t node) { rulers_.start_node(node); });
    } else if (kind <= 4) {
      run_machine_fault([&](size_t node) { rulers_.freeze_node(node); },
                        [&](size_t node) { rulers_.resume_node(node); });
    } else if (kind == 5) {
      const Duration offset = random_.draw_element<Duration>({20s, 1h, machine_count_ > 2 ? -1h : 24h});
      run_machine_fault([&](size_t node) { rulers_.set_clock_offset(node, offset); },
                        [&](size_t node) { rulers_.set_clock_offset(node, 0s); });
    } else if (kind == 6) {
      run_machine_fault([&](size_t node) { rulers_.query_faults[node] = QueryFault::kFails; },
                        [&](size_t node) { rulers_.query_faults[node] = QueryFault::kNone; });
    } else if (kind == 7) {
      std::ranges::fill(rulers_.query_faults, random_.draw_element({QueryFault::kFails, QueryFault::kHangs}));
      outage_ = {rulers_.get_time_ns(), rulers_.get_time_ns() + duration.count()};
      run_checked(duration);
      std::ranges::fill(rulers_.query_faults, QueryFault::kNone);
    } else if (kind == 8) {
      // What it misses meanwhile is the other Alertmanager's to notify, so it is not checked again.
      is_second_alertmanager_checked_ = false;
      rulers_.alertmanagers[1].is_frozen = true;
      run_checked(duration);
      rulers_.alertmanagers[1].is_frozen = false;
    } else {
      rulers_.is_remote_write_down = true;
      run_checked(duration);
      rulers_.is_remote_write_down = false;
    }
    run_checked(2 * interval_);
  }

  void run_checked(Duration duration) {
    for (; duration > 0s && !testing::Test::HasFailure(); duration -= 100ms) {
      rulers_.clock.run_for(std::min<Duration>(duration, 100ms));
      for (ModelSeries& series : series_) {
        check_series(series, 0);
        if (is_second_alertmanager_checked_) check_series(series, 1);
      }
    }
  }

  // The time by which the evaluation of `index` must have reached the Alertmanagers.
  int64_t get_deadline_ns(int64_t index) const {
    const int64_t deadline_ns = get_time_ns(index + 2);
    return deadline_ns < outage_.first ? deadline_ns : std::max(deadline_ns, outage_.second + (2 * interval_.count()));
  }

  void check_series(ModelSeries& series, size_t alertmanager_index) {
    const int64_t now_ns = rulers_.get_time_ns();
    const ModelAlertmanager& alertmanager = rulers_.alertmanagers[alertmanager_index];
    const bool is_firing = alertmanager.is_firing(series.alert_labels, now_ns);
    bool may_be_firing = false;
    for (Episode& episode : series.episodes) {
      if (get_time_ns(episode.fired_index) > now_ns) break;
      const auto describe_episode = [&] {
        return fmt::format("{} of {} from index {} to {}, at {:.2f}", series.alert_labels.at("pod"), series.query,
                           episode.fired_index, episode.resolved_index,
                           static_cast<double>(now_ns - first_time_ns_) / interval_.count());
      };
      bool& has_arrived = episode.has_arrived[alertmanager_index];
      has_arrived |= is_firing;
      ASSERT_TRUE(has_arrived || now_ns <= get_deadline_ns(episode.fired_index))
          << "lost or late: " << describe_episode();
      // An earlier episode may be resolved late, so only from the deadline on is the arrival this one's.
      const bool is_own_arrival =
          is_firing && alertmanager.alerts.at(series.alert_labels).start_ns == get_time_ns(episode.fired_index);
      if (is_own_arrival) confirmed_episodes_.emplace(&episode, alertmanager_index);
      if (now_ns < get_time_ns(episode.resolved_index) &&
          (now_ns > get_deadline_ns(episode.fired_index) ||
           confirmed_episodes_.contains({&episode, alertmanager_index}))) {
        ASSERT_TRUE(is_firing) << "resolved falsely: " << describe_episode();
      }
      // A late alert fires for an interval, and a resolution that was withheld follows in the next.
      may_be_firing |= now_ns <= get_deadline_ns(episode.resolved_index + 1) + (2 * interval_.count());
    }
    ASSERT_TRUE(may_be_firing || !is_firing)
        << "fires falsely: " << series.query << " at index " << get_present_index();
  }

  void check_samples() {
    const std::map<int64_t, double>& samples = rulers_.samples[{{"__name__", "r"}}];
    for (int64_t index = 0; index < get_present_index() && !testing::Test::HasFailure(); ++index) {
      const auto sample = samples.find((get_time_ns(index) - 1s / 1ns) / 1'000'000);
      ASSERT_NE(sample, samples.end()) << "no sample at index " << index;
      ASSERT_EQ(sample->second, index);
    }
  }

  SeededRandom random_;
  const Duration interval_;
  const size_t nodes_per_machine_;
  const size_t machine_count_;
  SimulatedRulers rulers_;
  int64_t first_time_ns_ = 0;
  std::vector<ModelSeries> series_;
  std::set<std::pair<const Episode*, size_t>> confirmed_episodes_;
  // The last period in which no node's queries succeeded.
  std::pair<int64_t, int64_t> outage_;
  bool is_second_alertmanager_checked_ = true;
  std::string trace_;
};

TEST(RandomRuleFaults, LoseDelayAndResolveNoAlertAndLeaveNoGapInSamples) {
  const char* const seed_text = std::getenv("WINTRAIL_RULE_SEEDS");
  const uint64_t seed_count = seed_text != nullptr ? std::stoull(seed_text) : 150;
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SeededRun(seed).run_faults();
  }
}

}  // namespace
}  // namespace wintrail
