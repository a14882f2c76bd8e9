#include "ingest/stream_decompressor.h"

#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>

namespace wintrail {
namespace {

// Text that follows a quoted header fails long before either limit.
constexpr size_t kMaxProbeInputBytes = size_t{256} << 10;
constexpr size_t kFirstOutputBytes = 128;
constexpr size_t kMaxProbeOutputBytes = size_t{16} << 20;

class GzipDecompressor final : public StreamDecompressor {
 public:
  GzipDecompressor() { WINTRAIL_CHECK(inflateInit2(&stream_, MAX_WBITS + 16) == Z_OK, "out of memory"); }
  ~GzipDecompressor() override { inflateEnd(&stream_); }

  Result<size_t> decompress_bytes(std::string_view& input, std::span<char> output) override {
    stream_.next_in = reinterpret_cast<const Bytef*>(input.data());
    stream_.avail_in = input.size();
    stream_.next_out = reinterpret_cast<Bytef*>(output.data());
    stream_.avail_out = output.size();
    const int status = inflate(&stream_, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR) {
      return Error{ErrorCode::kBadRequest, stream_.msg != nullptr ? stream_.msg : zError(status)};
    }
    input.remove_prefix(input.size() - stream_.avail_in);
    is_between_frames_ = status == Z_STREAM_END;
    if (is_between_frames_) inflateReset(&stream_);
    return output.size() - stream_.avail_out;
  }

 private:
  z_stream stream_{};
};

class ZstdDecompressor final : public StreamDecompressor {
 public:
  explicit ZstdDecompressor(bool allows_long_window) {
    if (!allows_long_window) return;
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

  Result<size_t> decompress_bytes(std::string_view& input, std::span<char> output) override {
    ZSTD_inBuffer source{input.data(), input.size(), 0};
    ZSTD_outBuffer target{output.data(), output.size(), 0};
    const size_t status = ZSTD_decompressStream(context_.get(), &target, &source);
    if (ZSTD_isError(status) != 0) return Error{ErrorCode::kBadRequest, ZSTD_getErrorName(status)};
    input.remove_prefix(source.pos);
    is_between_frames_ = status == 0;
    return target.pos;
  }

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

}  // namespace

std::unique_ptr<StreamDecompressor> make_stream_decompressor(Compression compression, bool allows_long_window) {
  if (compression == Compression::kGzip) return std::make_unique<GzipDecompressor>();
  return compression == Compression::kZstd ? std::make_unique<ZstdDecompressor>(allows_long_window) : nullptr;
}

size_t find_stream_header(std::string_view bytes) {
  constexpr std::array<std::string_view, 2> kHeaders = {"\x1f\x8b\x08", "\x28\xb5\x2f\xfd"};
  size_t offset = bytes.size();
  for (const std::string_view header : kHeaders) {
    const size_t index = bytes.substr(0, offset + header.size()).find(header);
    offset = std::min(offset, index);
    for (size_t size = 1; size < header.size(); ++size) {
      if (bytes.ends_with(header.substr(0, size))) offset = std::min(offset, bytes.size() - size);
    }
  }
  return offset;
}

StreamProbe probe_stream(std::string_view bytes, size_t* frame_size, std::string* first_output) {
  const Compression compression = bytes.starts_with('\x1f') ? Compression::kGzip : Compression::kZstd;
  const auto decompressor = make_stream_decompressor(compression, /*allows_long_window=*/false);
  std::string_view input = bytes.substr(0, kMaxProbeInputBytes);
  std::string output(size_t{64} << 10, '\0');
  for (size_t output_bytes = 0; output_bytes < kMaxProbeOutputBytes;) {
    const Result<size_t> byte_count = decompressor->decompress_bytes(input, output);
    if (!byte_count) return StreamProbe::kInvalid;
    if (first_output != nullptr && output_bytes == 0)
      first_output->assign(output, 0, std::min(*byte_count, kFirstOutputBytes));
    if (decompressor->is_between_frames()) {
      if (frame_size != nullptr) *frame_size = input.data() - bytes.data();
      break;
    }
    output_bytes += *byte_count;
    if (!input.empty() || *byte_count == output.size()) continue;
    if (bytes.size() < kMaxProbeInputBytes)
      return output_bytes > 0 ? StreamProbe::kTruncated : StreamProbe::kHeaderOnly;
    return output_bytes > 0 ? StreamProbe::kValid : StreamProbe::kInvalid;
  }
  return StreamProbe::kValid;
}

}  // namespace wintrail
