// Interrupt coalescing for sockets whose traffic tolerates a delay.
//
// Waking a sleeping thread costs more CPU than receiving a small message. The sockets of a BatchPoller are in an epoll
// set of their own, which is polled on a timer while they have traffic, so that an arriving packet wakes nobody.
// See journal/transport.md.
#pragma once

#include <deque>

#include "runtime/async.h"
#include "runtime/event_loop.h"
#include "runtime/poller.h"

namespace wintrail {

inline constexpr Duration kBatchPollPeriod = 20ms;
// The flush period of a busy gateway at the default part interval, for which its pieces wait anyway.
inline constexpr Duration kBusyPollPeriod = 50ms;

// For the event loop thread. Must outlive its sockets.
class BatchPoller {
 public:
  // `is_busy` may be empty. While it returns true, polls are kBusyPollPeriod apart. Throws Failure.
  explicit BatchPoller(EventLoop& loop, std::function<bool()> is_busy = {});

  // Its events are dispatched within a poll period.
  Poller& get_poller() { return poller_; }
  // Precedes a write that tolerates a delay. One commit acknowledges hundreds of inserts, and each hop of a query would
  // wait for all of their writes, so only a few of them run in each turn of the event loop.
  Task<> wait_for_write_turn();

 private:
  Task<> run_polls();
  TimePoint get_next_poll_time() const;
  Task<> wait_for_input();
  // Yields whether any callback made progress.
  Task<bool> dispatch_events();
  Task<> release_writers();

  EventLoop& loop_;
  std::function<bool()> is_busy_;
  Poller poller_;
  std::deque<Future<Ok>> writers_;
  TaskScope writer_scope_;  // Runs only while writers wait.
  TaskScope scope_;
};

}  // namespace wintrail
