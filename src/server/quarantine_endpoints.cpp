#include "server/quarantine_endpoints.h"

#include "recovery/quarantine_run.h"
#include "recovery/row_search.h"
#include "replica/map_exchange.h"
#include "server/parameters.h"
#include "server/responses.h"

namespace wintrail {
namespace {

Task<HttpResponse> search_rows(NodeEnvironment environment, HttpRequest request) {
  auto search = capture_failure([&] { return decode_value<SearchRowsRequest>(std::move(request.body)); });
  if (!search) throw_failure(ErrorCode::kBadRequest, "invalid row search: {}", search.get_error().message);
  co_return make_response(encode_value(*co_await search_cluster_rows(environment, std::move(*search))),
                          "application/octet-stream");
}

uint64_t get_run_id(const HttpRequest& request) {
  return parse_unsigned("run", request.find_parameter("run").value_or(""));
}

Task<HttpResponse> begin_run(NodeEnvironment environment, HttpRequest /*request*/) {
  co_return make_response(encode_value(*co_await begin_quarantine_run(environment)), "application/octet-stream");
}

Task<HttpResponse> end_run(NodeEnvironment environment, HttpRequest request) {
  (co_await end_quarantine_run(environment.directory, get_run_id(request))).throw_if_error();
  // The logs record only the start of a run. So a map that is restored without its end would open the run again.
  co_await collect_cluster_maps(environment);
  co_return make_json_response(boost::json::object());
}

Task<HttpResponse> insert_rows(ClusterDirectory& directory, IngestGateway& gateway, HttpRequest request) {
  (co_await check_quarantine_run(directory, get_run_id(request))).throw_if_error();
  const std::optional<std::string_view> key = request.find_parameter("key");
  if (!key) throw_failure(ErrorCode::kBadRequest, "the parameter key is missing");
  InsertRequest insert{.format = BodyFormat::kRecoveredRows,
                       .body = std::move(request.body),
                       .idempotency_key = std::string(*key),
                       .tenant = std::string(request.find_parameter("tenant").value_or(""))};
  insert.is_sender_waiting = true;
  insert.quarantine_run_id = get_run_id(request);
  (co_await gateway.insert_batch(std::move(insert))).throw_if_error();
  co_return make_json_response(boost::json::object());
}

}  // namespace

void add_quarantine_routes(Routes& routes, NodeEnvironment environment, IngestGateway& gateway) {
  const auto directory = std::ref(environment.directory);
  routes.push_back(
      {{"POST"}, "/api/v1/admin/quarantine/search", Right::kAdmin, std::bind_front(search_rows, environment)});
  routes.push_back({{"POST"},
                    "/api/v1/admin/quarantine/insert",
                    Right::kAdmin,
                    std::bind_front(insert_rows, directory, std::ref(gateway))});
  routes.push_back(make_command_route("quarantine/begin", std::bind_front(begin_run, environment)));
  routes.push_back(make_command_route("quarantine/end", std::bind_front(end_run, environment), {"run"}));
}

}  // namespace wintrail
