// Bounds the descriptors of any number of files that are read in scattered ranges. Thread-safe.
#pragma once

#include <atomic>
#include <memory>

#include "disk/file_system.h"

namespace wintrail {

class FilePool {
 public:
  // `file_system` must outlive the files.
  FilePool(FileSystem& file_system, size_t capacity) : file_system_(file_system), capacity_(capacity) {}

  // While `capacity` files hold a descriptor, a further one is opened again for each read. The caller must therefore
  // keep the file from being deleted.
  std::unique_ptr<ReadableFile> open_file(const std::string& path) const;

 private:
  FileSystem& file_system_;
  size_t capacity_;
  std::shared_ptr<std::atomic<size_t>> held_count_ = std::make_shared<std::atomic<size_t>>(0);
};

}  // namespace wintrail
