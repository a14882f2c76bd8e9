#include "support/simulated_runtime.h"

namespace wintrail {

TimerId SimulatedRuntime::schedule_timer(TimePoint deadline, Callback callback) {
  deadline = std::max(deadline, time_);
  deadlines_.emplace(next_timer_, deadline);
  events_.emplace(std::pair(deadline, next_timer_), std::move(callback));
  return next_timer_++;
}

void SimulatedRuntime::cancel_timer(TimerId timer) {
  if (const auto deadline = deadlines_.extract(timer)) events_.extract({deadline.mapped(), timer});
}

void SimulatedRuntime::submit_work(WorkClass /*work_class*/, Callback work, Callback on_done) {
  post_callback(std::move(work));
  post_callback(std::move(on_done));
}

bool SimulatedRuntime::run_next_event(TimePoint deadline) {
  if (events_.empty() || events_.begin()->first.first > deadline) return false;
  auto event = events_.extract(events_.begin());
  deadlines_.erase(event.key().second);
  time_ = event.key().first;
  event.mapped()();
  return true;
}

void SimulatedRuntime::run_for(Duration duration) {
  const TimePoint deadline = time_ + duration;
  while (run_next_event(deadline)) {
  }
  time_ = deadline;
}

}  // namespace wintrail
