// A memory budget that one service cannot exhaust. For one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>

namespace wintrail {

// A service may grow only while it holds less than half of what is free. So one service stops at a third of the
// capacity, n equally greedy ones at n / (n + 2) of it, and a service that holds little always finds room.
//
// No request takes more than half of what is free. One large request at a time may instead be held as an overdraft,
// outside the capacity, so that it neither waits for an empty budget nor leaves the other services without room.
class FairBudget {
  struct Releaser {
    uint64_t service_hash;
    uint64_t byte_count;
    bool is_overdraft;
    void operator()(FairBudget* budget) const;
  };

 public:
  // Returns its bytes when destroyed, which must happen before the budget is destroyed.
  using Reservation = std::unique_ptr<FairBudget, Releaser>;

  explicit FairBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns null if refused. An empty budget admits any size, so that no request is refused forever.
  Reservation reserve_bytes(uint64_t service_hash, uint64_t byte_count);
  bool has_capacity(uint64_t service_hash, uint64_t byte_count) const;
  uint64_t get_used_bytes() const { return used_bytes_ + overdraft_bytes_; }
  uint64_t get_service_bytes(uint64_t service_hash) const;

 private:
  bool needs_overdraft(uint64_t byte_count) const { return byte_count > (capacity_bytes_ - used_bytes_) / 2; }

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;  // Without the overdraft.
  uint64_t overdraft_bytes_ = 0;
  absl::flat_hash_map<uint64_t, uint64_t> used_bytes_by_service_;
};

}  // namespace wintrail
