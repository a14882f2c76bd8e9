// Decides whether a second request with the same body must be a retry. A wrong yes loses acknowledged lines, and a
// wrong no only stores a retry twice. See journal/batch-keys.md.
#pragma once

#include <algorithm>
#include <array>

#include "common/bytes.h"
#include "part/row.h"

namespace wintrail {

// An earlier time, before March 1973, is more likely a duration, or from a clock that was never set.
inline constexpr int64_t kMinPlausibleTimeNs = 100'000'000'000'000'000;

class RetryEvidence {
 public:
  // Replicas of one scheduled job can log a few lines in the same milliseconds, but not this many.
  static constexpr size_t kMinDistinctCount = 10;

  // For a row's own timestamp, not an arrival time.
  void add_timestamp(int64_t timestamp_ns) {
    is_every_row_dated_ &= timestamp_ns >= kMinPlausibleTimeNs;
    if (!timestamps_.is_full() && timestamp_ns % 1'000'000'000 != 0) timestamps_.add_value(timestamp_ns);
  }
  // For a row that gets its arrival time.
  void add_untimed_row(std::string_view message);
  // Adds each row's trace id, and the sub-second time at the start of its message, until the evidence is sufficient.
  void add_batch_text(const SharedBytes& row_batch);

  bool is_every_row_dated() const { return is_every_row_dated_; }
  bool is_sufficient() const {
    return is_every_row_dated_ && (timestamps_.is_full() || message_times_.is_full() || trace_ids_.is_full());
  }

 private:
  class DistinctValues {
   public:
    bool is_full() const { return count_ == values_.size(); }
    // Requires !is_full().
    void add_value(uint64_t value) {
      const auto* end = values_.cbegin() + count_;
      if (std::find(values_.cbegin(), end, value) == end) values_[count_++] = value;
    }

   private:
    std::array<uint64_t, kMinDistinctCount> values_{};
    size_t count_ = 0;
  };

  void add_row_text(const Row& row);

  // A row without a date and time can recur unchanged as another event.
  bool is_every_row_dated_ = true;
  // Counted apart, because one event can have all three.
  DistinctValues timestamps_;
  DistinctValues message_times_;
  DistinctValues trace_ids_;
};

}  // namespace wintrail
