// The production HttpClient. An object without connections costs about 200 bytes and no timer.
//
// It percent-encodes HttpRequest::path and parameters, and adds Host and Content-Length. Cancelling a request closes
// its connection. Every request must end or be cancelled before the client is destroyed.
#pragma once

#include <functional>
#include <memory>

#include "http/http.h"
#include "net/tls.h"
#include "runtime/event_loop.h"

namespace wintrail {

struct HttpClientOptions {
  // For https URLs, from make_client_tls_context. Null selects the system's trust store.
  std::shared_ptr<const TlsContext> tls;
  size_t max_idle_connection_count = 64;  // For each base URL.
  // An older idle connection is not reused. Shorter than servers' idle timeouts, so that a request does not race with
  // the server's close.
  Duration idle_timeout = 60s;
  size_t max_response_bytes = size_t{1} << 30;
};

std::unique_ptr<HttpClient> make_http_client(EventLoop& loop, HttpClientOptions options = {});

// For a few servers that very many clients share, where TLS handshakes could overload a server and keep it overloaded.
// Cancellation does not close a connection or abort a handshake; the response to a request that was sent is read and
// discarded. Each server gets one handshake at a time, and a request takes the first connection that becomes free.
// Spare connections to every server that has answered stay open, so that a failover needs no handshake.
// `get_client_count` estimates how many clients share the servers; the more there are, the slower each adds
// connections.
std::unique_ptr<HttpClient> make_persistent_http_client(EventLoop& loop, std::shared_ptr<const TlsContext> tls,
                                                        std::function<size_t()> get_client_count);

}  // namespace wintrail
