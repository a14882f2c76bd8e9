#include "rules/rule_destinations.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <snappy.h>
#include <spdlog/spdlog.h>

#include <boost/json/parse.hpp>
#include <boost/json/value_to.hpp>
#include <boost/url/parse.hpp>
#include <protozero/pbf_writer.hpp>

#include "common/json_text.h"
#include "common/timestamp.h"
#include "common/utf8.h"
#include "http/url.h"

namespace wintrail {
namespace {

// A destination that does not answer would otherwise take a descriptor for each rule.
constexpr size_t kMaxConnectionCount = 16;
constexpr size_t kMaxResponseBytes = size_t{1} << 20;
constexpr size_t kMaxListingBytes = size_t{32} << 20;
constexpr Duration kListingTimeout = 3s;
// For an Alertmanager whose clock is behind.
constexpr Duration kStartTimeTolerance = 1s;
constexpr size_t kMaxQuotedResponseBytes = 300;
constexpr std::string_view kAlertsPath = "/api/v2/alerts";

void append_labels(std::string& output, const LabelSet& labels) {
  output.push_back('{');
  for (const auto& [name, value] : labels) {
    if (output.back() != '{') output.push_back(',');
    append_json_string(output, name);
    append_json_string(output.append(":"), value);
  }
  output.push_back('}');
}

HttpRequest make_post_request(const std::string& tenant, std::string content_type, std::string body) {
  HttpRequest request{.method = "POST", .body = std::move(body), .max_response_bytes = kMaxResponseBytes};
  request.headers = {{"content-type", std::move(content_type)}, {"user-agent", "wintrail/" WINTRAIL_VERSION}};
  if (!tenant.empty()) request.headers.emplace_back("x-scope-orgid", tenant);
  return request;
}

struct AlertListing {
  std::set<LabelSet> firing_label_sets;
  std::set<LabelSet> expiring_label_sets;  // The subset that ends by `max_end_ns`.
};

// Takes the response of GET /api/v2/alerts, which omits resolved alerts.
std::optional<AlertListing> parse_alert_listing(const std::string& body, int64_t max_end_ns) {
  boost::json::error_code error;
  const boost::json::value alerts = boost::json::parse(body, error);
  if (!alerts.is_array()) return std::nullopt;
  AlertListing listing;
  for (const boost::json::value& alert : alerts.get_array()) {
    const boost::json::value* object = alert.find_pointer("/labels", error);
    const boost::json::value* end_time = alert.find_pointer("/endsAt", error);
    if (object == nullptr || end_time == nullptr || !end_time->is_string()) return std::nullopt;
    auto labels = boost::json::try_value_to<LabelSet>(*object);
    if (!labels) return std::nullopt;
    if (parse_rfc3339(end_time->get_string()).value_or(0) <= max_end_ns) listing.expiring_label_sets.insert(*labels);
    listing.firing_label_sets.insert(std::move(*labels));
  }
  return listing;
}

// Takes the response of GET /api/v2/status, whose `uptime` is the start time of the process.
std::optional<int64_t> parse_start_time(const std::string& body) {
  boost::json::error_code error;
  const boost::json::value status = boost::json::parse(body, error);
  const boost::json::value* start_time = status.find_pointer("/uptime", error);
  if (start_time == nullptr || !start_time->is_string()) return std::nullopt;
  return parse_rfc3339(start_time->get_string());
}

// Returns the body to post, and updates `observation` to what holds once it is accepted. That an alert is not listed
// shows its resolution only if Alertmanager, which keeps alerts in memory, cannot have lost it.
std::string format_extension(const RuleDestinations::Extension& extension, const std::string& listing_body,
                             std::optional<int64_t> start_ns, RuleDestinations::Observation& observation) {
  std::optional<AlertListing> listing = parse_alert_listing(listing_body, extension.max_end_ns);
  if (!listing || !start_ns) {
    observation = {};
    return extension.format_body(nullptr);
  }
  const bool may_have_restarted = observation.start_ns
                                      ? start_ns != observation.start_ns
                                      : *start_ns > extension.delivered_ns - kStartTimeTolerance.count();
  observation.start_ns = start_ns;
  std::optional<std::set<LabelSet>>& expected_label_sets = observation.expected_label_sets;
  const bool may_have_lost_alerts = may_have_restarted || extension.may_be_undelivered;
  // The start time precedes this listing, so it shows only that no restart has affected the previous one.
  if (!may_have_lost_alerts) expected_label_sets = std::move(observation.listed_label_sets);
  if (expected_label_sets)
    expected_label_sets->insert(listing->firing_label_sets.begin(), listing->firing_label_sets.end());
  if (!may_have_lost_alerts) {
    observation.listed_label_sets = std::move(listing->firing_label_sets);
    return extension.format_body(&listing->expiring_label_sets);
  }
  observation.listed_label_sets = expected_label_sets;
  return extension.format_body(expected_label_sets ? &*expected_label_sets : nullptr);
}

}  // namespace

DestinationUrl parse_destination_url(std::string_view text) {
  const auto url = boost::urls::parse_uri(text);
  DestinationUrl destination;
  if (url && !url->has_query() && !url->has_fragment()) {
    destination.base_url =
        fmt::format("{}://{}", std::string_view(url->scheme()), std::string(url->encoded_host_and_port()));
    destination.path = url->path();
    if (url->has_userinfo())
      destination.authorization = "Basic " + absl::Base64Escape(url->user() + ':' + url->password());
  }
  if (!capture_failure([&] { parse_base_url(destination.base_url); })) {
    throw_failure(ErrorCode::kBadRequest, "expected a URL of the form http[s]://[user:password@]host[:port][/path]");
  }
  return destination;
}

AlertBodies format_alert_bodies(const Rule& rule, const RuleContext& context, const RuleState& state, int64_t now_ns,
                                const AlertFilter& filter) {
  NameValuePairs link_parameters = {{"query", rule.definition.query}};
  if (const std::string& tenant = rule.definition.group.tenant; !tenant.empty())
    link_parameters.emplace_back("tenant", tenant);
  const std::string link = context.external_url + "/ui/?" + format_query_string(link_parameters);
  AlertBodies bodies;
  // Several alerts may have the same outgoing labels, and one must not resolve another.
  std::set<LabelSet> firing_label_sets;
  const auto append_alert = [&](const LabelSet& labels, const Alert& alert, bool is_firing) {
    const LabelSet outgoing_labels = add_outgoing_labels(rule, context, labels);
    if (filter.label_sets != nullptr && !filter.label_sets->contains(outgoing_labels)) return;
    if (firing_label_sets.contains(outgoing_labels)) return;
    if (is_firing && !state.resolved_alerts.empty()) firing_label_sets.insert(outgoing_labels);
    std::string& output = is_firing ? bodies.firing : bodies.resolved;
    append_labels(output.append(output.empty() ? "[" : ",").append(R"({"labels":)"), outgoing_labels);
    append_labels(output.append(R"(,"annotations":)"), alert.annotations);
    append_rfc3339(output.append(R"(,"startsAt":")"), alert.fired_ns.value_or(alert.active_ns));
    append_rfc3339(output.append(R"(","endsAt":")"),
                   is_firing ? now_ns + get_alert_validity(rule).count() : alert.resolved_ns);
    append_json_string(output.append(R"(","generatorURL":)"), link);
    output.push_back('}');
  };
  for (const auto& [labels, alert] : state.active_alerts) {
    if (alert.fired_ns) append_alert(labels, alert, /*is_firing=*/true);
  }
  for (const auto& [labels, alert] : state.resolved_alerts) {
    if (!alert.delivered_ns && !filter.includes_missed_alerts) continue;
    append_alert(labels, alert, is_reported_as_firing(rule, alert, state.attempt_ns));
  }
  for (std::string* body : {&bodies.firing, &bodies.resolved}) {
    if (!body->empty()) body->push_back(']');
  }
  return bodies;
}

std::string encode_write_request(const InstantVector& samples, int64_t time_ns) {
  std::string message;
  protozero::pbf_writer request(message);
  for (const auto& [labels, value] : samples) {
    protozero::pbf_writer series(request, /*timeseries*/ 1);
    for (const auto& [name, text] : labels) {
      protozero::pbf_writer label(series, /*labels*/ 1);
      label.add_string(/*name*/ 1, name);
      label.add_string(/*value*/ 2, text);
    }
    protozero::pbf_writer sample(series, /*samples*/ 2);
    sample.add_double(/*value*/ 1, value);
    sample.add_int64(/*timestamp*/ 2, time_ns / 1'000'000);
  }
  std::string compressed;
  snappy::Compress(message.data(), message.size(), &compressed);
  return compressed;
}

RuleDestinations::Destination::Destination(Runtime& runtime, DestinationUrl destination_url)
    : url(std::move(destination_url)), connections(runtime, kMaxConnectionCount), statistics{url.base_url + url.path} {}

RuleDestinations::RuleDestinations(Runtime& runtime, HttpClient& client,
                                   const std::vector<std::string>& alertmanager_urls,
                                   const std::string& remote_write_url)
    : runtime_(runtime), client_(client) {
  for (const std::string& text : alertmanager_urls) {
    DestinationUrl url = parse_destination_url(text);
    while (url.path.ends_with('/')) url.path.pop_back();
    if (!url.path.ends_with(kAlertsPath)) url.path += kAlertsPath;
    alertmanagers_.emplace_back(runtime, std::move(url));
  }
  if (!remote_write_url.empty()) remote_write_.emplace(runtime, parse_destination_url(remote_write_url));
}

Task<Status> RuleDestinations::post_alerts(std::string tenant, std::string body, TimePoint deadline) {
  co_return co_await call_alertmanagers(
      [&](Destination& destination) { return post_to_alertmanager(destination, tenant, body, deadline); });
}

Task<Status> RuleDestinations::extend_alerts(Extension extension, TimePoint deadline) {
  co_return co_await call_alertmanagers(
      [&](Destination& destination) { return extend_at_alertmanager(destination, extension, deadline); });
}

Task<Status> RuleDestinations::call_alertmanagers(std::function<Task<Status>(Destination&)> make_call) {
  if (alertmanagers_.empty()) co_return Ok{};
  const auto broadcast = std::make_shared<Broadcast>(Future<Status>(runtime_), alertmanagers_.size());
  for (Destination& alertmanager : alertmanagers_) {
    requests_.spawn_task(report_outcome(make_call(alertmanager), broadcast));
  }
  co_return *co_await broadcast->outcome.wait_until(kNoDeadline);
}

Task<> RuleDestinations::report_outcome(Task<Status> call, std::shared_ptr<Broadcast> broadcast) {
  const Status status = co_await call;
  if (status) {
    broadcast->outcome.set_value(status);
    co_return;
  }
  if (!broadcast->error || broadcast->error->code == ErrorCode::kBadRequest) broadcast->error = status.get_error();
  if (--broadcast->pending_count == 0) broadcast->outcome.set_value(*broadcast->error);
}

Task<Status> RuleDestinations::post_to_alertmanager(Destination& destination, const std::string& tenant,
                                                    std::string body, TimePoint deadline) {
  // With 400, Alertmanager has still taken the valid alerts.
  return send_request(destination, make_post_request(tenant, "application/json", std::move(body)), deadline,
                      [](int code) { return code == 400; });
}

Task<Status> RuleDestinations::extend_at_alertmanager(Destination& destination, Extension extension,
                                                      TimePoint deadline) {
  HttpRequest request = make_post_request(extension.tenant, "application/json", "");
  request.method = "GET";
  request.max_response_bytes = kMaxListingBytes;
  HttpRequest status_request = request;
  const std::string& path = destination.url.path;
  status_request.path = path.substr(0, path.size() - kAlertsPath.size()) + "/api/v2/status";
  const std::string value = absl::StrReplaceAll(extension.alert_name, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
  request.parameters = {{"filter", fmt::format("alertname=\"{}\"", value)}};
  const Result<std::string> status =
      co_await read_resource(destination, extension.tenant, std::move(status_request), deadline);
  if (!status) co_return status.get_error();
  const std::optional<int64_t> start_ns = parse_start_time(*status);
  // The listing directly precedes the post, since another node's resolution between them would be undone.
  Result<std::string> listing = std::string();
  if (start_ns) listing = co_await read_resource(destination, extension.tenant, std::move(request), deadline);
  if (!listing) co_return listing.get_error();
  Observation& observation = (*extension.observations)[destination.statistics.url];
  auto result = co_await run_work(runtime_, WorkClass::kLongGatewayQuery,
                                  [extension, listing = std::move(*listing), start_ns, next = observation]() mutable {
                                    std::string body = format_extension(extension, listing, start_ns, next);
                                    return std::pair(std::move(body), std::move(next));
                                  });
  if (!result) co_return result.get_error();
  Status outcome = Ok{};
  if (!result->first.empty())
    outcome = co_await post_to_alertmanager(destination, extension.tenant, std::move(result->first), deadline);
  if (outcome || outcome.get_error().code == ErrorCode::kBadRequest) observation = std::move(result->second);
  co_return outcome;
}

Task<Result<std::string>> RuleDestinations::read_resource(Destination& destination, std::string tenant,
                                                          HttpRequest request, TimePoint deadline) {
  std::string body;
  const auto request_body = [&] {
    return send_request(
        destination, request, std::min(deadline, runtime_.get_time() + kListingTimeout), [](int) { return false; },
        &body);
  };
  if (!co_await request_body()) {
    // An outage that ends between two requests must not count as a refusal of GET.
    if (const Status status = co_await post_to_alertmanager(destination, tenant, "[]", deadline); !status)
      co_return status.get_error();
    std::ignore = co_await request_body();
  }
  co_return body;
}

Task<Status> RuleDestinations::write_samples(std::string tenant, std::string body) {
  HttpRequest request = make_post_request(tenant, "application/x-protobuf", std::move(body));
  request.headers.emplace_back("content-encoding", "snappy");
  request.headers.emplace_back("x-prometheus-remote-write-version", "0.1.0");
  // The protocol forbids repeating these.
  const auto is_final_status = [](int code) { return code / 100 == 4 && code != 429; };
  return send_request(*remote_write_, std::move(request), runtime_.get_time() + kRequestTimeout, is_final_status);
}

Task<Status> RuleDestinations::send_request(Destination& destination, HttpRequest request, TimePoint deadline,
                                            bool (*is_final_status)(int), std::string* response_body) {
  const std::string& url = destination.statistics.url;
  if (request.path.empty()) request.path = destination.url.path.empty() ? "/" : destination.url.path;
  if (!destination.url.authorization.empty())
    request.headers.emplace_back("authorization", destination.url.authorization);
  TaskGroup<Semaphore::Permit> admission(runtime_);
  admission.spawn_task(destination.connections.acquire_permit());
  const std::optional<Semaphore::Permit> permit = co_await admission.wait_for_result(deadline);
  Result<HttpResponse> response = Error{ErrorCode::kTimeout, "no connection became free in time"};
  if (const Duration timeout = deadline - runtime_.get_time(); permit && timeout > 0s) {
    response = co_await client_.send_request(destination.url.base_url, std::move(request), timeout);
  }
  ++destination.statistics.request_count;
  if (response && response->status / 100 == 2) {
    if (std::exchange(destination.is_failing, false)) spdlog::info("{} accepts requests again", url);
    if (response_body != nullptr) *response_body = std::move(response->body);
    co_return Ok{};
  }
  ++destination.statistics.failure_count;
  const Error error =
      response
          ? make_error(
                is_final_status(response->status) ? ErrorCode::kBadRequest : ErrorCode::kUnreachable,
                "{} answered {}: {}", url, response->status,
                repair_utf8(std::string(absl::StripAsciiWhitespace(response->body.substr(0, kMaxQuotedResponseBytes)))))
          : make_error(ErrorCode::kUnreachable, "cannot send to {}: {}", url, response.get_error().message);
  // The response may quote labels, which come from log lines.
  if (!std::exchange(destination.is_failing, true)) {
    spdlog::warn("{}", response ? fmt::format("{} answered {}", url, response->status) : error.message);
  }
  co_return error;
}

std::vector<DestinationStatistics> RuleDestinations::get_statistics() const {
  std::vector<DestinationStatistics> statistics;
  statistics.reserve(alertmanagers_.size() + 1);
  for (const Destination& alertmanager : alertmanagers_) statistics.push_back(alertmanager.statistics);
  if (remote_write_) statistics.push_back(remote_write_->statistics);
  return statistics;
}

}  // namespace wintrail
