#include "ingest/batch_decoder.h"

#include <protozero/exception.hpp>

#include "common/encoding.h"
#include "common/utf8.h"
#include "http/http.h"
#include "ingest/decoders.h"
#include "ingest/decompressor.h"

namespace wintrail {
namespace {

constexpr uint64_t kMaxRowExpansion = 3;
// A thread frees its buffers after a larger request.
constexpr uint64_t kMaxRetainedBytes = uint64_t{16} << 20;

struct ThreadBuffers {
  Decompressor content_decompressor;
  Decompressor snappy_decompressor;
  DecodeContext context;
};

std::string_view decompress_request(InsertRequest& request, uint64_t max_bytes, ThreadBuffers& buffers) {
  check_body_size(request.body.size(), max_bytes);
  const bool is_loki_protobuf = request.format == BodyFormat::kLokiProtobuf;
  std::string_view body = request.body;
  if (request.compression != Compression::kNone && !(is_loki_protobuf && request.compression == Compression::kSnappy)) {
    body = buffers.content_decompressor.decompress_body(body, request.compression, max_bytes);
  } else if (!is_loki_protobuf) {
    request.body.reserve(request.body.size() + kBodyPadding);
    body = request.body;
  }
  return is_loki_protobuf ? buffers.snappy_decompressor.decompress_body(body, Compression::kSnappy, max_bytes) : body;
}

void decode_recovered_rows(std::string_view body, RowSink& sink) {
  const Status status = capture_failure([&] {
    visit_batch_rows(SharedBytes(std::string(body)), [&](Row row) {
      if (!is_valid_service(row.service) || !is_valid_utf8(row.service))
        throw_failure(ErrorCode::kCorrupt, "a service is empty, too long or not UTF-8");
      sink.add_row(row, row.timestamp_ns);
    });
  });
  if (!status && status.get_error().code == ErrorCode::kCorrupt)
    throw_failure(ErrorCode::kBadRequest, "invalid row batch: {}", status.get_error().message);
  status.throw_if_error();
}

void decode_body(std::string_view body, const InsertRequest& request, DecodeContext& context) try {
  switch (request.format) {
    case BodyFormat::kLines:
    case BodyFormat::kText:
      return decode_lines(body, request, context);
    case BodyFormat::kOtlpProtobuf:
      return decode_otlp_protobuf(body, request.parameters, context);
    case BodyFormat::kOtlpJson:
      return decode_otlp_json(body, request.parameters, context);
    case BodyFormat::kLokiProtobuf:
      return decode_loki_protobuf(body, request.parameters, context);
    case BodyFormat::kLokiJson:
      return decode_loki_json(body, request.parameters, context);
    case BodyFormat::kElasticsearchBulk:
      if (request.document_id) return decode_elasticsearch_document(body, request, context);
      return decode_elasticsearch_bulk(body, request, context);
    case BodyFormat::kRecoveredRows:
      return decode_recovered_rows(body, context.sink);
  }
} catch (const protozero::exception& exception) {
  throw_failure(ErrorCode::kBadRequest, "the request body is not valid protobuf: {}", exception.what());
}

// Everything but the body that distinguishes two batches. Stored keys depend on this encoding: a retry that reaches a
// node of another release must get the same key.
std::string encode_key_context(const InsertRequest& request, const DecodeContext& context) {
  // A retry may name another of the content types that /api/v1/insert accepts.
  std::string text = encode_value(request.format == BodyFormat::kText ? BodyFormat::kLines : request.format);
  encoding::append_value(text, request.parameters);
  encoding::append_value(text, request.idempotency_key);
  if (!request.tenant.empty() || request.document_id) {
    encoding::append_value(text, request.tenant);
    encoding::append_value(text, request.document_id);
  }
  // Pieces are deduplicated shard by shard. So two decodings of one body that give other rows must have other keys, or
  // a retry would lose each row that has moved to a group which stored a piece of the first attempt.
  if (context.cursor.has_read_non_finite_number()) text += "\xff";
  if (context.has_repaired) text += "\xfe";
  if (context.has_json_as_text) text += "\xfd";
  if (context.has_nested_service) text += "\xfb";
  return text;
}

}  // namespace

DecodedBatch decode_batch(InsertRequest& request, const ShardRouter& router, int64_t arrival_time_ns,
                          uint64_t max_body_bytes) {
  // kTenantSeparator in a name would yield another tenant's service keys.
  if (!is_valid_utf8(request.tenant)) throw_failure(ErrorCode::kBadRequest, "the tenant name is not valid UTF-8");
  thread_local std::unique_ptr<ThreadBuffers> retained_buffers;
  // A Failure destroys the buffers, and with them the rows that were added before it.
  auto buffers = retained_buffers ? std::move(retained_buffers) : std::make_unique<ThreadBuffers>();
  const std::string_view body = decompress_request(request, max_body_bytes, *buffers);
  DecodeContext& context = buffers->context;
  RowSink& sink = context.sink;
  sink.start_batch(router, request, arrival_time_ns, kMaxRowExpansion * max_body_bytes);
  sink.reserve_bytes(body.size());
  context.cursor.reset_non_finite_numbers(/*are_accepted=*/true);
  context.has_repaired = context.has_json_as_text = context.has_nested_service = false;
  decode_body(body, request, context);

  DecodedBatch batch{.pieces = sink.finish_pieces(body.size()), .body_bytes = body.size()};
  batch.identifies_retry = request.idempotency_key || sink.has_retry_evidence(batch.pieces);
  batch.is_dated = sink.is_every_row_dated();
  batch.content_hash =
      compute_batch_key(encode_key_context(request, context), request.format == BodyFormat::kRecoveredRows ? "" : body);
  batch.report = std::move(sink.get_report());
  batch.sampled_service_hashes = sink.take_sampled_service_hashes();
  if (std::max<uint64_t>(body.size(), sink.get_encoded_bytes()) <= kMaxRetainedBytes) {
    retained_buffers = std::move(buffers);
  }
  return batch;
}

}  // namespace wintrail
