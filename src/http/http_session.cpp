#include "http/http_session.h"

#include <fmt/chrono.h>

#include "http/url.h"
#include "http/web_socket.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

constexpr size_t kUsualHeaderBytes = 500;
// The limit on connections bounds this much for each.
constexpr size_t kMaxUnchargedHeaderBytes = 8 << 10;
// Skipping this much of a refused body costs less than the client's next connection and handshake would.
constexpr size_t kMaxSkippedBodyBytes = size_t{1} << 20;

constexpr std::string_view kStatusLinePrefix = "HTTP/1.1 ";
constexpr Duration kPrefixWriteInterval = 25ms;
constexpr Duration kMaxResetCheckInterval = 100ms;
// From the end of a client's input: the writes of the status prefix, and a round trip.
constexpr Duration kMaxResetDelay = 1s;
constexpr Duration kBufferPollInterval = 100ms;
constexpr Duration kMaxBacklogTime = 100ms;

uint64_t get_size_class(size_t byte_count) {
  return (byte_count > (size_t{256} << 10)) + (byte_count > (size_t{4} << 20));
}

size_t count_memory_bytes(const NameValuePairs& pairs) {
  size_t byte_count = pairs.capacity() * sizeof(NameValuePairs::value_type);
  for (const auto& [name, value] : pairs) byte_count += name.size() + value.size();
  return byte_count;
}

const std::string& format_http_date(int64_t unix_time_ns) {
  thread_local std::pair<std::time_t, std::string> cached{-1, {}};
  if (const std::time_t second = unix_time_ns / 1'000'000'000; second != cached.first) {
    cached = {second, fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(second))};
  }
  return cached.second;
}

}  // namespace

bool HttpServerContext::has_backlog() const {
  // With few connections, each can wait for its turn.
  if (hosts.get_connection_count() <= 4 * options.limits.max_handshake_count) return false;
  return handshake_count >= options.limits.max_handshake_count || deferred_poller.get_backlog_time() >= kMaxBacklogTime;
}

struct HttpSession::Exchange {
  void finish_receiving() {
    HttpMessage& message = parser->get_message();
    // A client that expects 100-continue may or may not send its body after a refusal.
    if (!message.is_done && message.content_length && !expects_continue)
      unread_body_bytes = *message.content_length - message.body.size();
    const bool can_skip_body = unread_body_bytes > 0 && unread_body_bytes <= kMaxSkippedBodyBytes;
    keeps_alive = message.keeps_alive && (message.is_done || can_skip_body);
    is_last_input = message.is_done && !message.keeps_alive;
    if (response) {
      // A refusal may wait long for the rest of the body. An assignment would keep the strings' buffers.
      HttpRequest refused = std::exchange(request, {});
      if (refused.method == "HEAD") request.method = "HEAD";
      request.body_credit = std::move(refused.body_credit);
      header_reservation.reset();
    } else {
      request.body = std::move(message.body);
    }
    is_http_1_0 = message.is_http_1_0;
    parser.reset();
    body_reservation.reset();
  }

  HttpRequest take_request() {
    HttpRequest remainder{.method = request.method, .path = request.path};
    if (request.find_header("upgrade")) remainder.headers = request.headers;
    return std::exchange(request, std::move(remainder));
  }

  FairBudget::Reservation header_reservation;
  FairBudget::Reservation body_reservation;
  // Null once the request has been received. State that waits for a slow handler is freed from a cold cache.
  std::unique_ptr<HttpParser> parser;
  // The handler takes all but the method and the path, unless the request may become a WebSocket.
  HttpRequest request;
  bool keeps_alive = false;
  bool is_last_input = false;  // The client has said that it sends nothing after this complete request.
  bool is_http_1_0 = false;
  bool expects_continue = false;
  size_t unread_body_bytes = 0;
  std::optional<HttpResponse> response;
  std::function<void()> on_handler_done;
  bool has_sent_status_prefix = false;
};

HttpSession::HttpSession(HttpServerContext& server, Socket socket, ClientHosts::Connection host,
                         std::optional<Error> refusal)
    : server_(server),
      host_(std::move(host)),
      connection_(std::make_unique<Stream>(std::move(socket))),
      refusal_(std::move(refusal)) {
  update_priority();
}

void HttpSession::update_priority() {
  connection_.get_stream().set_deferred_poller(host_.is_low_priority() ? &server_.deferred_poller : nullptr);
}

// A client opens another connection for each query that is due while its others wait. Those would crowd out the new
// connections for inserts from its address, which look the same. An immediate refusal frees this one instead.
void HttpSession::refuse_query_of_flood(Exchange& exchange) {
  if (!host_.is_low_priority() || !host_.is_host_flooding(server_.loop.get_time()) || !server_.has_backlog()) {
    return;
  }
  server_.deferred_poller.record_refusal();
  exchange.response = server_.options.make_error_response(
      exchange.request,
      {ErrorCode::kOverloaded, "the node is overloaded: it cannot start all the queries of this client address"});
}

Task<> HttpSession::serve_requests() {
  const HttpServerLimits& limits = server_.options.limits;
  const TimePoint header_deadline = server_.loop.get_time() + limits.header_timeout;
  if (server_.options.tls && !co_await accept_tls(header_deadline)) co_return;
  // A refused connection must not hold its descriptor for long.
  TimePoint deadline = refusal_ ? header_deadline : server_.loop.get_time() + limits.idle_timeout;
  std::optional<TimePoint> response_time;
  // A busy server accepts late, so the request has usually arrived.
  if (server_.is_busy()) {
    record_arrival();
    if (!connection_.read_available()) co_return;
  }
  while (co_await wait_for_request(deadline, response_time.has_value())) {
    std::optional<Duration> idle_time;
    if (response_time) idle_time = server_.loop.get_time() - *response_time;
    if (!co_await serve_request(idle_time)) co_return;
    response_time = server_.loop.get_time();
    deadline = *response_time + limits.idle_timeout;
  }
}

Task<bool> HttpSession::accept_tls(TimePoint deadline) {
  // A silent connection costs no CPU time, so it is no reason to refuse others.
  if (!co_await connection_.get_stream().wait_until_readable(deadline)) co_return false;
  record_arrival();
  ++server_.handshake_count;
  const absl::Cleanup end_handshake = [this] { --server_.handshake_count; };
  // A host's own flow already starts with its newest connection, and a flood would bury the other late ones.
  constexpr size_t kMaxLateConnectionCount = 64;
  const bool may_join_late_flow = host_.get_host_new_connection_count() <= kMaxLateConnectionCount;
  const bool is_deferred = server_.options.is_short_of_cpu && server_.options.is_short_of_cpu();
  try {
    co_await connection_.get_stream().accept_tls(
        *server_.options.tls, deadline, is_deferred ? WorkClass::kDeferredHandshake : WorkClass::kClientHandshake,
        may_join_late_flow);
  } catch (const Failure&) {
    co_return false;  // OpenSSL has sent the client an alert.
  }
  handshake_time_ = server_.loop.get_time() - arrival_time_;
  co_return true;
}

void HttpSession::notify_stopping() {
  connection_.get_stream().interrupt_read_wait();
  if (on_stopping_) on_stopping_();
}

Task<bool> HttpSession::wait_for_request(TimePoint deadline, bool follows_request) {
  // Yields to other connections between pipelined requests.
  if (connection_.get_unparsed_size() > 0 && follows_request) {
    has_pipelined_ = true;
    record_arrival();
    co_await yield_to_sockets(server_.loop);
  }
  while (connection_.get_unparsed_size() == 0) {
    const bool is_stopping = server_.is_stopping;
    if (!is_stopping && !co_await connection_.get_stream().wait_until_readable(deadline)) co_return false;
    record_arrival();
    if (is_stopping) co_return connection_.read_available() > 0;
    if (!connection_.read_available()) co_return false;
  }
  co_return true;
}

void HttpSession::record_arrival() {
  const TimePoint now = server_.loop.get_time();
  arrival_time_ = now - connection_.get_stream().get_input_age();
}

Task<bool> HttpSession::serve_request(std::optional<Duration> idle_time) {
  ++server_.active_request_count;
  const absl::Cleanup end_request = [this] { --server_.active_request_count; };
  Exchange exchange;
  exchange.request.connection_idle_time = idle_time;
  exchange.request.connection_start_time = start_time_;
  exchange.request.arrival_time = arrival_time_ - std::exchange(handshake_time_, 0s);
  exchange.request.client_host_hash = host_.get_host_hash();
  exchange.request.connection_tag = connection_tag_;
  if (!co_await receive_request(exchange)) co_return false;
  exchange.request.upload_time = connection_.take_sender_wait_time();
  exchange.finish_receiving();
  const TimePoint handler_start = server_.loop.get_time();
  if (!exchange.response && !co_await run_handler_until_disconnect(exchange)) co_return false;
  if (exchange.response->status == 503) host_.record_refusal(server_.loop.get_time());
  const bool is_polled =
      !host_.is_low_priority() && tolerates_polling(exchange, server_.loop.get_time() - handler_start);
  connection_.get_stream().set_poller(is_polled ? &server_.poller : nullptr);
  if (is_polled && server_.is_busy()) co_await server_.poller.wait_for_write_turn();
  if (exchange.response->drops_connection) co_return false;
  if (!exchange.response->run_web_socket) co_return co_await send_response(exchange);
  co_await run_web_socket_until_stop(exchange);
  co_return false;
}

// Sets the response if the request is refused.
Task<bool> HttpSession::receive_request(Exchange& exchange) {
  const HttpServerOptions& options = server_.options;
  exchange.parser = make_request_parser({options.limits.max_header_bytes, options.limits.max_body_bytes,
                                         [this, &exchange](size_t size) { reserve_body_bytes(exchange, size); },
                                         [this, &exchange](size_t size) { reserve_header_bytes(exchange, size); }});
  HttpMessage& message = exchange.parser->get_message();
  try {
    co_await connection_.read_header(*exchange.parser, server_.loop.get_time() + options.limits.header_timeout);
    exchange.request.method = std::move(message.method);
    exchange.request.headers = std::move(message.headers);
    exchange.expects_continue =
        !message.is_http_1_0 &&
        is_equal_ignoring_case(exchange.request.find_header("expect").value_or(""), "100-continue");
    parse_request_target(message.target, exchange.request);
    if (refusal_) throw Failure(*refusal_);
    reserve_header_bytes(exchange, exchange.request.method.size() + (2 * message.target.size()) +
                                       count_memory_bytes(exchange.request.headers) +
                                       count_memory_bytes(exchange.request.parameters));
    if (options.inspect_headers) exchange.response = options.inspect_headers(exchange.request);
    host_.record_request(exchange.request.kind);
    update_priority();
    if (!exchange.response) refuse_query_of_flood(exchange);
    if (!exchange.response) co_await receive_body(exchange);
  } catch (const Failure& failure) {
    if (!connection_.get_stream().get_close_reason().empty()) co_return false;
    exchange.request.body_credit.reset();
    // After a protocol error or a timeout, the rest of the input is not worth waiting for.
    const ErrorCode code = failure.get_error().code;
    message.keeps_alive &= message.is_done || (code != ErrorCode::kBadRequest && code != ErrorCode::kTooLarge &&
                                               code != ErrorCode::kTimeout);
    exchange.response = options.make_error_response(exchange.request, failure.get_error());
    if (!message.is_header_done && code == ErrorCode::kTooLarge) exchange.response->status = 431;
  }
  co_return true;
}

Task<> HttpSession::receive_body(Exchange& exchange) {
  const HttpMessage& message = exchange.parser->get_message();
  exchange.parser->check_body_size(message.content_length.value_or(0));
  if (message.is_done) co_return exchange.parser->reserve_body(0);
  co_await connection_.read_body(*exchange.parser, make_body_deadline(), [this, &exchange](BodyProgress progress) {
    return start_body_step(exchange, progress);
  });
}

Task<> HttpSession::start_body_step(Exchange& exchange, BodyProgress progress) {
  if (const auto& acquire_credit = server_.options.acquire_body_credit) {
    const Status credit = co_await acquire_credit(exchange.request, progress);
    const auto& is_link_congested = server_.options.is_link_congested;
    connection_.get_stream().lock_receive_buffer(is_link_congested && is_link_congested());
    credit.throw_if_error();
  }
  if (progress.received_bytes == 0) co_await wait_for_body_buffer(progress.declared_bytes.value_or(0));
  exchange.parser->reserve_body(progress.declared_bytes.value_or(0));
  if (std::exchange(exchange.expects_continue, false)) {
    // A broken stream also fails the next read.
    co_await connection_.write_message("HTTP/1.1 100 Continue\r\n\r\n", {}, make_body_deadline());
  }
}

// A refused client comes back at once, and a large body then costs a handshake and some of the link each time.
Task<> HttpSession::wait_for_body_buffer(size_t byte_count) const {
  const TimePoint deadline = server_.loop.get_time() + std::min<Duration>(3us * static_cast<int64_t>(byte_count), 5s);
  while (!server_.body_budget.has_capacity(get_size_class(byte_count), byte_count) &&
         server_.loop.get_time() < deadline) {
    co_await sleep_until(server_.loop, std::min(deadline, server_.loop.get_time() + kBufferPollInterval));
  }
}

void HttpSession::reserve_body_bytes(Exchange& exchange, size_t byte_count) const {
  exchange.body_reservation.reset();
  exchange.body_reservation = server_.body_budget.reserve_bytes(get_size_class(byte_count), byte_count);
  if (exchange.body_reservation) return;
  throw_failure(ErrorCode::kOverloaded, "cannot buffer a request body of {} bytes: other uploads hold {} of {} bytes",
                byte_count, server_.body_budget.get_used_bytes(), server_.options.limits.max_buffered_body_bytes);
}

void HttpSession::reserve_header_bytes(Exchange& exchange, size_t byte_count) const {
  if (byte_count <= kMaxUnchargedHeaderBytes) return;
  exchange.header_reservation.reset();
  exchange.header_reservation = server_.header_budget.reserve_bytes(host_.get_host_hash(), byte_count);
  if (exchange.header_reservation) return;
  throw_failure(ErrorCode::kOverloaded, "cannot buffer request headers of {} bytes: other requests hold {} of {} bytes",
                byte_count, server_.header_budget.get_used_bytes(), server_.options.limits.max_buffered_header_bytes);
}

Task<> HttpSession::run_handler(Exchange& exchange) {
  try {
    exchange.response = co_await server_.options.handle_request(exchange.take_request());
  } catch (const Failure& failure) {
    exchange.response = server_.options.make_error_response(exchange.request, failure.get_error());
  }
  if (exchange.on_handler_done) exchange.on_handler_done();
}

Task<bool> HttpSession::run_handler_until_disconnect(Exchange& exchange) {
  // A paused node receives requests that their clients abandoned long ago, and a reset would take a round trip.
  const bool needs_open_input = exchange.request.needs_open_input;
  const auto refuse_request = [&](bool has_started) {
    exchange.response = server_.options.make_error_response(
        exchange.request,
        {ErrorCode::kBadRequest,
         "an administrative request must keep both directions of its connection open until the response", has_started});
    return true;
  };
  if (needs_open_input && !connection_.read_available()) co_return refuse_request(/*has_started=*/false);
  // A proxy may keep the connection open after its client has left.
  constexpr Duration kMaxStartDelay = 2s;
  if (needs_open_input && connection_.get_stream().get_input_age() > kMaxStartDelay) {
    exchange.response = server_.options.make_error_response(
        exchange.request,
        make_error(ErrorCode::kTimeout,
                   "this node could not start the administrative request within {} s, so it did nothing",
                   kMaxStartDelay / 1s));
    co_return true;
  }
  // Nothing would tell the abandoned attempts of an insert without a key from distinct requests.
  const bool is_keyless_insert =
      exchange.request.kind == RequestKind::kInsert && !exchange.request.find_header("idempotency-key");
  const size_t body_bytes = exchange.request.body.size();
  auto& half_closed_inserts = server_.half_closed_inserts;
  if (is_keyless_insert) {
    // This may be the retry of such an insert, which releases its batch key only at the reset.
    if (const auto [first, end] = half_closed_inserts.equal_range(body_bytes); first != end) {
      HalfClosedInsert& latest = std::prev(end)->second;
      co_await latest.handler_ended.wait_for_notification(latest.reset_deadline);
    }
    // A disconnect must release the batch's key before the retry arrives.
    connection_.get_stream().set_poller(nullptr);
    if (connection_.get_unparsed_size() == 0 && !connection_.read_available()) {
      if (!co_await is_client_listening(exchange)) co_return false;
    }
  }
  auto half_closed = half_closed_inserts.end();
  // Runs after `scope` has cancelled the handler.
  const absl::Cleanup notify_retries = [&] {
    if (half_closed == half_closed_inserts.end()) return;
    half_closed->second.handler_ended.notify_all();
    half_closed_inserts.erase(half_closed);
  };
  TaskScope scope;
  scope.spawn_task(run_handler(exchange));
  exchange.on_handler_done = [this] { connection_.get_stream().interrupt_read_wait(); };
  // A disconnect is noticed by reading, which also collects pipelined requests, up to a limit.
  while (!exchange.response && connection_.get_unparsed_size() < server_.options.limits.max_header_bytes) {
    co_await connection_.get_stream().wait_until_readable(kNoDeadline);
    if (exchange.response || connection_.read_available()) continue;
    if (needs_open_input) co_return refuse_request(/*has_started=*/true);
    if (is_keyless_insert && !exchange.has_sent_status_prefix) {
      half_closed = half_closed_inserts.emplace(
          body_bytes, HalfClosedInsert{server_.loop.get_time() + kMaxResetDelay, Signal(server_.loop)});
    }
    co_return co_await wait_for_handler_after_input(exchange);
  }
  if (!exchange.response) {
    const Future<Ok> handler_done(server_.loop);
    exchange.on_handler_done = [handler_done] { handler_done.set_value({}); };
    co_await handler_done.wait_until(kNoDeadline);
  }
  co_return true;
}

// A client that has left answers a write with a reset. A TCP proxy learns of that only at its next write, and resets
// its own connection at the one after, so the prefix is sent byte by byte.
Task<bool> HttpSession::is_client_listening(Exchange& exchange) {
  constexpr Duration kMaxRoundTripTime = 250ms;
  exchange.has_sent_status_prefix = true;
  for (const char& character : kStatusLinePrefix) {
    if (!co_await connection_.write_message({&character, 1}, {}, make_body_deadline())) co_return false;
    co_await sleep_for(server_.loop,
                       &character == &kStatusLinePrefix.back() ? kMaxRoundTripTime : kPrefixWriteInterval);
  }
  co_return !connection_.get_stream().is_reset();
}

// Byte by byte, like is_client_listening, until the handler is done.
Task<bool> HttpSession::send_status_prefix(Exchange& exchange, Signal& handler_done) {
  if (std::exchange(exchange.has_sent_status_prefix, true)) co_return true;
  for (const char& character : kStatusLinePrefix) {
    if (!co_await connection_.write_message({&character, 1}, {}, make_body_deadline())) co_return false;
    const TimePoint write_time = server_.loop.get_time() + kPrefixWriteInterval;
    while (!exchange.response && server_.loop.get_time() < write_time) {
      if (connection_.get_stream().is_reset()) co_return false;
      co_await handler_done.wait_for_notification(server_.loop.get_time() + 1ms);
    }
  }
  co_return true;
}

// The input has ended, because the client has left or has only shut down its output. Sending the bytes with which every
// response starts tells the two apart: a client that has left answers with a reset.
Task<bool> HttpSession::wait_for_handler_after_input(Exchange& exchange) {
  Signal handler_done(server_.loop);
  exchange.on_handler_done = [&handler_done] { handler_done.notify_all(); };
  if (!co_await send_status_prefix(exchange, handler_done)) co_return false;
  for (Duration interval = 1ms; !exchange.response; interval = std::min(2 * interval, kMaxResetCheckInterval)) {
    if (connection_.get_stream().is_reset()) co_return false;
    co_await handler_done.wait_for_notification(server_.loop.get_time() + interval);
  }
  co_return !exchange.response->run_web_socket;
}

Task<bool> HttpSession::send_response(Exchange& exchange) {
  HttpResponse& response = *exchange.response;
  // HTTP/1.0 has no chunked coding, so closing the connection ends a streamed body.
  const bool is_close_delimited = response.body_producer && exchange.is_http_1_0;
  const bool keeps_alive = exchange.keeps_alive && !refusal_ && !server_.is_stopping && !is_close_delimited &&
                           !is_drained() && !should_close_for_new_key();
  const bool has_body = response.status != 204 && response.status != 304;

  std::string header;
  header.reserve(kUsualHeaderBytes);
  if (!exchange.has_sent_status_prefix) header.append(kStatusLinePrefix);
  header.append(fmt::format_int(response.status).c_str()).append(" ");
  header.append(get_reason_phrase(response.status)).append("\r\nDate: ");
  header.append(format_http_date(server_.loop.get_unix_time_ns())).append("\r\n");
  append_end_to_end_headers(header, response.headers);
  if (has_body && !response.body_producer)
    append_header(header, "Content-Length", std::to_string(response.body.size()));
  if (has_body && response.body_producer && !is_close_delimited) append_header(header, "Transfer-Encoding", "chunked");
  if (!keeps_alive || exchange.is_http_1_0) append_header(header, "Connection", keeps_alive ? "keep-alive" : "close");
  header.append("\r\n");

  const bool sends_body = has_body && exchange.request.method != "HEAD";
  if (sends_body && response.body_producer) {
    if (!co_await connection_.write_streamed_message(std::move(header), response, !is_close_delimited,
                                                     make_body_deadline())) {
      co_return false;
    }
  } else {
    const std::string_view body = sends_body ? response.body : std::string_view();
    if (!co_await connection_.write_message(header, body, make_body_deadline())) co_return false;
  }
  exchange.response.reset();
  if (exchange.is_last_input && connection_.get_unparsed_size() == 0) {
    if (server_.options.tls) connection_.get_stream().shut_down_output();
  } else if (!keeps_alive) {
    co_await connection_.linger(server_.options.limits.body_timeout, server_.options.acquire_discard_credit);
  }
  if (keeps_alive && exchange.unread_body_bytes > 0)
    co_return co_await connection_.skip_body(exchange.unread_body_bytes, make_body_deadline(),
                                             server_.options.acquire_discard_credit);
  co_return keeps_alive;
}

Task<> HttpSession::run_web_socket_until_stop(Exchange& exchange) {
  if (server_.is_stopping) co_return;
  const Future<Ok> ended(server_.loop);
  on_stopping_ = [ended] { ended.set_value({}); };
  const auto serve = [](Task<> session, Future<Ok> done) -> Task<> {
    co_await session;
    done.set_value({});
  };
  TaskScope scope;
  scope.spawn_task(serve(serve_web_socket(connection_.get_stream(), exchange.request, exchange.response->run_web_socket,
                                          server_.options.limits.body_timeout),
                         ended));
  co_await ended.wait_until(kNoDeadline);
}

bool HttpSession::is_drained() const {
  const auto& get_start_time = server_.options.get_drain_start_time;
  return get_start_time && get_start_time().value_or(TimePoint::min()) > start_time_;
}

// A client that pipelines may already have sent its next request, which the close would fail.
bool HttpSession::should_close_for_new_key() {
  return !has_pipelined_ && connection_.get_unparsed_size() == 0 &&
         connection_.get_stream().count_fixed_key_records() > server_.options.limits.max_records_per_fixed_key;
}

// A client whose upload has just waited for ten poll periods, as an insert does, will not notice one more. Neither will
// a shipper that does not wait for its responses, though some of them come quickly by chance.
bool HttpSession::tolerates_polling(const Exchange& exchange, Duration handler_duration) const {
  const bool has_waited = exchange.request.method == "POST" && handler_duration >= 10 * kBatchPollPeriod;
  return has_waited || (exchange.response->tolerates_polling && server_.is_busy());
}

TransferDeadline HttpSession::make_body_deadline() const {
  const HttpServerLimits& limits = server_.options.limits;
  return {server_.loop.get_time() + limits.body_timeout, limits.body_timeout, limits.min_body_bytes_per_second};
}

}  // namespace wintrail
