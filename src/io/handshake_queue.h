// Schedules the TLS handshakes of a listener whose clients may arrive in thousands, so that they starve neither each
// other nor the established connections. For the event loop thread. See journal/tls-handshakes.md.
//
// Only a handshake's first step, the key exchange, waits for its turn. Client hosts take turns. A host's turns
// alternate between its oldest connection, so that none starves, and its newest, so that a backlog does not delay a new
// one.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "io/throttle.h"

namespace wintrail {

// Must outlive its coroutines.
class HandshakeQueue {
 public:
  // That run at a time. A later step waits behind no more.
  static constexpr size_t kMaxFirstStepCount = 16;

  // Runs on a worker thread, even if the coroutine is cancelled meanwhile. The coroutine rethrows its Failure.
  using Step = std::function<Ok()>;

  explicit HandshakeQueue(Runtime& runtime);

  Task<> run_first_step(std::string remote_host, Step step);
  Task<> run_step(Step step);

 private:
  struct Waiter {
    Future<Ok> is_dispatched;
    Semaphore::Permit permit;
  };
  struct Host {
    // Oldest first. That of a cancelled coroutine has expired.
    std::deque<std::weak_ptr<Waiter>> waiters;
    bool serves_newest = false;
  };
  using HostMap = std::map<std::string, Host>;

  Task<> dispatch_waiters();
  std::shared_ptr<Waiter> take_next_waiter();

  Runtime& runtime_;
  // The hosts that have waiters, and the order of their turns.
  HostMap hosts_;
  std::deque<HostMap::iterator> turns_;
  Semaphore permits_;
  // Thread priorities do not apply between control groups, so they cannot protect the other nodes of a machine.
  Throttle throttle_;
  // One step at a time runs at the normal priority, so that busy threads cannot starve the queue.
  bool has_normal_priority_step_ = false;
  TaskScope dispatcher_;  // Runs only while a host has waiters.
};

}  // namespace wintrail
