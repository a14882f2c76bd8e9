// A part file to read, with the salt that its checksums must have. The salt comes from the log, so the intact bytes of
// another part fail like any damage. The file is opened at the first use. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "disk/file_system.h"

namespace wintrail {

class PartInput final : public ReadableFile {
 public:
  using FileOpener = std::function<std::unique_ptr<ReadableFile>()>;

  PartInput(uint64_t salt, FileOpener open_file, int64_t local_time_ns = INT64_MAX)
      : salt_(salt), local_time_ns_(local_time_ns), open_file_(std::move(open_file)) {}
  PartInput(uint64_t salt, FileSystem& file_system, std::string path)
      : PartInput(salt, [&file_system, path = std::move(path)] { return file_system.open_file(path); }) {}

  uint64_t get_salt() const { return salt_; }
  // True if the part is tiered, and its stub has every granule with a row from `time_ns` on. Reading those granules is
  // then cheaper than asking an index that is in the object.
  bool has_stub_granules(int64_t time_ns) const { return time_ns >= local_time_ns_; }
  uint64_t get_size() const override {
    get_file();
    return size_;
  }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override { get_file().read_bytes(offset, buffer); }
  bool read_cached_bytes(uint64_t offset, std::span<char> buffer) const override {
    return get_file().read_cached_bytes(offset, buffer);
  }
  void prefetch_bytes(uint64_t offset, uint64_t byte_count) const override {
    get_file().prefetch_bytes(offset, byte_count);
  }

 private:
  const ReadableFile& get_file() const {
    const std::scoped_lock lock(mutex_);
    if (file_ == nullptr) {
      std::unique_ptr<ReadableFile> file = open_file_();
      size_ = file->get_size();
      file_ = std::move(file);
    }
    return *file_;
  }

  uint64_t salt_;
  int64_t local_time_ns_;
  FileOpener open_file_;
  mutable std::mutex mutex_;
  mutable std::unique_ptr<ReadableFile> file_;
  mutable uint64_t size_ = 0;  // Every read is checked against it, and asking the file is a system call.
};

}  // namespace wintrail
