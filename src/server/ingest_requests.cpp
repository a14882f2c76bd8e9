#include "server/ingest_requests.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "common/utf8.h"
#include "ingest/decompressor.h"
#include "ingest/row_sink.h"

namespace wintrail {
namespace {

// A client that sends again this soon after a response was waiting for it.
constexpr Duration kMaxWaitingSenderIdleTime = 50ms;
// A smaller body is in the socket's buffer by the time its headers are read, so pausing it would hold nothing back.
constexpr uint64_t kMaxUnpausedBodyBytes = 64 << 10;

std::string get_lower_case_header(const HttpRequest& request, std::string_view name) {
  const std::string_view value = request.find_header(name).value_or("");
  return absl::AsciiStrToLower({value.data(), value.size()});
}

Compression select_compression(const HttpRequest& request, BodyFormat format) {
  const std::string encoding = get_lower_case_header(request, "content-encoding");
  if (encoding == "gzip" || encoding == "x-gzip") return Compression::kGzip;
  if (encoding == "deflate" || encoding == "zlib") return Compression::kDeflate;
  if (encoding == "zstd") return Compression::kZstd;
  if (encoding == "snappy" || encoding == "x-snappy-framed") return Compression::kSnappy;
  if (encoding == "lz4") return Compression::kLz4;
  if (!encoding.empty() && encoding != "identity" && encoding != "none") {
    throw_failure(ErrorCode::kUnsupported,
                  "Content-Encoding \"{}\" is not supported; use gzip, deflate, zstd, snappy or lz4",
                  repair_utf8(encoding));
  }
  // A compressed file that is posted without the header would otherwise be stored as garbage.
  const bool is_protobuf = format == BodyFormat::kLokiProtobuf || format == BodyFormat::kOtlpProtobuf;
  const bool is_part_of_text = has_content_type(request, "arrays=split");
  return is_protobuf || is_part_of_text ? Compression::kNone : detect_compression(request.body);
}

std::string check_name(std::string_view parameter, std::string_view value) {
  if (value.size() > kMaxServiceBytes || !is_valid_utf8(value)) {
    throw_failure(ErrorCode::kBadRequest, "{} must be valid UTF-8 of at most {} bytes", parameter, kMaxServiceBytes);
  }
  return std::string(value);
}

DecodeParameters parse_decode_parameters(const HttpRequest& request, std::string_view default_index) {
  const auto get_name = [&](std::string_view parameter, std::string_view other_spelling) {
    return check_name(parameter,
                      request.find_parameter(parameter).value_or(request.find_parameter(other_spelling).value_or("")));
  };
  return {.default_service = get_name("service", "service_name"),
          .timestamp_field = get_name("timestamp_field", "time_field"),
          .service_field = get_name("service_field", "service_name_field"),
          .level_field = get_name("level_field", "severity_field"),
          .message_field = get_name("message_field", "msg_field"),
          .default_index = check_name("the index", default_index)};
}

Duration parse_retry_age(const HttpRequest& request) {
  const std::string text(request.find_header("wintrail-retry-age").value_or("0"));
  uint32_t seconds = 0;
  if (absl::SimpleAtoi(text, &seconds)) return std::chrono::seconds(seconds);
  throw_failure(ErrorCode::kBadRequest, "{} must be a whole number of seconds from 0 to {}, not \"{}\"",
                kRetryAgeHeader, UINT32_MAX, repair_utf8(text));
}

void apply_framing(const HttpRequest& request, InsertRequest& insert) {
  const std::optional<std::string_view> framing = request.find_parameter("framing");
  if (!framing || (insert.format != BodyFormat::kLines && insert.format != BodyFormat::kText)) return;
  if (framing != "lines" && framing != "auto") {
    throw_failure(ErrorCode::kBadRequest, "framing must be lines or auto, not \"{}\"", repair_utf8(*framing));
  }
  insert.is_framed_by_lines = framing == "lines";
  // `insert` of release 0.4.0 also names text/plain in a parameter of another type.
  const bool is_text = get_lower_case_header(request, "content-type").starts_with("text/plain");
  if (insert.is_framed_by_lines && !is_text) insert.format = BodyFormat::kLines;
}

InsertRequest make_insert_request(HttpRequest& request, BodyFormat format, std::string_view default_index,
                                  std::optional<DocumentAction> document) {
  if (has_content_type(request, "multipart/")) {
    throw_failure(ErrorCode::kUnsupported,
                  "a multipart form is not supported; send the file itself, as curl --data-binary does");
  }
  // HTTP gives such a request no body, so the lines that follow its headers would be acknowledged and ignored.
  if (request.body.empty() && !request.find_header("content-length") && !request.find_header("transfer-encoding")) {
    throw_failure(ErrorCode::kBadRequest, "an insert needs a body with Content-Length or Transfer-Encoding: chunked");
  }
  InsertRequest insert{.format = format,
                       .compression = select_compression(request, format),
                       .parameters = parse_decode_parameters(request, default_index),
                       .may_be_array = !has_content_type(request, "arrays=split"),
                       .retry_age = parse_retry_age(request),
                       .arrival_time = request.arrival_time,
                       .upload_time = request.upload_time,
                       .tenant = request.tenant,
                       .is_sender_waiting = is_sender_waiting(request),
                       .sender_service_hash = request.connection_tag,
                       .connection_start_time = request.connection_start_time};
  apply_framing(request, insert);
  if (const auto key = request.find_header("idempotency-key"); key && !key->empty()) insert.idempotency_key = *key;
  if (document) {
    insert.document_id = check_name("the document id", document->id);
    insert.creates_document = document->is_create;
  }
  if (request.body_credit) {
    const auto upload = std::static_pointer_cast<InsertRequest>(request.body_credit);
    insert.credit_wait_time = upload->credit_wait_time;
    insert.upload_id = upload->upload_id;
  }
  insert.body = std::move(request.body);
  return insert;
}

Task<Result<InsertResult>> yield_error(Error error) { co_return error; }

}  // namespace

bool is_sender_waiting(const HttpRequest& request) {
  return request.connection_idle_time.value_or(0s) < kMaxWaitingSenderIdleTime;
}

bool has_content_type(const HttpRequest& request, std::string_view lower_case_text) {
  return get_lower_case_header(request, "content-type").find(lower_case_text) != std::string::npos;
}

Task<Status> acquire_upload_credit(IngestGateway* gateway, HttpRequest& request, BodyProgress progress) {
  if (gateway == nullptr || progress.declared_bytes.value_or(progress.received_bytes) <= kMaxUnpausedBodyBytes) {
    co_return Ok{};
  }
  if (!request.body_credit) {
    auto parameters = capture_failure([&] { return parse_decode_parameters(request, ""); });
    if (!parameters) co_return parameters.get_error();
    request.body_credit =
        std::make_shared<InsertRequest>(InsertRequest{.parameters = std::move(*parameters),
                                                      .tenant = request.tenant,
                                                      .sender_service_hash = request.connection_tag,
                                                      .connection_start_time = request.connection_start_time});
  }
  co_return co_await gateway->wait_for_upload_credit(*std::static_pointer_cast<InsertRequest>(request.body_credit),
                                                     progress);
}

Task<Result<InsertResult>> insert_http_body(IngestGateway& gateway, HttpRequest& request, BodyFormat format,
                                            std::string_view default_index, std::optional<DocumentAction> document) {
  Result<InsertRequest> insert =
      capture_failure([&] { return make_insert_request(request, format, default_index, document); });
  request = {};
  return insert ? gateway.insert_batch(std::move(*insert)) : yield_error(insert.get_error());
}

}  // namespace wintrail
