#include <spdlog/formatter.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "load_simulation/load_scenario.h"

namespace wintrail {
namespace {

constexpr PhaseLimits kNormalLimits{.insert_p99 = 1200ms, .insert_maximum = 2500ms, .query_p99 = 50ms};
constexpr PhaseLimits kFaultLimits{.insert_maximum = 2500ms, .query_p99 = 50ms};
constexpr Duration kOverloadTime = 10s;
constexpr Duration kRecoveryTime = 10s;

ClientGroupOptions make_storm_clients(const LoadScenario& scenario) {
  return {.client_count = scenario.get_options().storm_client_count, .batch_bytes = 1'000'000, .service = "storm"};
}

void run_recovery(LoadScenario& scenario) {
  scenario.run_phase("recovery", kRecoveryTime, {});
  scenario.run_phase("after", 2s, kNormalLimits);
}

void run_overload(LoadScenario& scenario, ClientGroupOptions clients, PhaseLimits limits) {
  ClientGroup& group = scenario.start_clients(std::move(clients));
  scenario.run_phase("overload", kOverloadTime, limits);
  group.stop_clients();
  run_recovery(scenario);
}

void run_steady_load(LoadScenario& scenario) { scenario.run_phase("steady", 10s, kNormalLimits); }

// Six times the load, of the same services, in larger batches. The links carry about half of it.
void run_burst(LoadScenario& scenario) {
  run_overload(scenario,
               {.client_count = scenario.get_options().agent_count, .batch_bytes = 5 * LoadScenario::kAgentBatchBytes},
               {.min_goodput = 1.5});
}

// The same from new agents, whose bodies are too small for a gateway to hold back.
void run_new_agents(LoadScenario& scenario) {
  run_overload(scenario,
               {.client_count = 5 * scenario.get_options().agent_count, .batch_bytes = LoadScenario::kAgentBatchBytes},
               {.min_goodput = 1});
}

// One service sends 3M lines a second, which is more than its writers' links carry.
void run_storm(LoadScenario& scenario) {
  run_overload(scenario, make_storm_clients(scenario), {.insert_maximum = 2500ms, .min_goodput = 1.5});
}

// Four times the load: the ordinary services send 2.5 times as much, and one more service 3M lines a second.
void run_burst_and_storm(LoadScenario& scenario) {
  ClientGroup& agents = scenario.start_clients({.client_count = scenario.get_options().agent_count,
                                                .batch_bytes = 3 * LoadScenario::kAgentBatchBytes / 2,
                                                .is_ordinary = true});
  ClientGroup& storm = scenario.start_clients(make_storm_clients(scenario));
  scenario.run_phase("overload", 2 * kOverloadTime, {.insert_maximum = 2500ms, .min_goodput = 2.5});
  agents.stop_clients();
  storm.stop_clients();
  run_recovery(scenario);
}

void run_query_flood(LoadScenario& scenario) {
  run_overload(scenario, {.client_count = 100 * scenario.get_options().queries_per_second},
               {.insert_maximum = 2500ms, .min_goodput = 0.95});
}

// The flood has another address than the ordinary queries.
void run_other_host_query_flood(LoadScenario& scenario) {
  scenario.start_clients({.client_count = 100 * scenario.get_options().queries_per_second, .query_host_hash = 1});
  scenario.run_phase("overload", 4s, {.failed_query_count = 0});
}

void run_slow_store(LoadScenario& scenario) {
  scenario.get_cluster().set_added_store_delay(700ms);
  scenario.run_phase("slow store", kOverloadTime, {.insert_maximum = 2500ms, .min_goodput = 0.9});
  scenario.get_cluster().set_added_store_delay(0s);
  run_recovery(scenario);
}

// The packets of every `stride`th machine wait for a delay that changes at random, whatever the load.
Task<> vary_link_delays(ModeledCluster& cluster, size_t stride, Duration min_delay, Duration max_delay) {
  SeededRandom random(cluster.get_clock().draw_random());
  const auto set_delays = [&](Duration min, Duration max) {
    for (size_t index = 0; index < cluster.get_options().machine_count; index += stride) {
      cluster.get_machine(index).added_link_delay = random.draw_duration(min, max);
    }
  };
  const absl::Cleanup remove_delays = [&] { set_delays(0s, 0s); };
  for (;; co_await sleep_for(cluster.get_clock(), 200ms)) set_delays(min_delay, max_delay);
}

// As on machines whose network stack is short of CPU. No throttle and no handover can remove such a delay.
void run_slow_network(LoadScenario& scenario) {
  scenario.run_phase("steady", 5s, {});
  for (const size_t stride : {3, 1}) {
    TaskScope delays;
    delays.spawn_task(vary_link_delays(scenario.get_cluster(), stride, 0ms, 250ms));
    scenario.run_phase(stride == 1 ? "all machines" : "a third", 3s, {});
    scenario.run_phase("  continued", kOverloadTime, {.min_goodput = 0.95});
  }
  run_recovery(scenario);
}

// No client is connected to the last machines, unless there are as many gateways as machines.
void run_bad_machines(LoadScenario& scenario) {
  size_t machine_index = scenario.get_options().cluster.machine_count;
  const auto run_fault = [&](const std::string& name, const std::function<void(ModeledMachine&, bool)>& set_fault) {
    ModeledMachine& machine = scenario.get_cluster().get_machine(--machine_index);
    set_fault(machine, true);
    scenario.run_phase(name, 6s, kFaultLimits);
    set_fault(machine, false);
    scenario.run_phase("  its end", 2s, kFaultLimits);
  };
  run_fault("frozen", [](ModeledMachine& machine, bool is_active) { machine.is_frozen = is_active; });
  run_fault("200 busy threads", [](ModeledMachine& machine, bool is_active) {
    machine.add_threads(WorkPriority::kInsert, is_active ? 200 : -200);
  });
  run_fault("150 ms delay",
            [](ModeledMachine& machine, bool is_active) { machine.added_link_delay = is_active ? 150ms : 0ms; });
  run_fault("1/16 link rate",
            [](ModeledMachine& machine, bool is_active) { machine.link_ns_per_byte *= is_active ? 16 : 1.0 / 16; });
}

// During a burst, a gateway's machine and one other lose each other for 3 s, while both answer the rest.
void run_stalled_links(LoadScenario& scenario) {
  scenario.start_clients({.client_count = scenario.get_options().agent_count,
                          .batch_bytes = 3 * LoadScenario::kAgentBatchBytes / 2,
                          .is_ordinary = true});
  scenario.run_phase("burst", 3s, {.insert_maximum = 2500ms});
  ModeledMachine& gateway_machine = scenario.get_cluster().get_machine(0);
  for (const size_t machine_index : {1, 2, 3, 6, 9}) {
    ModeledMachine& machine = scenario.get_cluster().get_machine(machine_index);
    gateway_machine.stalled_peer = &machine;
    machine.stalled_peer = &gateway_machine;
    scenario.run_phase(fmt::format("machine {}", machine_index), 3s, {.insert_maximum = 2500ms});
    gateway_machine.stalled_peer = machine.stalled_peer = nullptr;
    scenario.run_phase("  its end", 2300ms, {.insert_maximum = 2500ms});
  }
}

// Every gateway is left with less CPU than its clients need, so that none can send them elsewhere.
void run_slow_gateways(LoadScenario& scenario) {
  for (size_t index = 0; index < scenario.get_options().cluster.gateway_count; ++index) {
    scenario.get_cluster().get_gateway(index).runtime.get_machine().stolen_fraction = 0.97;
  }
  scenario.run_phase("stolen CPU", 4s, {.insert_maximum = 2500ms});
}

// The same for so long that the clients time out, and their handshakes alone would exceed the gateways' CPU time.
void run_small_gateways(LoadScenario& scenario) {
  for (size_t index = 0; index < scenario.get_options().cluster.gateway_count; ++index) {
    scenario.get_cluster().get_gateway(index).runtime.get_machine().stolen_fraction = 0.97;
  }
  scenario.run_phase("stolen CPU", 5s, {});
  // Over open connections, they reach a goodput of 0.25.
  for (int index = 0; index < 3; ++index) scenario.run_phase("  continued", 5s, {.min_goodput = 0.2});
}

// Every storage machine is left with CPU for about 70% of the load. Gateways on machines of their own see no sign of
// that but late acknowledgements.
void run_slow_writers(LoadScenario& scenario) {
  const auto steal_cpu = [&](double fraction) {
    for (size_t index = 0; index < scenario.get_options().cluster.machine_count; ++index)
      scenario.get_cluster().get_machine(index).stolen_fraction = fraction;
  };
  scenario.run_phase("steady", 5s, {});
  steal_cpu(0.975);
  scenario.run_phase("stolen CPU", 10s, {});
  scenario.run_phase("  continued", 15s, {.min_goodput = 0.55});
  steal_cpu(0);
  scenario.run_phase("recovery", 15s, {.min_goodput = 1.2});
  scenario.run_phase("after", 2s, {.insert_maximum = 2500ms});
}

// A gateway is left with less CPU than its clients need. Nothing checks its health, so only it can make them move.
void run_slow_gateway(LoadScenario& scenario) {
  ModeledMachine& machine = scenario.get_cluster().get_gateway(0).runtime.get_machine();
  machine.stolen_fraction = 0.9;
  scenario.run_phase("stolen CPU", 4s, {.insert_maximum = 2500ms});
  scenario.run_phase("  continued", kOverloadTime, {.insert_p99 = 1200ms, .insert_maximum = 2500ms});
  machine.stolen_fraction = 0;
  scenario.run_phase("after", 2s, kNormalLimits);
}

// Uploads begin while one gateway's packets are late. Its link has room, and its event loop stays prompt.
void run_slow_gateway_link(LoadScenario& scenario) {
  scenario.get_cluster().get_gateway(0).runtime.get_machine().added_link_delay = 60ms;
  scenario.start_clients({.client_count = scenario.get_options().agent_count / 8,
                          .batch_bytes = 4 * LoadScenario::kAgentBatchBytes,
                          .is_ordinary = true});
  scenario.run_phase("late packets", 6s, {.insert_maximum = 2500ms});
  scenario.run_phase("  continued", kOverloadTime, {.insert_p99 = 1200ms, .insert_maximum = 2500ms});
}

// The packets of every gateway wait for 30 to 90 ms, whatever the load.
Task<> vary_gateway_delays(ModeledCluster& cluster) {
  SeededRandom random(cluster.get_clock().draw_random());
  for (;; co_await sleep_for(cluster.get_clock(), 20ms)) {
    for (size_t index = 0; index < cluster.get_options().gateway_count; ++index) {
      cluster.get_gateway(index).runtime.get_machine().added_link_delay = random.draw_duration(30ms, 90ms);
    }
  }
}

// Adds this rate to every gateway, in batches of 500 kB on new connections.
void start_uploads(LoadScenario& scenario, uint32_t megabytes_per_second) {
  scenario.start_clients({.client_count = 2 * megabytes_per_second * scenario.get_options().cluster.gateway_count,
                          .batch_bytes = 4 * LoadScenario::kAgentBatchBytes,
                          .is_ordinary = true});
}

// The main job's load begins on idle gateways whose packets are late.
void run_late_cold_start(LoadScenario& scenario) {
  TaskScope delays;
  delays.spawn_task(vary_gateway_delays(scenario.get_cluster()));
  start_uploads(scenario, 77);
  scenario.run_phase("cold start", 5s, {.insert_maximum = 2500ms});
}

// The packets become late under the main job's load. Then each gateway takes over the clients of half a dead one.
void run_late_gateway_loss(LoadScenario& scenario) {
  start_uploads(scenario, 77);
  scenario.run_phase("steady", 3s, {.insert_maximum = 2500ms});
  TaskScope delays;
  delays.spawn_task(vary_gateway_delays(scenario.get_cluster()));
  scenario.run_phase("late packets", 4s, {.insert_maximum = 2500ms});
  start_uploads(scenario, 38);
  scenario.run_phase("50% more load", 5s, {.insert_maximum = 2500ms});
}

// Stamps log messages with the seconds of the --timeline.
class VirtualTimeFormatter final : public spdlog::formatter {
 public:
  explicit VirtualTimeFormatter(const Runtime& clock) : clock_(clock), start_time_(clock.get_time()) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "[{:.3f}] {}\n", convert_to_seconds(clock_.get_time() - start_time_),
                   message.payload);
  }
  std::unique_ptr<formatter> clone() const override { return std::make_unique<VirtualTimeFormatter>(*this); }

 private:
  const Runtime& clock_;
  TimePoint start_time_;
};

int run_load_simulator(int argument_count, char** arguments) {
  const std::map<std::string, void (*)(LoadScenario&)> scenarios = {
      {"stalled-links", run_stalled_links},
      {"slow-gateways", run_slow_gateways},
      {"slow-writers", run_slow_writers},
      {"steady", run_steady_load},
      {"burst", run_burst},
      {"new-agents", run_new_agents},
      {"storm", run_storm},
      {"query-flood", run_query_flood},
      {"slow-store", run_slow_store},
      {"slow-gateway", run_slow_gateway},
      {"slow-gateway-link", run_slow_gateway_link},
      {"late-cold-start", run_late_cold_start},
      {"late-gateway-loss", run_late_gateway_loss},
      {"bad-machines", run_bad_machines},
      {"slow-network", run_slow_network},
      {"burst-and-storm", run_burst_and_storm},
      {"small-gateways", run_small_gateways},
      {"other-host-query-flood", run_other_host_query_flood}};
  std::string name;
  LoadOptions options;
  uint32_t divisor = 1;
  bool reconnects = false;
  bool prints_logs = false;
  CLI::App app("Runs gateways, replicas and queries under load, on modeled processors and links.");
  app.option_defaults()->always_capture_default();
  app.add_option("scenario", name)->required()->check(CLI::IsMember(scenarios));
  app.add_option("--seed", options.cluster.seed);
  app.add_option("--machines", options.cluster.machine_count)->check(CLI::Range(4, 1000));
  app.add_option("--nodes", options.cluster.node_count);
  app.add_option("--shards", options.cluster.shard_count);
  app.add_option("--shards-per-group", options.cluster.shards_per_group)->check(CLI::PositiveNumber);
  app.add_option("--spread-threshold", options.cluster.spread_bytes_per_second, "0 keeps the groups fixed");
  app.add_option("--gateways", options.cluster.gateway_count, "The nodes that clients connect to")
      ->check(CLI::PositiveNumber);
  app.add_flag("--dedicated-gateways", options.cluster.has_dedicated_gateways,
               "Each gateway is a gateway-only node on an additional machine");
  app.add_option("--agents", options.agent_count, "Each sends 500 lines a second");
  app.add_option("--batch-factor", options.batch_factor, "Joins this many agents into one")->check(CLI::Range(1, 200));
  app.add_option("--queries", options.queries_per_second, "Per second");
  app.add_option_function<int>("--client-timeout-ms", [&](int value) { options.cluster.client_timeout = value * 1ms; });
  app.add_option("--shrink", divisor, "Divides the cluster and its load")->check(CLI::Range(1, 5));
  app.add_flag("--timeline", options.prints_timeline, "Print the ordinary clients' latencies for each second");
  app.add_flag("--reconnect", reconnects, "Agents open a connection for each request");
  app.add_flag("--logs", prints_logs, "Print the nodes' logs");
  CLI11_PARSE(app, argument_count, arguments);

  if (!prints_logs) spdlog::set_level(spdlog::level::off);
  options.shrink_cluster(divisor);
  LoadScenario scenario(options, !reconnects);
  spdlog::set_formatter(std::make_unique<VirtualTimeFormatter>(scenario.get_cluster().get_clock()));
  scenario.run_phase("start", 3s, {});
  scenarios.at(name)(scenario);
  scenario.exit_with_report();
}

}  // namespace
}  // namespace wintrail

int main(int argument_count, char** arguments) { return wintrail::run_load_simulator(argument_count, arguments); }
