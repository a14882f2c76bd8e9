// HTTP messages, free of any socket library, so that endpoints and clients compile quickly.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/result.h"
#include "common/time.h"
#include "runtime/task.h"

namespace wintrail {

using NameValuePairs = std::vector<std::pair<std::string, std::string>>;

// Spare capacity after a received body, which vectorised parsers may read.
inline constexpr size_t kBodyPadding = 64;

enum class RequestKind : uint8_t { kOther, kInsert, kQuery };

// When a client's request last moved bytes, to a quarter of a second. All are kNoDeadline until it has a connection.
struct HttpProgress {
  TimePoint start_time = kNoDeadline;
  TimePoint last_send_time = kNoDeadline;  // Of bytes that the other side has acknowledged.
  TimePoint last_receive_time = kNoDeadline;
};

struct HttpRequest {
  std::string method;
  std::string path;           // Percent-decoded.
  NameValuePairs parameters;  // Percent-decoded query parameters, in order.
  NameValuePairs headers;     // Names are in lower case.
  std::string body;           // Not decompressed. On a server, capacity() >= size() + kBodyPadding.
  // Server only: set from the X-Scope-OrgID header or the token before a handler runs. Empty for the default tenant.
  std::string tenant;
  // Server only: HttpServerOptions::inspect_headers sets this, which decides the connection's priority. See
  // ClientHosts.
  RequestKind kind = RequestKind::kOther;
  uint64_t client_host_hash = 0;  // Server only.
  // Server only: inspect_headers sets this if the handler must neither start nor continue after the client's end of
  // input.
  bool needs_open_input = false;
  // Server only: the time from the previous response on this connection to this request's first byte.
  std::optional<Duration> connection_idle_time;
  TimePoint connection_start_time;  // Server only.
  // Server only: when this machine received the first bytes, which is long ago if the process was paused.
  TimePoint arrival_time = kNoDeadline;
  // Server only: how long this node has since waited for the client to send the body. It excludes this node's pauses.
  Duration upload_time{};
  // Server only: a value that handlers keep from one request of a connection to the next. It starts at 0.
  std::shared_ptr<uint64_t> connection_tag;
  // Server only: see HttpServerOptions::acquire_body_credit.
  std::shared_ptr<void> body_credit;
  // Server only: the path as it was sent, if it has an escaped slash, which `path` cannot tell from a separator.
  std::string escaped_path;
  // For make_http_client: if set, the timeout covers only connecting, and the caller cancels a request that stalls.
  std::shared_ptr<HttpProgress> progress;
  // For make_http_client: lowers HttpClientOptions::max_response_bytes.
  size_t max_response_bytes = SIZE_MAX;

  std::optional<std::string_view> find_parameter(std::string_view name) const;
  std::optional<std::string_view> find_header(std::string_view lower_case_name) const;
};

inline constexpr size_t kBodyStepBytes = size_t{256} << 10;

// The state of a request body before its next step is read.
struct BodyProgress {
  std::optional<size_t> declared_bytes;  // Absent for a chunked body.
  size_t received_bytes = 0;
  size_t next_bytes = 0;  // At most kBodyStepBytes.
  // Returns about how many further bytes have arrived and wait to be read. May be empty.
  std::function<size_t()> count_unread_bytes;
};

// The server side of a WebSocket.
class WebSocket {
 public:
  virtual ~WebSocket() = default;
  // Without `ends_message`, the next call continues the message.
  virtual Task<Status> send_text(std::string text, bool ends_message) = 0;
  // Keeps proxies from closing an idle connection. For one caller at a time.
  virtual Task<Status> send_ping() = 0;
};

// Supplies a response body one chunk at a time. The server asks for a chunk only after the socket has taken the
// previous one, and destroys the producer as soon as the body has ended, the client has left or the client has timed
// out (HttpServerLimits::body_timeout). So a producer can hold the memory reservation of what it has yet to send.
class HttpBodyProducer {
 public:
  virtual ~HttpBodyProducer() = default;
  // An empty chunk ends the body. The status has been sent by now, so an error resets the connection, and the client
  // cannot mistake the part that it has received for the whole.
  virtual Task<Result<std::string>> produce_chunk() = 0;
};

struct HttpResponse {
  int status = 200;
  NameValuePairs headers;  // On a client, names are in lower case.
  std::string body;
  // Server only: if set, its chunks follow `body`, with chunked transfer coding.
  std::shared_ptr<HttpBodyProducer> body_producer;
  // Server only: if set, the connection is upgraded and this runs until it returns or the client leaves.
  std::function<Task<>(WebSocket&)> run_web_socket;
  // Server only: closes the connection without sending anything, for clients that retry only on a broken connection.
  bool drops_connection = false;
  // Server only: the connection's next request is expected to be one that a poll period of delay does not harm.
  bool tolerates_polling = false;

  std::optional<std::string_view> find_header(std::string_view lower_case_name) const;
};

// Receives a complete request. It is cancelled if the client disconnects. A Failure that escapes becomes an error
// response.
using HttpHandler = std::function<Task<HttpResponse>(HttpRequest)>;

// Keeps connections alive, and opens more for concurrent requests. For the event loop thread.
class HttpClient {
 public:
  virtual ~HttpClient() = default;
  // `base_url` is http://host:port or https://host:port. Yields kUnreachable if the request was certainly not
  // delivered, or kTimeout (with is_outcome_unknown) if no response arrived. Never resends by itself.
  virtual Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) = 0;
};

}  // namespace wintrail
