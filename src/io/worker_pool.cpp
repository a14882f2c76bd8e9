#include "io/worker_pool.h"

#include <pthread.h>
#include <unistd.h>

namespace wintrail {

void WorkerPool::submit_item(WorkItem item) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  queue_.push_back(std::move(item));
  if (!idle_workers_.empty()) {
    Worker* worker = idle_workers_.back();
    idle_workers_.pop_back();
    worker->is_idle = false;
    lock.unlock();
    worker->woken.notify_one();
  } else if (live_worker_count_ < options_.max_thread_count) {
    start_worker();
  }
}

void WorkerPool::join_threads() {
  std::deque<WorkItem> discarded;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    discarded.swap(queue_);
  }
  for (Worker& worker : workers_) {
    worker.woken.notify_one();
    worker.thread.join();
  }
  workers_.clear();
}

void WorkerPool::start_worker() {
  workers_.remove_if([](Worker& worker) {
    if (worker.has_exited) worker.thread.join();
    return worker.has_exited;
  });
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::thread([this, &worker] { run_worker(worker); });
    ++live_worker_count_;
  } catch (const std::system_error&) {
    // At the system's thread limit, the existing workers take the item.
    workers_.pop_back();
    if (live_worker_count_ == 0) throw;
  }
}

void WorkerPool::run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), options_.thread_name);
  std::ignore = nice(options_.nice_increment);  // On Linux this affects only the calling thread.
  std::unique_lock lock(mutex_);
  while (wait_for_item(worker, lock)) {
    WorkItem item = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    item.work();
    on_finished_(std::move(item));
    lock.lock();
  }
  worker.has_exited = true;
  --live_worker_count_;
}

bool WorkerPool::wait_for_item(Worker& worker, std::unique_lock<std::mutex>& lock) {
  while (queue_.empty() && !is_stopped_) {
    worker.is_idle = true;
    idle_workers_.push_back(&worker);
    worker.woken.wait_for(lock, options_.idle_timeout, [&] { return !worker.is_idle || is_stopped_; });
    if (worker.is_idle) {
      std::erase(idle_workers_, &worker);
      return false;
    }
  }
  return !is_stopped_;
}

}  // namespace wintrail
