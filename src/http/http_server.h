// An HTTP/1.1 server for the event loop thread: keep-alive, chunked bodies, 100-continue, TLS and WebSocket upgrades.
// A HEAD request reaches the handler with its own method, and the response's body is omitted.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/http.h"
#include "net/tls.h"
#include "net/tls_session.h"
#include "runtime/event_loop.h"

namespace wintrail {

struct HttpServerLimits {
  size_t max_header_bytes = size_t{64} << 10;  // kTooLarge, sent as 431.
  size_t max_body_bytes = size_t{64} << 20;    // kTooLarge.
  // Bodies that are still being received; once called, the handler accounts for its own. Each size class may use
  // about a third, so that large uploads cannot starve small ones. kOverloaded.
  size_t max_buffered_body_bytes = size_t{1} << 30;
  // Parsed or unfinished headers that are larger than usual, until their response is sent. kOverloaded.
  size_t max_buffered_header_bytes = size_t{256} << 20;
  size_t max_connection_count = 100'000;  // Also capped at 3/4 of the open file limit. kOverloaded.
  // This many unfinished TLS handshakes are a backlog, unless the server has under four times as many connections.
  // During a backlog, a flood's queries are refused at once, and its new connections beyond this many are closed. See
  // ClientHosts.
  size_t max_handshake_count = 256;
  Duration header_timeout = 10s;  // From a request's first byte; also for the TLS handshake. kTimeout.
  // A body, in either direction, has this long plus one second for each min_body_bytes_per_second transferred, and
  // may never stall for longer than this. kTimeout.
  Duration body_timeout = 30s;
  size_t min_body_bytes_per_second = size_t{16} << 10;
  Duration idle_timeout = 300s;  // Between requests; the connection is closed silently.
  // TLS 1.2 cannot update its key, so the next response after this many records closes the connection.
  uint64_t max_records_per_fixed_key = kMaxRecordsPerKey;
};

struct HttpServerOptions {
  std::string listen_address;  // host:port; port 0 selects a free one.
  std::shared_ptr<const TlsContext> tls;
  HttpServerLimits limits;

  HttpHandler handle_request;
  // Optional. Sees each request before its body is read. Returning a response, or throwing Failure, refuses it.
  std::function<std::optional<HttpResponse>(HttpRequest&)> inspect_headers;
  // Required. Formats the refusals above, malformed requests (kBadRequest) and any Failure from the two callbacks.
  // The request has no body, and is empty if its headers were not parsed. After a Failure of
  // handle_request, it has only its method and path.
  std::function<HttpResponse(const HttpRequest&, const Error&)> make_error_response;
  // Optional. Awaited before each step of a body is read, while TCP holds back the sender. The body's timeout pauses
  // meanwhile and a disconnect is not noticed, so the wait must be bounded. An error refuses the request. What it
  // reserves belongs in HttpRequest::body_credit.
  std::function<Task<Status>(HttpRequest&, BodyProgress)> acquire_body_credit;
  // Optional. Awaited before `byte_count` bytes of a refused body are discarded. After false it is awaited again.
  std::function<Task<bool>(size_t byte_count, bool has_started)> acquire_discard_credit;
  // Optional. While it returns true, uploads do not enlarge their sockets' buffers. The next body on a connection fills
  // that buffer without credit, and it can grow to many megabytes.
  std::function<bool()> is_link_congested;
  // Optional. While it returns a time, older connections close after their next response, so that a load balancer can
  // move them. A client that comes back has no other server, and keeps its new connection.
  std::function<std::optional<TimePoint>()> get_drain_start_time;
  // Optional. While it returns true, new TLS handshakes have the background priority. A client whose response is late
  // opens another connection, so its handshake would otherwise make the next responses later still.
  std::function<bool()> is_short_of_cpu;
  // Optional. Gets DescriptorBudget::get_spare_count at the start, and whenever a connection opens or closes.
  std::function<void(size_t)> set_spare_descriptor_count;
};

struct HttpServerStatistics {
  uint64_t connection_count = 0;
  uint64_t active_request_count = 0;
  uint64_t buffered_body_bytes = 0;
  // Closed at once, without a response.
  uint64_t dropped_connection_count = 0;
};

// Destruction closes every connection and cancels the running handlers.
class HttpServer {
 public:
  virtual ~HttpServer() = default;
  virtual uint16_t get_port() const = 0;
  virtual HttpServerStatistics get_statistics() const = 0;
  // Stops listening, closes idle connections and WebSockets, and lets requests in flight finish until `deadline`.
  virtual Task<> stop_gracefully(TimePoint deadline) = 0;
};

// Listens at once. Throws Failure if `listen_address` cannot be used.
std::unique_ptr<HttpServer> make_http_server(EventLoop& loop, HttpServerOptions options);

}  // namespace wintrail
