// Bounds the memory of the large granules that a node's workers decode at once. Thread-safe.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace wintrail {

class GranuleBudget {
 public:
  explicit GranuleBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  uint64_t get_capacity_bytes() const { return capacity_bytes_; }

  // Blocks until `byte_count` fits, or nothing else is held. The caller must hold none, and release it within its
  // slice.
  void acquire_bytes(uint64_t byte_count) {
    // So smaller granules cannot keep overtaking a larger one.
    const std::scoped_lock queue_lock(queue_mutex_);
    std::unique_lock lock(mutex_);
    released_.wait(lock, [&] { return used_bytes_ == 0 || used_bytes_ + byte_count <= capacity_bytes_; });
    used_bytes_ += byte_count;
  }

  void release_bytes(uint64_t byte_count) {
    const std::scoped_lock lock(mutex_);
    used_bytes_ -= byte_count;
    released_.notify_one();
  }

 private:
  const uint64_t capacity_bytes_;
  std::mutex queue_mutex_;
  std::mutex mutex_;
  std::condition_variable released_;
  uint64_t used_bytes_ = 0;
};

}  // namespace wintrail
