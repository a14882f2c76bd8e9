// The production HttpClient. An object without connections costs about 200 bytes and no timer.
//
// It percent-encodes HttpRequest::path and parameters, and adds Host and Content-Length. Cancelling a request closes
// its connection. Every request must end or be cancelled before the client is destroyed.
#pragma once

#include <memory>

#include "io/event_loop.h"
#include "io/http.h"
#include "io/tls.h"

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

}  // namespace wintrail
