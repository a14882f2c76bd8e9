#include "server/loki_query_endpoints.h"

#include <cmath>
#include <map>

#include "query/logql/parser.h"
#include "server/positions.h"
#include "server/query_parameters.h"
#include "server/responses.h"
#include "server/result_json.h"

namespace wintrail {
namespace {

constexpr uint32_t kDefaultLineLimit = 100;
constexpr int64_t kDefaultPointCount = 250;
// A tail rides out unavailable shards for this long, because reconnecting clients lose their position.
constexpr Duration kTailRetryPeriod = 5min;
constexpr Duration kTailRetryDelay = 500ms;
constexpr std::string_view kEncodingFlags = R"("encodingFlags":["categorize-labels"],)";

LineFormat get_line_format(const HttpRequest& request) {
  const std::string_view flags = request.find_header("x-loki-response-encoding-flags").value_or("");
  return flags.find("categorize-labels") == std::string_view::npos ? LineFormat::kLoki : LineFormat::kLokiCategorized;
}

// Loki groups entries by stream. A tail keeps their order instead, as its clients print each frame as it comes.
void append_streams(std::string& output, const std::vector<ResultLine>& lines, bool keeps_order) {
  std::map<std::pair<size_t, std::string_view>, std::vector<std::string_view>> streams;
  size_t run_index = 0;
  for (size_t index = 0; index < lines.size(); ++index) {
    const std::string_view stream = lines[index].stream.get_view();
    if (keeps_order && index > 0 && stream != lines[index - 1].stream.get_view()) ++run_index;
    streams[{run_index, stream}].push_back(lines[index].text.get_view());
  }
  output.push_back('[');
  for (const auto& [key, entries] : streams) {
    fmt::format_to(std::back_inserter(output), R"({{"stream":{},"values":[{}]}},)", key.second,
                   fmt::join(entries, ","));
  }
  close_json_list(output, ']');
}

// Grafana's parser streams, so it needs resultType and encodingFlags before result.
std::string start_result(std::string_view result_type, std::string_view flags = "") {
  return fmt::format(R"({{"status":"success","data":{{"resultType":"{}",{}"result":)", result_type, flags);
}

std::string finish_result(std::string body) { return std::move(body.append(R"(,"stats":{}}})")); }

void append_sample(std::string& output, const MetricRequest& request, const Sample& sample) {
  append_point_time(output.append("["), request, sample);
  const double value = sample.value;
  const std::string_view special_text = std::isnan(value) ? "NaN" : value > 0 ? "+Inf" : "-Inf";
  output += std::isfinite(value) ? fmt::format(R"(,"{}"])", value) : fmt::format(R"(,"{}"])", special_text);
}

std::string format_metric(const MetricResult& result, const MetricRequest& request, bool is_instant) {
  if (is_instant && result.is_scalar) {
    std::string body = start_result("scalar");
    append_sample(body, request, result.series[0].samples[0]);
    return finish_result(std::move(body));
  }
  std::string body = start_result(is_instant ? "vector" : "matrix") + '[';
  for (const Series& series : result.series) {
    append_labels_json(body.append(R"({"metric":)"), series.key);
    body.append(is_instant ? R"(,"value":)" : R"(,"values":[)");
    for (const Sample& sample : series.samples) {
      append_sample(body, request, sample);
      body.push_back(',');
    }
    close_json_list(body, is_instant ? '}' : ']');
    body.append(is_instant ? "," : "},");
  }
  close_json_list(body, ']');
  return finish_result(std::move(body));
}

Task<HttpResponse> serve_log_query(QueryGateway& gateway, const QueryParameters& parameters, LineFormat format) {
  if (parameters.find_text("interval") && parameters.find_duration("interval") != 0s) {
    throw_failure(ErrorCode::kUnsupported, "the parameter interval is not supported");
  }
  LogResult result = co_await gateway.query_logs({.query = parameters.get_query(),
                                                  .time_range = parameters.get_time_range(),
                                                  .is_forward = parameters.find_is_forward().value_or(false),
                                                  .limit = parameters.get_limit("limit", kDefaultLineLimit),
                                                  .format = format},
                                                 parameters.get_read_options());
  const size_t work_bytes = 2 * estimate_json_bytes(result.lines);
  std::string body =
      co_await run_sized_work(gateway.get_runtime(), work_bytes, [lines = std::move(result.lines), format] {
        std::string text = start_result("streams", format == LineFormat::kLokiCategorized ? kEncodingFlags : "");
        append_streams(text, lines, /*keeps_order=*/false);
        return finish_result(std::move(text));
      });
  co_return make_loki_response(std::move(body), result.coverage);
}

Task<HttpResponse> serve_metric_query(QueryGateway& gateway, MetricRequest request, ReadOptions options,
                                      bool is_instant) {
  request.uses_service_alias = true;
  MetricResult result = co_await gateway.query_metric(request, std::move(options));
  co_return co_await make_loki_metric_response(gateway.get_runtime(), std::move(result), request, is_instant);
}

Task<HttpResponse> serve_range_query(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  if (logql::is_log_query(parameters.get_query()))
    co_return co_await serve_log_query(gateway, parameters, get_line_format(request));
  MetricRequest metric{parameters.get_query(), parameters.get_start_ns(), parameters.get_end_ns()};
  const Duration default_step(metric.end_ns / kDefaultPointCount - metric.start_ns / kDefaultPointCount);
  metric.step =
      parameters.find_duration("step").value_or(std::max(std::chrono::floor<std::chrono::seconds>(default_step), 1s));
  co_return co_await serve_metric_query(gateway, std::move(metric), parameters.get_read_options(),
                                        /*is_instant=*/false);
}

Task<HttpResponse> serve_instant_query(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  if (logql::is_log_query(parameters.get_query())) {
    throw_failure(ErrorCode::kBadRequest, "a log query cannot be an instant query; use /loki/api/v1/query_range");
  }
  const int64_t time_ns = parameters.find_time_ns("time").value_or(parameters.get_end_ns());
  co_return co_await serve_metric_query(gateway, {parameters.get_query(), time_ns, time_ns},
                                        parameters.get_read_options(), /*is_instant=*/true);
}

Task<TailResult> poll_with_retries(QueryGateway& gateway, const TailRequest& request) {
  Runtime& runtime = gateway.get_runtime();
  const TimePoint deadline = runtime.get_time() + kTailRetryPeriod;
  while (true) {
    try {
      co_return co_await gateway.tail_logs(request);
    } catch (const Failure& failure) {
      if (is_final_error(failure.get_error()) || runtime.get_time() >= deadline) throw;
    }
    co_await sleep_for(runtime, kTailRetryDelay);
  }
}

std::string format_tail_frame(const std::vector<ResultLine>& lines, LineFormat format) {
  std::string frame = fmt::format(R"({{{}"streams":)", format == LineFormat::kLokiCategorized ? kEncodingFlags : "");
  append_streams(frame, lines, /*keeps_order=*/true);
  return std::move(frame.append(R"(,"dropped_entries":null})"));
}

// A Failure becomes the reason in the close frame, which clients print.
Task<> stream_tail(QueryGateway& gateway, TailRequest request, TailResult result, WebSocket& socket) {
  while (co_await (result.lines.empty() ? socket.send_ping()
                                        : socket.send_text(format_tail_frame(result.lines, request.format)))) {
    request.cursor = std::move(result.cursor);
    result = co_await poll_with_retries(gateway, request);
  }
}

Task<HttpResponse> serve_tail(QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  TailRequest tail{.query = parameters.get_query(),
                   .format = get_line_format(request),
                   .history_limit = parameters.get_limit("limit", kDefaultLineLimit),
                   .history_start_ns = parameters.get_start_ns()};
  // Before the upgrade, so that a bad query gets an HTTP error, and so that the client misses no line inserted after
  // it.
  TailResult history = co_await gateway.tail_logs(tail);
  co_return HttpResponse{
      .run_web_socket = [&gateway, tail = std::move(tail), history = std::move(history)](WebSocket& socket) {
        return stream_tail(gateway, tail, history, socket);
      }};
}

}  // namespace

HttpResponse make_loki_response(std::string body, const Coverage& coverage) {
  if (!coverage.missing_shards.empty()) {
    body.insert(1, fmt::format(R"("warnings":["missing shards: {}"],)", fmt::join(coverage.missing_shards, ", ")));
  }
  HttpResponse response = make_json_text_response(std::move(body.append("\n")));
  add_positions_header(response, coverage.positions);
  return response;
}

Task<HttpResponse> make_loki_metric_response(Runtime& runtime, MetricResult result, MetricRequest request,
                                             bool is_instant) {
  const size_t work_bytes = 8 * estimate_json_bytes(result.series);
  return run_sized_work(runtime, work_bytes, [result = std::move(result), request = std::move(request), is_instant] {
    return make_loki_response(format_metric(result, request, is_instant), result.coverage);
  });
}

void add_loki_query_routes(Routes& routes, QueryGateway& gateway) {
  add_query_route(routes, "/loki/api/v1/query", gateway, serve_instant_query);
  add_query_route(routes, "/loki/api/v1/query_range", gateway, serve_range_query);
  add_query_route(routes, "/loki/api/v1/tail", gateway, serve_tail);
}

}  // namespace wintrail
