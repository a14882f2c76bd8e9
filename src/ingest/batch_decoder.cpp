#include "ingest/batch_decoder.h"

#include <protozero/exception.hpp>

#include "common/encoding.h"
#include "ingest/decoders.h"
#include "ingest/decompressor.h"
#include "io/http.h"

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

void decode_body(std::string_view body, const InsertRequest& request, DecodeContext& context) try {
  switch (request.format) {
    case BodyFormat::kLines:
    case BodyFormat::kText:
      return decode_lines(body, request.parameters, request.format == BodyFormat::kLines, context);
    case BodyFormat::kOtlpProtobuf:
      return decode_otlp_protobuf(body, request.parameters, context);
    case BodyFormat::kOtlpJson:
      return decode_otlp_json(body, request.parameters, context);
    case BodyFormat::kLokiProtobuf:
      return decode_loki_protobuf(body, request.parameters, context);
    case BodyFormat::kLokiJson:
      return decode_loki_json(body, request.parameters, context);
    case BodyFormat::kElasticsearchBulk:
      return decode_elasticsearch_bulk(body, request.parameters, context);
  }
} catch (const protozero::exception& exception) {
  throw_failure(ErrorCode::kBadRequest, "the request body is not valid protobuf: {}", exception.what());
}

// Everything but the body that distinguishes two batches. Stored keys depend on this encoding.
std::string encode_key_context(const InsertRequest& request) {
  // A retry may name another of the content types that /api/v1/insert accepts.
  std::string context = encode_value(request.format == BodyFormat::kText ? BodyFormat::kLines : request.format);
  encoding::append_value(context, request.parameters);
  encoding::append_value(context, request.idempotency_key);
  return context;
}

}  // namespace

DecodedBatch decode_batch(InsertRequest& request, const ShardRouter& router, int64_t arrival_time_ns,
                          uint64_t max_body_bytes) {
  thread_local std::unique_ptr<ThreadBuffers> retained_buffers;
  // A Failure destroys the buffers, and with them the rows that were added before it.
  auto buffers = retained_buffers ? std::move(retained_buffers) : std::make_unique<ThreadBuffers>();
  const std::string_view body = decompress_request(request, max_body_bytes, *buffers);
  RowSink& sink = buffers->context.sink;
  sink.start_batch(router, arrival_time_ns, kMaxRowExpansion * max_body_bytes);
  decode_body(body, request, buffers->context);

  DecodedBatch batch{.pieces = sink.finish_pieces(), .body_bytes = body.size()};
  if (request.idempotency_key || sink.has_distinctive_timestamps()) {
    batch.key = compute_batch_key(encode_key_context(request), body);
  }
  batch.report = std::move(sink.get_report());
  if (std::max<uint64_t>(body.size(), sink.get_encoded_bytes()) <= kMaxRetainedBytes) {
    retained_buffers = std::move(buffers);
  }
  return batch;
}

}  // namespace wintrail
