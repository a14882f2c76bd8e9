#include "server/ingest_endpoints.h"

#include <protozero/pbf_writer.hpp>

#include "common/json_text.h"
#include "server/elasticsearch_endpoints.h"
#include "server/ingest_requests.h"
#include "server/positions.h"
#include "server/responses.h"

namespace wintrail {
namespace {

constexpr std::string_view kProtobufType = "application/x-protobuf";
// Fluent Bit resends a batch whose response, with its headers, exceeds 4 KiB.
constexpr size_t kMaxWarningBytes = 2048;
constexpr size_t kMaxFluentBitPositionsBytes = 1024;

HttpResponse add_positions(HttpResponse response, const InsertResult& result) {
  add_positions_header(response, result.positions);
  return response;
}

// The positions are in a header and in the body.
size_t estimate_positions_bytes(const Positions& positions) { return 2 * format_positions_json(positions).size(); }

std::string format_insert_result(const InsertResult& result) {
  const DecodeReport& report = result.report;
  std::string body = fmt::format(R"({{"accepted":{},"deduplicated":{},"warnings":[)", report.line_count,
                                 result.deduplicated_line_count);
  uint64_t listed_count = 0;
  for (const LineWarning& warning : report.warnings) {
    std::string member = fmt::format(R"({}{{"line":{},"message":)", listed_count == 0 ? "" : ",", warning.line_number);
    append_json_string(member, fmt::format("line {}: {}", warning.line_number, warning.message));
    if (body.size() + member.size() > kMaxWarningBytes) break;
    body += member + '}';
    ++listed_count;
  }
  body += ']';
  if (report.warning_count > listed_count) {
    body += fmt::format(R"(,"omitted_warnings":{})", report.warning_count - listed_count);
  }
  return body.append(R"(,"positions":)").append(format_positions_json(result.positions)).append("}\n");
}

Task<HttpResponse> serve_insert(IngestGateway& gateway, HttpRequest request) {
  const BodyFormat format = has_content_type(request, "text/plain") ? BodyFormat::kText : BodyFormat::kLines;
  const bool is_fluent_bit = is_from_fluent_bit(request);
  Result<InsertResult> result = co_await insert_http_body(gateway, request, format);
  if (!result) co_return make_insert_error_response(result.get_error());
  if (is_fluent_bit && estimate_positions_bytes(result->positions) > kMaxFluentBitPositionsBytes)
    result->positions.clear();
  co_return add_positions(make_json_text_response(format_insert_result(*result)), *result);
}

Task<HttpResponse> serve_loki_push(IngestGateway& gateway, HttpRequest request) {
  const BodyFormat format = has_content_type(request, "json") ? BodyFormat::kLokiJson : BodyFormat::kLokiProtobuf;
  const Result<InsertResult> result = co_await insert_http_body(gateway, request, format);
  co_return result ? add_positions({.status = 204}, *result) : make_insert_error_response(result.get_error());
}

void replace_header(HttpResponse& response, std::string_view name, std::string_view value) {
  std::ranges::find(response.headers, name, &NameValuePairs::value_type::first)->second = value;
}

// OTLP errors are a google.rpc.Status in the request's encoding. The JSON form keeps the native members beside it.
HttpResponse make_otlp_error_response(const Error& error, bool is_json) {
  constexpr int kInvalidArgument = 3;
  constexpr int kResourceExhausted = 8;
  constexpr int kUnavailable = 14;
  HttpResponse response = make_insert_error_response(error);
  const int code = response.status == 503   ? kUnavailable
                   : response.status == 429 ? kResourceExhausted
                                            : kInvalidArgument;
  // The JavaScript exporter waits this long instead of its own backoff. Its five retries must span its 10 s timeout.
  if (code != kInvalidArgument)
    replace_header(response, "Retry-After", fmt::to_string(std::max(error.retry_after_seconds, 2U)));
  if (is_json) {
    std::string members = fmt::format(R"("code":{},"message":)", code);
    append_json_string(members, error.message);
    response.body.insert(1, members + ',');
    return response;
  }
  response.body.clear();
  protozero::pbf_writer status(response.body);
  status.add_int32(1, code);
  status.add_string(2, fmt::format("{}: {}", get_error_name(error.code), error.message));
  replace_header(response, "Content-Type", kProtobufType);
  return response;
}

Task<HttpResponse> serve_otlp_logs(IngestGateway& gateway, HttpRequest request) {
  const bool is_json = has_content_type(request, "json");
  const Result<InsertResult> result =
      co_await insert_http_body(gateway, request, is_json ? BodyFormat::kOtlpJson : BodyFormat::kOtlpProtobuf);
  if (!result) co_return make_otlp_error_response(result.get_error(), is_json);
  co_return add_positions(is_json ? make_json_text_response("{}") : make_response("", kProtobufType), *result);
}

}  // namespace

void add_ingest_routes(Routes& routes, IngestGateway& gateway) {
  const auto add_route = [&](std::string path, auto serve) {
    routes.push_back({{"POST"}, std::move(path), Right::kInsert, std::bind_front(serve, std::ref(gateway))});
  };
  add_route("/api/v1/insert", serve_insert);
  add_route("/loki/api/v1/push", serve_loki_push);
  add_route("/v1/logs", serve_otlp_logs);
  add_route("/otlp/v1/logs", serve_otlp_logs);
  add_elasticsearch_routes(routes, gateway);
}

}  // namespace wintrail
