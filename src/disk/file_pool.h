// Bounds the descriptors of any number of files that are read in scattered ranges. Thread-safe.
#pragma once

#include <memory>

#include "disk/spare_descriptors.h"

namespace wintrail {

class FilePool {
 public:
  // `file_system` must outlive the files.
  FilePool(FileSystem& file_system, size_t capacity, std::shared_ptr<SpareDescriptors> spare_descriptors = nullptr);

  // While `capacity` files hold a descriptor and none is spare, a further one stays open only until a few others have
  // been opened, and is then opened again. The caller must therefore keep the file from being deleted.
  std::unique_ptr<ReadableFile> open_file(const std::string& path) const;

 private:
  struct State;
  class PooledFile;

  std::shared_ptr<State> state_;
};

}  // namespace wintrail
