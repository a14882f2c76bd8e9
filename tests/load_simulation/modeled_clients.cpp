#include "load_simulation/modeled_clients.h"

#include <absl/strings/ascii.h>

#include <cmath>

#include "net/handshake_queue.h"
#include "query/gateway/query_gateway.h"

namespace wintrail {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr size_t kMaxConcurrentRequestCount = 3;
constexpr size_t kDiscardStepBytes = 32 << 10;
constexpr size_t kDistinctBodyCount = 64;
constexpr double kServiceCount = 30'000;
// Costs follow bytes, and long lines are quicker to simulate.
constexpr size_t kLineBytes = 5000;

Task<Status> query_newest_lines(ModeledNode& node, std::string service, uint64_t host_hash) {
  const LogScan scan{.query = fmt::format(R"({{service="{}"}})", service),
                     .time_range = {0, node.runtime.get_unix_time_ns()},
                     .limit = 1};
  const Result<LogResult> result =
      co_await node.queries->get_gateway().query_logs(scan, {.client_host_hash = host_hash});
  co_return result ? Status(Ok{}) : result.get_error();
}

Task<bool> run_handshake(ModeledRuntime& runtime, Duration cost, WorkTag tag, TimePoint start_deadline) {
  const auto result =
      co_await run_cancellable_work(runtime, tag, start_deadline, [&runtime, cost] { runtime.charge_cpu_time(cost); });
  co_return result.has_value();
}

// As in HttpConnection::read_refused_input.
Task<> discard_body(ModeledNode& node, std::unique_ptr<ModeledConnection> connection, size_t body_bytes,
                    Future<Ok> done) {
  for (size_t offset = kDiscardStepBytes; offset < body_bytes; offset += kDiscardStepBytes) {
    while (!co_await node.flow_control->link.wait_for_discard_credit(kDiscardStepBytes, offset > kDiscardStepBytes)) {
    }
    if (offset >= kBodyStepBytes) co_await connection->transmit_bytes(kDiscardStepBytes);
  }
  done.set_value({});
}

// Sets `is_body_read` unless the request is refused before its body.
Task<Status> upload_batch(ModeledNode& node, const CostModel& costs, ModeledConnection& connection,
                          InsertRequest request, const std::string& body, bool& is_body_read) {
  co_await sleep_for(node.runtime, 0s);
  for (size_t offset = 0; offset < body.size(); offset += kBodyStepBytes) {
    const size_t step_bytes = std::min(body.size() - offset, kBodyStepBytes);
    const Status credit = co_await node.gateway->wait_for_upload_credit(request, {body.size(), offset, step_bytes});
    if (!credit) co_return credit;
    if (offset > 0) {
      co_await connection.transmit_bytes(step_bytes);
      co_await sleep_for(node.runtime, 0s);
    }
    node.runtime.charge_cpu_time(CostModel::get_byte_cost(costs.socket_ns_per_byte, step_bytes));
  }
  is_body_read = true;
  request.body = body;
  const Result<InsertResult> result = co_await node.gateway->insert_batch(std::move(request));
  co_return result ? Status(Ok{}) : result.get_error();
}

}  // namespace

ClientGroup::ClientGroup(ModeledCluster& cluster, ClientGroupOptions options)
    : cluster_(cluster), clock_(cluster.get_clock()), options_(std::move(options)), random_(clock_.draw_random()) {
  while (bodies_.size() < (options_.service.empty() ? kDistinctBodyCount : 1)) bodies_.push_back(make_body());
  for (size_t index = 0; index < options_.client_count; ++index) {
    tasks_.spawn_task(run_client(clients_.emplace_back(Semaphore(clock_, kMaxConcurrentRequestCount),
                                                       index % cluster.get_options().gateway_count)));
  }
}

void ClientGroup::stop_clients() {
  tasks_.cancel_tasks();
  if (!options_.is_ordinary) requests_.cancel_tasks();
}

// Zipf's law: the busiest service has about 7% of the lines.
std::string ClientGroup::draw_service() {
  if (!options_.service.empty()) return options_.service;
  const double fraction = std::ldexp(static_cast<double>(random_.draw_bits()), -64);
  return fmt::format("service-{}", static_cast<int>(std::pow(kServiceCount, fraction)));
}

std::string ClientGroup::make_body() {
  std::string body;
  while (body.size() < options_.batch_bytes) {
    body += fmt::format("{{\"service\":\"{}\",\"message\":\"{:x<{}}\"}}\n", draw_service(), "", kLineBytes);
  }
  return body;
}

Task<> ClientGroup::run_client(Client& client) {
  co_await sleep_for(clock_, random_.draw_duration(0s, 1s));
  while (true) {
    requests_.spawn_task(retry_request(client));
    co_await sleep_for(clock_, 1s);
  }
}

Task<> ClientGroup::retry_request(Client& client) {
  RequestRecord& record = records_.emplace_back(clock_.get_time());
  const Semaphore::Permit permit = co_await client.request_permits.acquire_permit();
  for (const uint64_t request_id = random_.draw_bits();; ++record.failed_attempt_count) {
    TaskGroup<Status> attempt(clock_);
    attempt.spawn_task(send_request(client, request_id));
    const std::optional<Status> status =
        co_await attempt.wait_for_result(clock_.get_time() + cluster_.get_options().client_timeout);
    if (!status || !*status) record_failure(status ? status->get_error().message : "no response");
    if (!status) {
      move_client(client);
    } else if (!*status) {
      co_await sleep_for(clock_, kRetryDelay);
    } else {
      record.success_time = clock_.get_time();
      co_return;
    }
  }
}

void ClientGroup::move_client(Client& client) {
  client.gateway_index = random_.draw_bits() % cluster_.get_options().gateway_count;
  client.idle_connections.clear();
}

void ClientGroup::record_failure(std::string message) {
  std::erase_if(message, absl::ascii_isdigit);
  ++failure_counts_[message];
}

Task<Status> ClientGroup::send_request(Client& client, uint64_t request_id) {
  const CostModel& costs = cluster_.get_options().costs;
  const size_t gateway_index = client.gateway_index;
  ModeledNode& node = cluster_.get_gateway(gateway_index);
  ModeledRuntime& runtime = node.runtime;
  const bool is_new_connection = client.idle_connections.empty();
  Connection state = is_new_connection ? Connection{clock_.get_time()} : client.idle_connections.back();
  if (!is_new_connection) client.idle_connections.pop_back();

  ModeledConnection connection(clock_, machine_, runtime.get_machine(), costs.link_delay);
  co_await connection.transmit_bytes(0);
  co_await sleep_for(runtime, 0s);
  if (is_new_connection) {
    // As in Stream::accept_tls. Queries come from the host of a dashboard server, and each agent from its own.
    const WorkTag tag(node.gateway->is_short_of_cpu() ? WorkClass::kDeferredHandshake : WorkClass::kClientHandshake,
                      options_.batch_bytes == 0 ? options_.query_host_hash : request_id,
                      (kNoDeadline - clock_.get_time()).count());
    const HandshakeRunner run = std::bind_front(run_handshake, std::ref(runtime), costs.handshake_cost);
    Task<bool> handshake =
        options_.batch_bytes == 0 ? run(tag, kNoDeadline) : queue_handshake(runtime, tag, kNoDeadline, run);
    co_await handshake;
  }
  runtime.charge_cpu_time(costs.request_cost);
  Status status = Ok{};
  if (options_.batch_bytes == 0) {
    status = co_await query_newest_lines(node, draw_service(), options_.query_host_hash);
  } else {
    const InsertRequest request{.idempotency_key = fmt::to_string(request_id),
                                .tenant = options_.tenant,
                                .is_sender_waiting = is_new_connection,
                                .sender_service_hash = state.tag,
                                .connection_start_time = state.start_time};
    const std::string& body = bodies_[request_id % bodies_.size()];
    // The socket's buffer receives the first step whether or not the gateway reads it.
    co_await connection.transmit_bytes(std::min(body.size(), kBodyStepBytes));
    if (state.discarded) co_await state.discarded->wait_until(kNoDeadline);
    bool is_body_read = false;
    status = co_await upload_batch(node, costs, connection, request, body, is_body_read);
    if (!is_body_read) {
      discards_.spawn_task(discard_body(
          node, std::make_unique<ModeledConnection>(clock_, machine_, runtime.get_machine(), costs.link_delay),
          body.size(), state.discarded.emplace(clock_)));
    }
  }
  co_await ModeledConnection(clock_, runtime.get_machine(), machine_, costs.link_delay).transmit_bytes(0);
  if (client.gateway_index != gateway_index) co_return status;
  if (node.gateway->get_health().get_demotion_start_time() > state.start_time) {
    move_client(client);
  } else if (options_.keeps_connections) {
    client.idle_connections.push_back(state);
  }
  co_return status;
}

}  // namespace wintrail
