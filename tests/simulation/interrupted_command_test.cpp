// Interrupts the handlers of each administrative command at each of their steps, repeats the command, and compares the
// cluster with that of an uninterrupted run. tests/cluster/test_killed_commands.py has the commands whose steps are in
// the client.
#include <fmt/ranges.h>

#include <boost/json/parse.hpp>

#include "recovery/quarantine_run.h"
#include "server/admin_endpoints.h"
#include "server/tenant_endpoints.h"
#include "simulation/routed_client.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

using Command = std::function<Task<>(NodeProcess&)>;

// No handler of these tests asks the coordinators.
class UnusedClient final : public HttpClient {
  Task<Result<HttpResponse>> send_request(std::string /*url*/, HttpRequest /*request*/, Duration /*timeout*/) override {
    co_return make_error(ErrorCode::kUnreachable, "the simulator has no HTTP");
  }
};

Task<boost::json::object> call_handler(NodeProcess& process, std::string name, NameValuePairs parameters) {
  UnusedClient client;
  Routes routes;
  add_admin_routes(routes, process.get_environment(), *process.self_repair, client, {});
  add_tenant_routes(routes, process.get_environment());
  const HttpRequest request{.method = "POST", .path = "/api/v1/admin/" + name, .parameters = std::move(parameters)};
  const auto route = std::ranges::find(routes, request.path, &Route::path_pattern);
  const HttpResponse response = co_await route->handler(request);
  if (response.status != 200) throw_failure(ErrorCode::kConflict, "{}: {}", name, response.body);
  co_return boost::json::parse(response.body).as_object();
}

enum class FirstRequest : uint8_t { kNone, kPrecondition, kDryRun };

// Sends the requests of the client.
Task<> send_requests(std::string name, NameValuePairs parameters, FirstRequest first_request, NodeProcess& process) {
  boost::json::object preview;
  if (first_request == FirstRequest::kPrecondition) {
    preview = co_await call_handler(process, "precondition", {{"node_command", "true"}});
  } else if (first_request == FirstRequest::kDryRun) {
    NameValuePairs preview_parameters = parameters;
    preview_parameters.emplace_back("dry_run", "true");
    preview = co_await call_handler(process, name, preview_parameters);
    parameters.emplace_back("confirm", "true");
  }
  if (preview.contains("precondition")) parameters.emplace_back("precondition", preview["precondition"].as_string());
  co_await call_handler(process, name, parameters);
}

Command make_command(std::string name, NameValuePairs parameters = {},
                     FirstRequest first_request = FirstRequest::kNone) {
  return std::bind_front(send_requests, std::move(name), std::move(parameters), first_request);
}

Task<> restore_all_shards(NodeProcess& process) {
  const auto reports = co_await restore_log(process.get_environment(), {});
  for (const ShardRestoreReport& report : *reports) {
    if (!report.error.empty()) throw_failure(ErrorCode::kConflict, "shard {}: {}", report.shard, report.error);
  }
}

Task<> run_quarantine_recovery(NodeProcess& process) {
  const QuarantineRun run = *co_await begin_quarantine_run(process.get_environment());
  (co_await end_quarantine_run(*process.directory, run.id)).throw_if_error();
}

Task<> record_outcome(Command command, NodeProcess& process, std::optional<Status>& outcome) {
  try {
    co_await command(process);
    outcome = Ok{};
  } catch (const Failure& failure) {
    outcome = failure.get_error();
  }
}

// The parameter is true if the gateway is killed, and false if the client is, which cancels its handler.
class InterruptedCommand : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  InterruptedCommand() {
    options.node_count = 4;
    options.max_shard_count = 3;
    options.repair = SelfRepairOptions();
  }

  void compare_with_uninterrupted_run(const Command& command, const std::function<void()>& prepare = [] {}) {
    set_up_cluster(prepare);
    const std::string initial_state = describe_settings();
    run_to_end(command);
    const std::string expected_state = describe_settled_cluster();
    ASSERT_TRUE(changes_settings == !expected_state.starts_with(initial_state)) << expected_state;
    size_t step = 1;
    for (; !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("interrupted after step {}", step));
      set_up_cluster(prepare);
      if (run_steps(command, step)) break;
      if (GetParam()) restart_node(kNodeA);
      // The operator repeats it at once, or after the cluster has had time to continue by itself.
      cluster->run_for(step % 2 == 0 ? 500ms : 10s);
      run_to_end(command);
      EXPECT_EQ(describe_settled_cluster(), expected_state);
    }
    EXPECT_GT(step, 2);
  }

  void run_to_end(const Command& command) {
    const std::optional<Status> outcome = run_steps(command, SIZE_MAX);
    ASSERT_TRUE(outcome);
    EXPECT_TRUE(*outcome) << outcome->get_error().message;
  }

  std::string get_name(NodeId node) const { return fmt::format("node-{}", node); }

  bool changes_settings = true;

 private:
  void set_up_cluster(const std::function<void()>& prepare) {
    acknowledged_pieces.clear();
    start_cluster();
    cluster->disable_checks();
    insert_pieces(kNodeA, 2);
    prepare();
  }

  // A step is a moment at which the gateway sends a message or a transaction. Returns std::nullopt if the command has
  // not ended by step `max_step_count`.
  std::optional<Status> run_steps(const Command& command, size_t max_step_count) {
    std::set<TimePoint> step_times;
    const auto record_step = [&](NodeId sender) {
      if (sender == kNodeA) step_times.insert(cluster->get_time());
    };
    cluster->intercept_messages([&](const NetworkMessage& message) {
      record_step(message.sender);
      return std::optional<Duration>(0s);
    });
    cluster->intercept_transactions([&](NodeId node, const Transaction& /*transaction*/) {
      record_step(node);
      return TransactionDelays();
    });
    std::optional<Status> outcome;
    TaskScope handler;
    handler.spawn_task(record_outcome(command, *cluster->find_process(kNodeA), outcome));
    cluster->run_until([&] { return outcome || step_times.size() >= max_step_count; }, 2min);
    cluster->intercept_messages({});
    cluster->intercept_transactions({});
    return outcome;
  }

  std::string describe_settings() const {
    const ClusterMap map = cluster->get_newest_map();
    std::vector<std::string> nodes;
    for (NodeId node; node.value < map.nodes.size(); node = node + 1) {
      const auto has_replica = [&](const ShardPlacement& shard) { return contains_node(shard.replicas, node); };
      nodes.push_back(fmt::format("{}/{}", fmt::underlying(map.nodes[node.value].state),
                                  std::ranges::count_if(map.shards, has_replica)));
    }
    std::vector<std::string> retentions;
    for (const Duration retention : map.get_retention_setting().list_durations())
      retentions.push_back(fmt::to_string(retention / 1s));
    return fmt::format(
        "nodes {}; {} of {} shards routed; retentions {}; {} quotas; tiering {}; merges paused {}; rebalancing {}; "
        "recovery running {}; ",
        fmt::join(nodes, " "), ShardRouter(map).get_shard_count(), map.shards.size(), fmt::join(retentions, " "),
        map.ingest_rates.size(), map.tiering.has_value(), map.are_merges_paused, map.is_rebalancing,
        is_run_in_progress(map.quarantine_run_count));
  }

  std::string describe_settled_cluster() {
    cluster->run_for(20s);
    wait_until([this] { return !find_divergence(*cluster); });
    RoutedClient client(*cluster);
    const auto receipt = cluster->run_call(client.insert_batch(kNodeB, client.make_batch({"api"})));
    const auto pieces = read_cluster_pieces(*cluster);
    return fmt::format("{}insert {}; pieces {}", describe_settings(), receipt ? "stored" : receipt.get_error().message,
                       pieces ? fmt::format("{}", fmt::join(*pieces, " ")) : pieces.get_error().message);
  }
};

INSTANTIATE_TEST_SUITE_P(, InterruptedCommand, testing::Bool(),
                         [](const auto& info) { return info.param ? "KilledGateway" : "KilledClient"; });

TEST_P(InterruptedCommand, AddShards) { compare_with_uninterrupted_run(make_command("add-shards", {{"total", "3"}})); }

TEST_P(InterruptedCommand, Drain) {
  compare_with_uninterrupted_run(make_command("drain", {{"node", get_name(kNodeC)}}, FirstRequest::kPrecondition));
}

TEST_P(InterruptedCommand, Undrain) {
  const NameValuePairs node{{"node", get_name(kNodeD)}};
  compare_with_uninterrupted_run(make_command("undrain", node, FirstRequest::kPrecondition),
                                 [&] { run_to_end(make_command("drain", node, FirstRequest::kPrecondition)); });
}

TEST_P(InterruptedCommand, RemoveNode) {
  const NameValuePairs node{{"node", get_name(kNodeD)}};
  compare_with_uninterrupted_run(make_command("remove-node", node, FirstRequest::kPrecondition), [&] {
    run_to_end(make_command("drain", node, FirstRequest::kPrecondition));
    cluster->run_for(5s);
  });
}

TEST_P(InterruptedCommand, ReplaceNode) {
  compare_with_uninterrupted_run(make_command("replace-node", {{"old", get_name(kNodeC)}, {"new", get_name(kNodeD)}},
                                              FirstRequest::kPrecondition));
}

TEST_P(InterruptedCommand, Rebalance) {
  compare_with_uninterrupted_run(make_command("rebalance"), [&] {
    const NameValuePairs node{{"node", get_name(kNodeD)}};
    run_to_end(make_command("drain", node, FirstRequest::kPrecondition));
    run_to_end(make_command("add-shards", {{"total", "2"}}));
    run_to_end(make_command("undrain", node, FirstRequest::kPrecondition));
  });
}

TEST_P(InterruptedCommand, PauseMerges) { compare_with_uninterrupted_run(make_command("merges/pause")); }

TEST_P(InterruptedCommand, ResumeMerges) {
  compare_with_uninterrupted_run(make_command("merges/resume"), [&] { set_merges_paused(true); });
}

TEST_P(InterruptedCommand, ShortenRetention) {
  compare_with_uninterrupted_run(make_command("set-retention", {{"retention", "2h"}}, FirstRequest::kDryRun));
}

TEST_P(InterruptedCommand, LengthenRetention) {
  compare_with_uninterrupted_run(make_command("set-retention", {{"retention", "90d"}}, FirstRequest::kDryRun), [&] {
    run_to_end(make_command("set-retention", {{"retention", "2h"}}, FirstRequest::kDryRun));
  });
}

TEST_P(InterruptedCommand, SetTenantRetention) {
  compare_with_uninterrupted_run(
      make_command("set-tenant-retention", {{"retention", "2h"}, {"tenant", "red"}}, FirstRequest::kDryRun));
}

TEST_P(InterruptedCommand, SetQuota) {
  compare_with_uninterrupted_run(make_command("set-quota", {{"ingest_rate", "1MB"}, {"tenant", "red"}}));
}

TEST_P(InterruptedCommand, SetTiering) {
  compare_with_uninterrupted_run(
      make_command("set-tiering", {{"location", "s3://bucket"}, {"after", "1s"}}, FirstRequest::kDryRun));
}

TEST_P(InterruptedCommand, RestoreLog) {
  changes_settings = false;
  compare_with_uninterrupted_run(restore_all_shards, [&] {
    cluster->roll_back_store({});
    cluster->run_for(10s);
  });
}

TEST_P(InterruptedCommand, RecoverQuarantine) {
  changes_settings = false;
  compare_with_uninterrupted_run(run_quarantine_recovery);
}

}  // namespace
}  // namespace wintrail
