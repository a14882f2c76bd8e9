// A file or pipe, decompressed if it begins like gzip or zstd. Unlike gzread, it returns bytes as they arrive.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/file_descriptor.h"
#include "common/time.h"

namespace wintrail {

class StreamDecompressor;

// Blocking, and for one thread at a time. Every method throws Failure(kBadRequest), naming the input.
class InputStream {
 public:
  // The path "-" is standard input.
  explicit InputStream(const std::string& path);
  ~InputStream();

  // Appends at most a few hundred kilobytes, or nothing if no input arrives within `timeout`. Returns false at the end.
  // A compressed regular file is checked whole before its first byte is returned.
  bool append_bytes(std::string& output, Duration timeout);
  // Decompression has failed, other than by a truncation, so the bytes that were returned may be wrong.
  bool is_corrupt() const { return is_corrupt_; }
  // True if nothing is left to read, and a pipe has no writer.
  bool has_ended() const;

  // The bytes that a pipe holds, before decompression.
  uint64_t count_unread_bytes() const;
  // True if append_bytes has output without reading.
  bool has_buffered_bytes() const { return is_format_known_ && (!input_.empty() || has_pending_output_); }
  // True if it holds bytes that are too few to tell the format.
  bool has_undetected_bytes() const { return !is_format_known_ && !input_.empty(); }

  const std::string& get_name() const { return name_; }
  bool is_regular_file() const { return is_regular_file_; }
  // Before decompression.
  uint64_t get_read_byte_count() const { return read_byte_count_; }

 private:
  void read_input(Duration timeout);
  bool detect_format();
  void verify_compressed_file();
  bool append_decoded_bytes(std::string& output, Duration timeout);
  void refuse_binary_format(std::string_view first_bytes) const;

  std::string name_;
  FileDescriptor descriptor_;
  bool is_regular_file_ = false;
  std::string input_;
  uint64_t read_byte_count_ = 0;
  bool is_at_end_ = false;
  bool is_format_known_ = false;
  bool is_corrupt_ = false;
  bool has_output_ = false;  // Of the decompressor.
  // The decompressor filled its output, so it may hold more without further input.
  bool has_pending_output_ = false;
  std::unique_ptr<StreamDecompressor> decompressor_;
};

}  // namespace wintrail
