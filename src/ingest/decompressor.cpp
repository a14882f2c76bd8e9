#include "ingest/decompressor.h"

#include <absl/cleanup/cleanup.h>
#include <libdeflate.h>
#include <lz4frame.h>
#include <snappy.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <boost/endian/conversion.hpp>

#include "common/crc32c.h"
#include "common/result.h"
#include "http/http.h"

namespace wintrail {
namespace {

// The first chunk of a framed snappy stream. No valid raw block starts with it.
constexpr std::string_view kSnappyStreamHeader("\xff\x06\0\0sNaPpY", 10);

uint32_t compute_snappy_checksum(std::string_view bytes) { return std::rotr(compute_crc32c(bytes), 15) + 0xa282ead8; }

uint32_t load_uint32(const char* bytes) {
  return boost::endian::load_little_u32(reinterpret_cast<const uint8_t*>(bytes));
}

[[noreturn]] void throw_too_large(size_t max_bytes) {
  throw_failure(ErrorCode::kTooLarge, "the request body exceeds {} bytes after decompression; send smaller batches",
                max_bytes);
}

[[noreturn]] void throw_corrupt(std::string_view encoding) {
  throw_failure(ErrorCode::kBadRequest, "the request body is truncated or is not valid {}", encoding);
}

// Content-Encoding: deflate means a zlib stream, but some clients omit the zlib header.
bool has_zlib_header(std::string_view body) {
  return body.size() >= 2 && (body[0] & 0x0f) == 8 &&
         ((static_cast<uint8_t>(body[0]) * 256) + static_cast<uint8_t>(body[1])) % 31 == 0;
}

}  // namespace

Compression detect_compression(std::string_view body) {
  if (body.starts_with("\x1f\x8b\x08")) return Compression::kGzip;
  if (body.starts_with(kSnappyStreamHeader)) return Compression::kSnappy;
  // zstd and lz4 share skippable frames: a magic number, a size, and that many bytes.
  bool has_skippable_frame = false;
  while (body.size() >= 8 && (load_uint32(body.begin()) & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START) {
    has_skippable_frame = true;
    body.remove_prefix(std::min(body.size(), size_t{8} + load_uint32(body.begin() + 4)));
  }
  if (body.starts_with("\x04\x22\x4d\x18")) return Compression::kLz4;
  return has_skippable_frame || body.starts_with("\x28\xb5\x2f\xfd") ? Compression::kZstd : Compression::kNone;
}

uint64_t estimate_decompressed_size(std::string_view body, Compression compression) {
  constexpr uint64_t kTypicalRatio = 8;
  if (compression == Compression::kNone) return body.size();
  size_t size = kTypicalRatio * body.size();
  if (compression == Compression::kGzip && body.size() >= sizeof(uint32_t)) {
    size = load_uint32(body.end() - sizeof(uint32_t));
  } else if (compression == Compression::kSnappy && !body.starts_with(kSnappyStreamHeader)) {
    snappy::GetUncompressedLength(body.data(), body.size(), &size);
  } else if (compression == Compression::kZstd) {
    const uint64_t declared_size = ZSTD_getFrameContentSize(body.data(), body.size());
    if (declared_size < ZSTD_CONTENTSIZE_ERROR) size = declared_size;
  }
  return std::max(size, body.size());
}

void check_body_size(size_t byte_count, size_t max_bytes) {
  if (byte_count > max_bytes) throw_too_large(max_bytes);
}

std::string_view Decompressor::decompress_body(std::string_view body, Compression compression, size_t max_bytes) {
  if (buffer_ == nullptr || capacity_ < max_bytes) {
    buffer_ = std::make_unique_for_overwrite<char[]>(max_bytes + kBodyPadding);
    capacity_ = max_bytes;
  }
  size_t size = 0;
  if (!body.empty()) {
    size = compression == Compression::kZstd     ? decompress_zstd(body, max_bytes)
           : compression == Compression::kLz4    ? decompress_lz4(body, max_bytes)
           : compression == Compression::kSnappy ? decompress_snappy(body, max_bytes)
                                                 : inflate_body(body, compression, max_bytes);
  }
  buffer_[size] = '\0';
  return {buffer_.get(), size};
}

size_t Decompressor::inflate_body(std::string_view body, Compression compression, size_t max_bytes) {
  if (!inflater_) inflater_.reset(libdeflate_alloc_decompressor());
  const bool is_gzip = compression == Compression::kGzip;
  const auto inflate_member = is_gzip                 ? libdeflate_gzip_decompress_ex
                              : has_zlib_header(body) ? libdeflate_zlib_decompress_ex
                                                      : libdeflate_deflate_decompress_ex;
  size_t size = 0;
  // Concatenated gzip files are one valid stream.
  while (!body.empty()) {
    size_t input_size = 0;
    size_t output_size = 0;
    const libdeflate_result result = inflate_member(inflater_.get(), body.data(), body.size(), &buffer_[size],
                                                    max_bytes - size, &input_size, &output_size);
    if (result == LIBDEFLATE_INSUFFICIENT_SPACE) throw_too_large(max_bytes);
    if (result != LIBDEFLATE_SUCCESS) throw_corrupt(is_gzip ? "gzip" : "deflate");
    body.remove_prefix(input_size);
    size += output_size;
    // Tapes and `dd conv=sync` pad a file with zeros, which gzip ignores.
    if (is_gzip) body.remove_prefix(std::min(body.find_first_not_of('\0'), body.size()));
  }
  return size;
}

size_t Decompressor::decompress_zstd(std::string_view body, size_t max_bytes) {
  if (!zstd_context_) zstd_context_.reset(ZSTD_createDCtx());
  const size_t size = ZSTD_decompressDCtx(zstd_context_.get(), buffer_.get(), max_bytes, body.data(), body.size());
  if (ZSTD_getErrorCode(size) == ZSTD_error_dstSize_tooSmall) throw_too_large(max_bytes);
  if (ZSTD_isError(size) != 0) throw_corrupt("zstd");
  return size;
}

// A chunk of a framed stream has a type byte, a 24-bit size and its content. Data follows a checksum of its plain form.
size_t Decompressor::decompress_snappy(std::string_view body, size_t max_bytes) {
  constexpr uint8_t kCompressedType = 0;
  constexpr uint8_t kUncompressedType = 1;
  constexpr uint8_t kFirstSkippableType = 0x80;
  if (!body.starts_with(kSnappyStreamHeader)) return decompress_snappy_block(body, 0, max_bytes);
  const auto consume_bytes = [](std::string_view& bytes, size_t byte_count) {
    if (byte_count > bytes.size()) throw_corrupt("snappy");
    return std::exchange(bytes, bytes.substr(byte_count)).substr(0, byte_count);
  };
  size_t size = 0;
  while (!body.empty()) {
    const uint32_t header = load_uint32(consume_bytes(body, sizeof header).begin());
    const auto type = static_cast<uint8_t>(header);
    std::string_view chunk = consume_bytes(body, header >> 8);
    if (type >= kFirstSkippableType) continue;
    if (type > kUncompressedType) throw_corrupt("snappy");
    const uint32_t checksum = load_uint32(consume_bytes(chunk, sizeof checksum).begin());
    const size_t offset = size;
    if (type == kCompressedType) {
      size = decompress_snappy_block(chunk, offset, max_bytes);
    } else {
      check_body_size(offset + chunk.size(), max_bytes);
      size += chunk.copy(&buffer_[offset], chunk.size());
    }
    if (compute_snappy_checksum({&buffer_[offset], size - offset}) != checksum) throw_corrupt("snappy");
  }
  return size;
}

size_t Decompressor::decompress_snappy_block(std::string_view block, size_t offset, size_t max_bytes) {
  size_t size = 0;
  if (!snappy::GetUncompressedLength(block.data(), block.size(), &size)) throw_corrupt("snappy");
  check_body_size(offset + size, max_bytes);
  if (!snappy::RawUncompress(block.data(), block.size(), &buffer_[offset])) throw_corrupt("snappy");
  return offset + size;
}

size_t Decompressor::decompress_lz4(std::string_view body, size_t max_bytes) {
  LZ4F_dctx* context = nullptr;
  WINTRAIL_CHECK(LZ4F_createDecompressionContext(&context, LZ4F_VERSION) == 0, "cannot allocate an lz4 context");
  const absl::Cleanup free_context = [context] { LZ4F_freeDecompressionContext(context); };
  const LZ4F_decompressOptions_t options{.stableDst = 1};
  size_t size = 0;
  size_t missing_bytes = 0;
  while (!body.empty()) {
    size_t input_size = body.size();
    // One byte of the padding shows that the output exceeds the limit.
    size_t output_size = max_bytes + 1 - size;
    missing_bytes = LZ4F_decompress(context, &buffer_[size], &output_size, body.data(), &input_size, &options);
    if (LZ4F_isError(missing_bytes) != 0) throw_corrupt("lz4");
    body.remove_prefix(input_size);
    size += output_size;
    check_body_size(size, max_bytes);
  }
  if (missing_bytes != 0) throw_corrupt("lz4");
  return size;
}

void Decompressor::Deleter::operator()(libdeflate_decompressor* decompressor) const {
  libdeflate_free_decompressor(decompressor);
}

void Decompressor::Deleter::operator()(ZSTD_DCtx_s* context) const { ZSTD_freeDCtx(context); }

}  // namespace wintrail
