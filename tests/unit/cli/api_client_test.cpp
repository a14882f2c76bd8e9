#include "cli/api_client.h"

#include <gtest/gtest.h>

#include "http/http_server.h"
#include "server/responses.h"

namespace wintrail {
namespace {

class SlowProducer final : public HttpBodyProducer {
 public:
  SlowProducer(EventLoop& loop, size_t chunk_count, Duration delay)
      : loop_(loop), remaining_count_(chunk_count), delay_(delay) {}

  Task<Result<std::string>> produce_chunk() override {
    co_await sleep_for(loop_, delay_);
    co_return std::string(remaining_count_-- > 0 ? "x" : "");
  }

 private:
  EventLoop& loop_;
  size_t remaining_count_;
  Duration delay_;
};

class ApiClientTest : public testing::Test {
 protected:
  std::string send_request(HttpRequest request, Duration retry_timeout) {
    options.handle_request = [this](const HttpRequest& attempt) {
      retry_ages.emplace_back(attempt.find_header("wintrail-retry-age").value_or("none"));
      return take_response();
    };
    options.make_error_response = [](const HttpRequest& /*request*/, const Error& error) {
      return make_error_response(error);
    };
    const auto server = make_http_server(loop, options);
    ApiClient client(loop, {.urls = {fmt::format("http://127.0.0.1:{}", server->get_port())}});
    return loop.run_task(client.send_request(std::move(request),
                                             {2s, retry_timeout, 2s, /*sends_retry_age=*/true, earlier_attempt_age}));
  }

  Task<HttpResponse> take_response() { co_return responses.at(request_count++); }

  Task<Status> delay_body_step() {
    co_await sleep_for(loop, 50ms);
    co_return Ok{};
  }

  EventLoop loop;
  HttpServerOptions options{.listen_address = "127.0.0.1:0"};
  std::vector<HttpResponse> responses;
  size_t request_count = 0;
  std::optional<Duration> earlier_attempt_age;
  std::vector<std::string> retry_ages;
};

TEST_F(ApiClientTest, DownloadThatProgressesOutlastsTheAttemptTimeout) {
  responses = {{.body_producer = std::make_shared<SlowProducer>(loop, 60, 50ms)}};
  EXPECT_EQ(send_request({}, 0s), std::string(60, 'x'));
}

TEST_F(ApiClientTest, UploadThatProgressesOutlastsTheAttemptTimeout) {
  options.acquire_body_credit = [this](HttpRequest& /*request*/, BodyProgress) { return delay_body_step(); };
  responses = {{.body = "stored"}};
  EXPECT_EQ(send_request({.method = "POST", .body = std::string(64 * kBodyStepBytes, 'x')}, 0s), "stored");
}

TEST_F(ApiClientTest, StalledAttemptDoesNotUseUpTheRetryTimeout) {
  responses = {{.body = "start", .body_producer = std::make_shared<SlowProducer>(loop, 1, 1h)}, {.body = "whole"}};
  EXPECT_EQ(send_request({}, 1s), "whole");
}

TEST_F(ApiClientTest, TimeoutOfAProxyDoesNotUseUpTheRetryTimeout) {
  responses = {{.status = 504, .body_producer = std::make_shared<SlowProducer>(loop, 30, 50ms)}, {.body = "whole"}};
  EXPECT_EQ(send_request({}, 1s), "whole");
}

TEST_F(ApiClientTest, SendsTheAgeOfTheFirstAttemptThatMayHaveStoredLines) {
  const HttpResponse refusal = make_error_response({ErrorCode::kNoQuorum, "refused"});
  responses = {refusal, {.status = 504}, refusal, {.body = "stored"}, {.body = "stored"}};
  send_request({}, 1min);
  earlier_attempt_age = 1h;
  send_request({}, 1min);
  ASSERT_EQ(retry_ages.size(), 5U);
  EXPECT_EQ(retry_ages[0] + retry_ages[1], "nonenone");
  EXPECT_GE(std::stoi(retry_ages[2]), 1);
  EXPECT_GE(std::stoi(retry_ages[3]), std::stoi(retry_ages[2]));
  EXPECT_GE(std::stoi(retry_ages[4]), 3600);
}

}  // namespace
}  // namespace wintrail
