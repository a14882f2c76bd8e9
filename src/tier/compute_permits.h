#pragma once

#include <condition_variable>
#include <mutex>

#include "common/time.h"

namespace wintrail {

// Hundreds of threads may wait for object storage, and together they would outweigh the threads of inserts and local
// queries. So each holds a permit while it does not wait. Thread-safe.
class ComputePermits {
 public:
  explicit ComputePermits(size_t permit_count) : permit_count_(permit_count) {}

  // Exceeds the count after a timeout, because the holders may be waiting for a lock that the caller holds.
  void acquire_permit() {
    std::unique_lock lock(mutex_);
    released_.wait_for(lock, kTimeout, [this] { return held_count_ < permit_count_; });
    ++held_count_;
  }

  void release_permit() {
    const std::scoped_lock lock(mutex_);
    --held_count_;
    released_.notify_one();
  }

 private:
  static constexpr Duration kTimeout = 5s;

  const size_t permit_count_;
  std::mutex mutex_;
  std::condition_variable released_;
  size_t held_count_ = 0;
};

}  // namespace wintrail
