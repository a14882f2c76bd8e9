// Bounds a gateway's unacknowledged bytes while it is short of CPU. For the event loop thread.
//
// A credit ends when the writers have the rows. On a starved machine the steps after that queue too, until every
// request times out and is repeated. So once the event loop is late and a request is overdue, requests start only while
// the unacknowledged bytes are below those that were acknowledged in the last target time. Either sign alone has causes
// that admitting less would not remove, such as a slow store or a stolen core. See
// journal/bug-collapse-when-short-of-cpu.md.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "flow_control/decaying_sum.h"
#include "runtime/runtime.h"
#include "shard_state/seal_policy.h"

namespace wintrail {

struct CommitWindowOptions {
  Duration part_interval = kDefaultPartInterval;
  std::function<bool()> is_loop_late = [] { return false; };
  std::function<bool()> has_quorum = [] { return true; };
  std::function<bool()> has_query_flood = [] { return false; };
};

class CommitWindow {
  struct Request {
    TimePoint due_time;
    uint64_t byte_count;
  };
  struct Releaser {
    std::list<Request>::iterator request;
    void operator()(CommitWindow* window) const;
  };

 public:
  // Must not outlive its window.
  using Reservation = std::unique_ptr<CommitWindow, Releaser>;

  CommitWindow(Runtime& runtime, CommitWindowOptions options);

  // False while the window admits everything.
  bool is_limited();
  // True if has_capacity has just returned false, so that a further request would only wait.
  bool is_full() const { return runtime_.get_time() < full_end_time_; }
  // `admitted_bytes` belong to requests that have started, but have no reservation yet.
  bool has_capacity(uint64_t admitted_bytes);
  Reservation reserve_bytes(uint64_t byte_count);
  // A reservation that ends without this does not enlarge the window.
  void record_acknowledgement(Reservation reservation);

 private:
  Runtime& runtime_;
  CommitWindowOptions options_;
  Duration target_time_;
  // The oldest first.
  std::list<Request> requests_;
  uint64_t reserved_bytes_ = 0;
  DecayingSum acknowledged_bytes_;
  TimePoint overdue_end_time_;
  TimePoint late_time_;
  TimePoint limit_end_time_;
  TimePoint full_end_time_;
};

}  // namespace wintrail
