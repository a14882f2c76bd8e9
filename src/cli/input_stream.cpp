#include "cli/input_stream.h"

#define ZLIB_CONST
#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <zlib.h>
#include <zstd.h>

#include <cstring>
#include <span>

#include "common/result.h"
#include "ingest/decompressor.h"

namespace wintrail {

class StreamDecompressor {
 public:
  virtual ~StreamDecompressor() = default;
  // Removes what it consumes from `input`, and returns the number of bytes written to `output`.
  virtual Result<size_t> decompress_bytes(std::string_view& input, std::span<char> output) = 0;
  bool is_between_frames() const { return is_between_frames_; }

 protected:
  bool is_between_frames_ = false;
};

namespace {

constexpr size_t kChunkBytes = size_t{256} << 10;
// Covers the magic numbers at the start of a file.
constexpr size_t kSignatureBytes = 10;

class GzipDecompressor final : public StreamDecompressor {
 public:
  GzipDecompressor() { WINTRAIL_CHECK(inflateInit2(&stream_, MAX_WBITS + 16) == Z_OK, "out of memory"); }
  ~GzipDecompressor() override { inflateEnd(&stream_); }

  Result<size_t> decompress_bytes(std::string_view& input, std::span<char> output) override {
    // Tapes and `dd conv=sync` pad a file with zeros, which gzip ignores.
    if (is_between_frames_) input.remove_prefix(std::min(input.find_first_not_of('\0'), input.size()));
    if (is_between_frames_ && input.empty()) return 0;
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
  // The default refuses the window of `zstd --long=28`.
  ZstdDecompressor() {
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

InputStream::InputStream(const std::string& path)
    : name_(path == "-" ? "standard input" : path),
      descriptor_(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  struct stat status{};
  if (!descriptor_ || fstat(descriptor_.get(), &status) != 0) {
    throw_failure(ErrorCode::kBadRequest, "cannot open {}: {}", name_, std::strerror(errno));
  }
  is_regular_file_ = S_ISREG(status.st_mode);
}

InputStream::~InputStream() = default;

void InputStream::read_input(Duration timeout) {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  if (is_at_end_ || poll(&request, 1, static_cast<int>(std::max<int64_t>(timeout / 1ms, 0))) <= 0) return;
  const size_t old_size = input_.size();
  input_.resize(old_size + kChunkBytes);
  const ssize_t byte_count = read(descriptor_.get(), &input_[old_size], kChunkBytes);
  if (byte_count < 0 && errno != EINTR && errno != EAGAIN) {
    throw_failure(ErrorCode::kBadRequest, "cannot read {}: {}", name_, std::strerror(errno));
  }
  input_.resize(old_size + std::max<ssize_t>(byte_count, 0));
  read_byte_count_ += input_.size() - old_size;
  is_at_end_ = byte_count == 0;
}

uint64_t InputStream::count_unread_bytes() const {
  int byte_count = 0;
  return ioctl(descriptor_.get(), FIONREAD, &byte_count) == 0 ? static_cast<uint64_t>(std::max(byte_count, 0)) : 0;
}

bool InputStream::has_ended() const {
  pollfd request{.fd = descriptor_.get(), .events = POLLRDHUP};
  return is_at_end_ || (poll(&request, 1, 0) > 0 && count_unread_bytes() == 0);
}

// Returns false if it needs more input.
bool InputStream::detect_format() {
  if (input_.starts_with("\xff\xfe") || input_.starts_with("\xfe\xff")) {
    throw_failure(ErrorCode::kBadRequest, "{} is UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`", name_);
  }
  const Compression compression = detect_compression(input_);
  if (compression == Compression::kGzip) decompressor_ = std::make_unique<GzipDecompressor>();
  if (compression == Compression::kZstd) decompressor_ = std::make_unique<ZstdDecompressor>();
  if (!decompressor_) refuse_binary_format(input_);
  return is_at_end_ || input_.size() >= kSignatureBytes || input_.find('\n') != std::string::npos || decompressor_;
}

void InputStream::refuse_binary_format(std::string_view first_bytes) const {
  if (const std::string_view format = find_binary_format(first_bytes); !format.empty()) {
    throw_failure(ErrorCode::kBadRequest, "{} holds {} data; convert it to UTF-8 text first", name_, format);
  }
}

// The checksum follows the data. A truncated file passes, because its bytes are right as far as they go.
void InputStream::verify_compressed_file() {
  const std::string first_bytes = input_;
  const off_t offset = lseek(descriptor_.get(), 0, SEEK_CUR);
  const Status status = capture_failure([this] {
    for (std::string output; append_decoded_bytes(output, 0s);) output.clear();
  });
  if (is_corrupt_) status.throw_if_error();
  if (lseek(descriptor_.get(), offset, SEEK_SET) < 0) {
    throw_failure(ErrorCode::kBadRequest, "cannot rewind {}: {}", name_, std::strerror(errno));
  }
  input_ = first_bytes;
  read_byte_count_ = input_.size();
  is_at_end_ = has_output_ = has_pending_output_ = false;
  detect_format();
}

bool InputStream::append_bytes(std::string& output, Duration timeout) {
  if (is_format_known_) return append_decoded_bytes(output, timeout);
  read_input(timeout);
  is_format_known_ = detect_format();
  if (decompressor_ && is_regular_file_) verify_compressed_file();
  return !is_format_known_ || append_decoded_bytes(output, 0s);
}

bool InputStream::append_decoded_bytes(std::string& output, Duration timeout) {
  if (input_.empty() && !has_pending_output_) read_input(timeout);
  if (input_.empty() && !has_pending_output_) {
    if (is_at_end_ && decompressor_ && !decompressor_->is_between_frames()) {
      throw_failure(ErrorCode::kBadRequest, "{} is truncated: its compressed data ends early", name_);
    }
    return !is_at_end_;
  }
  if (!decompressor_) {
    output += input_;
    input_.clear();
    return true;
  }
  const size_t old_size = output.size();
  output.resize(old_size + kChunkBytes);
  std::string_view remainder = input_;
  const Result<size_t> byte_count = decompressor_->decompress_bytes(remainder, std::span(output).subspan(old_size));
  output.resize(old_size + (byte_count ? *byte_count : 0));
  is_corrupt_ = !byte_count;
  if (is_corrupt_)
    throw_failure(ErrorCode::kBadRequest, "cannot decompress {}: {}", name_, byte_count.get_error().message);
  if (*byte_count > 0 && !std::exchange(has_output_, true))
    refuse_binary_format(std::string_view(output).substr(old_size));
  input_.erase(0, input_.size() - remainder.size());
  has_pending_output_ = *byte_count == kChunkBytes && !decompressor_->is_between_frames();
  return true;
}

}  // namespace wintrail
