#include "server/query_endpoints.h"

#include <cmath>

#include "common/json_text.h"
#include "query/cursor.h"
#include "query/logql/parser.h"
#include "server/label_queries.h"
#include "server/loki_query_endpoints.h"
#include "server/parameters.h"
#include "server/pattern_endpoints.h"
#include "server/positions.h"
#include "server/query_parameters.h"
#include "server/responses.h"
#include "server/result_json.h"
#include "server/streamed_json.h"

namespace wintrail {
namespace {

constexpr uint32_t kDefaultLineLimit = 100;
constexpr uint32_t kDefaultTailLimit = 1000;
constexpr uint32_t kDefaultValueLimit = 1000;
constexpr Duration kMaxTailWait = 60s;

std::string format_cursor(const std::optional<std::string>& cursor) {
  return R"(,"next_cursor":)" + (cursor ? '"' + *cursor + '"' : "null");
}

void add_lines(JsonFragments& output, const std::vector<ResultLine>& lines) {
  for (const ResultLine& line : lines) {
    if (&line != lines.data()) output.add_literal(",");
    output.add_fragment(line.text);
  }
}

void append_series(JsonFragments& fragments, const Series& series, const MetricRequest& request) {
  std::string& output = fragments.get_buffer();
  output.append(R"({"labels":)");
  append_labels_json(fragments, series.key);
  output.append(R"(,"values":[)");
  for (const Sample& sample : series.samples) {
    append_point_time(output.append("["), request, sample);
    // JSON has no NaN or infinity.
    output.append(std::isfinite(sample.value) ? fmt::format(",{}],", sample.value) : ",null],");
  }
  close_json_list(output, ']');
  output.push_back('}');
}

LineFormat get_line_format(const HttpRequest& request) {
  return get_boolean_parameter(request, "provenance") ? LineFormat::kNativeWithProvenance : LineFormat::kNative;
}

LogScan make_log_scan(const QueryParameters& parameters, LineFormat format, ReadOptions& options) {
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
  if (!options.allows_partial) {
    Position& min_position = options.min_positions[cursor.after.shard];
    min_position = std::max(min_position, cursor.position);
  }
  options.label_rules = cursor.label_rules;
  scan.is_forward = cursor.is_forward;
  scan.after = std::move(cursor.after);
  scan.tie_history = std::move(cursor.tie_history);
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

Task<HttpResponse> serve_log_query(QueryGateway& gateway, LogScan scan, ReadOptions options) {
  JsonLines body{.prefix = R"({"lines":)", .query = gateway.start_log_query(scan, options), .add_page = add_lines};
  body.first_page = *co_await body.query->read_page();
  const Positions positions = body.query->get_coverage().positions;
  body.make_suffix = [&query = *body.query, scan, allows_partial = options.allows_partial](const LineKey& last_key) {
    std::optional<std::string> cursor;
    if (query.has_more()) {
      const Positions& read_positions = query.get_coverage().positions;
      const auto position = read_positions.find(last_key.shard);
      cursor = encode_cursor(PageCursor{last_key, scan.time_range, scan.is_forward,
                                        position == read_positions.end() ? Position(0) : position->second,
                                        query.get_tie_history(), query.get_label_rules()});
    }
    return format_cursor(cursor) + format_statistics(query.get_coverage()) +
           format_coverage(query.get_coverage(), allows_partial);
  };
  co_return attach_positions(co_await make_lines_response(std::move(body)), positions);
}

Task<HttpResponse> serve_metric_query(QueryGateway& gateway, MetricRequest request, ReadOptions options) {
  MetricResult result = *co_await gateway.query_metric(request, options);
  const Coverage coverage = std::move(result.coverage);
  JsonList body{.prefix = R"({"series":)",
                .element_count = result.series.size(),
                .suffix = format_statistics(coverage) + format_coverage(coverage, options.allows_partial)};
  body.append_element = [result = std::move(result), request](JsonFragments& output, size_t index) {
    append_series(output, result.series[index], request);
  };
  co_return attach_positions(co_await make_list_response(std::move(body)), coverage.positions);
}

Task<HttpResponse> serve_query(QueryGateway& gateway, HttpRequest request) {
  QueryParameters parameters(request, gateway);
  ReadOptions options = parameters.get_read_options();
  if (!logql::is_log_query(parameters.get_query())) {
    MetricRequest metric = make_metric_request(parameters);
    metric.lookahead = parameters.get_lookahead();
    co_return co_await serve_metric_query(gateway, std::move(metric), std::move(options));
  }
  LogScan scan = make_log_scan(parameters, get_line_format(request), options);
  co_return co_await serve_log_query(gateway, std::move(scan), std::move(options));
}

Task<HttpResponse> serve_tail(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  TailRequest tail{.query = parameters.get_query(),
                   .format = get_line_format(request),
                   .history_limit = parameters.get_limit("history", 0),
                   .history_start_ns = parameters.get_start_ns(),
                   .limit = parameters.get_limit("limit", kDefaultTailLimit),
                   .wait = std::min(parameters.find_duration("wait").value_or(10s), kMaxTailWait),
                   .tenant = request.tenant};
  if (const auto cursor = parameters.find_text("cursor")) tail.cursor = decode_tail_cursor(*cursor);
  TailResult result = *co_await gateway.tail_logs(std::move(tail));
  Coverage coverage;
  for (const TailCursor::Shard& shard : result.cursor.shards) coverage.positions[shard.shard] = shard.position;
  JsonLines body{.prefix = R"({"lines":)", .first_page = std::move(result.lines), .add_page = add_lines};
  const bool has_more = result.cursor.after || result.cursor.max_block_count > 0 || !result.cursor.backlogs.empty();
  body.make_suffix = [suffix = format_cursor(encode_cursor(result.cursor)) +
                               fmt::format(R"(,"has_more":{})", has_more) +
                               format_coverage(coverage, /*allows_partial=*/false),
                      memory = result.memory](const LineKey&) { return suffix; };
  co_return attach_positions(co_await make_lines_response(std::move(body)), coverage.positions);
}

Task<HttpResponse> make_label_response(std::string_view member_name, LabelCountResult result, bool allows_partial,
                                       void (*append_count)(JsonFragments&, const LabelCount&)) {
  const Coverage coverage = std::move(result.coverage);
  JsonList body{
      .prefix = fmt::format(R"({{"{}":)", member_name),
      .element_count = result.counts.size(),
      .suffix = fmt::format(R"(,"truncated":{}{})", result.is_truncated, format_coverage(coverage, allows_partial))};
  if (result.are_counts_complete) {
    body.suffix.insert(0, fmt::format(R"(,"counts_complete":{})", *result.are_counts_complete));
  }
  body.append_element = [result = std::move(result), append_count](JsonFragments& output, size_t index) {
    append_count(output, result.counts[index]);
  };
  co_return attach_positions(co_await make_list_response(std::move(body)), coverage.positions);
}

Task<HttpResponse> serve_fields(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  co_return co_await make_label_response(
      "fields", *co_await list_label_names(gateway, parameters), parameters.get_read_options().allows_partial,
      [](JsonFragments& output, const LabelCount& name) { output.add_string(name.key); });
}

Task<HttpResponse> serve_field_values(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  LabelCountResult result = *co_await count_label_values(gateway, parameters, parameters.get_path_label_name(),
                                                         parameters.get_limit("limit", kDefaultValueLimit));
  co_return co_await make_label_response("values", std::move(result), parameters.get_read_options().allows_partial,
                                         [](JsonFragments& output, const LabelCount& value) {
                                           output.get_buffer() += R"({"value":)";
                                           output.add_string(value.key);
                                           output.get_buffer() += fmt::format(R"(,"count":{}}})", value.line_count);
                                         });
}

}  // namespace

void add_query_routes(Routes& routes, QueryEngine& engine, TailRecords& tail_records) {
  QueryGateway& gateway = engine.get_gateway();
  add_query_route(routes, "/api/v1/query", gateway, serve_query);
  add_query_route(routes, "/api/v1/tail", gateway, serve_tail);
  add_query_route(routes, "/api/v1/fields", gateway, serve_fields);
  add_query_route(routes, "/api/v1/fields/*/values", gateway, serve_field_values);
  add_pattern_routes(routes, gateway);
  add_loki_query_routes(routes, gateway, tail_records);
  add_loki_metadata_routes(routes, gateway);
  add_loki_info_routes(routes, gateway);
}

}  // namespace wintrail
