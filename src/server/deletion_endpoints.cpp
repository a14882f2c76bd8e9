#include "server/deletion_endpoints.h"

#include "common/timestamp.h"
#include "query/cursor.h"
#include "server/audit_log.h"
#include "server/parameters.h"
#include "server/query_parameters.h"
#include "server/responses.h"

namespace wintrail {
namespace {

namespace json = boost::json;

// Indexed by DeletionState.
constexpr std::array<std::string_view, 3> kStateNames = {"unacknowledged", "hidden", "complete"};

std::string format_id(const DeletionRequest& request) { return fmt::format("{:016x}", request.id); }

// A parameter that is misspelt or empty would otherwise widen the deletion, and an empty tenant would redirect it.
void check_deletion_parameters(const HttpRequest& request, const std::vector<std::string_view>& names) {
  for (const auto& [name, value] : request.headers) {
    if (name == "x-scope-orgid" && value.empty()) throw_failure(ErrorCode::kBadRequest, "X-Scope-OrgID is empty");
  }
  check_parameters(request, names);
}

// As a Unix time, a `start` of 20260109 is in 1970 and an `end` of 2026010912 in 2034, which would widen the deletion.
void check_times(const QueryParameters& parameters) {
  for (const std::string_view name : {"start", "end"}) {
    const std::optional<std::string_view> text = parameters.find_text(name);
    if (!text || !is_date_without_separators(*text, parameters.get_now_ns())) continue;
    throw_failure(ErrorCode::kBadRequest, "invalid {} \"{}\": it may be a date without separators; use RFC 3339", name,
                  *text);
  }
}

std::optional<DeletionScope> find_scope(const HttpRequest& request) {
  const std::optional<std::string_view> text = request.find_parameter("scope");
  if (!text) return std::nullopt;
  auto scope =
      capture_failure([&] { return decode_value<DeletionScope>(unseal_cursor(CursorKind::kDeletionScope, *text)); });
  if (!scope) throw_failure(ErrorCode::kBadRequest, "invalid scope: pass the scope of a dry run unchanged");
  return std::move(*scope);
}

Task<HttpResponse> delete_lines(DeletionService& deletions, QueryGateway& gateway, HttpRequest request) {
  add_form_parameters(request);
  check_deletion_parameters(request, {"query", "start", "end", "dry_run", "scope"});
  const QueryParameters parameters(request, gateway);
  check_times(parameters);
  TimeRange range{.min_ns = parameters.find_time_ns("start").value_or(INT64_MIN)};
  if (const std::optional<int64_t> end_ns = parameters.find_time_ns("end")) {
    if (*end_ns <= range.min_ns) throw_failure(ErrorCode::kBadRequest, "end must be after start");
    range.max_ns = *end_ns - 1;
  }
  const DeleteLinesRequest deletion{.deletion = deletions.make_request(request.tenant, range),
                                    .filter = parameters.get_query(),
                                    .is_dry_run = get_boolean_parameter(request, "dry_run")};
  std::optional<DeletionScope> scope = find_scope(request);
  // A request that a proxy has delayed would otherwise cover the lines that arrived meanwhile.
  if (!scope && !deletion.is_dry_run) {
    throw_failure(ErrorCode::kBadRequest,
                  "the parameter scope is missing: send the request with dry_run=true, and pass the scope of its "
                  "response");
  }
  const DeletionResult result = *co_await deletions.delete_lines(deletion, std::move(scope));
  json::object body = {{"lines", result.line_count}, {"applied", !deletion.is_dry_run}};
  if (deletion.is_dry_run) {
    body["scope"] = seal_cursor(CursorKind::kDeletionScope, encode_value(result.scope));
    co_return make_json_response(body);
  }
  body["id"] = format_id(deletion.deletion);
  HttpResponse response = make_json_response(body);
  response.headers.emplace_back(kDeletionIdHeader, format_id(deletion.deletion));
  co_return response;
}

Task<HttpResponse> list_deletions(DeletionService& deletions, HttpRequest request) {
  json::array items;
  for (const DeletionReport& report : *co_await deletions.list_deletions(request.tenant)) {
    const DeletionRequest& deletion = report.request;
    json::object item = {{"id", format_id(deletion)},
                         {"created_at", format_rfc3339(deletion.creation_time_ns)},
                         {"start", nullptr},
                         {"end", nullptr},
                         {"lines", report.line_count},
                         {"state", kStateNames.at(static_cast<size_t>(report.state))},
                         {"pending_work", report.pending_work}};
    if (deletion.min_time_ns != INT64_MIN) item["start"] = format_rfc3339(deletion.min_time_ns);
    if (deletion.max_time_ns != INT64_MAX) item["end"] = format_rfc3339(deletion.max_time_ns + 1);
    items.push_back(std::move(item));
  }
  co_return make_json_response({{"deletions", std::move(items)}});
}

// In Loki's API `end` is inclusive. That API has no scope, so only a fixed `end` keeps a delayed request from covering
// later lines.
Task<HttpResponse> delete_loki_lines(DeletionService& deletions, QueryGateway& gateway, HttpRequest request) {
  add_form_parameters(request);
  check_deletion_parameters(request, {"query", "start", "end", "max_interval"});
  const QueryParameters parameters(request, gateway);
  check_times(parameters);
  for (const std::string_view name : {"start", "end"}) {
    if (!parameters.find_text(name)) throw_failure(ErrorCode::kBadRequest, "the parameter {} is missing", name);
  }
  const TimeRange range{parameters.get_start_ns(), parameters.get_end_ns()};
  if (range.max_ns < range.min_ns) throw_failure(ErrorCode::kBadRequest, "end must not be before start");
  if (range.max_ns > parameters.get_now_ns()) {
    throw_failure(ErrorCode::kBadRequest, "end {} must not be after the node's time, {}", format_rfc3339(range.max_ns),
                  format_rfc3339(parameters.get_now_ns()));
  }
  const DeleteLinesRequest deletion{.deletion = deletions.make_request(request.tenant, range),
                                    .filter = parameters.get_query(),
                                    .dialect = parameters.get_dialect()};
  (co_await deletions.delete_lines(deletion, std::nullopt)).throw_if_error();
  co_return HttpResponse{.status = 204, .headers = {{std::string(kDeletionIdHeader), format_id(deletion.deletion)}}};
}

Task<HttpResponse> list_loki_deletions(DeletionService& deletions, HttpRequest request) {
  const auto to_seconds = [](int64_t time_ns) {
    const int64_t time_ms = time_ns / 1'000'000;
    return static_cast<double>(time_ms) / 1e3;
  };
  json::array items;
  for (const DeletionReport& report : *co_await deletions.list_deletions(request.tenant)) {
    const DeletionRequest& deletion = report.request;
    // A client would wait for an unacknowledged request, instead of repeating it.
    if (report.state == DeletionState::kUnacknowledged) continue;
    items.push_back(json::object{{"request_id", format_id(deletion)},
                                 {"start_time", to_seconds(deletion.min_time_ns)},
                                 {"end_time", to_seconds(deletion.max_time_ns)},
                                 {"query", ""},
                                 {"status", report.state == DeletionState::kComplete ? "processed" : "received"},
                                 {"created_at", to_seconds(deletion.creation_time_ns)}});
  }
  co_return make_json_response(items);
}

Task<HttpResponse> refuse_cancellation(HttpRequest /*request*/) {
  co_return make_error_response({ErrorCode::kBadRequest, "a deletion takes effect at once, and cannot be cancelled"});
}

}  // namespace

void add_deletion_routes(Routes& routes, DeletionService& deletions, QueryEngine& engine) {
  const auto add_route = [&](std::vector<std::string> methods, std::string path, HttpHandler handler) {
    routes.push_back(
        {std::move(methods), std::move(path), Right::kAdmin, std::move(handler), /*is_tenant_scoped=*/true});
  };
  const auto service = std::ref(deletions);
  const auto gateway = std::ref(engine.get_gateway());
  add_route({"POST"}, "/api/v1/admin/delete", std::bind_front(delete_lines, service, gateway));
  add_route({"GET"}, "/api/v1/admin/deletions", std::bind_front(list_deletions, service));
  add_route({"POST", "PUT"}, "/loki/api/v1/delete", std::bind_front(delete_loki_lines, service, gateway));
  add_route({"GET"}, "/loki/api/v1/delete", std::bind_front(list_loki_deletions, service));
  add_route({"DELETE"}, "/loki/api/v1/delete", refuse_cancellation);
}

}  // namespace wintrail
