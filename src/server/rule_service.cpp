#include "server/rule_service.h"

#include <spdlog/spdlog.h>

#include "common/record.h"
#include "coordination/cluster_directory.h"
#include "coordination/settings_negotiator.h"
#include "disk/file_system.h"
#include "http/http_client.h"
#include "query/gateway/query_gateway.h"
#include "rules/ruler.h"
#include "server/access_control.h"
#include "server/metric_set.h"
#include "server/rule_directory.h"
#include "server/rule_endpoints.h"

namespace wintrail {
namespace {

constexpr const char* kWrittenTimesFileName = "recorded_times";
// An old time only makes a restarted node write samples again.
constexpr Duration kSavePeriod = 10s;

Task<Result<MetricResult>> run_rule_query(const ClusterDirectory& directory, QueryGateway& gateway,
                                          MetricRequest request, ReadOptions options) {
  // As for a client's query.
  if (const Status format = check_format_version(*directory.get_map()); !format) {
    co_return Error{ErrorCode::kUnreachable, format.get_error().message};
  }
  co_return co_await gateway.query_metric(std::move(request), std::move(options));
}

void add_tenant_metrics(MetricSet& metrics, const MetricSet::Labels& labels, const TenantRuleStatistics& tenant) {
  const RuleCounters& counters = tenant.counters;
  metrics.add_gauge("wintrail_rules_loaded", "Rules in this node's files", tenant.loaded_rule_count, labels);
  metrics.add_gauge("wintrail_rule_files_refused", "Invalid or unreadable rule files", tenant.file_error_count, labels);
  metrics.add_gauge("wintrail_rules_assigned", "Rules of which this node is the first holder",
                    tenant.assigned_rule_count, labels);
  metrics.add_gauge("wintrail_rules_unhealthy", "Assigned rules whose last evaluation or delivery failed",
                    tenant.unhealthy_rule_count, labels);
  metrics.add_gauge("wintrail_rules_without_standby", "Assigned rules that no other machine holds",
                    tenant.single_machine_rule_count, labels);
  metrics.add_gauge("wintrail_alerts_pending", "Pending alerts of the assigned rules", tenant.pending_alert_count,
                    labels);
  metrics.add_gauge("wintrail_alerts_firing", "Firing alerts of the assigned rules", tenant.firing_alert_count, labels);
  metrics.add_counter("wintrail_rule_evaluations_total", "Evaluations on this node", counters.evaluation_count, labels);
  metrics.add_counter("wintrail_rule_evaluation_failures_total", "Evaluations that failed", counters.failure_count,
                      labels);
  metrics.add_counter("wintrail_rule_evaluation_seconds_total", "Elapsed time of evaluations",
                      convert_to_seconds(counters.evaluation_time), labels);
  metrics.add_counter("wintrail_rule_takeovers_total", "Evaluations in place of an earlier holder",
                      counters.takeover_count, labels);
  metrics.add_counter("wintrail_rule_replayed_times_total", "Missed evaluation times that were made up for",
                      counters.replayed_time_count, labels);
  metrics.add_counter("wintrail_rule_skipped_times_total", "Missed evaluation times that were not",
                      counters.skipped_time_count, labels);
}

}  // namespace

RuleService::RuleService(NodeId node, EventLoop& loop, Network& network, const ClusterDirectory& directory,
                         QueryGateway& gateway, const RulerOptions& options, FileSystem& file_system,
                         std::string data_directory)
    : runtime_(loop),
      file_system_(file_system),
      data_directory_(std::move(data_directory)),
      directory_(options.directory),
      http_client_(make_http_client(loop)),
      ruler_(std::make_unique<Ruler>(
          node, loop, network, [&directory] { return directory.get_map(); }, *http_client_,
          std::bind_front(run_rule_query, std::cref(directory), std::ref(gateway)), options)),
      rule_set_(std::make_shared<const RuleSet>()) {
  if (directory_.empty()) return;
  // Without a valid file, the samples continue from the other nodes' state, or from the present.
  std::ignore = capture_failure([&] {
    const std::string contents =
        read_whole_file(file_system_, fmt::format("{}/{}", data_directory_, kWrittenTimesFileName));
    std::string_view input = contents;
    if (const auto payload = consume_record(input)) written_times_ = decode_value<WrittenTimes>(*payload);
  });
  reload_files();
  saving_.spawn_task(save_written_times());
}

RuleService::~RuleService() = default;

void RuleService::reload_files() {
  needs_reload_ = !directory_.empty();
  if (loading_.get_task_count() == 0) loading_.spawn_task(load_files());
}

Task<> RuleService::load_files() {
  while (std::exchange(needs_reload_, false)) {
    Result<RuleDirectoryContents> contents = co_await run_work(
        runtime_, WorkClass::kGatewayQuery,
        [directory = directory_, previous = rule_set_] { return load_rule_directory(directory, *previous); });
    if (!contents) contents = RuleDirectoryContents{{rule_set_->rules, {{"", contents.get_error().message}}}};
    rule_set_ = std::make_shared<const RuleSet>(std::move(contents->rule_set));
    ruler_->set_rules(*rule_set_, std::exchange(written_times_, {}));
    for (const std::string& warning : contents->warnings) spdlog::warn("{}", warning);
    for (const RuleFileError& error : rule_set_->errors)
      spdlog::error("keeping the previous rules of {}", error.message);
    spdlog::info("loaded {} rules from {}", rule_set_->rules.size(), directory_);
  }
}

Task<> RuleService::save_written_times() {
  WrittenTimes saved_times = written_times_;
  while (true) {
    co_await sleep_for(runtime_, kSavePeriod);
    WrittenTimes times = ruler_->list_written_times();
    if (times == saved_times || !written_times_.empty()) continue;
    std::string contents;
    append_record(contents, encode_value(times));
    const auto write_file = [&file_system = file_system_, directory = data_directory_, contents = std::move(contents)] {
      replace_file(file_system, directory, kWrittenTimesFileName, contents);
    };
    if (co_await run_work(runtime_, WorkClass::kDisk, write_file)) saved_times = std::move(times);
  }
}

void RuleService::add_routes(Routes& routes) { add_rule_routes(routes, *ruler_); }

void RuleService::collect_metrics(MetricSet& metrics) const {
  const RulerStatistics statistics = ruler_->get_statistics();
  for (const auto& [name, tenant] : statistics.tenants) {
    add_tenant_metrics(metrics, {{"tenant", name.empty() ? std::string(kDefaultTenantName) : name}}, tenant);
  }
  for (const DestinationStatistics& destination : statistics.destinations) {
    const MetricSet::Labels labels = {{"url", destination.url}};
    metrics.add_counter("wintrail_rule_requests_total", "Requests to an Alertmanager or the remote-write URL",
                        destination.request_count, labels);
    metrics.add_counter("wintrail_rule_request_failures_total", "Those that were not accepted",
                        destination.failure_count, labels);
  }
}

}  // namespace wintrail
