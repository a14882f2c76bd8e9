#include "server/rule_endpoints.h"

#include <absl/strings/ascii.h>

#include <boost/json/value_from.hpp>
#include <charconv>
#include <cmath>

#include "common/timestamp.h"
#include "http/url.h"
#include "rules/rule_file.h"
#include "rules/ruler.h"
#include "server/parameters.h"
#include "server/responses.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr std::string_view kYamlType = "application/yaml";

// Go's zero time stands for never.
std::string format_time(int64_t time_ns) { return time_ns == 0 ? "0001-01-01T00:00:00Z" : format_rfc3339(time_ns); }

std::string format_value(double value) {
  if (!std::isfinite(value)) return std::isnan(value) ? "NaN" : value > 0 ? "+Inf" : "-Inf";
  std::array<char, 32> text{};
  return {text.data(), std::to_chars(text.begin(), text.end(), value, std::chars_format::scientific).ptr};
}

void add_alerts(json::array& alerts, const RuleState& state) {
  for (const auto& [labels, alert] : state.active_alerts) {
    json::object object = {{"labels", json::value_from(labels)},
                           {"annotations", json::value_from(alert.annotations)},
                           {"state", alert.fired_ns ? "firing" : "pending"},
                           {"activeAt", format_time(alert.active_ns)},
                           {"value", format_value(alert.value)}};
    if (alert.absent_since_ns) object["keepFiringSince"] = format_time(*alert.absent_since_ns);
    alerts.push_back(std::move(object));
  }
}

json::object describe_rule(const Ruler& ruler, const RuleListing::Entry& entry, bool includes_alerts) {
  const RuleDefinition& definition = entry.report.definition;
  const RuleState& state = entry.report.state;
  LabelSet labels = definition.labels;
  labels.insert(definition.group.labels.begin(), definition.group.labels.end());
  json::array holders;
  for (const NodeId node : entry.holders) holders.emplace_back(ruler.get_node_name(node));
  json::object rule = {{"name", definition.name},
                       {"query", definition.query},
                       {"type", definition.is_recording ? "recording" : "alerting"},
                       {"labels", json::value_from(labels)},
                       {"health", state.attempt_ns == 0       ? "unknown"
                                  : state.get_error().empty() ? "ok"
                                                              : "err"},
                       {"lastError", state.get_error()},
                       {"lastEvaluation", format_time(state.attempt_ns)},
                       {"evaluationTime", convert_to_seconds(state.attempt_duration)},
                       {"evaluatedBy", state.attempt_ns == 0 ? "" : ruler.get_node_name(state.evaluator)},
                       {"holders", std::move(holders)},
                       {"holdersDiffer", entry.has_several_versions}};
  if (definition.is_recording) return rule;
  const bool is_firing =
      std::ranges::any_of(state.active_alerts, [](const auto& alert) { return alert.second.fired_ns.has_value(); });
  rule["state"] = is_firing ? "firing" : state.active_alerts.empty() ? "inactive" : "pending";
  rule["duration"] = convert_to_seconds(definition.hold_duration);
  rule["keepFiringFor"] = convert_to_seconds(definition.keep_firing_duration);
  rule["annotations"] = json::value_from(definition.annotations);
  json::array& alerts = rule["alerts"].emplace_array();
  if (includes_alerts) add_alerts(alerts, state);
  return rule;
}

// Prometheus spells these parameters with [], and Loki without.
bool passes_filter(const HttpRequest& request, const std::string& name, const std::string& value) {
  bool has_filter = false;
  for (const auto& [parameter, expected] : request.parameters) {
    if (parameter != name && parameter != name + "[]") continue;
    if (expected == value) return true;
    has_filter = true;
  }
  return !has_filter;
}

HttpResponse make_prometheus_response(std::string_view name, json::array elements, const RuleListing& listing) {
  json::object body = {{"status", "success"}};
  body["data"].emplace_object()[name] = std::move(elements);
  if (!listing.warnings.empty()) body["warnings"] = json::value_from(listing.warnings);
  return make_json_response(body);
}

Task<HttpResponse> list_prometheus_rules(Ruler& ruler, HttpRequest request) {
  const std::string type = absl::AsciiStrToLower(std::string(request.find_parameter("type").value_or("")));
  if (!type.empty() && type != "alert" && type != "record")
    throw_failure(ErrorCode::kBadRequest, "type must be alert or record");
  const bool includes_alerts = !get_boolean_parameter(request, "exclude_alerts");
  const RuleListing listing = co_await ruler.list_rules(request.tenant);
  json::array groups;
  const RuleGroupSettings* previous = nullptr;
  int64_t attempt_ns = 0;
  Duration attempt_duration{};
  for (const RuleListing::Entry& entry : listing.entries) {
    const RuleDefinition& definition = entry.report.definition;
    const RuleGroupSettings& settings = definition.group;
    if (type == (definition.is_recording ? "alert" : "record") || !passes_filter(request, "file", settings.file) ||
        !passes_filter(request, "rule_group", settings.name) || !passes_filter(request, "rule_name", definition.name)) {
      continue;
    }
    if (previous == nullptr || previous->file != settings.file || previous->name != settings.name) {
      groups.push_back(json::object{{"name", settings.name},
                                    {"file", settings.file},
                                    {"rules", json::array()},
                                    {"interval", convert_to_seconds(settings.interval)},
                                    {"limit", settings.limit}});
      previous = &settings;
      attempt_ns = 0;
      attempt_duration = {};
    }
    json::object& group = groups.back().as_object();
    group["rules"].as_array().push_back(describe_rule(ruler, entry, includes_alerts));
    attempt_ns = std::max(attempt_ns, entry.report.state.attempt_ns);
    attempt_duration = std::max(attempt_duration, entry.report.state.attempt_duration);
    group["lastEvaluation"] = format_time(attempt_ns);
    group["evaluationTime"] = convert_to_seconds(attempt_duration);
  }
  co_return make_prometheus_response("groups", std::move(groups), listing);
}

Task<HttpResponse> list_prometheus_alerts(Ruler& ruler, HttpRequest request) {
  const RuleListing listing = co_await ruler.list_rules(request.tenant);
  json::array alerts;
  for (const RuleListing::Entry& entry : listing.entries) add_alerts(alerts, entry.report.state);
  co_return make_prometheus_response("alerts", std::move(alerts), listing);
}

// The path ends in `name_count` names: none, the file's, or the file's and the group's.
Task<HttpResponse> list_loki_rules(Ruler& ruler, size_t name_count, HttpRequest request) {
  std::vector<std::string> names = split_request_path(request);
  if (names.back().empty()) names.pop_back();
  names.erase(names.begin(), names.end() - static_cast<ptrdiff_t>(name_count));
  RuleListing listing = co_await ruler.list_rules(request.tenant);
  std::vector<RuleDefinition> rules;
  for (RuleListing::Entry& entry : listing.entries) {
    const RuleGroupSettings& group = entry.report.definition.group;
    if ((name_count < 1 || group.file == names[0]) && (name_count < 2 || group.name == names[1])) {
      rules.push_back(std::move(entry.report.definition));
    }
  }
  // Grafana recognizes a ruler by these texts.
  if (rules.empty())
    co_return make_response(name_count < 2 ? "no rule groups found\n" : "group does not exist\n", "text/plain", 404);
  co_return make_response(name_count < 2 ? format_rule_namespaces(rules) : format_rule_group(rules), kYamlType);
}

Task<HttpResponse> refuse_rule_change(HttpRequest /*request*/) {
  co_return make_error_response(
      {ErrorCode::kUnsupported,
       "rules are read-only in this API; edit the files in each node's --rules-dir, and send it SIGHUP"});
}

}  // namespace

void add_rule_routes(Routes& routes, Ruler& ruler) {
  const auto add_route = [&](std::vector<std::string> methods, std::string path, HttpHandler handler) {
    routes.push_back(
        {std::move(methods), std::move(path), Right::kQuery, std::move(handler), /*is_tenant_scoped=*/true});
  };
  add_route({"GET"}, "/prometheus/api/v1/rules", std::bind_front(list_prometheus_rules, std::ref(ruler)));
  add_route({"GET"}, "/prometheus/api/v1/alerts", std::bind_front(list_prometheus_alerts, std::ref(ruler)));
  for (std::string path : {"/loki/api/v1/rules", "/api/prom/rules"}) {
    for (size_t name_count = 0; name_count <= 2; ++name_count, path += "/*") {
      add_route({"GET"}, path, std::bind_front(list_loki_rules, std::ref(ruler), name_count));
      add_route({"POST", "DELETE"}, path, refuse_rule_change);
    }
  }
}

}  // namespace wintrail
