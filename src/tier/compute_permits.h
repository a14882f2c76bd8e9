#pragma once

#include <condition_variable>
#include <mutex>

#include "common/time.h"

namespace wintrail {

// Hundreds of threads may wait for object storage, and together they would outweigh the threads of inserts and local
// queries. So each starts a slice only with a permit, which it returns while it waits. Thread-safe.
class ComputePermits {
 public:
  explicit ComputePermits(size_t permit_count) : permit_count_(permit_count) {}

  // Exceeds the count after a timeout, because the holders may be blocked by a lock whose owner awaits a request.
  void acquire_permit() {
    std::unique_lock lock(mutex_);
    released_.wait_for(lock, kTimeout, [this] { return held_count_ < permit_count_; });
    ++held_count_;
  }

  // Never waits, because the caller may hold a lock that the holders need.
  void resume_permit() {
    const std::scoped_lock lock(mutex_);
    ++held_count_;
  }

  void release_permit() {
    const std::scoped_lock lock(mutex_);
    --held_count_;
    released_.notify_one();
  }

 private:
  // Several times the length of a slice, so most threads still wait at any moment.
  static constexpr Duration kTimeout = 40ms;

  const size_t permit_count_;
  std::mutex mutex_;
  std::condition_variable released_;
  size_t held_count_ = 0;
};

}  // namespace wintrail
