// Interrupt coalescing for sockets whose traffic tolerates a delay.
//
// Waking a sleeping thread costs more CPU than receiving a small message. The sockets of a BatchPoller are in an epoll
// set of their own, which is polled on a timer while they have traffic, so that an arriving packet wakes nobody.
// See journal/transport.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/file_descriptor.h"
#include "runtime/event_loop.h"

namespace wintrail {

inline constexpr Duration kBatchPollPeriod = 20ms;
// The flush period of a busy gateway at the default part interval, for which its pieces wait anyway.
inline constexpr Duration kBusyPollPeriod = 50ms;

// Returns the first multiple of `period` after `time`. Timers on such a grid share their wake-ups.
inline TimePoint get_next_multiple(TimePoint time, Duration period) {
  return time + (period - time.time_since_epoch() % period);
}

// For the event loop thread. Must outlive its sockets.
class BatchPoller {
 public:
  // `is_busy` may be empty. While it returns true, polls are kBusyPollPeriod apart. Throws Failure.
  explicit BatchPoller(EventLoop& loop, std::function<bool()> is_busy = {});

  // Calls `on_readable` within a poll period whenever `descriptor` has input. It returns whether it made progress.
  // Returns false if the kernel refuses the descriptor.
  bool add_descriptor(int descriptor, std::function<bool()> on_readable);
  void remove_descriptor(int descriptor);

 private:
  Task<> run_polls();
  TimePoint get_next_poll_time() const;
  Task<> wait_for_input();
  // Yields whether any callback made progress.
  Task<bool> dispatch_events();

  EventLoop& loop_;
  std::function<bool()> is_busy_;
  FileDescriptor epoll_;
  absl::flat_hash_map<int, std::function<bool()>> callbacks_;
  TaskScope scope_;
};

}  // namespace wintrail
