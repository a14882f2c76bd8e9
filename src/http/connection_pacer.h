// Limits the rate at which new connections are served, while the event loop waits for a core and clients abandon their
// inserts. For the event loop thread.
//
// On a starved machine clients time out and reconnect, and their handshakes and repeated bodies make the others time
// out too. A connection that waits here costs no CPU time. Either sign alone has causes that pacing would not remove,
// such as a busy neighbour or a slow store. See journal/bug-collapse-when-short-of-cpu.md.
#pragma once

#include <list>

#include "runtime/async.h"

namespace wintrail {

class ConnectionPacer {
 public:
  explicit ConnectionPacer(Runtime& runtime) : runtime_(runtime) {}

  // For an insert whose client has left before the response, or has waited for it.
  void record_abandoned_insert();
  void record_answered_insert() { ++answered_count_; }
  // Yields false at `deadline`. The newest waiter goes first, because its client is the least likely to have left.
  // Those of low priority go last.
  Task<bool> wait_for_turn(TimePoint deadline, bool is_low_priority = false);

 private:
  Task<> issue_tokens();
  void adjust_rate(Duration tick_time);

  Runtime& runtime_;
  // Both decay while issuer_ runs, which an abandoned insert starts.
  double abandoned_count_ = 0;
  double answered_count_ = 0;
  TimePoint waste_time_ = TimePoint::min();
  bool was_tick_late_ = false;
  std::optional<double> rate_;  // Connections a second. Absent without a limit.
  double token_count_ = 0;
  std::list<Future<Ok>> waiters_;  // In the order of their turns.
  TaskScope issuer_;
};

}  // namespace wintrail
