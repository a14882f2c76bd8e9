#include "rpc/payload_compression.h"

#include <zstd.h>

#include "rpc/peer_frame.h"

namespace wintrail {
namespace {

constexpr size_t kMinCompressibleBytes = 1024;
// Less than this takes the event loop about as long as submitting it to a worker does.
constexpr size_t kMinWorkerBytes = 8 << 10;

template <class Context>
using ContextPointer = std::unique_ptr<Context, size_t (*)(Context*)>;

size_t check_compression(size_t result) {
  if (ZSTD_isError(result) != 0) throw_failure(ErrorCode::kInternal, "zstd failed: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

bool is_worth_compressing(MessageType type, size_t byte_count) {
  return (type == MessageType::kInsertPieces || type == MessageType::kReadRows) && byte_count >= kMinCompressibleBytes;
}

SharedBytes compress_payload(const ByteSegments& payload) {
  thread_local const ContextPointer<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const size_t byte_count = count_bytes(payload);
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);
  // Rows have few short repetitions worth coding, and a small hash table stays in the cache.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 14);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), byte_count);
  const auto buffer = std::make_shared_for_overwrite<char[]>(byte_count);
  ZSTD_outBuffer output{buffer.get(), byte_count, 0};
  for (const SharedBytes& segment : payload) {
    for (ZSTD_inBuffer input{segment.data(), segment.size(), 0}; input.pos < input.size && output.pos < output.size;)
      check_compression(ZSTD_compressStream(context.get(), &output, &input));
  }
  if (output.pos < output.size) check_compression(ZSTD_endStream(context.get(), &output));
  if (output.pos == output.size) return {};
  return {buffer, {buffer.get(), output.pos}};
}

SharedBytes decompress_payload(const SharedBytes& payload, size_t max_bytes) {
  thread_local const ContextPointer<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const uint64_t size = ZSTD_getFrameContentSize(payload.data(), payload.size());
  if (size >= ZSTD_CONTENTSIZE_ERROR) throw_failure(ErrorCode::kCorrupt, "a compressed payload states no size");
  if (size > max_bytes)
    throw_failure(ErrorCode::kTooLarge, "a payload decompresses to {} bytes, but the limit is {}", size, max_bytes);
  const auto buffer = std::make_shared_for_overwrite<char[]>(size + kPayloadPadding);
  if (ZSTD_decompressDCtx(context.get(), buffer.get(), size, payload.data(), payload.size()) != size)
    throw_failure(ErrorCode::kCorrupt, "a payload of {} bytes does not decompress", payload.size());
  return {buffer, {buffer.get(), size}};
}

Task<SharedBytes> run_compression(Runtime& runtime, ByteSegments payload) {
  const bool is_small = count_bytes(payload) < kMinWorkerBytes;
  auto compress = [payload = std::move(payload)] { return compress_payload(payload); };
  if (is_small) co_return compress();
  Result<SharedBytes> compressed = co_await run_work(runtime, WorkClass::kSocket, std::move(compress));
  co_return compressed ? std::move(*compressed) : SharedBytes();
}

Task<Result<SharedBytes>> run_decompression(Runtime& runtime, SharedBytes payload, size_t max_bytes) {
  const bool is_small = ZSTD_getFrameContentSize(payload.data(), payload.size()) < 4 * kMinWorkerBytes;
  auto decompress = [payload = std::move(payload), max_bytes] { return decompress_payload(payload, max_bytes); };
  if (is_small) co_return capture_failure(decompress);
  co_return co_await run_work(runtime, WorkClass::kSocket, std::move(decompress));
}

}  // namespace wintrail
