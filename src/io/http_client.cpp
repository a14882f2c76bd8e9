#include "io/http_client.h"

#include <algorithm>
#include <map>

#include "io/http_connection.h"
#include "io/url.h"

namespace wintrail {
namespace {

constexpr size_t kMaxResponseHeaderBytes = size_t{1} << 20;

std::string format_request_header(const BaseUrl& url, const HttpRequest& request) {
  const std::string_view method = request.method.empty() ? std::string_view("GET") : request.method;
  std::string header = fmt::format("{} {}{} HTTP/1.1\r\n", method, url.path_prefix, format_request_target(request));
  if (std::ranges::none_of(request.headers,
                           [](const auto& pair) { return is_equal_ignoring_case(pair.first, "host"); })) {
    append_header(header, "Host", url.host_header);
  }
  append_end_to_end_headers(header, request.headers);
  if (!request.body.empty() || (method != "GET" && method != "HEAD")) {
    append_header(header, "Content-Length", std::to_string(request.body.size()));
  }
  return header.append("\r\n");
}

class PooledHttpClient final : public HttpClient {
 public:
  PooledHttpClient(EventLoop& loop, HttpClientOptions options) : loop_(loop), options_(std::move(options)) {}

  Task<Result<HttpResponse>> send_request(std::string base_url, HttpRequest request, Duration timeout) override {
    const TimePoint deadline = loop_.get_deadline_after(timeout);
    std::optional<HttpConnection> connection;
    try {
      Pool& pool = get_pool(base_url);
      connection = take_idle_connection(pool);
      if (!connection) {
        connection.emplace(co_await connect_stream(loop_, pool.url.address, get_tls_context(pool.url), deadline));
      }
      const bool is_sent =
          co_await connection->write_message(format_request_header(pool.url, request), request.body, {deadline});
      std::string().swap(request.body);
      // A server may refuse a request and close before it has read the body, so a failed write still has a response.
      HttpMessage message = co_await read_response(*connection, request.method == "HEAD", deadline);
      if (is_sent && message.keeps_alive && connection->get_unparsed_size() == 0 &&
          pool.idle_connections.size() < options_.max_idle_connection_count) {
        pool.idle_connections.push_back({std::move(*connection), loop_.get_time() + options_.idle_timeout});
      }
      co_return HttpResponse{message.status, std::move(message.headers), std::move(message.body)};
    } catch (const Failure& failure) {
      if (!connection) co_return failure.get_error();
      co_return Error{failure.get_error().code == ErrorCode::kTooLarge ? ErrorCode::kTooLarge : ErrorCode::kTimeout,
                      fmt::format("no response from {}: {}", base_url, failure.what()), /*is_outcome_unknown=*/true};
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

  std::shared_ptr<const TlsContext> get_tls_context(const BaseUrl& url) const {
    if (!url.is_https) return nullptr;
    if (options_.tls) return options_.tls;
    static const std::shared_ptr<const TlsContext> system_context = make_client_tls_context({});
    return system_context;
  }

  std::optional<HttpConnection> take_idle_connection(Pool& pool) const {
    auto& idle = pool.idle_connections;
    idle.erase(idle.begin(), std::ranges::upper_bound(idle, loop_.get_time(), {}, &IdleConnection::expiry));
    while (!idle.empty()) {
      HttpConnection connection = std::move(idle.back().connection);
      idle.pop_back();
      // Any input, or its end, means that the server has abandoned the connection.
      if (connection.read_available() == 0) return connection;
    }
    return std::nullopt;
  }

  Task<HttpMessage> read_response(HttpConnection& connection, bool is_head_request, TimePoint deadline) const {
    for (;;) {
      const auto parser = make_response_parser({kMaxResponseHeaderBytes, options_.max_response_bytes}, is_head_request);
      co_await connection.read_header(*parser, deadline);
      if (parser->get_message().status / 100 == 1) continue;
      co_await connection.read_body(*parser, {deadline});
      co_return std::move(parser->get_message());
    }
  }

  EventLoop& loop_;
  HttpClientOptions options_;
  std::map<std::string, Pool> pools_;  // Never erased, so references stay valid across suspensions.
};

}  // namespace

std::unique_ptr<HttpClient> make_http_client(EventLoop& loop, HttpClientOptions options) {
  return std::make_unique<PooledHttpClient>(loop, std::move(options));
}

}  // namespace wintrail
