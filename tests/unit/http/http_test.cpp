#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "http/http_client.h"
#include "http/http_connection.h"
#include "http/http_server.h"
#include "http/url.h"
#include "runtime/work_scheduler.h"
#include "support/loopback_support.h"

namespace wintrail {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr std::string_view kUpgradeHeaders =
    " HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
    "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

class RepeatingProducer final : public HttpBodyProducer {
 public:
  RepeatingProducer(std::string chunk, size_t chunk_count, Result<std::string> ending = std::string())
      : chunk_(std::move(chunk)), remaining_count_(chunk_count), ending_(std::move(ending)) {}

  Task<Result<std::string>> produce_chunk() override {
    if (remaining_count_ == 0) co_return ending_;
    --remaining_count_;
    co_return chunk_;
  }
  size_t get_remaining_count() const { return remaining_count_; }

 private:
  std::string chunk_;
  size_t remaining_count_;
  Result<std::string> ending_;
};

class HttpTest : public testing::Test {
 protected:
  explicit HttpTest(EventLoopOptions loop_options = {}) : loop(loop_options) {}

  void start_server() {
    options.handle_request = [this](HttpRequest request) { return handle_request(std::move(request)); };
    options.make_error_response = [](const HttpRequest& /*request*/, const Error& error) {
      return HttpResponse{.status = 400, .body = fmt::format("[{}]", get_error_name(error.code))};
    };
    server = make_http_server(loop, options);
    port = server->get_port();
  }

  Task<HttpResponse> handle_request(HttpRequest request) {
    last_request = request;
    EXPECT_GE(request.body.capacity(), request.body.size() + kBodyPadding);
    if (request.path == "/fail") throw_failure(ErrorCode::kNotFound, "no such path");
    if (request.path == "/refuse") co_return HttpResponse{.status = 503, .body = "empty"};
    if (request.path == "/drop") co_return HttpResponse{.drops_connection = true};
    if (request.path == "/inject") co_return HttpResponse{.headers = {{"Name", "a\r\nInjected: b"}}};
    if (request.path.starts_with("/socket")) {
      co_return HttpResponse{.run_web_socket = [this](WebSocket& socket) { return run_web_socket(socket); }};
    }
    if (request.path == "/stream") co_return HttpResponse{.body = request.body, .body_producer = std::move(producer)};
    if (request.path == "/slow") co_await sleep_for(loop, 210ms);
    if (request.path == "/wait") co_await wait_for_release();
    co_return HttpResponse{.headers = {{"X-Path", request.path}},
                           .body = request.body.empty() ? "empty" : request.body};
  }

  Task<> run_web_socket(WebSocket& socket) {
    EXPECT_TRUE(co_await socket.send_text(std::string(3'000'000, 'x') + "end", /*ends_message=*/true));
    if (last_request->path == "/socket/fail") throw_failure(ErrorCode::kBadRequest, "the reason");
    co_await wait_for_release();
  }

  Task<> wait_for_release() {
    ++waiting_count;
    const absl::Cleanup leave = [this] { --waiting_count; };
    co_await released.wait_for_notification(kNoDeadline);
  }

  Task<Status> wait_for_credit(Status outcome) {
    co_await wait_for_release();
    co_return outcome;
  }

  std::string get_url() const { return fmt::format("{}://{}:{}", options.tls ? "https" : "http", host, port); }
  Task<Result<HttpResponse>> start_request(HttpRequest request, Duration timeout = kTestTimeout) {
    return client->send_request(get_url(), std::move(request), timeout);
  }
  Result<HttpResponse> post_body(std::string path, std::string body = "") {
    return loop.run_task(start_request({.method = "POST", .path = std::move(path), .body = std::move(body)}));
  }
  std::string exchange_bytes(std::string_view bytes) {
    RawClient raw(loop, port);
    raw.send_bytes(bytes);
    return raw.read_until_closed();
  }
  void wait_for_waiting_count(int expected) {
    ASSERT_TRUE(run_until(loop, [&] { return waiting_count == expected; }));
  }
  void start_tls_server(TlsOptions server_tls) {
    options.tls = make_server_tls_context(server_tls);
    start_server();
  }
  void use_tls_client(const TlsOptions& tls) { client = make_http_client(loop, {.tls = make_client_tls_context(tls)}); }

  EventLoop loop;
  TemporaryDirectory directory;
  HttpServerOptions options{.listen_address = "127.0.0.1:0"};
  std::string host = "127.0.0.1";
  uint16_t port = 0;
  std::optional<HttpRequest> last_request;
  std::shared_ptr<RepeatingProducer> producer;
  int waiting_count = 0;
  Signal released{loop};
  std::unique_ptr<HttpServer> server;
  std::unique_ptr<HttpClient> client = make_http_client(loop);
};

TEST(UrlTest, ParsesUnescapedQueries) {
  HttpRequest request;
  parse_request_target(R"(http://h:1/a+b%2Fc?query={a="b"}+|=+"100%"&&flag&x=%4a%zz%4)", request);
  EXPECT_EQ(request.path, "/a+b/c");
  EXPECT_EQ(request.parameters, (NameValuePairs{{"query", R"({a="b"} |= "100%")"}, {"flag", ""}, {"x", "J%zz%4"}}));
}

TEST(UrlTest, ParsesBaseUrls) {
  const BaseUrl url = parse_base_url("https://[::1]/prefix/");
  EXPECT_EQ(std::tuple(url.address.host, url.address.port, url.path_prefix), std::tuple("::1", 443, "/prefix"));
  for (const char* text : {"", "localhost:3100", "ftp://host", "http://", "http://host:99999"}) {
    EXPECT_THROW(parse_base_url(text), Failure) << text;
  }
}

TEST_F(HttpTest, PersistentClientKeepsTheConnectionOfAnAbandonedRequest) {
  start_server();
  client = make_persistent_http_client(loop, nullptr, [] { return 1; });
  const Result<HttpResponse> abandoned = loop.run_task(start_request({.path = "/wait"}, 100ms));
  ASSERT_FALSE(abandoned);
  EXPECT_TRUE(abandoned.get_error().is_outcome_unknown);
  // A closed connection would cancel the handler.
  loop.run_task(sleep_for(loop, 300ms));
  EXPECT_EQ(waiting_count, 1);
  EXPECT_EQ(post_body("/", "second")->body, "second");
  released.notify_all();
  wait_for_waiting_count(0);
  // The late response is discarded, and never mistaken for that of another request.
  for (const char* body : {"third", "fourth", "fifth"}) EXPECT_EQ(post_body("/", body)->body, body);

  server.reset();
  loop.run_task(sleep_for(loop, 20ms));
  EXPECT_EQ(post_body("/").get_error().code, ErrorCode::kUnreachable);
}

TEST_F(HttpTest, RoundTripsRequestsOnOneConnection) {
  start_server();
  host = "localhost";
  const NameValuePairs parameters{{"a b", "+&=%\r\n\xff"}, {"empty", ""}};
  for (const size_t size : {1, 13'900, 14'000, 100'000, 20'000'000}) {
    const std::string body = make_random_bytes(size);
    const auto response = loop.run_task(start_request({"POST", "/a b?#%", parameters, {{"X-Name", "value"}}, body}));
    EXPECT_TRUE(response->body == body);
    EXPECT_EQ(response->find_header("x-path"), "/a b?#%");
    EXPECT_EQ(last_request->parameters, parameters);
    EXPECT_EQ(last_request->find_header("x-name"), "value");
    EXPECT_EQ(last_request->connection_idle_time.has_value(), size > 1);
  }
  EXPECT_EQ(loop.run_task(start_request({.method = "HEAD"}))->body, "");
  EXPECT_EQ(post_body("/fail")->body, "[not_found]");
  EXPECT_EQ(post_body("/inject")->find_header("injected"), std::nullopt);
  EXPECT_TRUE(last_request->connection_idle_time);
}

TEST_F(HttpTest, AnswersPipelinedRequestsSplitAtEveryByte) {
  start_server();
  const std::string_view requests =
      "POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\n4;x=y\r\n+two\r\n0\r\nTrailer: 1\r\n\r\n"
      "\r\nPOST /b HTTP/1.1\r\nContent-Length: 5\r\n\r\nthreeGET /c HTTP/1.0\r\n\r\n";
  const auto is_expected = testing::ContainsRegex("one\\+twoHTTP.*threeHTTP.*Connection: close.*empty$");
  EXPECT_THAT(exchange_bytes(requests), is_expected);
  RawClient raw(loop, port);
  for (const char& byte : requests) {
    raw.send_bytes({&byte, 1});
    loop.run_task(sleep_for(loop, 200us));
  }
  EXPECT_THAT(raw.read_until_closed(), is_expected);
}

TEST_F(HttpTest, SendsContinueOnlyForAnAcceptableRequest) {
  options.inspect_headers = [](const HttpRequest& request) -> std::optional<HttpResponse> {
    if (request.path == "/secret") return HttpResponse{.status = 401};
    return std::nullopt;
  };
  start_server();
  const auto format_header = [](std::string_view path, size_t size) {
    return fmt::format("POST {} HTTP/1.1\r\nExpect: 100-Continue\r\nContent-Length: {}\r\n\r\n", path, size);
  };
  EXPECT_THAT(exchange_bytes(format_header("/secret", 4)), StartsWith("HTTP/1.1 401"));
  EXPECT_THAT(exchange_bytes(format_header("/", 1 << 30)), AllOf(StartsWith("HTTP/1.1 400"), EndsWith("[too_large]")));
  EXPECT_FALSE(last_request);
  RawClient raw(loop, port);
  raw.send_bytes(format_header("/", 4));
  EXPECT_EQ(raw.read_until("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  raw.send_bytes("body");
  EXPECT_THAT(raw.read_until("body"), EndsWith("body"));
}

TEST_F(HttpTest, ReadsABodyOnlyAsFarAsItsCredit) {
  std::vector<std::tuple<std::optional<size_t>, size_t, size_t>> steps;
  options.acquire_body_credit = [&](HttpRequest& request, BodyProgress progress) {
    steps.emplace_back(progress.declared_bytes, progress.received_bytes, progress.next_bytes);
    request.body_credit = std::make_shared<int>();
    return wait_for_credit(Ok{});
  };
  start_server();
  const std::string body = make_random_bytes(kBodyStepBytes + 5);
  RunningTask request(loop, start_request({.method = "POST", .body = body}));
  for (const size_t step_count : {1, 2}) {
    ASSERT_TRUE(run_until(loop, [&] { return steps.size() == step_count; }));
    EXPECT_FALSE(last_request);
    released.notify_all();
  }
  EXPECT_TRUE(request.wait_for_value()->body == body);
  EXPECT_TRUE(last_request->body_credit);
  EXPECT_THAT(steps, testing::ElementsAre(std::tuple(body.size(), 0, kBodyStepBytes),
                                          std::tuple(body.size(), kBodyStepBytes, 5)));
}

Task<Status> pause_body(EventLoop& loop, BodyProgress progress, size_t& max_unread_bytes) {
  co_await sleep_for(loop, 5ms);
  max_unread_bytes = std::max(max_unread_bytes, progress.count_unread_bytes());
  co_return Ok{};
}

TEST_F(HttpTest, LittleOfABodyArrivesAheadOfItsCreditOnACongestedLink) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  int value = 0;
  socklen_t size = sizeof value;
  if (getsockopt(probe.get(), SOL_SOCKET, SO_BUF_LOCK, &value, &size) != 0) GTEST_SKIP() << "needs SO_BUF_LOCK";
  ASSERT_EQ(getsockopt(probe.get(), SOL_SOCKET, SO_RCVBUF, &value, &size), 0);
  size_t max_unread_bytes = 0;
  options.is_link_congested = [] { return true; };
  options.acquire_body_credit = [&](HttpRequest& /*request*/, BodyProgress progress) {
    return pause_body(loop, std::move(progress), max_unread_bytes);
  };
  start_server();
  const std::string body(16 * kBodyStepBytes, 'x');
  RunningTask request(loop, start_request({.method = "POST", .body = body}));
  EXPECT_TRUE(request.wait_for_value()->body == body);
  EXPECT_GT(max_unread_bytes, 0U);
  EXPECT_LE(max_unread_bytes, 2 * static_cast<size_t>(value));
}

TEST_F(HttpTest, ARefusalBeforeASmallBodyKeepsTheConnection) {
  options.acquire_body_credit = [&](HttpRequest& /*request*/, BodyProgress /*progress*/) {
    return wait_for_credit(make_error(ErrorCode::kOverloaded, "no credit"));
  };
  start_server();
  RawClient raw(loop, port);
  const std::string body = std::string(50'000, '\n') + "GET /inner HTTP/1.1\r\n\r\n";
  raw.send_bytes(
      fmt::format("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}GET /next HTTP/1.0\r\n\r\n", body.size(), body));
  wait_for_waiting_count(1);
  released.notify_all();
  EXPECT_THAT(raw.read_until_closed(),
              AllOf(HasSubstr("[overloaded]HTTP/1.1 200"), HasSubstr("/next"), Not(HasSubstr("/inner"))));
}

TEST_F(HttpTest, RefusesMalformedAndOversizedRequests) {
  options.limits.max_body_bytes = 1000;
  start_server();
  for (const char* request : {"\x16\x03\x01", "GET\r\n\r\n", "POST / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n",
                              "POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
                              "POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
                              "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"}) {
    EXPECT_THAT(exchange_bytes(request), EndsWith("[bad_request]")) << request;
  }
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.1\r\nA: " + std::string(100'000, 'a')), StartsWith("HTTP/1.1 431"));
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(exchange_bytes(chunked + "3e9\r\n" + std::string(1001, 'a')), EndsWith("[too_large]"));
  EXPECT_THAT(exchange_bytes(chunked + "1;" + std::string(100'000, 'a')), EndsWith("[too_large]"));
  // The client sends all of this before it reads.
  EXPECT_EQ(post_body("/", make_random_bytes(30'000'000))->body, "[too_large]");
  EXPECT_FALSE(last_request);
  EXPECT_EQ(post_body("/", std::string(1000, 'a'))->status, 200);
}

TEST_F(HttpTest, LimitsTheNumberOfParametersAndHeaders) {
  start_server();
  std::string parameters;
  std::string headers;
  for (int index = 0; index < 999; ++index) {
    parameters += "a&";
    headers += "a:\r\n";
  }
  const auto send = [&](const std::string& query, const std::string& fields) {
    return exchange_bytes(fmt::format("GET /?{} HTTP/1.1\r\n{}Connection: close\r\n\r\n", query, fields));
  };
  EXPECT_THAT(send(parameters + "a", headers), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(send(parameters + "a&a", ""), EndsWith("[too_large]"));
  EXPECT_THAT(send("", headers + "a:\r\n"), EndsWith("[too_large]"));
}

TEST_F(HttpTest, LargeHeadersShareABudgetThatUsualOnesDoNotNeed) {
  options.limits.max_buffered_header_bytes = 150'000;
  start_server();
  const std::string large_header = "Connection: close\r\nA: " + std::string(50'000, 'a');
  RawClient waiting(loop, port);
  waiting.send_bytes("GET /wait HTTP/1.1\r\n" + large_header + "\r\n\r\n");
  wait_for_waiting_count(1);
  // An unfinished header is charged too.
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.1\r\n" + large_header), EndsWith("[overloaded]"));
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.1\r\nConnection: close\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  released.notify_all();
  waiting.read_until_closed();
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.1\r\n" + large_header + "\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpTest, MethodCountsAgainstTheHeaderBudget) {
  options.limits.max_buffered_header_bytes = 10'000;
  start_server();
  // It takes over 8 KiB only once it is parsed, and only with its method.
  const std::string request =
      std::string(4200, 'A') + " /wait HTTP/1.1\r\nConnection: close\r\nA: " + std::string(3800, 'a') + "\r\n\r\n";
  RawClient waiting(loop, port);
  waiting.send_bytes(request);
  wait_for_waiting_count(1);
  EXPECT_THAT(exchange_bytes(request), EndsWith("[overloaded]"));
}

TEST_F(HttpTest, ATruncatedUploadNeverReachesTheHandler) {
  start_server();
  for (const char* request : {"POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\nshort",
                              "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nshort\r\n"}) {
    {
      RawClient raw(loop, port);
      raw.send_bytes(request);
      ASSERT_TRUE(run_until(loop, [&] { return server->get_statistics().buffered_body_bytes > 0; }));
    }
    ASSERT_TRUE(run_until(loop, [&] { return server->get_statistics().connection_count == 0; }));
    EXPECT_EQ(server->get_statistics().buffered_body_bytes, 0);
  }
  EXPECT_FALSE(last_request);
}

TEST_F(HttpTest, LargeUploadsDoNotStarveSmallOnes) {
  options.limits.max_buffered_body_bytes = 12'000'000;
  start_server();
  RawClient stalled(loop, port);
  stalled.send_bytes("POST / HTTP/1.1\r\nContent-Length: 5000000\r\n\r\n");
  ASSERT_TRUE(run_until(loop, [&] { return server->get_statistics().buffered_body_bytes > 0; }));
  EXPECT_EQ(post_body("/", std::string(5'000'000, 'a'))->body, "[overloaded]");
  EXPECT_EQ(post_body("/", "small")->body, "small");
}

TEST_F(HttpTest, RefusesConnectionsBeyondTheLimit) {
  options.limits.max_connection_count = 1;
  start_server();
  std::optional<RawClient> first(std::in_place, loop, port);
  EXPECT_EQ(post_body("/")->body, "[overloaded]");
  first.reset();
  ASSERT_TRUE(run_until(loop, [&] { return server->get_statistics().connection_count == 0; }));
  EXPECT_EQ(post_body("/")->status, 200);
}

TEST_F(HttpTest, TimesOutSlowClients) {
  options.limits.header_timeout = options.limits.body_timeout = 30ms;
  options.limits.idle_timeout = 500ms;
  start_server();
  EXPECT_THAT(exchange_bytes("GET / HT"), EndsWith("[timeout]"));
  EXPECT_THAT(exchange_bytes("POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\nshort"), EndsWith("[timeout]"));
  EXPECT_EQ(exchange_bytes(""), "");
}

TEST_F(HttpTest, StreamsABodyToEachKindOfClient) {
  start_server();
  producer = std::make_shared<RepeatingProducer>(std::string(100'000, 'x'), 200);
  EXPECT_TRUE(post_body("/stream", "first")->body == std::string("first").append(20'000'000, 'x'));
  producer = std::make_shared<RepeatingProducer>("abc", 2);
  EXPECT_EQ(loop.run_task(start_request({.method = "HEAD", .path = "/stream"}))->body, "");
  producer = std::make_shared<RepeatingProducer>("abc", 0);
  EXPECT_EQ(post_body("/stream")->body, "");
  EXPECT_EQ(server->get_statistics().connection_count, 1);
  producer = std::make_shared<RepeatingProducer>("abc", 2);
  EXPECT_THAT(exchange_bytes("GET /stream HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"),
              EndsWith("Connection: close\r\n\r\nabcabc"));
}

TEST_F(HttpTest, AFailedProducerNeverYieldsACompleteResponse) {
  start_server();
  producer = std::make_shared<RepeatingProducer>("abc", 2, make_error(ErrorCode::kTimeout, "the source failed"));
  EXPECT_FALSE(post_body("/stream"));
}

TEST_F(HttpTest, AClientThatStopsReadingStopsAndReleasesTheProducer) {
  options.limits.body_timeout = 100ms;
  start_server();
  const auto observed = producer = std::make_shared<RepeatingProducer>(std::string(1'000'000, 'x'), 1000);
  RawClient raw(loop, port);
  raw.send_bytes("GET /stream HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(run_until(loop, [&] { return observed.use_count() == 1; }));
  EXPECT_GT(observed->get_remaining_count(), 900);
}

TEST_F(HttpTest, CancellingARequestCancelsItsHandler) {
  start_server();
  {
    const RunningTask request(loop, start_request({.path = "/wait"}));
    wait_for_waiting_count(1);
  }
  wait_for_waiting_count(0);
}

TEST_F(HttpTest, DrainClosesOnlyOlderConnections) {
  std::optional<TimePoint> drain_start_time;
  options.get_drain_start_time = [&drain_start_time] { return drain_start_time; };
  start_server();
  EXPECT_EQ(post_body("/")->find_header("connection"), std::nullopt);
  drain_start_time = loop.get_time();
  EXPECT_EQ(post_body("/")->find_header("connection"), "close");
  EXPECT_EQ(post_body("/")->find_header("connection"), std::nullopt);
}

// After a slow POST, the connection is read through the BatchPoller.
TEST_F(HttpTest, APolledConnectionCarriesEverySizeAndNoticesADisconnect) {
  start_server();
  for (const size_t size : {1, 400'000, 20'000'000, 1}) {
    const std::string body = make_random_bytes(size);
    EXPECT_TRUE(post_body("/slow", body)->body == body);
  }
  {
    const RunningTask request(loop, start_request({.path = "/wait"}));
    wait_for_waiting_count(1);
    EXPECT_TRUE(last_request->connection_idle_time);
  }
  wait_for_waiting_count(0);
}

TEST_F(HttpTest, HalfClosedClientGetsItsResponses) {
  start_server();
  RawClient raw(loop, port);
  raw.send_bytes(
      "GET /slow HTTP/1.1\r\nHost: x\r\n\r\nPOST /slow HTTP/1.1\r\nHost: x\r\nContent-Length: 4\r\n\r\nlast");
  raw.shut_down_output();
  EXPECT_THAT(raw.read_until_closed(),
              AllOf(StartsWith("HTTP/1.1 200 OK\r\n"), HasSubstr("emptyHTTP/1.1 200 OK\r\n"), EndsWith("last")));
}

TEST_F(HttpTest, AbandonedTlsHandshakeIsNotStarted) {
  start_tls_server(create_certificate(directory, "server"));
  // The server would answer this truncated hello with an alert.
  const std::string hello("\x16\x03\x01\x00\x05\x01\x00\x00\x01\x00", 10);
  ASSERT_THAT(exchange_bytes(hello), StartsWith("\x15"));
  RawClient raw(loop, port);
  raw.send_bytes(hello);
  raw.shut_down_output();
  EXPECT_EQ(raw.read_until_closed(), "");
}

TEST_F(HttpTest, TlsHandshakesHaveTheBackgroundPriorityOnlyWhileShortOfCpu) {
  bool is_short_of_cpu = true;
  options.is_short_of_cpu = [&] { return is_short_of_cpu; };
  const TlsOptions tls = create_certificate(directory, "server");
  start_tls_server(tls);
  const auto get_urgent_cpu_time = [&] {
    return loop.get_work_statistics()[static_cast<size_t>(WorkClass::kClientHandshake)].cpu_time;
  };
  use_tls_client({.ca_file = tls.ca_file});
  ASSERT_TRUE(post_body("/"));
  EXPECT_EQ(get_urgent_cpu_time(), 0s);
  EXPECT_EQ(get_priority(WorkClass::kDeferredHandshake), WorkPriority::kBackground);
  is_short_of_cpu = false;
  use_tls_client({.ca_file = tls.ca_file});
  ASSERT_TRUE(post_body("/"));
  EXPECT_GT(get_urgent_cpu_time(), 0s);
}

TEST_F(HttpTest, NewConnectionIsShedOnlyIfItsHostMostlyQueries) {
  options.limits.max_handshake_count = 0;
  options.inspect_headers = [](HttpRequest& request) -> std::optional<HttpResponse> {
    request.kind = request.path == "/insert" ? RequestKind::kInsert : RequestKind::kQuery;
    return std::nullopt;
  };
  start_server();
  std::deque<RawClient> clients;
  const auto is_served = [&](std::string_view path) {
    clients.emplace_back(loop, port).send_bytes(fmt::format("GET {} HTTP/1.1\r\nHost: a\r\n\r\n", path));
    return !clients.back().read_until("empty").empty();
  };
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(is_served("/insert"));
  for (int index = 0; index <= 164; ++index) ASSERT_TRUE(is_served("/query"));
  EXPECT_EQ(RawClient(loop, port).read_until_closed(), "");
  EXPECT_EQ(server->get_statistics().dropped_connection_count, 1);
}

TEST_F(HttpTest, QueryOfAFloodingHostIsRefusedAtOnceAndKeepsItsConnection) {
  options.limits.max_handshake_count = 0;
  options.inspect_headers = [](HttpRequest& request) -> std::optional<HttpResponse> {
    request.kind = request.path == "/insert" ? RequestKind::kInsert : RequestKind::kQuery;
    return std::nullopt;
  };
  start_server();
  std::deque<RawClient> clients;
  for (int index = 0; index < 65; ++index) {
    clients.emplace_back(loop, port).send_bytes("GET /refuse HTTP/1.1\r\nHost: a\r\n\r\n");
    ASSERT_THAT(clients.back().read_until("empty"), StartsWith("HTTP/1.1 503"));
  }
  clients.front().send_bytes(
      "GET /query HTTP/1.1\r\nHost: a\r\n\r\nGET /insert HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(clients.front().read_until_closed(),
              testing::AllOf(testing::HasSubstr("[overloaded]"), testing::HasSubstr("X-Path: /insert")));
}

TEST_F(HttpTest, DisconnectOfAKeylessInsertIsSeenBeforeItsRetry) {
  constexpr int kAttemptCount = 8;
  options.inspect_headers = [](HttpRequest& request) -> std::optional<HttpResponse> {
    request.kind = RequestKind::kInsert;
    return std::nullopt;
  };
  start_server();
  int overlap_count = 0;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    {
      // After a slow insert, the connection is polled on a timer.
      RawClient raw(loop, port);
      raw.send_bytes("POST /slow HTTP/1.1\r\nHost: a\r\n\r\n");
      raw.read_until("empty");
      raw.send_bytes("POST /wait HTTP/1.1\r\nHost: a\r\n\r\n");
      wait_for_waiting_count(1);
    }
    ASSERT_TRUE(post_body("/retry"));
    overlap_count += waiting_count;
    wait_for_waiting_count(0);
  }
  // The kernel may deliver the packets of two connections in either order.
  EXPECT_LT(overlap_count, kAttemptCount / 2);
}

TEST_F(HttpTest, InsertOvertakesTheRequestsOfAHostWithManyConnections) {
  constexpr size_t kFloodCount = 400;
  std::vector<std::string> paths;
  options.inspect_headers = [&](HttpRequest& request) -> std::optional<HttpResponse> {
    request.kind = request.path == "/insert" ? RequestKind::kInsert : RequestKind::kQuery;
    paths.push_back(request.path);
    return std::nullopt;
  };
  start_server();
  const auto send_request = [&](RawClient& client, std::string_view path) {
    ASSERT_TRUE(client.write_bytes(fmt::format("GET {} HTTP/1.1\r\nHost: a\r\n\r\n", path)));
  };
  std::deque<RawClient> clients;
  while (clients.size() <= kFloodCount) clients.emplace_back(loop, port);
  for (const size_t request_count : {kFloodCount + 1, 2 * (kFloodCount + 1)}) {
    // All of these are ready before the server's next turn.
    for (RawClient& client : clients) send_request(client, &client == &clients.back() ? "/insert" : "/query");
    ASSERT_TRUE(run_until(loop, [&] { return paths.size() == request_count; }));
  }
  // The second time, the server knows its connection.
  const std::span second_paths = std::span(paths).subspan(kFloodCount + 1);
  EXPECT_LT(std::ranges::find(second_paths, "/insert") - second_paths.begin(), kFloodCount / 2);
}

TEST_F(HttpTest, ClientReportsWhetherARequestMayHaveBeenDelivered) {
  start_server();
  for (const auto& response : {post_body("/drop"), loop.run_task(start_request({.path = "/wait"}, 300ms))}) {
    EXPECT_EQ(response.get_error().code, ErrorCode::kTimeout);
    EXPECT_TRUE(response.get_error().is_outcome_unknown);
  }
  EXPECT_TRUE(post_body("/"));
  server.reset();
  const Error error = post_body("/").get_error();
  EXPECT_EQ(error.code, ErrorCode::kUnreachable);
  EXPECT_FALSE(error.is_outcome_unknown);
}

TEST_F(HttpTest, ClientReplacesAStaleConnection) {
  start_server();
  EXPECT_TRUE(post_body("/"));
  server.reset();
  options.listen_address = fmt::format("127.0.0.1:{}", port);
  start_server();
  EXPECT_TRUE(post_body("/"));
}

TEST_F(HttpTest, GracefulStopFinishesRequestsInFlight) {
  start_server();
  RawClient idle(loop, port);
  RunningTask request(loop, start_request({.path = "/wait"}));
  wait_for_waiting_count(1);
  TaskScope stopping;
  stopping.spawn_task(server->stop_gracefully(kNoDeadline));
  EXPECT_EQ(idle.read_until_closed(), "");
  EXPECT_EQ(post_body("/").get_error().code, ErrorCode::kUnreachable);
  released.notify_all();
  EXPECT_EQ(request.wait_for_value()->find_header("connection"), "close");
  EXPECT_TRUE(run_until(loop, [&] { return stopping.get_task_count() == 0; }));
}

TEST_F(HttpTest, WebSocketSendsTextAnswersPingsAndEndsWithTheClient) {
  start_server();
  {
    RawClient raw(loop, port);
    raw.send_bytes(fmt::format("GET /socket{}", kUpgradeHeaders));
    EXPECT_THAT(raw.read_until("end"), AllOf(StartsWith("HTTP/1.1 101"), HasSubstr("s3pPLMBiTxaQ9kYGzzhZRbK+xOo=")));
    raw.send_bytes({"\x89\x84\0\0\0\0ping", 10});
    EXPECT_THAT(raw.read_until("ping"), EndsWith("xxend\x8a\x04ping"));
    wait_for_waiting_count(1);
  }
  wait_for_waiting_count(0);
}

TEST_F(HttpTest, WebSocketReportsFailuresAndEndsAtGracefulStop) {
  start_server();
  EXPECT_THAT(exchange_bytes("GET /socket HTTP/1.1\r\nHost: x\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  RawClient failing(loop, port);
  failing.send_bytes(fmt::format("GET /socket/fail{}", kUpgradeHeaders));
  EXPECT_THAT(failing.read_until("reason"), EndsWith("\x88\x0c\x03\xf3the reason"));
  RawClient blocked(loop, port);
  blocked.send_bytes(fmt::format("GET /socket{}", kUpgradeHeaders));
  blocked.read_until("101");
  loop.run_task(server->stop_gracefully(kNoDeadline));
  EXPECT_EQ(server->get_statistics().connection_count, 0);
}

TEST_F(HttpTest, TlsCarriesLargeBodiesAndVerifiesTheServer) {
  TlsOptions tls = create_certificate(directory, "server");
  start_tls_server(tls);
  use_tls_client({.ca_file = tls.ca_file});
  for (const size_t size : {1, 14'000, 16'300, 16'384, 20'000'000}) {
    const std::string body = make_random_bytes(size);
    EXPECT_TRUE(post_body("/", body)->body == body);
  }
  host = "localhost";
  EXPECT_THAT(post_body("/").get_error().message, HasSubstr("hostname mismatch"));
  host = "127.0.0.1";
  use_tls_client({.ca_file = create_certificate(directory, "other").ca_file});
  EXPECT_THAT(post_body("/").get_error().message, HasSubstr("certificate verify failed"));
  EXPECT_THAT(exchange_bytes("GET / HTTP/1.1\r\n\r\n"), Not(HasSubstr("200")));
}

TEST_F(HttpTest, ConnectionClosesAfterAResponseOnceItsFixedTlsKeyReachesTheLimit) {
  const TlsOptions tls = create_certificate(directory, "server");
  options.limits.max_records_per_fixed_key = 10;
  start_tls_server(tls);
  for (const int version : {TLS1_3_VERSION, TLS1_2_VERSION}) {
    SSL_CTX_set_max_proto_version(options.tls->get_handle(), version);
    use_tls_client({.ca_file = tls.ca_file});
    std::set<std::shared_ptr<uint64_t>> connection_tags;
    const auto check_echo = [&](const std::string& body) {
      EXPECT_TRUE(post_body("/", body)->body == body);
      connection_tags.insert(last_request->connection_tag);
    };
    for (int index = 0; index < 25; ++index) check_echo("small");
    EXPECT_EQ(connection_tags.size(), version == TLS1_2_VERSION ? 3 : 1);
    // Each passes the limit by itself.
    for (int index = 0; index < 3; ++index) check_echo(std::string(20 * kTlsRecordBytes, 'x'));
    EXPECT_EQ(connection_tags.size(), version == TLS1_2_VERSION ? 5 : 1);
  }
}

TEST_F(HttpTest, PipeliningClientLosesNoRequestAtTheLimitOfAFixedTlsKey) {
  const TlsOptions tls = create_certificate(directory, "server");
  options.limits.max_records_per_fixed_key = 0;
  start_tls_server(tls);
  SSL_CTX_set_max_proto_version(options.tls->get_handle(), TLS1_2_VERSION);
  const TimePoint deadline = loop.get_time() + kTestTimeout;
  HttpConnection connection(
      loop.run_task(connect_stream(loop, {host, port}, make_client_tls_context({.ca_file = tls.ca_file}), deadline)));
  constexpr std::string_view kRequest = "GET / HTTP/1.1\r\n\r\n";
  ASSERT_TRUE(loop.run_task(connection.write_message(kRequest, kRequest, {deadline})));
  for (int index = 0; index < 2; ++index) {
    const auto parser = make_response_parser({1000, 1000}, /*is_head_request=*/false);
    loop.run_task(connection.read_header(*parser, deadline));
    loop.run_task(connection.read_body(*parser, {deadline}));
    EXPECT_TRUE(parser->get_message().keeps_alive);
  }
}

TEST_F(HttpTest, TlsCanRequireAClientCertificate) {
  TlsOptions tls = create_certificate(directory, "server");
  tls.requires_client_certificate = true;
  start_tls_server(tls);
  use_tls_client({.ca_file = tls.ca_file});
  EXPECT_FALSE(post_body("/"));
  EXPECT_FALSE(last_request);
  use_tls_client(tls);
  EXPECT_TRUE(post_body("/"));
  tls.key_file = create_certificate(directory, "other").key_file;
  EXPECT_THAT(capture_failure([&] { make_server_tls_context(tls); }).get_error().message, HasSubstr("other.pem"));
}

class BusyHttpTest : public HttpTest {
 protected:
  BusyHttpTest() : HttpTest({.thread_count = 4, .is_always_busy = true}) {}
};

TEST_F(BusyHttpTest, ReadsBodiesOnWorkersAndCancelsThemAtAnyTime) {
  const TlsOptions tls = create_certificate(directory, "server");
  start_tls_server(tls);
  use_tls_client({.ca_file = tls.ca_file});
  const std::string body = make_random_bytes(3'000'000);
  EXPECT_TRUE(post_body("/", body)->body == body);
  producer = std::make_shared<RepeatingProducer>(body, 1);
  EXPECT_TRUE(post_body("/stream")->body == body);
  const auto socket_work = loop.get_work_statistics()[static_cast<size_t>(WorkClass::kSocket)];
  EXPECT_GT(socket_work.cpu_time, 0s);
  for (int step = 0; step < 30; ++step) {
    const RunningTask request(loop, start_request({.method = "POST", .path = "/", .body = body}));
    loop.run_task(sleep_for(loop, step * 300us));
    start_server();
  }
  EXPECT_TRUE(post_body("/", body)->body == body);
}

TEST(UrlTest, HostMayStartLikeAnIpAddress) {
  for (const std::string host : {"127.0.0.1.example.com", "10.0.0.1x", "1.2.3.456"}) {
    const BaseUrl url = parse_base_url("HTTP://" + host + ":3100/Prefix");
    EXPECT_EQ(url.address.host, host);
    EXPECT_EQ(url.address.port, 3100);
    EXPECT_EQ(url.path_prefix, "/Prefix");
    EXPECT_EQ(extract_host(host + ":3100"), host);
  }
}

}  // namespace
}  // namespace wintrail
