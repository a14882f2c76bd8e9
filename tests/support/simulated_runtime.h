// A deterministic, single-threaded Runtime on virtual time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <queue>
#include <random>

#include "runtime/async.h"

namespace wintrail {

class SimulatedRuntime : public Runtime {
 public:
  explicit SimulatedRuntime(uint64_t seed = 1) : random_(seed) {}

  TimePoint get_time() const override { return time_; }
  int64_t get_unix_time_ns() const override { return kStartUnixTimeNs + time_.time_since_epoch().count(); }
  uint64_t draw_random() override { return random_(); }
  void post_callback(Callback callback) override { schedule_timer(time_, std::move(callback)); }
  TimerId schedule_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override;
  WorkId submit_work(WorkTag tag, Callback work, Callback on_done) override;
  bool cancel_work(WorkId work) override { return static_cast<bool>(callbacks_.extract(work)); }

  // Runs the earliest event if it is due by `deadline`. Returns false if there is none.
  bool run_next_event(TimePoint deadline = kNoDeadline);
  void run_for(Duration duration);

  // Runs events until `task` finishes, and returns its value.
  template <class T>
  T run_task(Task<T> task) {
    std::optional<T> value;
    TaskScope scope;
    scope.spawn_task(store_value(std::move(task), value));
    while (!value) WINTRAIL_CHECK(run_next_event(), "the task waits for an event that will never happen");
    return std::move(*value);
  }

 private:
  using Event = std::pair<TimePoint, TimerId>;

  static constexpr int64_t kStartUnixTimeNs = 1'800'000'000'000'000'000;

  template <class T>
  static Task<> store_value(Task<T> task, std::optional<T>& value) {
    value.emplace(co_await task);
  }

  std::mt19937_64 random_;
  TimePoint time_{1h};
  TimerId next_timer_ = 1;
  // A cancelled timer stays in the queue, without a callback.
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  absl::flat_hash_map<TimerId, Callback> callbacks_;
};

}  // namespace wintrail
