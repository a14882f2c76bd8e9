// The worker threads of a process, which run what a WorkScheduler starts. They start on demand and exit when idle.
//
// A thread keeps one priority, because raising it again needs a privilege. The most recently idle thread is woken
// first, so that a light load stays on one warm thread and the others can exit.
//
// Waking a thread costs as much CPU time as a cheap query. So a query's item first waits kMaxWakeDelay for a thread
// that is awake already, and the number of those doubles each time that items have waited that long. See
// journal/wake-ups.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/work_scheduler.h"

namespace wintrail {

inline constexpr Duration kMaxWakeDelay = 2ms;

// Methods are for the event loop thread.
class WorkerPool {
 public:
  // Runs on the worker thread, after the item's work.
  using FinishHandler = std::function<void(WorkItem item, bool has_next_item)>;

  WorkerPool(size_t core_count, Duration idle_timeout, FinishHandler on_finished);
  ~WorkerPool() { join_threads(); }

  WorkId submit_item(WorkTag tag, WorkItem item);
  // Returns false if the item has started.
  bool cancel_item(WorkId id);
  // The caller must call wake_overdue_workers by then.
  TimePoint get_wake_deadline() const { return wake_deadline_.load(std::memory_order_relaxed); }
  void wake_overdue_workers(TimePoint now);
  // Waits for the running items and discards the others, including those submitted later.
  void join_threads();
  WorkStatistics get_statistics() const;
  // See get_nice_increment. A lower count applies only to new threads.
  void set_machine_node_count(size_t node_count) { machine_node_count_ = node_count; }

 private:
  struct Worker {
    WorkPriority priority;
    std::thread thread;
    // Shared, because it is notified after the mutex has been released, when the worker may have exited.
    std::shared_ptr<std::condition_variable> woken = std::make_shared<std::condition_variable>();
    bool is_idle = false;
    bool has_exited = false;
  };
  struct PriorityState {
    // Started by the scheduler, and not yet taken by a thread.
    std::deque<StartedWork> ready_items;
    std::vector<Worker*> idle_workers;
    size_t live_worker_count = 0;
    size_t unfinished_item_count = 0;  // Ready or running.

    size_t count_awake_workers() const { return live_worker_count - idle_workers.size(); }
  };

  using Sleepers = absl::InlinedVector<std::shared_ptr<std::condition_variable>, 2>;

  PriorityState& get_state(WorkPriority priority) { return priorities_[static_cast<size_t>(priority)]; }
  // Finds a thread for each item that may start, and releases `lock`. Returns an item for `caller`, unless it is null.
  std::optional<StartedWork> dispatch_items(std::unique_lock<std::mutex> lock, const Worker* caller);
  // The caller notifies `sleepers` after it has released the mutex.
  void add_awake_worker(WorkPriority priority, Sleepers& sleepers);
  StartedWork take_ready_item(PriorityState& state);
  void start_worker(WorkPriority priority);
  void run_worker(Worker& worker);
  // Returns std::nullopt if the worker must exit.
  std::optional<StartedWork> wait_for_item(Worker& worker);

  const Duration idle_timeout_;
  const FinishHandler on_finished_;
  const int base_nice_value_;
  std::atomic<size_t> machine_node_count_ = 1;
  std::atomic<TimePoint> wake_deadline_ = kNoDeadline;  // Written under mutex_.
  mutable std::mutex mutex_;
  WorkScheduler scheduler_;
  std::array<PriorityState, kWorkPriorityCount> priorities_;
  std::list<Worker> workers_;
  bool is_stopped_ = false;
};

}  // namespace wintrail
