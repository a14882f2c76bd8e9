#pragma once

#include <vector>

#include "query/messages.h"

namespace wintrail {

// Divides a time range at the multiples of a step, so its first and last steps may be shorter than the others.
class StepGrid {
 public:
  // A part of the range whose steps have one length.
  struct Piece {
    TimeRange time_range;
    Duration step{};
    uint32_t first_step = 0;
  };

  // Throws Failure unless `step` is positive and gives at most kMaxPointCount steps.
  StepGrid(TimeRange time_range, Duration step);

  // Returns a round step of at least a second that gives at most about `step_count` steps.
  static Duration select_step(TimeRange time_range, uint32_t step_count);

  TimeRange get_time_range() const { return time_range_; }
  Duration get_step() const { return step_; }
  // 0 for an empty range.
  uint32_t get_step_count() const { return step_count_; }
  // The multiple of the step at or before the range's start, divided by the step.
  int64_t get_first_multiple() const { return first_multiple_; }
  // Within the range.
  int64_t get_step_start_ns(uint32_t step) const;
  // The length of the steps from `first_step` up to `end_step`.
  double get_length_ns(uint32_t first_step, uint32_t end_step) const;
  // At least one, also for an empty range. Keeping the whole steps apart lets shards cache their counts.
  std::vector<Piece> list_pieces() const;

 private:
  __int128_t get_bound_ns(uint32_t step) const;

  TimeRange time_range_;
  Duration step_;
  int64_t first_multiple_ = 0;
  uint32_t step_count_ = 0;
};

}  // namespace wintrail
