// One client connection of an HttpServer.
#pragma once

#include <map>

#include "common/fair_budget.h"
#include "http/client_hosts.h"
#include "http/http_connection.h"
#include "http/http_server.h"
#include "net/batch_poller.h"
#include "net/deferred_poller.h"
#include "runtime/async.h"

namespace wintrail {

struct HalfClosedInsert {
  // A client that has left has reset the connection by then.
  TimePoint reset_deadline;
  Signal handler_ended;
};

// What the sessions of one server share.
struct HttpServerContext {
  // With fewer requests in progress, frequent wake-ups are affordable.
  bool is_busy() const { return active_request_count >= 32; }
  // True if the connections of low priority need more CPU time than they get.
  bool has_backlog() const;

  EventLoop& loop;
  const HttpServerOptions options;
  FairBudget body_budget;
  FairBudget header_budget{options.limits.max_buffered_header_bytes};
  BatchPoller poller{loop, [this] { return is_busy(); }};
  ClientHosts hosts;
  DeferredPoller deferred_poller{loop, [this] { return hosts.has_insert_connections(); }};
  size_t active_request_count = 0;
  size_t handshake_count = 0;  // Of TLS handshakes that the client has begun and that are unfinished.
  bool is_stopping = false;
  // By body size: the running inserts without a key whose client may have left.
  std::multimap<size_t, HalfClosedInsert> half_closed_inserts;
};

class HttpSession {
 public:
  // With a `refusal`, the session answers its first request with that error.
  HttpSession(HttpServerContext& server, Socket socket, ClientHosts::Connection host, std::optional<Error> refusal);

  // Serves requests until the connection must be closed.
  Task<> serve_requests();
  // Makes the session notice HttpServerContext::is_stopping.
  void notify_stopping();

 private:
  struct Exchange;

  // These yield false if the connection must be closed.
  Task<bool> accept_tls(TimePoint deadline);
  Task<bool> wait_for_request(TimePoint deadline, bool follows_request);
  Task<bool> serve_request(std::optional<Duration> idle_time);
  Task<bool> receive_request(Exchange& exchange);
  Task<bool> run_handler_until_disconnect(Exchange& exchange);
  Task<bool> wait_for_handler_after_input(Exchange& exchange);
  Task<bool> is_client_listening(Exchange& exchange);
  Task<bool> send_status_prefix(Exchange& exchange, Signal& handler_done);
  Task<bool> send_response(Exchange& exchange);

  // Sets arrival_time_. Call this before a request's first read, which may let the client send more.
  void record_arrival();
  Task<> receive_body(Exchange& exchange);
  Task<> start_body_step(Exchange& exchange, BodyProgress progress);
  Task<> run_handler(Exchange& exchange);
  Task<> run_web_socket_until_stop(Exchange& exchange);
  Task<> wait_for_body_buffer(size_t byte_count) const;
  void reserve_body_bytes(Exchange& exchange, size_t byte_count) const;
  void reserve_header_bytes(Exchange& exchange, size_t byte_count) const;
  bool tolerates_polling(const Exchange& exchange, Duration handler_duration) const;
  void update_priority();
  void refuse_query_of_flood(Exchange& exchange);
  bool is_drained() const;
  bool should_close_for_new_key();
  TransferDeadline make_body_deadline() const;

  HttpServerContext& server_;
  // See HttpRequest::arrival_time.
  TimePoint arrival_time_ = kNoDeadline;
  // From the arrival of the client's hello to the end of the handshake, for which the first request may have waited.
  Duration handshake_time_{};
  TimePoint start_time_ = server_.loop.get_time();
  ClientHosts::Connection host_;
  HttpConnection connection_;
  std::optional<Error> refusal_;
  std::shared_ptr<uint64_t> connection_tag_ = std::make_shared<uint64_t>();
  std::function<void()> on_stopping_;
  bool has_pipelined_ = false;
};

}  // namespace wintrail
