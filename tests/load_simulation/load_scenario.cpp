#include "load_simulation/load_scenario.h"

#include <cstdio>

namespace wintrail {
namespace {

// A request that has not succeeded when the run ends has this latency.
constexpr Duration kUnfinishedLatency = 99s;

struct LatencySummary {
  Duration p99{};
  Duration maximum{};
  uint64_t failed_attempt_count = 0;
};

LatencySummary summarize_latencies(const ClientGroup& group, TimePoint start_time, TimePoint end_time) {
  std::vector<Duration> latencies;
  uint64_t failed_attempt_count = 0;
  for (const RequestRecord& record : group.get_records()) {
    if (record.due_time < start_time || record.due_time >= end_time) continue;
    latencies.push_back(std::min(record.success_time - record.due_time, kUnfinishedLatency));
    failed_attempt_count += record.failed_attempt_count;
  }
  if (latencies.empty()) return {};
  std::ranges::sort(latencies);
  return {latencies[latencies.size() * 99 / 100], latencies.back(), failed_attempt_count};
}

ModeledClusterOptions scale_cluster(const LoadOptions& options) {
  ModeledClusterOptions cluster = options.cluster;
  cluster.costs.scale_costs(options.scale);
  return cluster;
}

}  // namespace

LoadScenario::LoadScenario(const LoadOptions& options, bool keeps_connections)
    : options_(options),
      cluster_(scale_cluster(options)),
      agents_(start_clients({.client_count = options.agent_count,
                             .batch_bytes = kAgentBatchBytes,
                             .keeps_connections = keeps_connections})),
      readers_(start_clients({.client_count = options.queries_per_second})) {}

ClientGroup& LoadScenario::start_clients(ClientGroupOptions group) {
  group.client_count /= options_.scale;
  group.gateway_count = options_.gateway_count;
  groups_.emplace_back(std::piecewise_construct, std::tuple(group.batch_bytes), std::tie(cluster_, group));
  return groups_.back().second;
}

void LoadScenario::run_phase(std::string name, Duration duration, PhaseLimits limits) {
  const TimePoint start_time = cluster_.get_clock().get_time();
  const Duration cpu_time = cluster_.sum_cpu_time();
  const uint64_t call_count = cluster_.count_calls();
  const uint64_t part_count = cluster_.count_sealed_parts();
  cluster_.get_clock().run_for(duration);
  phases_.push_back({std::move(name), limits, start_time, start_time + duration, cluster_.sum_cpu_time() - cpu_time,
                     cluster_.count_calls() - call_count, cluster_.count_sealed_parts() - part_count});
}

void LoadScenario::exit_with_report() {
  cluster_.get_clock().run_for(2500ms);
  fmt::print("{:16} {:>7} {:>8} {:>8} {:>8} {:>9} {:>8} {:>6} {:>8} {:>7}\n", "phase", "goodput", "ack p99", "ack max",
             "retries", "query p99", "retries", "cores", "calls/s", "parts/s");
  bool has_passed = true;
  for (const Phase& phase : phases_) has_passed &= report_phase(phase);
  std::fflush(stdout);
  std::_Exit(has_passed ? 0 : 1);
}

bool LoadScenario::report_phase(const Phase& phase) const {
  const LatencySummary inserts = summarize_latencies(agents_, phase.start_time, phase.end_time);
  const LatencySummary queries = summarize_latencies(readers_, phase.start_time, phase.end_time);
  const auto get_rate = [&](auto total) {
    return static_cast<double>(total) / convert_to_seconds(phase.end_time - phase.start_time);
  };
  uint64_t acknowledged_bytes = 0;
  for (const auto& [batch_bytes, group] : groups_) {
    acknowledged_bytes += batch_bytes * std::ranges::count_if(group.get_records(), [&](const RequestRecord& record) {
                            return record.success_time >= phase.start_time && record.success_time < phase.end_time;
                          });
  }
  const double goodput =
      get_rate(acknowledged_bytes * options_.scale) / static_cast<double>(kAgentBatchBytes * options_.agent_count);
  // A scaled query is itself slower, and so is each message that it waits behind.
  const int query_scale = std::max(options_.scale / 2, 1);
  const PhaseLimits& limits = phase.limits;
  const bool has_passed = inserts.p99 <= limits.insert_p99 && inserts.maximum <= limits.insert_maximum &&
                          queries.p99 / query_scale <= limits.query_p99 && goodput >= limits.min_goodput;
  fmt::print("{:16} {:7.2f} {:6.2f} s {:6.2f} s {:8} {:6.0f} ms {:8} {:6.1f} {:8.0f} {:7.0f}{}\n", phase.name, goodput,
             convert_to_seconds(inserts.p99), convert_to_seconds(inserts.maximum), inserts.failed_attempt_count,
             1000 * convert_to_seconds(queries.p99), queries.failed_attempt_count,
             get_rate(convert_to_seconds(phase.cpu_time)), get_rate(phase.call_count), get_rate(phase.part_count),
             has_passed ? "" : "  FAILED");
  return has_passed;
}

}  // namespace wintrail
