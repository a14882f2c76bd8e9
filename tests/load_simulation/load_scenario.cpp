#include "load_simulation/load_scenario.h"

#include <cstdio>

#include "shard_state/seal_policy.h"

namespace wintrail {
namespace {

// A request that has not succeeded when the run ends has this latency.
constexpr Duration kUnfinishedLatency = 99s;

struct LatencySummary {
  Duration p99{};
  Duration maximum{};
  uint64_t failed_attempt_count = 0;
};

LatencySummary summarize_latencies(const std::vector<const ClientGroup*>& groups, TimePoint start_time,
                                   TimePoint end_time) {
  std::vector<Duration> latencies;
  uint64_t failed_attempt_count = 0;
  for (const ClientGroup* group : groups) {
    for (const RequestRecord& record : group->get_records()) {
      if (record.due_time < start_time || record.due_time >= end_time) continue;
      latencies.push_back(std::min(record.success_time - record.due_time, kUnfinishedLatency));
      failed_attempt_count += record.failed_attempt_count;
    }
  }
  if (latencies.empty()) return {};
  std::ranges::sort(latencies);
  return {latencies[latencies.size() * 99 / 100], latencies.back(), failed_attempt_count};
}

// Acknowledgements come in one wave for each part interval, so the count in a single window depends on its offset from
// the seals. Returns the mean count of the windows that lie 0 to one interval earlier than [start_time, end_time).
double count_mean_successes(const ClientGroup& group, TimePoint start_time, TimePoint end_time) {
  double count = 0;
  for (const RequestRecord& record : group.get_records()) {
    if (record.success_time >= end_time) continue;
    const auto get_max_offset = [&](TimePoint time) {
      return std::clamp<Duration>(time - record.success_time, 0s, kDefaultPartInterval);
    };
    count += convert_to_seconds(get_max_offset(end_time) - get_max_offset(start_time));
  }
  return count / convert_to_seconds(kDefaultPartInterval);
}

}  // namespace

void LoadOptions::shrink_cluster(uint32_t divisor) {
  for (uint32_t* count : {&cluster.machine_count, &cluster.node_count, &cluster.shard_count, &cluster.gateway_count,
                          &agent_count, &storm_client_count, &queries_per_second}) {
    *count /= divisor;
  }
}

LoadScenario::LoadScenario(const LoadOptions& options, bool keeps_connections)
    : options_(options),
      cluster_(options.cluster),
      readers_(start_clients({.client_count = options.queries_per_second})) {
  start_clients({.client_count = options.agent_count / options.batch_factor,
                 .batch_bytes = kAgentBatchBytes * options.batch_factor,
                 .keeps_connections = keeps_connections,
                 .is_ordinary = true});
}

ClientGroup& LoadScenario::start_clients(ClientGroupOptions group) {
  return groups_.emplace_back(cluster_, std::move(group));
}

void LoadScenario::run_phase(std::string name, Duration duration, PhaseLimits limits) {
  const TimePoint start_time = cluster_.get_clock().get_time();
  const Duration cpu_time = cluster_.sum_cpu_time();
  const uint64_t call_count = cluster_.count_calls();
  const auto count_parts = [this] { return cluster_.sum_statistic(&ReplicaStatistics::sealed_part_count); };
  const auto count_conflicts = [this] { return cluster_.sum_statistic(&ReplicaStatistics::append_conflict_count); };
  const uint64_t part_count = count_parts();
  const uint64_t conflict_count = count_conflicts();
  cluster_.get_clock().run_for(duration);
  phases_.push_back({std::move(name), limits, start_time, start_time + duration, cluster_.sum_cpu_time() - cpu_time,
                     cluster_.count_calls() - call_count, count_parts() - part_count,
                     count_conflicts() - conflict_count});
}

void LoadScenario::exit_with_report() {
  cluster_.get_clock().run_for(2500ms);
  if (options_.prints_timeline) print_timeline();
  fmt::print("{:16} {:>7} {:>5} {:>8} {:>8} {:>8} {:>9} {:>8} {:>6} {:>8} {:>7} {:>9}\n", "phase", "goodput", "storm",
             "ack p99", "ack max", "retries", "query p99", "retries", "cores", "calls/s", "parts/s", "conflicts");
  bool has_passed = true;
  for (const Phase& phase : phases_) has_passed &= report_phase(phase);
  for (const ClientGroup* group : list_ordinary_groups()) {
    for (const auto& [message, count] : group->get_failure_counts()) fmt::print("{:8} inserts: {}\n", count, message);
  }
  for (const auto& [message, count] : readers_.get_failure_counts()) fmt::print("{:8} queries: {}\n", count, message);
  std::fflush(stdout);
  std::_Exit(has_passed ? 0 : 1);
}

std::vector<const ClientGroup*> LoadScenario::list_ordinary_groups() const {
  std::vector<const ClientGroup*> groups;
  for (const ClientGroup& group : groups_) {
    if (group.get_options().is_ordinary) groups.push_back(&group);
  }
  return groups;
}

void LoadScenario::print_timeline() const {
  fmt::print("{:>6} {:>8} {:>8} {:>8}\n", "second", "ack p99", "ack max", "retries");
  for (TimePoint time = phases_.front().start_time; time < phases_.back().end_time; time += 1s) {
    const LatencySummary inserts = summarize_latencies(list_ordinary_groups(), time, time + 1s);
    fmt::print("{:6} {:6.2f} s {:6.2f} s {:8}\n", (time - phases_.front().start_time) / 1s,
               convert_to_seconds(inserts.p99), convert_to_seconds(inserts.maximum), inserts.failed_attempt_count);
  }
}

bool LoadScenario::report_phase(const Phase& phase) const {
  const auto get_rate = [&](auto total) {
    return static_cast<double>(total) / convert_to_seconds(phase.end_time - phase.start_time);
  };
  double goodput = 0;
  double storm_goodput = 0;
  for (const ClientGroup& group : groups_) {
    const ClientGroupOptions& clients = group.get_options();
    const double success_count = count_mean_successes(group, phase.start_time, phase.end_time);
    const double group_goodput = get_rate(success_count * static_cast<double>(clients.batch_bytes)) /
                                 static_cast<double>(kAgentBatchBytes * options_.agent_count);
    goodput += group_goodput;
    if (!clients.service.empty()) storm_goodput += group_goodput;
  }
  const LatencySummary inserts = summarize_latencies(list_ordinary_groups(), phase.start_time, phase.end_time);
  const LatencySummary queries = summarize_latencies({&readers_}, phase.start_time, phase.end_time);
  const PhaseLimits& limits = phase.limits;
  const bool has_passed = inserts.p99 <= limits.insert_p99 && inserts.maximum <= limits.insert_maximum &&
                          queries.p99 <= limits.query_p99 &&
                          queries.failed_attempt_count <= limits.failed_query_count && goodput >= limits.min_goodput;
  fmt::print("{:16} {:7.2f} {:5.2f} {:6.2f} s {:6.2f} s {:8} {:6.0f} ms {:8} {:6.1f} {:8.0f} {:7.0f} {:9}{}\n",
             phase.name, goodput, storm_goodput, convert_to_seconds(inserts.p99), convert_to_seconds(inserts.maximum),
             inserts.failed_attempt_count, 1000 * convert_to_seconds(queries.p99), queries.failed_attempt_count,
             get_rate(convert_to_seconds(phase.cpu_time)), get_rate(phase.call_count), get_rate(phase.part_count),
             phase.conflict_count, has_passed ? "" : "  FAILED");
  return has_passed;
}

}  // namespace wintrail
