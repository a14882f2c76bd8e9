#include "rpc/payload_compression.h"

#include <lz4.h>
#include <zstd.h>

#include <cstring>

#include "part/codec/byte_stream.h"
#include "part/codec/row_compressor.h"
#include "rpc/peer_frame.h"

namespace wintrail {
namespace {

constexpr size_t kMinCompressibleBytes = 1024;
// Less than this takes the event loop about as long as submitting it to a worker does.
constexpr size_t kMinWorkerBytes = 8 << 10;
// An event loop with spare time compresses up to this much itself, in about 1 ms.
constexpr size_t kMaxInlineBytes = 512 << 10;
// Decompression is this many times as fast as compression.
constexpr size_t kDecompressionSpeedup = 4;
// A shorter text has few long matches, and compress_rows leaves up to a third more of it than LZ4 does.
constexpr size_t kMinRowCodecBytes = 128 << 10;
constexpr size_t kMinSeparateSegmentBytes = 192 << 10;

static_assert(kPayloadPadding >= columnar::kPaddingBytes);

struct [[gnu::packed]] PayloadHeader {
  PayloadCodec codec = PayloadCodec::kNone;
  uint32_t byte_count = 0;
};

template <class Context>
using ContextPointer = std::unique_ptr<Context, size_t (*)(Context*)>;

PayloadHeader read_header(const SharedBytes& payload) {
  PayloadHeader header;
  if (payload.size() >= sizeof header) std::memcpy(&header, payload.data(), sizeof header);
  return header;
}

// Returns the compressed size, or 0 if it exceeds `output`.
size_t compress_bytes(std::string_view input, PayloadCodec codec, std::span<char> output) {
  if (codec == PayloadCodec::kLz4)
    return LZ4_compress_default(input.data(), output.data(), input.size(), output.size());
  thread_local const ContextPointer<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  // Rows have few short repetitions worth coding, and a small hash table stays in the cache.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 14);
  const size_t size = ZSTD_compress2(context.get(), output.data(), output.size(), input.data(), input.size());
  return ZSTD_isError(size) != 0 ? 0 : size;
}

// Returns false unless `input` fills `output` exactly.
bool decompress_bytes(std::string_view input, PayloadCodec codec, std::span<char> output) {
  if (codec == PayloadCodec::kRows) return columnar::decompress_rows(input, output), true;
  if (codec == PayloadCodec::kLz4)
    return LZ4_decompress_safe(input.data(), output.data(), input.size(), output.size()) == std::ssize(output);
  thread_local const ContextPointer<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), input.data(), input.size()) == output.size();
}

// A large segment gains little from the text before it, so it is not copied.
void compress_row_segments(const ByteSegments& payload, columnar::ByteBuffer& output) {
  ByteSegments small_segments;
  const auto flush_small_segments = [&] {
    columnar::compress_rows(join_segments(std::exchange(small_segments, {})).get_view(), output);
  };
  for (const SharedBytes& segment : payload) {
    if (segment.size() < kMinSeparateSegmentBytes) {
      small_segments.push_back(segment);
    } else {
      flush_small_segments();
      columnar::compress_rows(segment.get_view(), output);
    }
  }
  flush_small_segments();
}

bool should_compress_inline(Runtime& runtime, size_t byte_count) {
  return byte_count < kMinWorkerBytes || (byte_count <= kMaxInlineBytes && runtime.has_spare_time());
}

}  // namespace

bool is_worth_compressing(MessageType type, size_t byte_count) {
  return (type == MessageType::kInsertPieces || type == MessageType::kReadRows) && byte_count >= kMinCompressibleBytes;
}

SharedBytes compress_payload(const ByteSegments& payload, PayloadCodec codec) {
  const size_t byte_count = count_bytes(payload);
  columnar::ByteBuffer output;
  columnar::write_fixed(output, PayloadHeader{codec, static_cast<uint32_t>(byte_count)});
  if (codec == PayloadCodec::kRows) {
    // Room for the usual result and the worst case of one segment, so that the buffer does not move.
    output.reserve_tail(byte_count + (byte_count / 3));
    compress_row_segments(payload, output);
  } else {
    // LZ4 takes a slower loop unless the output has room for the worst case.
    const size_t capacity = LZ4_COMPRESSBOUND(byte_count);
    char* const start = output.reserve_tail(capacity);
    const size_t size = compress_bytes(join_segments(payload).get_view(), codec, {start, capacity});
    if (size == 0) return {};
    output.set_end(start + size);
  }
  return output.size() < byte_count ? columnar::share_bytes(std::move(output)) : SharedBytes();
}

SharedBytes decompress_payload(const SharedBytes& payload, size_t max_bytes) {
  const PayloadHeader header = read_header(payload);
  const size_t size = header.byte_count;
  if (header.codec == PayloadCodec::kNone || header.codec > PayloadCodec::kRows)
    throw_failure(ErrorCode::kCorrupt, "a compressed payload of {} bytes names no known codec", payload.size());
  if (size > max_bytes)
    throw_failure(ErrorCode::kTooLarge, "a payload decompresses to {} bytes, but the limit is {}", size, max_bytes);
  const auto buffer = std::make_shared_for_overwrite<char[]>(size + kPayloadPadding);
  if (!decompress_bytes(payload.get_view().substr(sizeof header), header.codec, {buffer.get(), size}))
    throw_failure(ErrorCode::kCorrupt, "a payload of {} bytes does not decompress", payload.size());
  return {buffer, {buffer.get(), size}};
}

Task<SharedBytes> run_compression(Runtime& runtime, ByteSegments payload, PayloadCodec codec) {
  const size_t byte_count = count_bytes(payload);
  if (codec == PayloadCodec::kRows && byte_count < kMinRowCodecBytes) codec = PayloadCodec::kLz4;
  const bool is_inline = should_compress_inline(runtime, byte_count);
  auto compress = [payload = std::move(payload), codec] { return compress_payload(payload, codec); };
  if (is_inline) co_return compress();
  Result<SharedBytes> compressed = co_await run_work(runtime, WorkClass::kSocket, std::move(compress));
  co_return compressed ? std::move(*compressed) : SharedBytes();
}

Task<Result<SharedBytes>> run_decompression(Runtime& runtime, SharedBytes payload, size_t max_bytes) {
  const bool is_inline = should_compress_inline(runtime, read_header(payload).byte_count / kDecompressionSpeedup);
  auto decompress = [payload = std::move(payload), max_bytes] { return decompress_payload(payload, max_bytes); };
  if (is_inline) co_return capture_failure(decompress);
  co_return co_await run_work(runtime, WorkClass::kSocket, std::move(decompress));
}

}  // namespace wintrail
