// A file or pipe, whose gzip and zstd streams are decompressed, also between lines of text as from `cat app.log*`.
// Unlike gzread, it returns bytes as they arrive. It omits the NUL bytes that precede a line.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/file_descriptor.h"
#include "common/time.h"
#include "ingest/stream_decompressor.h"

namespace wintrail {

// Blocking, and for one thread at a time. Every method throws Failure(kBadRequest), naming the input.
class InputStream {
 public:
  // The path "-" is standard input.
  explicit InputStream(const std::string& path);

  // Appends at most a few hundred kilobytes, or nothing if no input arrives within `timeout`. Returns false at the end.
  // A regular file that starts compressed is checked whole before its first byte is returned.
  bool append_bytes(std::string& output, Duration timeout);
  // Decompression has failed, other than by a truncation, so the bytes that were returned may be wrong.
  bool is_corrupt() const { return is_corrupt_; }
  // True if nothing is left to read, and a pipe has no writer.
  bool has_ended() const;

  // The bytes that a pipe holds, before decompression.
  uint64_t count_unread_bytes() const;
  // True if append_bytes can proceed without reading.
  bool has_buffered_bytes() const { return (!input_.empty() && !needs_input_) || state_.has_pending_output; }
  // Makes append_bytes take the bytes that have been read for the whole input.
  void stop_reading() { is_stopped_ = true; }

  const std::string& get_name() const { return name_; }
  bool is_regular_file() const { return is_regular_file_; }
  // Before decompression.
  uint64_t get_read_byte_count() const { return read_byte_count_; }

 private:
  // kStart is at the start of the input and after each stream.
  enum class Section : uint8_t { kStart, kText, kStream };

  struct State {
    Section section = Section::kStart;
    Compression compression = Compression::kNone;  // Of the latest stream, until text follows it.
    // The next output of the stream must not start another binary format.
    bool checks_output = true;
    // The decompressor filled its output, so it may hold more without further input.
    bool has_pending_output = false;
    bool is_within_line = false;
    // Since when the header at the start of input_ has been undecided.
    std::optional<TimePoint> header_time;
  };

  bool is_at_end() const { return is_at_end_ || is_stopped_; }
  void read_input(Duration timeout);
  void verify_compressed_file();
  bool append_next_bytes(std::string& output, Duration timeout);
  // These three return false if they need more input.
  bool detect_format(std::string& output);
  bool append_text(std::string& output);
  bool append_decompressed_bytes(std::string& output);
  std::optional<bool> classify_header();
  void remove_holes(std::string& output, size_t start);
  void start_stream(Compression compression);
  void end_line(std::string& output);
  void refuse_binary_format(std::string_view first_bytes) const;
  [[noreturn]] void throw_truncation_error() const;

  std::string name_;
  FileDescriptor descriptor_;
  bool is_regular_file_ = false;
  std::string input_;
  uint64_t read_byte_count_ = 0;
  bool is_at_end_ = false;
  bool is_stopped_ = false;
  bool needs_input_ = true;
  bool is_corrupt_ = false;
  bool is_at_line_start_ = true;  // Of the output.
  State state_;
  std::unique_ptr<StreamDecompressor> decompressor_;
};

}  // namespace wintrail
