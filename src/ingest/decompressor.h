// Decompresses whole bodies into one reused buffer. For one thread.
#pragma once

#include <memory>
#include <string_view>

#include "ingest/insert_request.h"

struct libdeflate_decompressor;
struct ZSTD_DCtx_s;

namespace wintrail {

// Recognises gzip, zstd, framed snappy and lz4 by their magic numbers, with which no text starts.
Compression detect_compression(std::string_view body);

// Returns the size that the body declares, or else a typical one. Nothing may rely on it being right.
uint64_t estimate_decompressed_size(std::string_view body, Compression compression);

// Throws Failure(kTooLarge) if `byte_count` exceeds `max_bytes`.
void check_body_size(size_t byte_count, size_t max_bytes);

class Decompressor {
 public:
  // The result is followed by a NUL and kBodyPadding readable bytes, and is valid until the next call. Throws
  // Failure(kTooLarge) as soon as it exceeds `max_bytes`, and Failure(kBadRequest) for corrupt or truncated input.
  std::string_view decompress_body(std::string_view body, Compression compression, size_t max_bytes);

 private:
  struct Deleter {
    void operator()(libdeflate_decompressor* decompressor) const;
    void operator()(ZSTD_DCtx_s* context) const;
  };

  size_t inflate_body(std::string_view body, Compression compression, size_t max_bytes);
  size_t decompress_zstd(std::string_view body, size_t max_bytes);
  size_t decompress_snappy(std::string_view body, size_t max_bytes);
  // Writes at `offset` in the buffer, and returns the end of the output.
  size_t decompress_snappy_block(std::string_view block, size_t offset, size_t max_bytes);
  size_t decompress_lz4(std::string_view body, size_t max_bytes);

  // Sized for the limit. It is not initialised, so only the pages that a body has filled use memory.
  std::unique_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  std::unique_ptr<libdeflate_decompressor, Deleter> inflater_;
  std::unique_ptr<ZSTD_DCtx_s, Deleter> zstd_context_;
};

}  // namespace wintrail
