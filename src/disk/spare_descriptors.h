// Keeps files open with descriptors that belong to another user, who can take them back. Thread-safe.
#pragma once

#include <memory>
#include <mutex>
#include <set>

#include "disk/file_system.h"

namespace wintrail {

class SpareDescriptors {
 public:
  // Releases the files beyond `count`. Each is closed once no read uses it.
  void set_count(size_t count) {
    // Closed after the lock is released.
    Files released_files;
    const std::scoped_lock lock(mutex_);
    count_ = count;
    while (files_.size() > count) released_files.insert(files_.extract(files_.begin()));
  }

  // Returns false if no descriptor is spare.
  bool add_file(const std::shared_ptr<ReadableFile>& file) {
    const std::scoped_lock lock(mutex_);
    return files_.size() < count_ && files_.insert(file).second;
  }

  void remove_file(const std::shared_ptr<ReadableFile>& file) {
    const std::scoped_lock lock(mutex_);
    files_.erase(file);
  }

 private:
  using Files = std::set<std::shared_ptr<ReadableFile>>;

  std::mutex mutex_;
  size_t count_ = 0;
  Files files_;
};

}  // namespace wintrail
