#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "io/runtime.h"

namespace wintrail {

// Timers ordered by deadline, then by creation. For one thread.
class TimerQueue {
 public:
  TimerId add_timer(TimePoint deadline, Callback callback) {
    order_.emplace(deadline, ++last_id_);
    timers_.emplace(last_id_, Timer{deadline, std::move(callback)});
    return last_id_;
  }

  // Returns the timer's callback, or an empty one if the timer is not queued.
  Callback remove_timer(TimerId id) {
    const auto entry = timers_.find(id);
    if (entry == timers_.end()) return nullptr;
    Timer timer = std::move(entry->second);
    timers_.erase(entry);
    order_.erase({timer.deadline, id});
    return std::move(timer.callback);
  }

  TimePoint get_next_deadline() const { return order_.empty() ? kNoDeadline : order_.begin()->first; }
  // The queue must not be empty.
  Callback remove_next_timer() { return remove_timer(order_.begin()->second); }
  size_t size() const { return timers_.size(); }

 private:
  struct Timer {
    TimePoint deadline;
    Callback callback;
  };

  absl::btree_set<std::pair<TimePoint, TimerId>> order_;
  absl::flat_hash_map<TimerId, Timer> timers_;
  TimerId last_id_ = 0;
};

}  // namespace wintrail
