#include "ingest/batch_decoder.h"

#include <protozero/exception.hpp>

#include "common/encoding.h"
#include "common/utf8.h"
#include "http/http.h"
#include "ingest/decoders.h"
#include "ingest/decompressor.h"
#include "ingest/former_decoding.h"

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
  // Appended only if present, so that other requests keep the keys of format version 1.
  if (!request.tenant.empty() || request.document_id) {
    encoding::append_value(context, request.tenant);
    encoding::append_value(context, request.document_id);
  }
  return context;
}

// Earlier releases end the index in the path of a bulk request at an escaped slash.
std::string get_former_index(const InsertRequest& request) {
  const std::string& index = request.parameters.default_index;
  return index.substr(0, request.document_id ? std::string::npos : index.find('/'));
}

// Decodes one body in any release's way.
struct BodyDecoder {
  // Pieces are deduplicated shard by shard. So two ways that give other rows must have other keys, or a retry would
  // lose each row that has moved to a group which stored a piece of the first attempt.
  DecodedBatch decode_rows(const InsertRequest& request, bool may_repair) const {
    RowSink& sink = context.sink;
    sink.start_batch(router, request, arrival_time_ns, max_row_bytes);
    context.cursor.reset_non_finite_numbers(/*are_accepted=*/!sink.writes_version_1());
    context.may_repair = may_repair && !sink.writes_version_1();
    context.has_repaired = context.has_json_as_text = context.has_nested_service = false;
    decode_body(body, request, context);

    DecodedBatch batch{.pieces = sink.finish_pieces(), .body_bytes = body.size()};
    batch.identifies_retry = request.idempotency_key || sink.has_retry_evidence(batch.pieces);
    std::string key_context = encode_key_context(request);
    // Version 1 takes a line with NaN for text.
    if (context.cursor.has_read_non_finite_number()) key_context += "\xff";
    if (context.has_repaired) key_context += request.follows_text ? "\xfc" : "\xfe";
    if (context.has_json_as_text && context.may_repair) key_context += "\xfd";
    if (context.has_nested_service && context.may_repair) key_context += "\xfb";
    batch.content_hash = compute_batch_key(key_context, body);
    batch.report = std::move(sink.get_report());
    batch.sampled_service_hashes = sink.take_sampled_service_hashes();
    return batch;
  }

  // Returns std::nullopt for a request that fails in the former way, which was never stored in it.
  std::optional<DecodedBatch> decode_former_rows(const InsertRequest& request, BodyFormat format,
                                                 uint32_t format_version) const {
    InsertRequest former{.format = format,
                         .parameters = request.parameters,
                         .idempotency_key = request.idempotency_key,
                         .tenant = request.tenant,
                         .format_version = format_version,
                         .document_id = request.document_id,
                         .creates_document = request.creates_document};
    former.parameters.default_index = get_former_index(request);
    // A Failure leaves rows behind in its context.
    const auto other_context = std::make_unique<DecodeContext>();
    const BodyDecoder decoder{body, router, arrival_time_ns, max_row_bytes, *other_context};
    Result<DecodedBatch> decoded = capture_failure([&] { return decoder.decode_rows(former, /*may_repair=*/false); });
    if (!decoded) return std::nullopt;
    decoded->identifies_retry = true;
    return std::move(*decoded);
  }

  // Earlier releases store a text and its JSON under one key, so a stored piece may be of either.
  std::optional<DecodedBatch> decode_former_request(const InsertRequest& request, uint32_t format_version) const {
    std::optional<DecodedBatch> former = decode_former_rows(request, request.format, format_version);
    if (!former || !context.has_json_as_text) return former;
    const std::optional<DecodedBatch> json = decode_former_rows(request, BodyFormat::kLines, format_version);
    // If NaN gives `json` another key, that of `former` is still the key of the JSON at version 1.
    if (!json || json->content_hash != former->content_hash || !is_safe_to_complete(router, *former, *json))
      return std::nullopt;
    return former;
  }

  // For the `batch` that decode_rows has just returned for `request`.
  void add_former_decodings(DecodedBatch& batch, const InsertRequest& request) const {
    if (!batch.identifies_retry || request.format_version == 1) return;
    // An index with a slash does not count: its former key is also that of a request to the shorter index.
    const bool differs_at_version_2 = context.has_repaired || context.has_json_as_text || context.has_nested_service;
    const bool differs_at_version_1 =
        context.has_nested_service || (request.may_repeat_version_1 && context.cursor.has_read_non_finite_number());
    std::optional<DecodedBatch> version_2;
    std::optional<DecodedBatch> version_1;
    if (differs_at_version_2) version_2 = decode_former_request(request, 2);
    if (differs_at_version_1 && request.tenant.empty()) version_1 = decode_former_request(request, 1);
    // Earlier releases store a nested service under one key at both versions.
    if (context.has_nested_service && version_2 && version_1 && !is_safe_to_complete(router, *version_2, *version_1))
      return;
    if (version_2) batch.former_decodings.push_back(std::move(*version_2));
    if (version_1 && request.may_repeat_version_1) batch.former_decodings.push_back(std::move(*version_1));
  }

  std::string_view body;
  const ShardRouter& router;
  int64_t arrival_time_ns;
  uint64_t max_row_bytes;
  DecodeContext& context;
};

}  // namespace

DecodedBatch decode_batch(InsertRequest& request, const ShardRouter& router, int64_t arrival_time_ns,
                          uint64_t max_body_bytes) {
  // kTenantSeparator in a name would yield another tenant's service keys.
  if (!is_valid_utf8(request.tenant)) throw_failure(ErrorCode::kBadRequest, "the tenant name is not valid UTF-8");
  thread_local std::unique_ptr<ThreadBuffers> retained_buffers;
  // A Failure destroys the buffers, and with them the rows that were added before it.
  auto buffers = retained_buffers ? std::move(retained_buffers) : std::make_unique<ThreadBuffers>();
  const std::string_view body = decompress_request(request, max_body_bytes, *buffers);
  if (request.format_version == 1) request.parameters.default_index = get_former_index(request);
  const BodyDecoder decoder{body, router, arrival_time_ns, kMaxRowExpansion * max_body_bytes, buffers->context};
  DecodedBatch batch = decoder.decode_rows(request, /*may_repair=*/true);
  decoder.add_former_decodings(batch, request);
  if (std::max<uint64_t>(body.size(), buffers->context.sink.get_encoded_bytes()) <= kMaxRetainedBytes) {
    retained_buffers = std::move(buffers);
  }
  return batch;
}

}  // namespace wintrail
