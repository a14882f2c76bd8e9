#include "server/request_dispatcher.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "server/audit_log.h"
#include "server/ingest_requests.h"
#include "server/responses.h"
#include "server/tenant_names.h"

namespace wintrail {
namespace {

HttpResponse format_error(bool is_insert, const Error& error) {
  return is_insert ? make_insert_error_response(error) : make_error_response(error);
}

// rsyslog 8.2302 ignores the status and resends only after a broken connection. It is the only shipper that sends
// these headers and no User-Agent.
bool is_rsyslog(const HttpRequest& request) {
  return request.method == "POST" && !request.find_header("user-agent") && request.find_header("accept") == "*/*" &&
         request.find_header("content-type") == "application/json; charset=utf-8";
}

// A token that this node refuses may be one that it has not loaded yet.
bool can_succeed_later(const HttpResponse& response) {
  return response.status == 503 || response.status == 429 || response.status == 401 || response.status == 403;
}

bool declares_body(const HttpRequest& request) {
  return request.find_header("transfer-encoding") || request.find_header("content-length").value_or("0") != "0";
}

bool is_administrative_command(const Route& route, const HttpRequest& request) {
  return route.right == Right::kAdmin && request.method != "GET" && request.method != "HEAD";
}

// The challenge for basic authentication would open the browser's password prompt over the web UI's own.
void adapt_challenge(const HttpRequest& request, HttpResponse& response) {
  if (!request.find_header("x-requested-with")) return;
  for (auto& [name, value] : response.headers) {
    if (name == "WWW-Authenticate") value = "Bearer";
  }
}

// Repeats the authorization before each frame, because a WebSocket can outlive its token.
class AuthorizedWebSocket final : public WebSocket {
 public:
  AuthorizedWebSocket(WebSocket& socket, std::function<void()> check_access)
      : socket_(socket), check_access_(std::move(check_access)) {}

  Task<Status> send_text(std::string text, bool ends_message) override {
    check_access_();
    return socket_.send_text(std::move(text), ends_message);
  }
  Task<Status> send_ping() override {
    check_access_();
    return socket_.send_ping();
  }

 private:
  WebSocket& socket_;
  std::function<void()> check_access_;  // Throws Failure.
};

// Likewise for each chunk of a response.
class AuthorizedProducer final : public HttpBodyProducer {
 public:
  AuthorizedProducer(std::shared_ptr<HttpBodyProducer> producer, std::function<void()> check_access)
      : producer_(std::move(producer)), check_access_(std::move(check_access)) {}

  Task<Result<std::string>> produce_chunk() override {
    Result<std::string> chunk = co_await producer_->produce_chunk();
    if (const Status status = capture_failure(check_access_); !status) co_return status.get_error();
    co_return chunk;
  }

 private:
  std::shared_ptr<HttpBodyProducer> producer_;
  std::function<void()> check_access_;  // Throws Failure.
};

Task<> run_authorized_web_socket(std::function<Task<>(WebSocket&)> handler, std::function<void()> check_access,
                                 WebSocket& socket) {
  AuthorizedWebSocket authorized_socket(socket, std::move(check_access));
  co_await handler(authorized_socket);
}

// A tail waits for lines that are inserted after its authorization, when `access_control` may have been reloaded.
Task<HttpResponse> run_revocable_query(const AccessControl& access_control, const Route& route, HttpRequest request) {
  const HttpRequest credentials{.path = request.path, .headers = request.headers};
  const auto check_access = [&access_control, &route, credentials,
                             tenant = *access_control.resolve_tenant(credentials, route)] {
    access_control.authorize_request(credentials, route.right).throw_if_error();
    if (*access_control.resolve_tenant(credentials, route) != tenant) {
      throw_failure(ErrorCode::kForbidden, "the token's first tenant changed during the request");
    }
  };
  check_access();
  HttpResponse response = co_await route.handler(std::move(request));
  check_access();
  if (response.body_producer) {
    response.body_producer = std::make_shared<AuthorizedProducer>(std::move(response.body_producer), check_access);
  }
  if (response.run_web_socket) {
    response.run_web_socket = [handler = std::move(response.run_web_socket), check_access](WebSocket& socket) mutable {
      return run_authorized_web_socket(std::move(handler), check_access, socket);
    };
  }
  co_return response;
}

}  // namespace

RequestDispatcher::RequestDispatcher(Runtime& runtime, AccessControl access_control, Routes startup_routes)
    : runtime_(runtime), access_control_(std::move(access_control)), startup_routes_(std::move(startup_routes)) {}

void RequestDispatcher::add_service_routes(Routes routes, AvailabilityCheck check_availability) {
  WINTRAIL_CHECK(service_routes_.empty(), "service routes were added twice");
  service_routes_ = std::move(routes);
  check_availability_ = std::move(check_availability);
}

const Route* RequestDispatcher::select_route(const HttpRequest& request) {
  if (!request.escaped_path.empty()) return find_route(service_routes_, request);
  if (last_match_.route != nullptr && last_match_.path == request.path && last_match_.method == request.method) {
    return last_match_.route;
  }
  const Route* route = find_route(startup_routes_, request);
  last_match_ = {request.method, request.path, route != nullptr ? route : find_route(service_routes_, request)};
  return last_match_.route;
}

std::optional<HttpResponse> RequestDispatcher::inspect_headers(HttpRequest& request) {
  const Route* route = select_route(request);
  const Status status = access_control_.authorize_request(request, route != nullptr ? route->right : Right::kNone);
  if (!status) return refuse_request(request, status.get_error());
  if (route == nullptr) return refuse_unrouted_request(request);
  // A stalled body would let a client without a token hold the receive buffer and its parsed headers.
  if (route->right == Right::kNone && declares_body(request)) {
    return refuse_request(request, make_error(ErrorCode::kBadRequest, "{} takes no request body", request.path));
  }
  const Result<std::string> tenant = select_tenant(request, *route);
  if (!tenant) return refuse_request(request, tenant.get_error());
  if (route->right == Right::kInsert || route->is_tenant_scoped) {
    if (const Status availability = check_availability_(); !availability)
      return refuse_request(request, availability.get_error());
  }
  request.tenant = *tenant;
  request.needs_open_input = is_administrative_command(*route, request);
  if (route->right == Right::kInsert) request.kind = RequestKind::kInsert;
  if (route->right == Right::kQuery && route->is_tenant_scoped) request.kind = RequestKind::kQuery;
  return std::nullopt;
}

Status RequestDispatcher::repeat_authorization(const HttpRequest& request, const Route& route) const {
  if (!has_reloaded_tokens_) return Ok{};
  if (const Status status = access_control_.authorize_request(request, route.right); !status) return status;
  const Result<std::string> tenant = select_tenant(request, route);
  if (!tenant) return tenant.get_error();
  if (*tenant == request.tenant) return Ok{};
  return make_error(ErrorCode::kForbidden, "the token's tenants changed during the request");
}

Result<std::string> RequestDispatcher::select_tenant(const HttpRequest& request, const Route& route) const {
  Result<std::string> tenant = access_control_.resolve_tenant(request, route);
  if (!tenant || !route.may_list_tenants || request.find_header("x-scope-orgid")) return tenant;
  const Token* token = access_control_.find_request_token(request);
  return token == nullptr || token->tenants.empty() ? std::string(kAllTenants) : tenant;
}

Task<HttpResponse> RequestDispatcher::handle_request(HttpRequest request) {
  const Route* route = select_route(request);
  WINTRAIL_CHECK(route != nullptr, "a request without a route passed inspect_headers");
  // The tokens may have been reloaded while the body arrived.
  if (const Status status = repeat_authorization(request, *route); !status)
    co_return refuse_request(request, status.get_error());
  const TimePoint start_time = runtime_.get_time();
  const bool is_insert = route->right == Right::kInsert;
  const bool ignores_status = is_rsyslog(request);
  const bool tolerates_polling = is_insert && !is_sender_waiting(request);
  std::optional<AuditRecord> audit_record;
  if (is_administrative_command(*route, request)) {
    const Token* token = access_control_.find_request_token(request);
    audit_record.emplace(request, token != nullptr ? token->name : "", /*is_authorized=*/true);
  }
  HttpResponse response;
  try {
    if (request.kind == RequestKind::kQuery) {
      response = co_await run_revocable_query(access_control_, *route, std::move(request));
    } else {
      response = co_await route->handler(std::move(request));
    }
  } catch (const Failure& failure) {
    response = format_error(is_insert, failure.get_error());
  } catch (const std::exception& exception) {
    spdlog::error("handler of {} failed: {}", route->path_pattern, exception.what());
    response = format_error(is_insert, {ErrorCode::kInternal, exception.what(), /*is_outcome_unknown=*/true});
  }
  response.drops_connection = can_succeed_later(response) && ignores_status;
  response.tolerates_polling = tolerates_polling;
  if (audit_record) audit_record->log_response(response);
  get_route_statistics(route).durations.add_duration(runtime_.get_time() - start_time);
  co_return finish_response(route, std::move(response));
}

HttpResponse RequestDispatcher::refuse_request(const HttpRequest& request, const Error& error) {
  const Route* route = select_route(request);
  const bool is_insert =
      route != nullptr ? route->right == Right::kInsert : service_routes_.empty() && request.method == "POST";
  HttpResponse response = format_error(is_insert, error);
  response.drops_connection = can_succeed_later(response) && is_rsyslog(request);
  adapt_challenge(request, response);
  if (route != nullptr && is_administrative_command(*route, request)) {
    // Without this condition, anyone could fill the log.
    if (const Token* token = access_control_.find_request_token(request)) {
      AuditRecord(request, token->name, /*is_authorized=*/false).log_response(response);
    }
  }
  return finish_response(route, std::move(response));
}

HttpResponse RequestDispatcher::refuse_unrouted_request(const HttpRequest& request) {
  if (service_routes_.empty()) {
    return refuse_request(request, {ErrorCode::kNoQuorum, "this node has not read the cluster map from the store yet"});
  }
  std::set<std::string_view> methods;
  for (const Routes* routes : {&startup_routes_, &service_routes_}) {
    for (const Route& route : *routes) {
      if (!route.is_catch_all && matches_path(route.path_pattern, request.path))
        methods.insert(route.methods.begin(), route.methods.end());
    }
  }
  if (methods.empty()) return refuse_request(request, make_error(ErrorCode::kNotFound, "no endpoint {}", request.path));
  const std::string allowed = fmt::to_string(fmt::join(methods, ", "));
  HttpResponse response = make_error_response(
      make_error(ErrorCode::kBadRequest, "{} takes {}, not {}", request.path, allowed, request.method));
  response.status = 405;
  response.headers.emplace_back("Allow", allowed);
  return finish_response(nullptr, std::move(response));
}

HttpResponse RequestDispatcher::finish_response(const Route* route, HttpResponse response) {
  ++get_route_statistics(route).response_counts[response.status];
  // Responses quote log text, which a browser must never render as HTML.
  if (!response.find_header("X-Content-Type-Options")) {
    response.headers.emplace_back("X-Content-Type-Options", "nosniff");
  }
  return response;
}

RequestDispatcher::RouteStatistics& RequestDispatcher::get_route_statistics(const Route* route) {
  return route != nullptr ? statistics_[{route->path_pattern, route->right}] : statistics_[{"none", Right::kNone}];
}

void RequestDispatcher::collect_metrics(MetricSet& metrics) const {
  for (const auto& [key, statistics] : statistics_) {
    MetricSet::Labels labels = {{"route", std::string(key.first)},
                                {"right", std::string(kRightNames[static_cast<size_t>(key.second)])}};
    metrics.add_histogram("wintrail_http_request_duration_seconds", "Time from a complete request to its response",
                          statistics.durations, labels);
    labels.push_back({"status"});
    for (const auto& [status, count] : statistics.response_counts) {
      labels.back().value = fmt::to_string(status);
      metrics.add_counter("wintrail_http_responses_total", "HTTP responses", count, labels);
    }
  }
}

}  // namespace wintrail
