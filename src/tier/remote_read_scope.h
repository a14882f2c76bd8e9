#pragma once

#include <utility>

#include "common/bytes.h"
#include "common/ids.h"

namespace wintrail {

// While it exists, the thread may wait for object storage. On any other thread, a read that needs a request fails with
// kNeedsRemoteRead. So a slow bucket can block only the work classes that are meant for it.
class RemoteReadScope {
 public:
  RemoteReadScope() : outer_(std::exchange(current, this)) {}
  RemoteReadScope(const RemoteReadScope&) = delete;
  RemoteReadScope& operator=(const RemoteReadScope&) = delete;
  ~RemoteReadScope() { current = outer_; }

  // Returns null if the calling thread has none.
  static RemoteReadScope* find_current() { return current; }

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
};

}  // namespace wintrail
