// One node's bandwidth for part bytes, over all its shards.
//
// Staged pushes never wait, because acknowledgements wait for them; they are charged, and the other purposes share
// what is left in priority order. Two reservations prevent starvation: the other purposes together get a quarter of the
// budget even if pushes alone exceed it, and each of them gets about a fifth of that traffic.
#pragma once

#include <array>
#include <list>

#include "replica/replica_status.h"
#include "runtime/async.h"

namespace wintrail {

class SendBudget {
 public:
  SendBudget(Runtime& runtime, uint64_t bytes_per_second);

  void charge_push(uint64_t byte_count);
  // Yields false, having charged nothing, at `deadline`.
  Task<bool> acquire_bytes(TransferPurpose purpose, uint64_t byte_count, TimePoint deadline);

 private:
  struct Waiter {
    size_t purpose_index;
    uint64_t byte_count;
    bool is_granted;
    Future<Ok> granted;
  };

  Task<> grant_waiters();
  Waiter* select_waiter();
  void advance_time(TimePoint& free_time, uint64_t byte_count) const;

  Runtime& runtime_;
  uint64_t bytes_per_second_;
  // When everything charged so far has been sent, at the full rate and at the reserved rate.
  TimePoint free_time_;
  TimePoint reserved_free_time_;
  // For each purpose, the bytes granted to others since its last grant.
  std::array<uint64_t, kTransferPurposeCount> bypassing_bytes_{};
  std::array<std::list<Waiter>, kTransferPurposeCount> waiters_;
  Signal waiter_added_;
  TaskScope tasks_;
};

}  // namespace wintrail
