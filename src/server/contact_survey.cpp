#include "server/contact_survey.h"

#include "coordination/placement.h"

namespace wintrail {
namespace {

// A node that has only just started must not be taken for an absent one.
constexpr Duration kAbsenceTime = 2s;
constexpr Duration kRetryDelay = 250ms;

using ContactRequests = std::map<NodeId, ListContactsRequest>;
using ContactReports = std::map<NodeId, ContactReport>;

Task<Result<ContactReport>> make_report(Runtime& runtime, const TcpNetwork& network, uint32_t process_id,
                                        TimePoint start_time, NodeId /*sender*/, ListContactsRequest request) {
  const auto get_uptime_ms = [&](TimePoint time) { return static_cast<uint64_t>((time - start_time) / 1ms); };
  ContactReport report{{process_id, get_uptime_ms(runtime.get_time())}};
  for (const auto& [node, time] : network.get_contact_times()) {
    if (request.min_uptime_ms && get_uptime_ms(time) > *request.min_uptime_ms) report.contacts.insert(node);
  }
  co_return report;
}

Task<Ok> request_report(Network& network, NodeId node, ListContactsRequest request, ContactReports& reports) {
  auto report = co_await call_node(network, node, request);
  if (report) {
    reports[node] = std::move(*report);
  } else if (report.get_error().code == ErrorCode::kUnsupported) {
    reports[node] = {};
  }
  co_return Ok{};
}

// Every round asks every node, so that all reports are recent.
Task<ContactReports> collect_reports(NodeEnvironment environment, ContactRequests requests) {
  const TimePoint deadline = environment.runtime.get_time() + kAbsenceTime;
  ContactReports reports;
  while (true) {
    TaskGroup<Ok> calls(environment.runtime);
    for (const auto& [node, request] : requests)
      calls.spawn_task(request_report(environment.network, node, request, reports));
    while (!calls.empty()) co_await calls.wait_for_result();
    if (reports.size() == requests.size() || environment.runtime.get_time() >= deadline) co_return reports;
    co_await sleep_for(environment.runtime, kRetryDelay);
  }
}

}  // namespace

void serve_contact_reports(Runtime& runtime, TcpNetwork& network) {
  serve_requests<ListContactsRequest>(
      network, std::bind_front(make_report, std::ref(runtime), std::cref(network),
                               static_cast<uint32_t>(runtime.draw_random() | 1), runtime.get_time()));
}

Task<ProcessTimes> collect_process_times(NodeEnvironment environment) {
  ContactRequests requests;
  for (const NodeId node : list_present_nodes(*environment.directory.get_map())) requests[node] = {};
  ProcessTimes times;
  for (const auto& [node, report] : co_await collect_reports(environment, std::move(requests)))
    times[node] = report.time;
  co_return times;
}

Task<Status> check_outage_unchanged(NodeEnvironment environment, ProcessTimes times, RestoreConsent consent) {
  ContactRequests requests;
  for (const auto& [node, time] : times) requests[node] = {time.uptime_ms};
  const ContactReports reports = co_await collect_reports(environment, std::move(requests));
  const auto make_conflict = [&](NodeId node, std::string_view change) {
    const std::vector<NodeRecord>& records = environment.directory.get_map()->nodes;
    return make_error(ErrorCode::kConflict, "{} has {}",
                      node.value < records.size() ? records[node.value].name : fmt::format("node {}", node), change);
  };
  for (const auto& [node, time] : times) {
    const auto report = reports.find(node);
    if (report == reports.end()) co_return make_conflict(node, "stopped answering");
    if (report->second.time.process_id != time.process_id) co_return make_conflict(node, "restarted");
    for (const NodeId contact : report->second.contacts) {
      if (!times.contains(contact) && (consent.allows_data_loss || consent.given_up_nodes.contains(contact)))
        co_return make_conflict(contact, "reached another node");
    }
  }
  co_return Ok{};
}

}  // namespace wintrail
