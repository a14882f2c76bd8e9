#pragma once

#include "query/shard/open_granule.h"

namespace wintrail {

// Bounds the work that computing a column spends on single rows or values, which a query can make slow. The remaining
// rows stay undecided, so the stages run on them in steps that can yield.
class RowBudget {
 public:
  explicit RowBudget(OpenGranule& granule) : slice_(granule.get_slice()) {}

  bool is_exhausted() const { return is_exhausted_; }

  // Follows work that has taken about `cost_ns`.
  void add_cost(uint64_t cost_ns) {
    slice_.add_cost(cost_ns);
    cost_ns_ += cost_ns;
    if (cost_ns_ < next_check_ns_) return;
    next_check_ns_ = cost_ns_ + kCheckPeriodNs;
    slice_.context.check_cancellation();
    // Reading the CPU time is a system call.
    is_exhausted_ = Duration(cost_ns_) >= kMaxTime || (slice_.runtime.get_time() - start_time_ >= kMaxTime &&
                                                       slice_.get_cpu_time() - start_cpu_time_ >= kMaxTime);
  }

 private:
  static constexpr Duration kMaxTime = 10ms;
  static constexpr uint64_t kCheckPeriodNs = 4000;

  Slice& slice_;
  const TimePoint start_time_ = slice_.runtime.get_time();
  const Duration start_cpu_time_ = slice_.get_cpu_time();
  uint64_t cost_ns_ = 0;
  uint64_t next_check_ns_ = 0;
  bool is_exhausted_ = false;
};

}  // namespace wintrail
