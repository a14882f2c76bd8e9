// A bandwidth for part bytes, over all of a node's shards. The purposes share it in priority order, but each gets about
// a fifth. Pushes of inserted parts are never charged. See journal/merge-throughput.md.
#pragma once

#include <array>
#include <list>

#include "replica/replica_status.h"
#include "runtime/async.h"

namespace wintrail {

class SendBudget {
 public:
  SendBudget(Runtime& runtime, uint64_t bytes_per_second);

  // Reports traffic that inserts make unavoidable. The bandwidth grows by its recent rate.
  void add_demand(uint64_t byte_count);
  // Small chunks keep a low bandwidth smooth, and let a higher priority in soon.
  uint64_t get_max_chunk_bytes() const;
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
  void update_demand_rate();

  Runtime& runtime_;
  uint64_t bytes_per_second_;
  uint64_t demand_bytes_per_second_ = 0;
  // The demand since demand_start_time_.
  uint64_t demand_byte_count_ = 0;
  TimePoint demand_start_time_;
  // When everything charged so far has been sent.
  TimePoint free_time_;
  // For each purpose, the bytes granted to others since its last grant.
  std::array<uint64_t, kTransferPurposeCount> bypassing_bytes_{};
  std::array<std::list<Waiter>, kTransferPurposeCount> waiters_;
  Signal waiter_added_;
  TaskScope tasks_;
};

}  // namespace wintrail
