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
// How long a pipe's lines of text wait behind a line that starts with a part of a stream.
constexpr Duration kHeaderTimeout = 1s;

bool may_start_stream(std::string_view bytes) {
  return (bytes.starts_with('\x1f') || bytes.starts_with('\x28')) &&
         find_stream_header(bytes.substr(0, kSignatureBytes)) == 0;
}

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
  const size_t old_size = output.size();
  const bool has_more = append_next_bytes(output, timeout);
  remove_holes(output, old_size);
  return has_more;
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

// A line may quote a stream or a part of one, so only a line's first byte can start a stream.
bool InputStream::append_text(std::string& output) {
  // Padding may precede a stream.
  if (!state_.is_within_line) input_.erase(0, input_.find_first_not_of('\0'));
  if (input_.empty()) return false;
  if (!state_.is_within_line && may_start_stream(input_)) {
    const std::optional<bool> is_stream = classify_header();
    if (!is_stream) return false;
    state_.header_time.reset();
    if (*is_stream) {
      start_stream(detect_compression(input_));
      return true;
    }
  }
  size_t byte_count = 0;
  do {
    byte_count = std::min(input_.find('\n', byte_count), input_.size() - 1) + 1;
  } while (byte_count < input_.size() && input_[byte_count] != '\0' &&
           !may_start_stream(std::string_view(input_).substr(byte_count)));
  output.append(input_, 0, byte_count);
  state_.is_within_line = !output.ends_with('\n');
  input_.erase(0, byte_count);
  return true;
}

// Returns whether the header at the start of input_ starts a stream, or std::nullopt if more input must tell.
std::optional<bool> InputStream::classify_header() {
  const StreamProbe probe = probe_stream(input_);
  if (probe == StreamProbe::kInvalid || probe == StreamProbe::kValid) return probe == StreamProbe::kValid;
  // A decompressor may take many later lines for the rest of a block that a line has cut.
  const bool has_later_line = ends_with_text_line(input_);
  if (is_at_end()) {
    if (probe == StreamProbe::kTruncated && !has_later_line) throw_truncation_error();
    return false;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  if (!state_.header_time) state_.header_time = now;
  const bool has_timed_out = !is_regular_file_ && now - *state_.header_time >= kHeaderTimeout;
  return has_later_line && has_timed_out ? std::optional(false) : std::nullopt;
}

// logrotate's copytruncate leaves a hole of NULs before the next line of a writer that does not append.
void InputStream::remove_holes(std::string& output, size_t start) {
  size_t size = std::min(output.find('\0', start), output.size());
  if (size > start) is_at_line_start_ = output[size - 1] == '\n';
  for (const char byte : std::string_view(output).substr(size)) {
    if (byte == '\0' && is_at_line_start_) continue;
    is_at_line_start_ = byte == '\n';
    output[size++] = byte;
  }
  output.resize(size);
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
