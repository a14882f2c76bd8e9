#include "bench/gateway_pool.h"

#include "bench/clock.h"

namespace wintrail::bench {
namespace {

constexpr Duration kProbeTimeout = 250ms;
// A late probe's request goes on for this long. Cancelling it would close its connection, and if a handshake then takes
// longer than kProbeTimeout, no later probe could succeed.
constexpr Duration kProbeRequestTimeout = 5s;
// Requests that wait for the same gateway share a probe of this age.
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kRecoveryPollInterval = 1s;

HttpRequest make_probe_request() { return {.method = "GET", .path = "/ready"}; }

Task<Attempt> record_end_time(Task<Result<HttpResponse>> request) {
  Result<HttpResponse> response = co_await request;
  co_return Attempt{std::move(response), get_now_ns()};
}

}  // namespace

std::string Attempt::describe_failure() const {
  return response
             ? fmt::format("status {}: {:.300}", response->status, response->body.substr(0, response->body.find('\n')))
             : response.get_error().message;
}

GatewayPool::GatewayPool(Runtime& runtime, GatewayOptions options, HttpClientFactory make_client)
    : runtime_(runtime),
      token_(std::move(options.token)),
      reuses_connections_(options.reuses_connections),
      make_client_(std::move(make_client)),
      shared_client_(make_client_(options.max_idle_connection_count / options.urls.size() + 1)),
      probe_client_(make_client_(1)) {
  for (std::string& url : options.urls) gateways_.emplace_back(runtime, std::move(url));
}

size_t GatewayPool::select_gateway(size_t preferred) {
  if (!gateways_[preferred % gateways_.size()].has_failed) return preferred % gateways_.size();
  const size_t first = runtime_.draw_random() % gateways_.size();
  for (size_t offset = 0; offset < gateways_.size(); ++offset) {
    if (!gateways_[(first + offset) % gateways_.size()].has_failed) return (first + offset) % gateways_.size();
  }
  return first;
}

Task<> GatewayPool::open_connection(HttpClient& client, size_t gateway, Duration timeout) {
  (void)co_await client.send_request(gateways_[gateway % gateways_.size()].url, make_probe_request(), timeout);
}

Task<> GatewayPool::open_spare_connections(size_t gateway, size_t count, Duration timeout) {
  co_await open_connection(*probe_client_, gateway, timeout);
  TaskGroup<Result<HttpResponse>> requests(runtime_);
  for (size_t index = 0; index < count; ++index) {
    requests.spawn_task(shared_client_->send_request(gateways_[gateway].url, make_probe_request(), timeout));
  }
  while (!requests.empty()) co_await requests.wait_for_result();
}

Task<Attempt> GatewayPool::send_request(HttpClient& client, size_t gateway, HttpRequest request,
                                        RequestTimeouts timeouts) {
  if (!token_.empty()) request.headers.emplace_back("authorization", "Bearer " + token_);
  TimePoint next_check = runtime_.get_time() + timeouts.liveness - kProbeTimeout;
  TaskGroup<Attempt> pending(runtime_);
  pending.spawn_task(record_end_time(client.send_request(gateways_[gateway].url, std::move(request), timeouts.total)));
  std::optional<Attempt> attempt;
  while (!(attempt = co_await pending.wait_for_result(next_check))) {
    const bool is_alive = co_await check_liveness(gateway, runtime_.get_time() - kProbeInterval);
    next_check = runtime_.get_time() + kProbeInterval;
    if (is_alive) continue;
    attempt = co_await pending.wait_for_result(runtime_.get_time());
    if (attempt) break;
    Error error = make_error(ErrorCode::kTimeout, "{} answers neither the request nor a probe", gateways_[gateway].url);
    error.is_outcome_unknown = true;
    attempt = Attempt{std::move(error), get_now_ns(), /*has_gateway_failed=*/true};
    break;
  }
  if (attempt->response) gateways_[gateway].last_response_time = runtime_.get_time();
  if (attempt->has_status(503)) {
    attempt->has_gateway_failed = attempt->response->body.find(R"("shutting_down")") != std::string::npos;
  } else if (!attempt->response && !attempt->has_gateway_failed) {
    attempt->has_gateway_failed = !co_await check_liveness(gateway, convert_to_time_point(attempt->end_ns));
  }
  if (attempt->has_gateway_failed && !gateways_[gateway].has_failed)
    scope_.spawn_task(mark_failed_until_ready(gateway));
  if (attempt->response && reuses_connections_ && attempt->response->find_header("connection") == "close") {
    scope_.spawn_task(mark_failed_unless_ready(gateway));
  }
  co_return std::move(*attempt);
}

Task<GatewayPool::Outcome> GatewayPool::fetch_with_failover(std::string path, NameValuePairs parameters,
                                                            size_t preferred_gateway, RequestTimeouts timeouts) {
  const HttpRequest request{.method = "GET", .path = std::move(path), .parameters = std::move(parameters)};
  for (size_t attempt_count = 1;; ++attempt_count) {
    Attempt attempt = co_await send_request(*shared_client_, select_gateway(preferred_gateway), request, timeouts);
    // A connection that outlived its machine's reboot is reset at its next use, although the gateway answers probes.
    // Likewise, a gateway that refused a connection may have restarted before the probe.
    if (!attempt.response) {
      const std::string& message = attempt.response.get_error().message;
      attempt.has_gateway_failed |= message.ends_with("reset by peer") || message.ends_with("Connection refused");
    }
    if (attempt.has_gateway_failed && attempt_count < gateways_.size()) continue;
    co_return Outcome{std::move(attempt), attempt_count > 1};
  }
}

Task<bool> GatewayPool::check_liveness(size_t gateway, TimePoint earliest_start) {
  Gateway& state = gateways_[gateway];
  while (state.probe_start < earliest_start && state.last_response_time < earliest_start) {
    if (!state.is_probing) scope_.spawn_task(run_probe(gateway));
    if (state.is_probing) co_await state.probe_ended.wait_for_notification(kNoDeadline);
  }
  co_return state.has_answered_probe || state.last_response_time >= earliest_start;
}

Task<> GatewayPool::run_probe(size_t gateway) {
  Gateway& state = gateways_[gateway];
  state.is_probing = true;
  const TimePoint start = runtime_.get_time();
  // Any status will do: a node that is not ready is still alive.
  const int status = co_await fetch_ready_status(gateway);
  state.is_probing = false;
  state.probe_start = start;
  state.has_answered_probe = status != 0;
  state.probe_ended.notify_all();
}

Task<int> GatewayPool::fetch_ready_status(size_t gateway) {
  Gateway& state = gateways_[gateway];
  if (!state.has_pending_request) scope_.spawn_task(send_ready_request(gateway));
  const bool has_ended = co_await state.request_ended.wait_until(runtime_.get_time() + kProbeTimeout,
                                                                 [&] { return !state.has_pending_request; });
  co_return has_ended ? state.last_status : 0;
}

Task<> GatewayPool::send_ready_request(size_t gateway) {
  Gateway& state = gateways_[gateway];
  state.has_pending_request = true;
  const Result<HttpResponse> response =
      co_await probe_client_->send_request(state.url, make_probe_request(), kProbeRequestTimeout);
  state.has_pending_request = false;
  state.last_status = response ? response->status : 0;
  state.request_ended.notify_all();
}

Task<> GatewayPool::mark_failed_unless_ready(size_t gateway) {
  if (gateways_[gateway].has_failed || co_await fetch_ready_status(gateway) == 200) co_return;
  if (!gateways_[gateway].has_failed) co_await mark_failed_until_ready(gateway);
}

Task<> GatewayPool::mark_failed_until_ready(size_t gateway) {
  Gateway& state = gateways_[gateway];
  state.has_failed = true;
  while (state.has_failed) {
    co_await sleep_for(runtime_, kRecoveryPollInterval);
    state.has_failed = co_await fetch_ready_status(gateway) != 200;
  }
}

}  // namespace wintrail::bench
