#include "support/simulated_runtime.h"

namespace wintrail {

TimerId SimulatedRuntime::schedule_timer(TimePoint deadline, Callback callback) {
  events_.emplace(std::max(deadline, time_), next_timer_);
  callbacks_.emplace(next_timer_, std::move(callback));
  return next_timer_++;
}

void SimulatedRuntime::cancel_timer(TimerId timer) { callbacks_.extract(timer); }

WorkId SimulatedRuntime::submit_work(WorkTag /*tag*/, Callback work, Callback on_done) {
  return schedule_timer(time_, [work = std::move(work), on_done = std::move(on_done)]() mutable {
    std::exchange(work, nullptr)();
    if (on_done) on_done();
  });
}

bool SimulatedRuntime::run_next_event(TimePoint deadline) {
  while (!events_.empty() && events_.top().first <= deadline) {
    const auto [time, timer] = events_.top();
    events_.pop();
    if (auto callback = callbacks_.extract(timer)) {
      time_ = time;
      callback.mapped()();
      return true;
    }
  }
  return false;
}

void SimulatedRuntime::run_for(Duration duration) {
  const TimePoint deadline = time_ + duration;
  while (run_next_event(deadline)) {
  }
  time_ = deadline;
}

}  // namespace wintrail
