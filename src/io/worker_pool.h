// The threads of one WorkClass. They start on demand and exit when idle. The most recently idle thread is woken
// first, so that a light load stays on one warm thread and the others can exit.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "io/runtime.h"

namespace wintrail {

struct WorkItem {
  Callback work;
  Callback on_done;
};

struct WorkerPoolOptions {
  const char* thread_name;
  size_t max_thread_count;
  int nice_increment;
  Duration idle_timeout;
};

// Methods are for the event loop thread.
class WorkerPool {
 public:
  // `on_finished` runs on the worker thread, after the item's work.
  WorkerPool(WorkerPoolOptions options, std::function<void(WorkItem)> on_finished)
      : options_(options), on_finished_(std::move(on_finished)) {}
  ~WorkerPool() { join_threads(); }

  void submit_item(WorkItem item);
  // Waits for the running items and discards the others, including those submitted later.
  void join_threads();

 private:
  struct Worker {
    std::thread thread;
    std::condition_variable woken;
    bool is_idle = false;
    bool has_exited = false;
  };

  void start_worker();
  void run_worker(Worker& worker);
  // Returns false if the worker must exit.
  bool wait_for_item(Worker& worker, std::unique_lock<std::mutex>& lock);

  const WorkerPoolOptions options_;
  const std::function<void(WorkItem)> on_finished_;
  std::mutex mutex_;
  std::deque<WorkItem> queue_;
  std::list<Worker> workers_;  // Only the event loop thread adds and removes entries.
  std::vector<Worker*> idle_workers_;
  size_t live_worker_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace wintrail
