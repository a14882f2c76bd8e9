// Random alert conditions beside random faults, one at a time or overlapping. The Alertmanagers and Prometheus must see
// what one ruler without faults would send. WINTRAIL_RULE_SEEDS sets the number of seeds, and WINTRAIL_FIRST_RULE_SEED
// the first.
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
constexpr int kPhaseCount = 5;
// A node whose query hangs sends once a minute, and its first request may fail. Half of the time in which alerts
// expire.
constexpr Duration kMaxResendDelay = 2min;

class SeededRun {
 public:
  SeededRun(uint64_t seed, size_t min_machine_count)
      : random_(seed),
        interval_(random_.draw_element({2s, 5s, 10s})),
        nodes_per_machine_(random_.draw_integer(1, 2)),
        machine_count_(random_.draw_integer(min_machine_count, 5)),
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
    yaml_ = std::move(yaml);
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
    check_samples(get_present_index());
    EXPECT_FALSE(testing::Test::HasFailure()) << fmt::format("{} machines of {} nodes, interval {} s{}", machine_count_,
                                                             nodes_per_machine_, interval_ / 1s, trace_);
  }

  // Up to two machines fail at once, beside any number of faults of the queries and the destinations. Alerts may then
  // be late, but none is lost, false, resolved falsely or repeated.
  void run_overlapping_faults() {
    for (size_t index = 0; index < rulers_.alertmanagers.size(); ++index) {
      rulers_.alertmanagers[index].on_alert = std::bind_front(&SeededRun::check_request, this, index);
    }
    run_guarded(20s);
    for (int index = 0; index < kPhaseCount && !testing::Test::HasFailure(); ++index) {
      run_guarded(Duration(get_time_ns(get_present_index() + 1) - rulers_.get_time_ns()));
      plan_phase();
      Duration elapsed_time{};
      for (const auto& [time, action] : std::exchange(actions_, {})) {
        run_guarded(time - std::exchange(elapsed_time, time));
        action();
      }
      const int64_t recovery_index = get_present_index();
      run_guarded(25s + 4 * interval_);
      check_recovery(recovery_index);
    }
    check_samples(get_present_index() - 1);
    EXPECT_FALSE(testing::Test::HasFailure()) << fmt::format("{} machines of {} nodes, interval {} s{}", machine_count_,
                                                             nodes_per_machine_, interval_ / 1s, trace_);
  }

  // The Alertmanagers also lose their alerts. Each firing one must return, and one that has ended may.
  void run_faults_with_restarts() {
    restarts_alertmanagers_ = true;
    run_overlapping_faults();
  }

 private:
  struct Episode {
    int64_t fired_index = 0;
    int64_t resolved_index = 0;
    std::array<bool, 2> has_arrived{};
    // When an Alertmanager first got its resolution.
    std::array<std::optional<int64_t>, 2> resolution_ns;
  };
  struct ModelSeries {
    std::string query;
    LabelSet alert_labels;
    std::vector<bool> is_present;  // At each evaluation time.
    std::vector<Episode> episodes;
    // When the first Alertmanager's copy of an ended episode, which was sent after its restart, expires.
    int64_t stale_end_ns = 0;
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

  void plan_fault(const std::string& name, Duration max_duration, std::function<void()> begin_fault,
                  std::function<void()> end_fault) {
    // Many faults start while an evaluation is in progress.
    const Duration start_time =
        random_.draw_element({0, 1, 2, 3}) * interval_ + random_.draw_skewed_duration(interval_);
    const Duration duration = random_.draw_duration(1ms, random_.draw_bool(0.3) ? max_duration : 8 * interval_);
    trace_ +=
        fmt::format("\n{} from index {:.2f} to {:.2f}", name, get_present_index() + (1.0 * start_time / interval_),
                    get_present_index() + (1.0 * (start_time + duration) / interval_));
    actions_.emplace(start_time, std::move(begin_fault));
    actions_.emplace(start_time + duration, std::move(end_fault));
  }

  void plan_machine_fault(size_t machine, bool allows_wrong_clock) {
    using NodeAction = std::function<void(size_t node)>;
    const auto plan = [&](std::string_view name, NodeAction begin_fault, NodeAction end_fault) {
      const auto apply_to_machine = [&](NodeAction action) {
        return [this, machine, action = std::move(action)] {
          for (size_t index = 0; index < nodes_per_machine_; ++index) action((machine * nodes_per_machine_) + index);
        };
      };
      plan_fault(fmt::format("{} of machine {}", name, machine), 6min, apply_to_machine(std::move(begin_fault)),
                 apply_to_machine(std::move(end_fault)));
    };
    const uint64_t kind = random_.draw_index(allows_wrong_clock ? 9 : 8);
    if (kind <= 1) {
      plan(
          "kill",
          [this, kind](size_t node) {
            rulers_.kill_node(node);
            rulers_.network.set_silent(NodeId(node), kind == 1);
          },
          [this](size_t node) { rulers_.start_node(node); });
    } else if (kind <= 3) {
      plan(
          "freeze", [this](size_t node) { rulers_.freeze_node(node); },
          [this](size_t node) { rulers_.resume_node(node); });
    } else if (kind <= 6) {
      plan(
          fmt::format("partition {}", kind),
          [this, kind](size_t node) { rulers_.isolate_node(node, kind != 4, kind != 5); },
          [this](size_t node) { rulers_.reconnect_node(node); });
    } else if (kind == 7) {
      const QueryFault fault = random_.draw_element({QueryFault::kFails, QueryFault::kHangs, QueryFault::kTimesOut});
      plan(
          fmt::format("query fault {}", static_cast<int>(fault)),
          [this, fault](size_t node) { rulers_.query_faults[node] = fault; },
          [this](size_t node) { rulers_.query_faults[node] = QueryFault::kNone; });
    } else {
      const Duration offset = random_.draw_element<Duration>({20s, -20s, 1h, -1h});
      plan(
          "wrong clock", [this, offset](size_t node) { rulers_.set_clock_offset(node, offset); },
          [this](size_t node) { rulers_.set_clock_offset(node, 0s); });
    }
  }

  void plan_phase() {
    const size_t machine = random_.draw_index(machine_count_);
    plan_machine_fault(machine, /*allows_wrong_clock=*/true);
    if (random_.draw_bool(0.7)) {
      plan_machine_fault((machine + 1 + random_.draw_index(machine_count_ - 1)) % machine_count_,
                         /*allows_wrong_clock=*/false);
    }
    if (random_.draw_bool(0.3)) {
      const QueryFault fault = random_.draw_element({QueryFault::kFails, QueryFault::kHangs, QueryFault::kTimesOut});
      plan_fault(
          fmt::format("query fault {} everywhere", static_cast<int>(fault)), 6min,
          [this, fault] { std::ranges::fill(rulers_.query_faults, fault); },
          [this] { std::ranges::fill(rulers_.query_faults, QueryFault::kNone); });
    }
    if (random_.draw_bool(0.3)) {
      const bool is_frozen = random_.draw_bool(0.5);
      const auto set_outage = [this, is_frozen](bool is_down) {
        for (ModelAlertmanager& alertmanager : rulers_.alertmanagers) {
          alertmanager.is_frozen = is_down && is_frozen;
          alertmanager.status = is_down ? 503 : 200;
        }
      };
      // A longer outage lets alerts expire.
      plan_fault("outage of the Alertmanagers", 90s, std::bind_front(set_outage, true),
                 std::bind_front(set_outage, false));
    }
    if (random_.draw_bool(0.3)) {
      plan_fault(
          "outage of remote write", 6min, [this] { rulers_.is_remote_write_down = true; },
          [this] { rulers_.is_remote_write_down = false; });
    }
    if (random_.draw_bool(0.3)) plan_reload();
    if (restarts_alertmanagers_ && random_.draw_bool(0.7)) {
      const auto restart = [this] {
        for (ModelAlertmanager& alertmanager : rulers_.alertmanagers)
          alertmanager.restart_process(rulers_.get_time_ns());
      };
      plan_fault("two restarts of the Alertmanagers", 3min, restart, restart);
    }
  }

  // Edits an annotation of the first rule, on some nodes first and on the others later.
  void plan_reload() {
    std::string yaml = yaml_;
    yaml.insert(yaml.find("expr:"), fmt::format("annotations: {{edit: '{}'}}, ", get_present_index()));
    const size_t boundary = random_.draw_index(rulers_.get_node_count());
    const auto reload_nodes = [this, yaml](size_t first_node, size_t end_node) {
      for (size_t node = first_node; node < end_node; ++node) rulers_.set_rules(node, yaml);
    };
    plan_fault("reload", 1min, std::bind_front(reload_nodes, 0, boundary),
               std::bind_front(reload_nodes, boundary, rulers_.get_node_count()));
  }

  std::string describe_episode(const ModelSeries& series, const Episode& episode) const {
    return fmt::format("{} of {} from index {} to {}, at {:.2f}", series.alert_labels.at("pod"), series.query,
                       episode.fired_index, episode.resolved_index,
                       static_cast<double>(rulers_.get_time_ns() - first_time_ns_) / interval_.count());
  }

  void check_request(size_t alertmanager_index, const LabelSet& labels, const ModelAlertmanager::StoredAlert& alert) {
    const int64_t now_ns = rulers_.get_time_ns();
    ModelSeries& series = *std::ranges::find(series_, labels, &ModelSeries::alert_labels);
    const auto episode = std::ranges::find_if(series.episodes, [&](const Episode& candidate) {
      return get_time_ns(candidate.resolved_index) > alert.start_ns;
    });
    ASSERT_TRUE(episode != series.episodes.end() &&
                get_time_ns(episode->fired_index) <= std::min(alert.start_ns, now_ns + (10ms / 1ns)))
        << "fires falsely: " << series.query << " at index " << get_present_index();
    std::optional<int64_t>& resolution_ns = episode->resolution_ns[alertmanager_index];
    // The nodes' clocks differ a little.
    if (alert.end_ns <= now_ns + (1s / 1ns)) {
      if (!resolution_ns) resolution_ns = now_ns;
      return;
    }
    // Two evaluators may cross, and a request may be under way.
    const Duration tolerance = RuleDestinations::kRequestTimeout + 2 * interval_;
    const bool is_extension = rulers_.alertmanagers[alertmanager_index].is_firing(labels, now_ns);
    // An extension from an old state has the start of an earlier episode than the resolution that it crosses.
    const bool crosses_resolution = std::any_of(episode, series.episodes.end(), [&](const Episode& later) {
      const std::optional<int64_t>& later_ns = later.resolution_ns[alertmanager_index];
      return later_ns && Duration(now_ns - *later_ns) <= 100ms;
    });
    const int64_t start_ns = rulers_.alertmanagers[alertmanager_index].start_ns;
    // A node without a current state cannot tell a resolution before the restart from a loss by it.
    const bool may_be_lost = start_ns + (1s / 1ns) > get_time_ns(episode->fired_index);
    if (may_be_lost && alertmanager_index == 0 && now_ns > get_time_ns(episode->resolved_index))
      series.stale_end_ns = alert.end_ns;
    ASSERT_TRUE(is_extension || crosses_resolution || may_be_lost || !resolution_ns ||
                Duration(now_ns - *resolution_ns) <= tolerance)
        << "fires again: " << describe_episode(series, *episode);
    episode->has_arrived[alertmanager_index] = true;
  }

  // Checks that no alert ends early.
  void run_guarded(Duration duration) {
    for (; duration > 0s && !testing::Test::HasFailure(); duration -= 250ms) {
      rulers_.clock.run_for(std::min<Duration>(duration, 250ms));
      const int64_t now_ns = rulers_.get_time_ns();
      if (rulers_.alertmanagers[0].status != 200) last_outage_ns_ = now_ns;
      const int64_t start_ns = rulers_.alertmanagers[0].start_ns;
      const bool is_resend_due =
          start_ns == 0 || Duration(now_ns - std::max(start_ns, last_outage_ns_)) > kMaxResendDelay;
      for (const ModelSeries& series : series_) {
        if (!is_resend_due && !rulers_.alertmanagers[0].alerts.contains(series.alert_labels)) continue;
        const auto episode =
            std::ranges::upper_bound(series.episodes, get_present_index(), {}, &Episode::resolved_index);
        if (episode == series.episodes.end() || !episode->has_arrived[0] ||
            now_ns + (10ms / 1ns) > get_time_ns(episode->resolved_index))
          continue;
        ASSERT_TRUE(rulers_.alertmanagers[0].is_firing(series.alert_labels, now_ns))
            << "resolved falsely: " << describe_episode(series, *episode);
      }
    }
  }

  void check_recovery(int64_t recovery_index) {
    for (const ModelSeries& series : series_) {
      // A replay reports the episodes of one series as one alert, the last.
      const auto end = std::ranges::upper_bound(series.episodes, recovery_index, {}, &Episode::fired_index);
      if (end == series.episodes.begin()) continue;
      const Episode& episode = *std::prev(end);
      ASSERT_TRUE(std::any_of(std::prev(end), series.episodes.end(),
                              [](const Episode& later) { return later.has_arrived[0] || later.has_arrived[1]; }))
          << "lost: " << describe_episode(series, episode);
      const bool has_later_episode = end != series.episodes.end() && end->fired_index <= get_present_index();
      if (episode.resolved_index > recovery_index || has_later_episode) continue;
      if (series.stale_end_ns > rulers_.get_time_ns()) continue;
      ASSERT_FALSE(rulers_.alertmanagers[0].is_firing(series.alert_labels, rulers_.get_time_ns()))
          << "not resolved: " << describe_episode(series, episode);
    }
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
      bool& has_arrived = episode.has_arrived[alertmanager_index];
      has_arrived |= is_firing;
      ASSERT_TRUE(has_arrived || now_ns <= get_deadline_ns(episode.fired_index))
          << "lost or late: " << describe_episode(series, episode);
      // An earlier episode may be resolved late, so only from the deadline on is the arrival this one's.
      const bool is_own_arrival =
          is_firing && alertmanager.alerts.at(series.alert_labels).start_ns == get_time_ns(episode.fired_index);
      if (is_own_arrival) confirmed_episodes_.emplace(&episode, alertmanager_index);
      if (now_ns < get_time_ns(episode.resolved_index) &&
          (now_ns > get_deadline_ns(episode.fired_index) ||
           confirmed_episodes_.contains({&episode, alertmanager_index}))) {
        ASSERT_TRUE(is_firing) << "resolved falsely: " << describe_episode(series, episode);
      }
      // A late alert fires for an interval, and a resolution that was withheld follows in the next.
      may_be_firing |= now_ns <= get_deadline_ns(episode.resolved_index + 1) + (2 * interval_.count());
    }
    ASSERT_TRUE(may_be_firing || !is_firing)
        << "fires falsely: " << series.query << " at index " << get_present_index();
  }

  void check_samples(int64_t end_index) {
    const std::map<int64_t, double>& samples = rulers_.samples[{{"__name__", "r"}}];
    for (int64_t index = 0; index < end_index && !testing::Test::HasFailure(); ++index) {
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
  bool restarts_alertmanagers_ = false;
  int64_t last_outage_ns_ = 0;  // Of the Alertmanagers.
  std::string yaml_;
  // By their time from the start of the phase.
  std::multimap<Duration, std::function<void()>> actions_;
  std::string trace_;
};

void run_seeds(uint64_t default_count, void (SeededRun::*run)(), size_t min_machine_count) {
  const auto read_setting = [](const char* name, uint64_t default_value) {
    const char* const text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : default_value;
  };
  const uint64_t first_seed = read_setting("WINTRAIL_FIRST_RULE_SEED", 1);
  const uint64_t end_seed = first_seed + read_setting("WINTRAIL_RULE_SEEDS", default_count);
  for (uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    (SeededRun(seed, min_machine_count).*run)();
  }
}

TEST(RandomRuleFaults, LoseDelayAndResolveNoAlertAndLeaveNoGapInSamples) { run_seeds(150, &SeededRun::run_faults, 2); }

TEST(RandomRuleFaults, OverlapWithoutALostFalseOrRepeatedAlertOrAGapInSamples) {
  run_seeds(100, &SeededRun::run_overlapping_faults, 3);
}

TEST(RandomRuleFaults, RestartsOfAlertmanagerLoseNoFiringAlert) {
  run_seeds(50, &SeededRun::run_faults_with_restarts, 3);
}

}  // namespace
}  // namespace wintrail
