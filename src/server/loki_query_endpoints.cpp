#include "server/loki_query_endpoints.h"

#include <cmath>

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

bool is_logcli(const HttpRequest& request) {
  return request.find_header("user-agent").value_or("").starts_with("loki-logcli");
}

// Each run of `lines` with one stream becomes an element.
void add_stream_runs(JsonFragments& output, std::ranges::range auto&& lines) {
  const ResultLine* previous = nullptr;
  for (const ResultLine& line : lines) {
    if (previous != nullptr && line.stream.get_view() == previous->stream.get_view()) {
      output.add_literal(",");
    } else {
      output.add_literal(previous == nullptr ? R"({"stream":)" : R"(]},{"stream":)");
      output.add_fragment(line.stream);
      output.add_literal(R"(,"values":[)");
    }
    output.add_fragment(line.text);
    previous = &line;
  }
  output.add_literal("]}");
}

// Loki groups entries by stream. A tail keeps their order instead, as its clients print each frame as it comes.
void add_grouped_streams(JsonFragments& output, const std::vector<ResultLine>& lines) {
  std::vector<std::reference_wrapper<const ResultLine>> order(lines.begin(), lines.end());
  std::ranges::sort(order, {}, [](const ResultLine& line) { return std::pair(line.stream.get_view(), &line); });
  add_stream_runs(output, order);
}

// Grafana's parser streams, so it needs resultType and encodingFlags before result.
std::string start_result(std::string_view result_type, std::string_view flags = "") {
  return fmt::format(R"({{"status":"success","data":{{"resultType":"{}",{}"result":)", result_type, flags);
}

std::string finish_result(const Coverage& coverage, uint64_t entry_count) {
  const ScanStatistics& statistics = coverage.statistics;
  const double seconds = std::chrono::duration<double>(std::max<Duration>(coverage.elapsed_time, 1us)).count();
  return fmt::format(R"(,"stats":{{"summary":{{"bytesProcessedPerSecond":{:.0f},"linesProcessedPerSecond":{:.0f},)"
                     R"("totalBytesProcessed":{},"totalLinesProcessed":{},"totalPostFilterLines":{},)"
                     R"("totalEntriesReturned":{},"execTime":{:.6f},"shards":{}}}}}}}}})",
                     statistics.scanned_byte_count / seconds, statistics.scanned_line_count / seconds,
                     statistics.scanned_byte_count, statistics.scanned_line_count, statistics.matched_line_count,
                     entry_count, seconds, coverage.positions.size());
}

// `start` begins a JSON object. Loki's clients ignore members that they do not know.
std::string add_coverage(std::string start, const Coverage& coverage) {
  start.insert(1, format_omitted_positions(coverage.positions));
  if (coverage.missing_shards.empty()) return start;
  return start.insert(1,
                      fmt::format(R"("warnings":["missing shards: {}"],)", fmt::join(coverage.missing_shards, ", ")));
}

void append_sample(std::string& output, const MetricRequest& request, const Sample& sample) {
  append_point_time(output.append("["), request, sample);
  const double value = sample.value;
  const std::string_view special_text = std::isnan(value) ? "NaN" : value > 0 ? "+Inf" : "-Inf";
  output += std::isfinite(value) ? fmt::format(R"(,"{}"])", value) : fmt::format(R"(,"{}"])", special_text);
}

void append_series(JsonFragments& fragments, const Series& series, const MetricRequest& request, bool is_instant) {
  std::string& output = fragments.get_buffer();
  output.append(R"({"metric":)");
  append_labels_json(fragments, series.key);
  output.append(is_instant ? R"(,"value":)" : R"(,"values":[)");
  for (const Sample& sample : series.samples) {
    append_sample(output, request, sample);
    output.push_back(',');
  }
  close_json_list(output, is_instant ? '}' : ']');
  if (!is_instant) output.push_back('}');
}

Task<HttpResponse> serve_log_query(QueryGateway& gateway, const QueryParameters& parameters,
                                   const HttpRequest& request) {
  const LineFormat format = get_line_format(request);
  LogScan scan{.query = parameters.get_query(),
               .time_range = parameters.get_time_range(),
               .is_forward = parameters.find_is_forward().value_or(false),
               .limit = parameters.get_limit("limit", kDefaultLineLimit),
               .format = format,
               .dialect = parameters.get_dialect()};
  JsonLines body{.query = gateway.start_log_query(std::move(scan), parameters.get_read_options(),
                                                  parameters.find_duration("interval").value_or(0s)),
                 .add_page = add_grouped_streams};
  if (is_logcli(request)) body.query->end_page_for_logcli();
  body.first_page = *co_await body.query->read_page();
  const Coverage coverage = body.query->get_coverage();
  body.prefix =
      add_coverage(start_result("streams", format == LineFormat::kLokiCategorized ? kEncodingFlags : ""), coverage);
  body.make_suffix = [&query = *body.query](const LineKey&) {
    return finish_result(query.get_coverage(), query.get_line_count());
  };
  co_return attach_positions(co_await make_lines_response(std::move(body)), coverage.positions);
}

Task<HttpResponse> serve_metric_query(QueryGateway& gateway, MetricRequest request, ReadOptions options,
                                      bool is_instant) {
  request.uses_service_alias = true;
  request.dialect = logql::Dialect::kLoki;
  MetricResult result = *co_await gateway.query_metric(request, std::move(options));
  co_return co_await make_loki_metric_response(std::move(result), request, is_instant);
}

// As in Loki, `start` is rounded down to a multiple of the step, and `end` up. Grafana relies on the last point for the
// newest lines.
void align_to_step(MetricRequest& request) {
  const int64_t step_ns = request.step.count();
  if (step_ns <= 0 || request.end_ns < request.start_ns) return;  // The plan refuses these.
  const __int128_t start_ns = __int128_t{request.start_ns} - get_step_offset(request.start_ns, request.step).count();
  const __int128_t end_ns =
      __int128_t{request.end_ns} + ((step_ns - get_step_offset(request.end_ns, request.step).count()) % step_ns);
  if (start_ns < INT64_MIN || end_ns > INT64_MAX) return;
  // The limit applies to the range that the client has chosen its step for.
  request.max_point_count +=
      ((end_ns - start_ns) / step_ns) - ((__int128_t{request.end_ns} - request.start_ns) / step_ns);
  request.start_ns = static_cast<int64_t>(start_ns);
  request.end_ns = static_cast<int64_t>(end_ns);
}

Task<HttpResponse> serve_range_query(QueryGateway& gateway, HttpRequest request) {
  QueryParameters parameters(request, gateway);
  if (logql::is_log_query(parameters.get_query())) co_return co_await serve_log_query(gateway, parameters, request);
  MetricRequest metric{parameters.get_query(), parameters.get_start_ns(), parameters.get_end_ns()};
  const Duration default_step(metric.end_ns / kDefaultPointCount - metric.start_ns / kDefaultPointCount);
  metric.step =
      parameters.find_duration("step").value_or(std::max(std::chrono::floor<std::chrono::seconds>(default_step), 1s));
  align_to_step(metric);
  co_return co_await serve_metric_query(gateway, std::move(metric), parameters.get_read_options(),
                                        /*is_instant=*/false);
}

Task<HttpResponse> serve_instant_query(QueryGateway& gateway, HttpRequest request) {
  QueryParameters parameters(request, gateway);
  if (logql::is_log_query(parameters.get_query())) {
    throw_failure(ErrorCode::kBadRequest, "a log query cannot be an instant query; use /loki/api/v1/query_range");
  }
  const int64_t time_ns = parameters.find_time_ns("time").value_or(parameters.get_end_ns());
  co_return co_await serve_metric_query(gateway,
                                        {.query = parameters.get_query(),
                                         .start_ns = time_ns,
                                         .end_ns = time_ns,
                                         .lookahead = parameters.get_lookahead()},
                                        parameters.get_read_options(), /*is_instant=*/true);
}

Task<Result<TailResult>> poll_with_retries(QueryGateway& gateway, const TailRequest& request) {
  Runtime& runtime = gateway.get_runtime();
  const TimePoint deadline = runtime.get_time() + kTailRetryPeriod;
  while (true) {
    Result<TailResult> result = co_await gateway.tail_logs(request);
    if (result || is_final_error(result.get_error()) || runtime.get_time() >= deadline) co_return result;
    co_await sleep_for(runtime, kTailRetryDelay);
  }
}

Task<Status> send_tail_message(WebSocket& socket, TailResult result, LineFormat format) {
  if (result.lines.empty()) co_return co_await socket.send_ping();
  JsonFragments fragments;
  fragments.add_literal("{");
  if (format == LineFormat::kLokiCategorized) fragments.add_literal(kEncodingFlags);
  fragments.add_literal(R"("streams":[)");
  add_stream_runs(fragments, result.lines);
  if (const std::optional<ResultLine>& line = result.last_omitted_line) {
    fragments.add_literal(R"(],"dropped_entries":[{"labels":)");
    fragments.add_fragment(line->stream);
    fragments.add_fragment(SharedBytes(fmt::format(R"(,"timestamp":"{}"}}]}})", line->key.timestamp_ns)));
  } else {
    fragments.add_literal(R"(],"dropped_entries":null})");
  }
  Status status = Ok{};
  while (status && !fragments.empty()) {
    std::string chunk;
    fragments.fill_chunk(chunk);
    status = co_await socket.send_text(std::move(chunk), /*ends_message=*/fragments.empty());
  }
  co_return status;
}

// A Failure becomes the reason in the close frame, which clients print.
Task<> stream_tail(TailRecords& records, QueryGateway& gateway, TailRequest request, uint64_t client_host_hash,
                   TailResult result, WebSocket& socket) {
  std::optional<TailRecorder> recorder;
  if (request.resumes_by_timestamp) recorder.emplace(records, request, client_host_hash);
  while (true) {
    request.cursor = result.cursor;
    if (recorder) recorder->prepare_message(result);
    const Status status = co_await send_tail_message(socket, std::move(result), request.format);
    if (recorder) recorder->record_send_status(status);
    if (!status) co_return;
    result = *co_await poll_with_retries(gateway, request);
  }
}

Task<HttpResponse> serve_tail(TailRecords& records, QueryGateway& gateway, HttpRequest request) {
  const QueryParameters parameters(request, gateway);
  TailRequest tail{.query = parameters.get_query(),
                   .format = get_line_format(request),
                   .dialect = parameters.get_dialect(),
                   .history_limit = parameters.get_limit("limit", kDefaultLineLimit),
                   .history_start_ns = parameters.get_start_ns(),
                   .resumes_by_timestamp = is_logcli(request),
                   .tenant = request.tenant};
  // A client that sends `start` may be reconnecting. logcli always sends it, and would print a warning.
  const bool reports_omission = parameters.find_text("start") && !tail.resumes_by_timestamp && tail.history_limit > 0;
  if (reports_omission) ++tail.history_limit;
  // Before the upgrade, so that a bad query gets an HTTP error, and so that the client misses no line inserted after
  // it.
  TailResult history = *co_await gateway.tail_logs(tail);
  if (reports_omission && history.lines.size() == tail.history_limit) {
    history.last_omitted_line = std::move(history.lines.front());
    history.lines.erase(history.lines.begin());
  }
  co_return HttpResponse{.run_web_socket = [&records, &gateway, tail = std::move(tail),
                                            host_hash = request.client_host_hash,
                                            history = std::move(history)](WebSocket& socket) mutable {
    return stream_tail(records, gateway, tail, host_hash, std::move(history), socket);
  }};
}

}  // namespace

HttpResponse make_loki_response(std::string body, const Coverage& coverage) {
  return attach_positions(make_json_text_response(add_coverage(std::move(body), coverage) + '\n'), coverage.positions);
}

Task<HttpResponse> make_loki_list_response(JsonList body, Coverage coverage) {
  body.prefix = add_coverage(std::move(body.prefix), coverage);
  co_return attach_positions(co_await make_list_response(std::move(body)), coverage.positions);
}

Task<HttpResponse> make_loki_metric_response(MetricResult result, MetricRequest request, bool is_instant) {
  Coverage coverage = std::move(result.coverage);
  std::string suffix = finish_result(coverage, result.series.size());
  if (is_instant && result.is_scalar) {
    std::string body = start_result("scalar");
    append_sample(body, request, result.series[0].samples[0]);
    co_return make_loki_response(body + suffix, coverage);
  }
  JsonList body{.prefix = start_result(is_instant ? "vector" : "matrix"),
                .element_count = result.series.size(),
                .suffix = std::move(suffix)};
  body.append_element = [result = std::move(result), request, is_instant](JsonFragments& output, size_t index) {
    append_series(output, result.series[index], request, is_instant);
  };
  co_return co_await make_loki_list_response(std::move(body), std::move(coverage));
}

void add_loki_query_routes(Routes& routes, QueryGateway& gateway, TailRecords& tail_records) {
  add_query_route(routes, "/loki/api/v1/query", gateway, serve_instant_query);
  add_query_route(routes, "/loki/api/v1/query_range", gateway, serve_range_query);
  add_query_route(routes, "/loki/api/v1/tail", gateway, std::bind_front(serve_tail, std::ref(tail_records)));
}

}  // namespace wintrail
