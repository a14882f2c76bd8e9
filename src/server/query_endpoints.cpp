#include "server/query_endpoints.h"

#include <cmath>

#include "common/json_text.h"
#include "query/cursor.h"
#include "query/logql/parser.h"
#include "server/label_queries.h"
#include "server/loki_query_endpoints.h"
#include "server/parameters.h"
#include "server/positions.h"
#include "server/query_parameters.h"
#include "server/responses.h"
#include "server/result_json.h"

namespace wintrail {
namespace {

constexpr uint32_t kDefaultLineLimit = 100;
constexpr uint32_t kDefaultTailLimit = 1000;
constexpr uint32_t kDefaultValueLimit = 1000;
constexpr Duration kMaxTailWait = 60s;

// Closes `body`, which is an open JSON object with at least one member.
HttpResponse finish_response(std::string body, const Coverage& coverage, bool allows_partial) {
  body.append(R"(,"positions":)").append(format_positions_json(coverage.positions));
  if (allows_partial) body += fmt::format(R"(,"missing_shards":[{}])", fmt::join(coverage.missing_shards, ","));
  HttpResponse response = make_json_text_response(std::move(body.append("}\n")));
  add_positions_header(response, coverage.positions);
  return response;
}

Task<std::string> format_lines(Runtime& runtime, std::vector<ResultLine> lines, std::optional<std::string> cursor) {
  const size_t byte_count = estimate_json_bytes(lines);
  return run_sized_work(runtime, byte_count, [lines = std::move(lines), cursor = std::move(cursor), byte_count] {
    std::string body = R"({"lines":[)";
    body.reserve(byte_count + 4096);
    for (const ResultLine& line : lines) body.append(line.text.get_view()).push_back(',');
    close_json_list(body, ']');
    body.append(R"(,"next_cursor":)").append(cursor ? '"' + *cursor + '"' : "null");
    return body;
  });
}

std::string format_series(const std::vector<Series>& series, const MetricRequest& request) {
  std::string body = R"({"series":[)";
  for (const Series& member : series) {
    append_labels_json(body.append(R"({"labels":)"), member.key);
    body.append(R"(,"values":[)");
    for (const Sample& sample : member.samples) {
      append_point_time(body.append("["), request, sample);
      // JSON has no NaN or infinity.
      body.append(std::isfinite(sample.value) ? fmt::format(",{}],", sample.value) : ",null],");
    }
    close_json_list(body, ']');
    body.append("},");
  }
  close_json_list(body, ']');
  return body;
}

LineFormat get_line_format(const HttpRequest& request) {
  return get_boolean_parameter(request, "provenance") ? LineFormat::kNativeWithProvenance : LineFormat::kNative;
}

LogScan make_log_scan(const QueryParameters& parameters, LineFormat format) {
  const std::optional<bool> is_forward = parameters.find_is_forward();
  LogScan scan{.query = parameters.get_query(),
               .is_forward = is_forward.value_or(false),
               .limit = parameters.get_limit("limit", kDefaultLineLimit),
               .format = format};
  const std::optional<std::string_view> cursor_text = parameters.find_text("cursor");
  if (!cursor_text) {
    scan.time_range = parameters.get_time_range();
    return scan;
  }
  PageCursor cursor = decode_page_cursor(*cursor_text);
  if (is_forward && *is_forward != cursor.is_forward) {
    throw_failure(ErrorCode::kBadRequest, "the cursor belongs to a query in the other direction");
  }
  scan.is_forward = cursor.is_forward;
  scan.after = std::move(cursor.after);
  scan.time_range = {parameters.find_time_ns("start").value_or(cursor.time_range.min_ns),
                     parameters.find_text("end") ? parameters.get_time_range().max_ns : cursor.time_range.max_ns};
  return scan;
}

MetricRequest make_metric_request(const QueryParameters& parameters) {
  const std::optional<int64_t> time_ns = parameters.find_time_ns("time");
  const std::optional<Duration> step = parameters.find_duration("step");
  if (step && !time_ns) return {parameters.get_query(), parameters.get_start_ns(), parameters.get_end_ns(), *step};
  const int64_t instant_ns = time_ns.value_or(parameters.get_end_ns());
  return {parameters.get_query(), instant_ns, instant_ns};
}

Task<HttpResponse> serve_query(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const ReadOptions options = parameters.get_read_options();
  if (logql::is_log_query(parameters.get_query())) {
    const LogScan scan = make_log_scan(parameters, get_line_format(request));
    LogResult result = co_await gateway.query_logs(scan, options);
    std::optional<std::string> cursor;
    if (result.has_more) cursor = encode_cursor(PageCursor{result.lines.back().key, scan.time_range, scan.is_forward});
    co_return finish_response(co_await format_lines(gateway.get_runtime(), std::move(result.lines), cursor),
                              result.coverage, options.allows_partial);
  }
  const MetricRequest metric = make_metric_request(parameters);
  MetricResult result = co_await gateway.query_metric(metric, options);
  const size_t work_bytes = 8 * estimate_json_bytes(result.series);
  std::string body =
      co_await run_sized_work(gateway.get_runtime(), work_bytes,
                              [series = std::move(result.series), metric] { return format_series(series, metric); });
  co_return finish_response(std::move(body), result.coverage, options.allows_partial);
}

Task<HttpResponse> serve_tail(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  TailRequest tail{.query = parameters.get_query(),
                   .format = get_line_format(request),
                   .history_limit = parameters.get_limit("history", 0),
                   .history_start_ns = parameters.get_start_ns(),
                   .limit = parameters.get_limit("limit", kDefaultTailLimit),
                   .wait = std::min(parameters.find_duration("wait").value_or(10s), kMaxTailWait)};
  if (const auto cursor = parameters.find_text("cursor")) tail.cursor = decode_tail_cursor(*cursor);
  TailResult result = co_await gateway.tail_logs(std::move(tail));
  Coverage coverage;
  for (const TailCursor::Shard& shard : result.cursor.shards) coverage.positions[shard.shard] = shard.position;
  co_return finish_response(
      co_await format_lines(gateway.get_runtime(), std::move(result.lines), encode_cursor(result.cursor)), coverage,
      /*allows_partial=*/false);
}

Task<HttpResponse> serve_fields(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const LabelCountResult result = co_await list_label_names(gateway, parameters);
  std::string body = R"({"fields":[)";
  for (const LabelCount& name : result.counts) {
    append_json_string(body, name.key);
    body.push_back(',');
  }
  close_json_list(body, ']');
  body += fmt::format(R"(,"truncated":{})", result.is_truncated);
  co_return finish_response(std::move(body), result.coverage, parameters.get_read_options().allows_partial);
}

Task<HttpResponse> serve_field_values(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  const LabelCountResult result = co_await count_label_values(gateway, parameters, parameters.get_path_label_name(),
                                                              parameters.get_limit("limit", kDefaultValueLimit));
  std::string body = R"({"values":[)";
  for (const LabelCount& value : result.counts) {
    append_json_string(body.append(R"({"value":)"), value.key);
    body += fmt::format(R"(,"count":{}}},)", value.line_count);
  }
  close_json_list(body, ']');
  body += fmt::format(R"(,"truncated":{})", result.is_truncated);
  co_return finish_response(std::move(body), result.coverage, parameters.get_read_options().allows_partial);
}

}  // namespace

void add_query_routes(Routes& routes, QueryEngine& engine) {
  QueryGateway& gateway = engine.get_gateway();
  add_query_route(routes, "/api/v1/query", gateway, serve_query);
  add_query_route(routes, "/api/v1/tail", gateway, serve_tail);
  add_query_route(routes, "/api/v1/fields", gateway, serve_fields);
  add_query_route(routes, "/api/v1/fields/*/values", gateway, serve_field_values);
  add_loki_query_routes(routes, gateway);
  add_loki_metadata_routes(routes, gateway);
}

}  // namespace wintrail
