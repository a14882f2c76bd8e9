#include "http/http_client.h"

#include <algorithm>
#include <map>

#include "http/http_connection.h"
#include "http/url.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

constexpr size_t kMaxResponseHeaderBytes = size_t{1} << 20;
// For persistent clients. A repeated connection attempt is sooner than the kernel's later SYN retransmissions.
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kHandshakeTimeout = 8s;
constexpr Duration kMinDrainTimeout = 10s;
constexpr size_t kMinConnectionCount = 4;
// Beyond that count, all clients together send a server one handshake in this period, on average. A server that is slow
// enough to keep so many requests waiting cannot afford more.
constexpr Duration kExtraHandshakePeriod = 10ms;
// Spare connections are opened at random times within this period, so that clients which start together take turns.
constexpr Duration kSpareConnectionSpread = 10s;

std::string format_request_header(const BaseUrl& url, const HttpRequest& request, bool keeps_alive) {
  const std::string_view method = request.method.empty() ? std::string_view("GET") : request.method;
  std::string header = fmt::format("{} {}{} HTTP/1.1\r\n", method, url.path_prefix, format_request_target(request));
  if (std::ranges::none_of(request.headers,
                           [](const auto& pair) { return is_equal_ignoring_case(pair.first, "host"); })) {
    append_header(header, "Host", url.host_header);
  }
  append_end_to_end_headers(header, request.headers);
  if (!keeps_alive) append_header(header, "Connection", "close");
  if (!request.body.empty() || (method != "GET" && method != "HEAD")) {
    append_header(header, "Content-Length", std::to_string(request.body.size()));
  }
  return header.append("\r\n");
}

std::shared_ptr<const TlsContext> select_tls_context(const BaseUrl& url, std::shared_ptr<const TlsContext> tls) {
  if (!url.is_https) return nullptr;
  if (tls) return tls;
  static const std::shared_ptr<const TlsContext> system_context = make_client_tls_context({});
  return system_context;
}

// Any input, or its end, means that the server has abandoned an idle connection.
bool is_usable(HttpConnection& idle_connection) { return idle_connection.read_available() == 0; }

struct HttpExchange {
  Result<HttpResponse> response;
  bool is_connection_reusable = false;
};

Task<HttpExchange> exchange_messages(HttpConnection& connection, const BaseUrl& url, std::string_view base_url,
                                     HttpRequest request, const HttpClientOptions& options, TimePoint deadline) {
  try {
    const bool is_sent = co_await connection.write_message(
        format_request_header(url, request, options.max_idle_connection_count > 0), request.body, {deadline});
    std::string().swap(request.body);
    // A server may refuse a request and close before it has read the body, so a failed write still has a response.
    for (;;) {
      const size_t max_body_bytes = std::min(options.max_response_bytes, request.max_response_bytes);
      const auto parser = make_response_parser({kMaxResponseHeaderBytes, max_body_bytes}, request.method == "HEAD");
      co_await connection.read_header(*parser, deadline);
      HttpMessage& message = parser->get_message();
      if (message.status / 100 == 1) continue;
      co_await connection.read_body(*parser, {deadline});
      co_return HttpExchange{HttpResponse{message.status, std::move(message.headers), std::move(message.body)},
                             is_sent && message.keeps_alive && connection.get_unparsed_size() == 0};
    }
  } catch (const Failure& failure) {
    co_return HttpExchange{
        Error{failure.get_error().code == ErrorCode::kTooLarge ? ErrorCode::kTooLarge : ErrorCode::kTimeout,
              fmt::format("no response from {}: {}", base_url, failure.what()), /*is_outcome_unknown=*/true}};
  }
}

// Asks the kernel, because its buffers take and hold megabytes between two calls on a slow link.
Task<> record_progress(const Stream& stream, std::shared_ptr<HttpProgress> progress) {
  constexpr Duration kSampleInterval = 250ms;
  EventLoop& loop = stream.get_loop();
  *progress = {loop.get_time(), loop.get_time(), loop.get_time()};
  for (auto old_counts = stream.count_transferred_bytes();;) {
    co_await sleep_for(loop, kSampleInterval);
    const auto counts = stream.count_transferred_bytes();
    if (counts.first != old_counts.first) progress->last_send_time = loop.get_time();
    if (counts.second != old_counts.second) progress->last_receive_time = loop.get_time();
    old_counts = counts;
  }
}

class PooledHttpClient final : public HttpClient {
 public:
  PooledHttpClient(EventLoop& loop, HttpClientOptions options) : loop_(loop), options_(std::move(options)) {}

  Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) override {
    TimePoint deadline = loop_.get_deadline_after(timeout);
    try {
      Pool& pool = get_pool(base_url);
      std::optional<HttpConnection> connection = take_idle_connection(pool);
      if (!connection) {
        connection.emplace(
            co_await connect_stream(loop_, pool.url.address, select_tls_context(pool.url, options_.tls), deadline));
      }
      // A process that was frozen meanwhile must not send a request that its caller considers obsolete.
      if (loop_.get_time() >= deadline) throw_failure(ErrorCode::kUnreachable, "timed out connecting to {}", base_url);
      TaskScope sampler;
      if (request.progress) {
        sampler.spawn_task(record_progress(connection->get_stream(), request.progress));
        deadline = kNoDeadline;
      }
      HttpExchange exchange =
          co_await exchange_messages(*connection, pool.url, base_url, std::move(request), options_, deadline);
      if (exchange.is_connection_reusable && pool.idle_connections.size() < options_.max_idle_connection_count) {
        pool.idle_connections.push_back({std::move(*connection), loop_.get_time() + options_.idle_timeout});
      }
      co_return std::move(exchange.response);
    } catch (const Failure& failure) {
      co_return failure.get_error();
    }
  }

 private:
  struct IdleConnection {
    HttpConnection connection;
    TimePoint expiry;
  };
  struct Pool {
    BaseUrl url;
    std::vector<IdleConnection> idle_connections;  // The most recently used is last.
  };

  Pool& get_pool(const std::string& base_url) {
    auto entry = pools_.find(base_url);
    if (entry == pools_.end()) entry = pools_.emplace(base_url, Pool{parse_base_url(base_url)}).first;
    return entry->second;
  }

  std::optional<HttpConnection> take_idle_connection(Pool& pool) const {
    auto& idle = pool.idle_connections;
    idle.erase(idle.begin(), std::ranges::upper_bound(idle, loop_.get_time(), {}, &IdleConnection::expiry));
    while (!idle.empty()) {
      HttpConnection connection = std::move(idle.back().connection);
      idle.pop_back();
      if (is_usable(connection)) return connection;
    }
    return std::nullopt;
  }

  EventLoop& loop_;
  HttpClientOptions options_;
  std::map<std::string, Pool> pools_;  // Never erased, so references stay valid across suspensions.
};

// The connections of a persistent client to one server.
class PersistentPool {
 public:
  PersistentPool(EventLoop& loop, std::string base_url, std::shared_ptr<const TlsContext> tls,
                 std::function<size_t()> get_client_count)
      : loop_(loop),
        get_client_count_(std::move(get_client_count)),
        base_url_(std::move(base_url)),
        url_(parse_base_url(base_url_)),
        tls_(select_tls_context(url_, std::move(tls))),
        changed_(loop) {}

  Task<Result<HttpResponse>> send_request(HttpRequest request, TimePoint deadline) {
    const TimePoint extra_connection_time = loop_.get_time() + draw_extra_connection_delay();
    for (const uint64_t failure_count = connect_failure_count_;;) {
      remove_closed_connections();
      if (!idle_connections_.empty()) break;
      if (failure_count != connect_failure_count_) co_return connect_error_;
      if (loop_.get_time() >= deadline) {
        co_return make_error(ErrorCode::kUnreachable, "no connection to {} became available in time", base_url_);
      }
      if (is_connecting_) {
        co_await changed_.wait_for_notification(deadline);
      } else if (busy_connection_count_ < kMinConnectionCount || loop_.get_time() >= extra_connection_time) {
        scope_.spawn_task(open_connection());
      } else {
        co_await changed_.wait_for_notification(std::min(deadline, extra_connection_time));
      }
    }
    HttpConnection connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    const Future<Result<HttpResponse>> response(loop_);
    scope_.spawn_task(run_exchange(std::move(connection), std::move(request),
                                   std::max(deadline, loop_.get_time() + kMinDrainTimeout), response));
    if (auto result = co_await response.wait_until(deadline)) co_return std::move(*result);
    co_return Error{ErrorCode::kTimeout, fmt::format("no response from {} in time", base_url_),
                    /*is_outcome_unknown=*/true};
  }

 private:
  void remove_closed_connections() {
    while (!idle_connections_.empty() && !is_usable(idle_connections_.back())) idle_connections_.pop_back();
  }

  Duration draw_extra_connection_delay() {
    if (!tls_) return 0s;
    return Duration(loop_.draw_random() % (2 * kExtraHandshakePeriod.count() * get_client_count_() + 1));
  }

  Task<> run_exchange(HttpConnection connection, HttpRequest request, TimePoint deadline,
                      Future<Result<HttpResponse>> response) {
    ++busy_connection_count_;
    HttpExchange exchange =
        co_await exchange_messages(connection, url_, base_url_, std::move(request), HttpClientOptions(), deadline);
    --busy_connection_count_;
    response.set_value(std::move(exchange.response));
    if (!exchange.is_connection_reusable) {
      // The server may have restarted without closing the others, and each would fail one more request.
      if (loop_.get_time() < deadline) idle_connections_.clear();
      changed_.notify_all();
      co_return;
    }
    idle_connections_.push_back(std::move(connection));
    changed_.notify_all();
    if (needs_spare_connection() && !std::exchange(is_opening_spares_, true))
      scope_.spawn_task(open_spare_connections());
  }

  Task<> open_connection() {
    is_connecting_ = true;
    try {
      auto stream =
          std::make_unique<Stream>(co_await connect_socket(loop_, url_.address, loop_.get_time() + kConnectTimeout));
      if (tls_) co_await stream->connect_tls(*tls_, url_.address.host, loop_.get_time() + kHandshakeTimeout);
      idle_connections_.emplace_back(std::move(stream));
    } catch (const Failure& failure) {
      connect_error_ = failure.get_error();
      ++connect_failure_count_;
    }
    is_connecting_ = false;
    changed_.notify_all();
  }

  bool needs_spare_connection() const {
    return tls_ && idle_connections_.size() + busy_connection_count_ < kMinConnectionCount;
  }

  Task<> open_spare_connections() {
    for (size_t attempt_count = 0; attempt_count < kMinConnectionCount && needs_spare_connection(); ++attempt_count) {
      co_await sleep_for(loop_, Duration(loop_.draw_random() % kSpareConnectionSpread.count()));
      if (!is_connecting_ && needs_spare_connection()) co_await open_connection();
    }
    is_opening_spares_ = false;
  }

  EventLoop& loop_;
  const std::function<size_t()> get_client_count_;
  const std::string base_url_;
  const BaseUrl url_;
  const std::shared_ptr<const TlsContext> tls_;
  std::vector<HttpConnection> idle_connections_;
  size_t busy_connection_count_ = 0;
  bool is_connecting_ = false;
  bool is_opening_spares_ = false;
  uint64_t connect_failure_count_ = 0;
  Error connect_error_;
  Signal changed_;
  TaskScope scope_;
};

class PersistentHttpClient final : public HttpClient {
 public:
  PersistentHttpClient(EventLoop& loop, std::shared_ptr<const TlsContext> tls, std::function<size_t()> get_client_count)
      : loop_(loop), tls_(std::move(tls)), get_client_count_(std::move(get_client_count)) {}

  Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) override {
    try {
      PersistentPool& pool = pools_.try_emplace(base_url, loop_, base_url, tls_, get_client_count_).first->second;
      co_return co_await pool.send_request(std::move(request), loop_.get_deadline_after(timeout));
    } catch (const Failure& failure) {
      co_return failure.get_error();
    }
  }

 private:
  EventLoop& loop_;
  const std::shared_ptr<const TlsContext> tls_;
  const std::function<size_t()> get_client_count_;
  std::map<std::string, PersistentPool> pools_;
};

}  // namespace

std::unique_ptr<HttpClient> make_persistent_http_client(EventLoop& loop, std::shared_ptr<const TlsContext> tls,
                                                        std::function<size_t()> get_client_count) {
  return std::make_unique<PersistentHttpClient>(loop, std::move(tls), std::move(get_client_count));
}

std::unique_ptr<HttpClient> make_http_client(EventLoop& loop, HttpClientOptions options) {
  return std::make_unique<PooledHttpClient>(loop, std::move(options));
}

}  // namespace wintrail
