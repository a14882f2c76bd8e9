// The production Runtime: one event loop thread, and a pool of worker threads. Each turn of the loop serves the ready
// sockets, finished work, due timers and posted callbacks, in that order.
//
// Shutdown order: stop_loop, run_loop returns, join_workers, destroy the components, destroy the EventLoop.
#pragma once

#include <functional>
#include <memory>

#include "common/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace wintrail {

class Poller;

struct EventLoopOptions {
  // The cores that the WorkScheduler may keep busy; 0 selects all usable ones.
  size_t thread_count = 0;
  Duration worker_idle_timeout = 30s;
  // For tests of the transfers on worker threads: the loop never has spare time.
  bool is_always_busy = false;
};

// The constructor also ignores SIGPIPE and raises the process's open file limit to its hard limit.
class EventLoop final : public Runtime {
 public:
  explicit EventLoop(EventLoopOptions options = {});
  ~EventLoop() override;

  // Saturates at kNoDeadline.
  TimePoint get_deadline_after(Duration timeout) const;

  // Runs callbacks on the calling thread until stop_loop. May be called again afterwards.
  void run_loop();
  // Thread-safe. Makes the current run_loop return, or the next one if none is running.
  void stop_loop();

  // Runs the loop until `task` finishes, and returns its value or rethrows its exception. If stop_loop comes first,
  // cancels the task and throws Failure(kCancelled).
  template <class T>
  T run_task(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_void_task(std::move(task));
    } else {
      std::optional<T> value;
      run_void_task(store_value(std::move(task), value));
      return std::move(*value);  // NOLINT(bugprone-unchecked-optional-access): run_void_task throws otherwise.
    }
  }

  // Runs `handler` on the loop for each delivery of `signal_number`, such as SIGTERM. Replaces any earlier handler.
  void set_signal_handler(int signal_number, std::function<void()> handler);
  // Waits for running work, and discards queued work and every `on_done`. Later work is discarded too.
  void join_workers();
  // Runs `callback` after the ready sockets, due timers and posted callbacks of this loop turn, to batch their output.
  void post_after_turn(Callback callback);
  // Runs `callback` in the next turn, after its ready sockets.
  void post_to_next_turn(Callback callback);
  WorkStatistics get_work_statistics() const;
  // See get_nice_increment.
  void set_machine_node_count(size_t node_count);
  // True if the loop has no spare time, and the process has enough cores for a worker to be any faster.
  bool should_offload_transfers();
  // For the net module only.
  Poller& get_poller();

  TimePoint get_time() const override;
  int64_t get_unix_time_ns() const override;
  uint64_t draw_random() override;
  void post_callback(Callback callback) override;
  TimerId schedule_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override;
  // `work` is destroyed on the event loop, before `on_done` runs. If `on_done` is empty, the loop is not woken for
  // that.
  WorkId submit_work(WorkTag tag, Callback work, Callback on_done) override;
  bool cancel_work(WorkId work) override;
  void set_query_results_deferred(bool is_deferred) override;
  bool has_spare_time() override;
  Duration get_busy_time() const override;
  Duration get_thread_cpu_time() const override;

 private:
  struct State;

  template <class T>
  static Task<> store_value(Task<T> task, std::optional<T>& value) {
    value.emplace(co_await task);
  }
  void run_void_task(Task<> task);

  std::unique_ptr<State> state_;
};

}  // namespace wintrail
