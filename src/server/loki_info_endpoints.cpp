// The endpoints of Loki's API that read no lines.

#include "common/utf8.h"
#include "query/logql/formatter.h"
#include "server/loki_query_endpoints.h"
#include "server/query_parameters.h"
#include "server/responses.h"

namespace wintrail {
namespace {

namespace json = boost::json;

// Clients enable features by the version, so this is the release of Loki whose API is served.
constexpr const char* kLokiVersion = "3.6.0";

Task<HttpResponse> serve_formatted_query(QueryGateway&, HttpRequest request) {
  std::string text;
  const Status status =
      capture_failure([&] { text = logql::format_query(request.find_parameter("query").value_or("")); });
  if (status) co_return make_json_response(json::object{{"status", "success"}, {"data", text}});
  co_return make_json_response(
      json::object{{"status", "invalid-query"}, {"error", repair_utf8(status.get_error().message)}}, 400);
}

Task<HttpResponse> serve_build_information(QueryGateway&, HttpRequest) {
  co_return make_json_response(json::object{{"version", kLokiVersion},
                                            {"revision", "wintrail-" WINTRAIL_VERSION},
                                            {"branch", ""},
                                            {"buildUser", ""},
                                            {"buildDate", ""},
                                            {"goVersion", ""}});
}

// Logs Drilldown shows its patterns view only with pattern_ingester_enabled.
Task<HttpResponse> serve_drilldown_limits(QueryGateway&, HttpRequest) {
  const json::object limits{
      {"max_entries_limit_per_query", kMaxLineLimit}, {"volume_enabled", true}, {"discover_log_levels", true}};
  co_return make_json_response(
      json::object{{"limits", limits}, {"pattern_ingester_enabled", true}, {"version", kLokiVersion}});
}

}  // namespace

void add_loki_info_routes(Routes& routes, QueryGateway& gateway) {
  add_query_route(routes, "/loki/api/v1/format_query", gateway, serve_formatted_query);
  add_query_route(routes, "/loki/api/v1/status/buildinfo", gateway, serve_build_information);
  add_query_route(routes, "/loki/api/v1/drilldown-limits", gateway, serve_drilldown_limits);
}

}  // namespace wintrail
