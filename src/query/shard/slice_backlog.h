#pragma once

#include <list>

#include "common/result.h"
#include "common/time.h"
#include "common/units.h"

namespace wintrail {

// The unfinished slices of one kind, by which a node tells overload from a burst. For the event loop thread.
class SliceBacklog {
 public:
  // Lists a slice until it is destroyed, which must precede the backlog's destruction.
  class Entry {
   public:
    Entry(SliceBacklog& backlog, TimePoint now)
        : times_(backlog.start_times_), position_(times_.insert(times_.end(), now)) {}
    Entry(const Entry&) = delete;
    ~Entry() { times_.erase(position_); }

   private:
    std::list<TimePoint>& times_;
    std::list<TimePoint>::iterator position_;
  };

  SliceBacklog(size_t max_late_count, Duration max_delay) : max_late_count_(max_late_count), max_delay_(max_delay) {}

  // Fails with kOverloaded while max_late_count slices have been unfinished for max_delay.
  Status check_capacity(TimePoint now) const {
    if (start_times_.size() < max_late_count_ ||
        now < *std::next(start_times_.begin(), static_cast<ptrdiff_t>(max_late_count_) - 1) + max_delay_) {
      return Ok{};
    }
    return make_error(ErrorCode::kOverloaded, "{} slices of shard queries have waited {} or more for a worker thread",
                      max_late_count_, format_duration(max_delay_));
  }

 private:
  size_t max_late_count_;
  Duration max_delay_;
  std::list<TimePoint> start_times_;  // Oldest first.
};

}  // namespace wintrail
