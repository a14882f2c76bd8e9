#pragma once

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "common/bytes.h"
#include "common/ids.h"
#include "tier/compute_permits.h"

namespace wintrail {

// While it exists, the thread may wait for object storage. On any other thread, a read that needs a request fails with
// kNeedsRemoteRead. So a slow bucket can block only the work classes that are meant for it.
class RemoteReadScope {
 public:
  // It holds one of `permits`, except in wait_for_storage.
  explicit RemoteReadScope(ComputePermits* permits = nullptr)
      : outer_(std::exchange(current, this)), permits_(permits) {
    if (permits_ != nullptr) permits_->acquire_permit();
  }
  RemoteReadScope(const RemoteReadScope&) = delete;
  RemoteReadScope& operator=(const RemoteReadScope&) = delete;
  ~RemoteReadScope() {
    if (permits_ != nullptr) permits_->release_permit();
    current = outer_;
  }

  // Returns null if the calling thread has none.
  static RemoteReadScope* find_current() { return current; }

  // Returns the result of `function`, which may wait for a request.
  template <class Function>
  auto wait_for_storage(Function function) {
    has_waited = true;
    if (permits_ == nullptr) return function();
    permits_->release_permit();
    const absl::Cleanup resume_permit = [this] { permits_->resume_permit(); };
    return function();
  }

  // A read has missed the cache.
  bool has_waited = false;
  // The extent of the last read, in which the next section usually is too. `offset` is in the object.
  struct LastExtent {
    PartId object;
    uint64_t offset = 0;
    SharedBytes bytes;
  } last_extent;

 private:
  static inline thread_local RemoteReadScope* current = nullptr;
  RemoteReadScope* outer_;
  ComputePermits* permits_;
};

}  // namespace wintrail
