// One node's bandwidth for the parts that a replica has missed or a backup reads, over all its shards. The purposes
// share it in priority order, but each gets about a fifth.
//
// The staging of inserted parts and merge results is not charged. The ingest sets its rate, so any budget for it would
// be a limit at which merges fall behind for good. See journal/merge-throughput.md.
#pragma once

#include <array>
#include <list>

#include "replica/replica_status.h"
#include "runtime/async.h"

namespace wintrail {

class SendBudget {
 public:
  SendBudget(Runtime& runtime, uint64_t bytes_per_second);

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

  Runtime& runtime_;
  uint64_t bytes_per_second_;
  // When everything charged so far has been sent.
  TimePoint free_time_;
  // For each purpose, the bytes granted to others since its last grant.
  std::array<uint64_t, kTransferPurposeCount> bypassing_bytes_{};
  std::array<std::list<Waiter>, kTransferPurposeCount> waiters_;
  Signal waiter_added_;
  TaskScope tasks_;
};

}  // namespace wintrail
