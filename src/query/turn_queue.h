// Gives queries the lowest priority on the event loop. For the event loop thread.
//
// Routing a query, and serving a shard request, cost the loop messages and thread switches that no thread priority can
// hold back. So while the loop is busy, only a few requests start in each of its turns. That keeps the turns short, and
// inserts, which pass through many turns, stay fast.
#pragma once

#include <functional>
#include <map>

#include "runtime/async.h"

namespace wintrail {

class TurnQueue {
 public:
  static constexpr Duration kMaxWait = 1s;

  // Nothing starts while `is_blocked` returns true.
  explicit TurnQueue(
      Runtime& runtime, std::function<bool()> is_blocked = [] { return false; })
      : runtime_(runtime), is_blocked_(std::move(is_blocked)) {}

  // Low ranks start first. A start that sends `request_count` requests uses up more turns. Yields kOverloaded after
  // kMaxWait, or at once if it would wait although a lower rank has just timed out: a client opens another connection
  // for each request that arrives while its others wait.
  Task<Status> wait_for_turn(uint64_t rank, size_t request_count = 1);

 private:
  struct Waiter {
    size_t request_count;
    Future<Ok> started;
  };

  Task<> start_waiters();

  Runtime& runtime_;
  std::function<bool()> is_blocked_;
  uint64_t min_refused_rank_ = 0;
  TimePoint refusal_end_time_;
  // By rank and sequence number.
  std::map<std::pair<uint64_t, uint64_t>, Waiter> waiters_;
  uint64_t next_sequence_number_ = 0;
  TaskScope starter_;  // Runs only while a query waits.
};

}  // namespace wintrail
