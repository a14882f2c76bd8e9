#include "server/request_dispatcher.h"

#include <gmock/gmock.h>

#include "server/responses.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

Task<HttpResponse> echo_body(HttpRequest request) {
  if (request.body == "throw") throw std::runtime_error("handler bug");
  co_return make_response(request.body, "text/plain");
}

Status report_available() { return Ok{}; }

class RequestDispatcherTest : public testing::Test {
 protected:
  HttpResponse send_request(HttpRequest request) {
    if (std::optional<HttpResponse> refusal = dispatcher.inspect_headers(request)) return *refusal;
    return runtime.run_task(dispatcher.handle_request(request));
  }
  void start_services() {
    dispatcher.add_service_routes({{{"POST"}, "/*/insert", Right::kInsert, echo_body}}, report_available);
  }

  SimulatedRuntime runtime;
  RequestDispatcher dispatcher{runtime, AccessControl({}, ""), {{{"GET"}, "/ready", Right::kNone, echo_body}}};
};

TEST(RouterTest, WildcardMatchesExactlyOneSegment) {
  EXPECT_TRUE(matches_path("/shards/*/log", "/shards/7/log"));
  EXPECT_TRUE(matches_path("/shards/*", "/shards/7/"));
  EXPECT_TRUE(matches_path("/", "/"));
  EXPECT_FALSE(matches_path("/shards/*", "/shards/7/log"));
  EXPECT_FALSE(matches_path("/shards/*", "/shards/"));
  EXPECT_FALSE(matches_path("/*", "/"));
  EXPECT_FALSE(matches_path("/ready", "/readyz"));
}

TEST_F(RequestDispatcherTest, RefusesInsertsAsTransientUntilServicesStart) {
  EXPECT_EQ(send_request({"HEAD", "/ready"}).status, 200);
  const HttpResponse response = send_request({"POST", "/a/insert"});
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body, HasSubstr(R"("outcome":"refused")"));
  start_services();
  EXPECT_EQ(send_request({.method = "POST", .path = "/a/insert", .body = "text"}).body, "text");
}

TEST_F(RequestDispatcherTest, EveryTransientRefusalOfRsyslogClosesItsConnection) {
  HttpRequest request{"POST", "/_bulk", {}, {{"accept", "*/*"}, {"content-type", "application/json; charset=utf-8"}}};
  EXPECT_TRUE(send_request(request).drops_connection);
  dispatcher.add_service_routes({{{"POST"}, "/_bulk", Right::kInsert, echo_body}}, report_available);
  EXPECT_FALSE(send_request(request).drops_connection);
  EXPECT_TRUE(dispatcher.refuse_request(request, {ErrorCode::kOverloaded, "full"}).drops_connection);
  request.body = "throw";
  EXPECT_TRUE(send_request(request).drops_connection);
  request.headers.emplace_back("user-agent", "curl");
  EXPECT_FALSE(send_request(request).drops_connection);
}

TEST_F(RequestDispatcherTest, UnavailableClusterServesOnlyRoutesWithoutLines) {
  dispatcher.add_service_routes({{{"POST"}, "/insert", Right::kInsert, echo_body},
                                 {{"POST"}, "/query", Right::kQuery, echo_body, /*is_tenant_scoped=*/true},
                                 {{"POST"}, "/status", Right::kQuery, echo_body},
                                 {{"POST"}, "/admin", Right::kAdmin, echo_body}},
                                [] { return Status(Error{ErrorCode::kDataUnavailable, "format version 1"}); });
  for (const char* path : {"/insert", "/query"}) EXPECT_EQ(send_request({"POST", path}).status, 503) << path;
  for (const char* path : {"/status", "/admin"}) EXPECT_EQ(send_request({"POST", path}).status, 200) << path;
}

TEST_F(RequestDispatcherTest, DistinguishesUnknownPathFromWrongMethod) {
  start_services();
  EXPECT_EQ(send_request({"GET", "/missing"}).status, 404);
  const HttpResponse response = send_request({"GET", "/a/insert"});
  EXPECT_EQ(response.status, 405);
  EXPECT_EQ(response.find_header("Allow"), "POST");
}

TEST_F(RequestDispatcherTest, UnexpectedExceptionInInsertHasUnknownOutcome) {
  start_services();
  const HttpResponse response = send_request({.method = "POST", .path = "/a/insert", .body = "throw"});
  EXPECT_EQ(response.status, 503);
  EXPECT_TRUE(parse_error_response(response).is_outcome_unknown);
}

TEST_F(RequestDispatcherTest, MetricsAreLabelledByRouteAndNotByPath) {
  start_services();
  send_request({"POST", "/a/insert"});
  send_request({"POST", "/b/insert"});
  MetricSet metrics;
  dispatcher.collect_metrics(metrics);
  EXPECT_THAT(metrics.format_text(),
              HasSubstr(R"(wintrail_http_responses_total{route="/*/insert",right="insert",status="200"} 2)"));
}

}  // namespace
}  // namespace wintrail
