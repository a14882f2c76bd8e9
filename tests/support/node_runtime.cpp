#include "support/node_runtime.h"

#include <map>

namespace wintrail {

NodeRuntime::~NodeRuntime() {
  *self_ = nullptr;
  // The destructor of a callback may schedule another one.
  while (!callbacks_.empty()) {
    // Destructors delete files, so their order must not depend on the hash table's address.
    std::map<TimerId, Callback> ordered_callbacks;
    for (auto& [timer, callback] : std::exchange(callbacks_, {})) ordered_callbacks.emplace(timer, std::move(callback));
  }
}

TimerId NodeRuntime::schedule_timer(TimePoint deadline, Callback callback) {
  const TimerId timer = next_timer_++;
  callbacks_.emplace(timer, std::move(callback));
  clock_.schedule_timer(deadline, [self = self_, timer] {
    if (*self == nullptr || !(*self)->callbacks_.contains(timer)) return;
    (*self)->due_timers_.push_back(timer);
    (*self)->run_due_callback();
  });
  return timer;
}

void NodeRuntime::run_due_callback() {
  if (is_halted_ || due_timers_.empty()) return;
  auto entry = callbacks_.extract(due_timers_.front());
  due_timers_.pop_front();
  if (entry) entry.mapped()();
}

void NodeRuntime::resume_process() {
  is_halted_ = false;
  for (size_t index = 0; index < due_timers_.size(); ++index) {
    clock_.post_callback([self = self_] {
      if (*self != nullptr) (*self)->run_due_callback();
    });
  }
}

Duration NodeRuntime::draw_work_delay() {
  return random_.draw_bool(delays_.stall_probability) ? random_.draw_duration(0s, delays_.max_stall)
                                                      : random_.draw_duration(0s, delays_.max_delay);
}

WorkId NodeRuntime::submit_work(WorkTag tag, Callback work, Callback on_done) {
  const WorkClass work_class = tag.work_class;
  const bool uses_disk = work_class == WorkClass::kDisk || work_class == WorkClass::kTransfer;
  const bool is_merge = work_class == WorkClass::kSmallMerge || work_class == WorkClass::kLargeMerge;
  const Duration run_time = is_merge ? delays_.merge_run_time : 0s;
  return schedule_timer(get_time() + draw_work_delay() + (is_merge ? delays_.merge_queue_time : 0s) +
                            (uses_disk ? delays_.disk_delay : 0s) +
                            (work_class == WorkClass::kLongQuery ? delays_.long_query_delay : 0s),
                        [this, run_time, work = std::move(work), on_done = std::move(on_done)]() mutable {
                          work();
                          if (on_done) schedule_timer(get_time() + run_time + draw_work_delay(), std::move(on_done));
                        });
}

}  // namespace wintrail
