#include "cli/input_stream.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <cstring>

#include "common/result.h"
#include "ingest/binary_format.h"
#include "ingest/decompressor.h"

namespace wintrail {
namespace {

constexpr size_t kChunkBytes = size_t{256} << 10;
// Covers the magic numbers at the start of a file.
constexpr size_t kSignatureBytes = 10;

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

void InputStream::read_input(Duration timeout) {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  if (is_at_end() || poll(&request, 1, static_cast<int>(std::max<int64_t>(timeout / 1ms, 0))) <= 0) return;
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

void InputStream::refuse_binary_format(std::string_view first_bytes) const {
  const std::string_view format = find_binary_format(first_bytes);
  if (format == "UTF-16") {
    throw_failure(ErrorCode::kBadRequest, "{} is UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`", name_);
  }
  if (!format.empty()) {
    throw_failure(ErrorCode::kBadRequest, "{} holds {} data; convert it to UTF-8 text first", name_, format);
  }
}

void InputStream::throw_truncation_error() const {
  if (is_stopped_) throw_failure(ErrorCode::kInternal, "interrupted within the compressed data of {}", name_);
  throw_failure(ErrorCode::kBadRequest, "{} is truncated: its compressed data ends early", name_);
}

// The checksum follows the data. A truncated file passes, because its bytes are right as far as they go.
void InputStream::verify_compressed_file() {
  const std::string first_bytes = input_;
  const off_t offset = lseek(descriptor_.get(), 0, SEEK_CUR);
  const Status status = capture_failure([this] {
    for (std::string output; append_next_bytes(output, 0s);) output.clear();
  });
  if (is_corrupt_) status.throw_if_error();
  if (lseek(descriptor_.get(), offset, SEEK_SET) < 0) {
    throw_failure(ErrorCode::kBadRequest, "cannot rewind {}: {}", name_, std::strerror(errno));
  }
  input_ = first_bytes;
  read_byte_count_ = input_.size();
  is_at_end_ = false;
  state_ = {};
}

bool InputStream::append_bytes(std::string& output, Duration timeout) {
  if (is_regular_file_ && read_byte_count_ == 0) {
    read_input(timeout);
    if (detect_compression(input_) != Compression::kNone) verify_compressed_file();
  }
  return append_next_bytes(output, timeout);
}

bool InputStream::append_next_bytes(std::string& output, Duration timeout) {
  if (!has_buffered_bytes()) read_input(timeout);
  if (input_.empty() && !state_.has_pending_output) {
    if (is_at_end() && state_.section == Section::kStream) throw_truncation_error();
    return !is_at_end();
  }
  needs_input_ = state_.section == Section::kStart && !detect_format(output);
  if (!needs_input_) {
    needs_input_ = !(state_.section == Section::kText ? append_text(output) : append_decompressed_bytes(output));
  }
  return true;
}

bool InputStream::detect_format(std::string& output) {
  // Tapes and `dd conv=sync` pad a file with zeros, which gzip ignores.
  if (state_.compression == Compression::kGzip) input_.erase(0, input_.find_first_not_of('\0'));
  const bool has_signature = is_at_end() || input_.size() >= kSignatureBytes || input_.find('\n') != std::string::npos;
  if (input_.empty() || !has_signature) return false;
  const Compression compression = detect_compression(input_);
  if (compression == Compression::kGzip || compression == Compression::kZstd) {
    start_stream(compression);
    return true;
  }
  const bool follows_stream = state_.compression != Compression::kNone;
  if (follows_stream && input_.size() < kSignatureBytes && find_stream_header(input_) == 0) throw_truncation_error();
  // A damaged header of a later stream looks like this.
  is_corrupt_ = follows_stream && find_binary_format(input_) == "binary";
  refuse_binary_format(input_);
  end_line(output);
  state_ = {.section = Section::kText};
  return true;
}

void InputStream::start_stream(Compression compression) {
  if (compression != state_.compression)
    decompressor_ = make_stream_decompressor(compression, /*allows_long_window=*/true);
  state_.section = Section::kStream;
  state_.compression = compression;
}

// A file need not end with a newline, but two streams may divide a line.
void InputStream::end_line(std::string& output) {
  if (std::exchange(state_.is_within_line, false)) output += '\n';
}

bool InputStream::append_text(std::string& output) {
  size_t byte_count = find_stream_header(input_);
  if (byte_count == 0) {
    const StreamProbe probe = probe_stream(input_);
    if (probe == StreamProbe::kValid) {
      // Within a line, it may be a value that the line quotes, which must not end the insert.
      state_.checks_output = !state_.is_within_line;
      end_line(output);
      start_stream(detect_compression(input_));
      return true;
    }
    if (probe != StreamProbe::kInvalid && !is_at_end()) return false;
    if (probe == StreamProbe::kTruncated && !state_.is_within_line) throw_truncation_error();
    byte_count = 1 + find_stream_header(std::string_view(input_).substr(1));
  }
  output.append(input_, 0, byte_count);
  state_.is_within_line = !output.ends_with('\n');
  input_.erase(0, byte_count);
  return true;
}

bool InputStream::append_decompressed_bytes(std::string& output) {
  const size_t old_size = output.size();
  output.resize(old_size + kChunkBytes);
  std::string_view remainder = input_;
  const Result<size_t> byte_count = decompressor_->decompress_bytes(remainder, std::span(output).subspan(old_size));
  output.resize(old_size + (byte_count ? *byte_count : 0));
  is_corrupt_ = !byte_count;
  if (is_corrupt_)
    throw_failure(ErrorCode::kBadRequest, "cannot decompress {}: {}", name_, byte_count.get_error().message);
  if (*byte_count > 0) {
    if (std::exchange(state_.checks_output, false)) refuse_binary_format(std::string_view(output).substr(old_size));
    state_.is_within_line = !output.ends_with('\n');
  }
  input_.erase(0, input_.size() - remainder.size());
  state_.has_pending_output = *byte_count == kChunkBytes && !decompressor_->is_between_frames();
  if (decompressor_->is_between_frames()) state_.section = Section::kStart;
  return true;
}

}  // namespace wintrail
