#include "runtime/worker_pool.h"

#include <pthread.h>
#include <sys/resource.h>

#include "runtime/cpu.h"

namespace wintrail {
namespace {

// With this the event loop preempts every worker; see set_thread_time_slice.
constexpr Duration kEventLoopTimeSlice = 300us;

}  // namespace

WorkerPool::WorkerPool(size_t core_count, Duration idle_timeout, FinishHandler on_finished)
    : idle_timeout_(idle_timeout),
      on_finished_(std::move(on_finished)),
      base_nice_value_(getpriority(PRIO_PROCESS, 0)),
      scheduler_(core_count) {
  set_thread_time_slice(kEventLoopTimeSlice);
}

WorkId WorkerPool::submit_item(WorkTag tag, WorkItem item) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return 0;
  const WorkId id = scheduler_.add_item(tag, std::move(item));
  dispatch_items(std::move(lock), nullptr);
  return id;
}

bool WorkerPool::cancel_item(WorkId id) {
  std::unique_lock lock(mutex_);
  const std::optional<WorkItem> item = scheduler_.remove_item(id);
  lock.unlock();  // The item's destructor may submit work.
  return item.has_value();
}

void WorkerPool::join_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    wake_deadline_ = kNoDeadline;
  }
  for (Worker& worker : workers_) {
    worker.woken->notify_one();
    worker.thread.join();
  }
  workers_.clear();
  std::ignore = std::exchange(priorities_, {});
  std::ignore = std::exchange(scheduler_, WorkScheduler(0));
}

WorkStatistics WorkerPool::get_statistics() const {
  const std::lock_guard lock(mutex_);
  return scheduler_.get_statistics();
}

std::optional<StartedWork> WorkerPool::dispatch_items(std::unique_lock<std::mutex> lock, const Worker* caller) {
  if (is_stopped_) return std::nullopt;
  Sleepers sleepers;
  while (std::optional<StartedWork> started = scheduler_.start_next_item()) {
    const WorkPriority priority = started->priority;
    PriorityState& state = get_state(priority);
    state.ready_items.push_back(std::move(*started));
    // A thread that is between two items will find this one.
    if (++state.unfinished_item_count <= state.count_awake_workers()) continue;
    // Only the event loop can set its own timer.
    if (priority != WorkPriority::kQuery || caller != nullptr || state.count_awake_workers() == 0) {
      add_awake_worker(priority, sleepers);
    } else if (get_wake_deadline() == kNoDeadline) {
      wake_deadline_ = std::chrono::steady_clock::now() + kMaxWakeDelay;
    }
  }
  std::optional<StartedWork> own_item;
  if (caller != nullptr && !get_state(caller->priority).ready_items.empty()) {
    own_item = take_ready_item(get_state(caller->priority));
  }
  lock.unlock();
  for (const auto& sleeper : sleepers) sleeper->notify_one();
  return own_item;
}

void WorkerPool::wake_overdue_workers(TimePoint now) {
  if (now < get_wake_deadline()) return;
  Sleepers sleepers;
  std::unique_lock lock(mutex_);
  const PriorityState& state = get_state(WorkPriority::kQuery);
  const size_t awake_count = state.count_awake_workers();
  for (size_t count = awake_count; count < std::min(2 * awake_count, state.unfinished_item_count); ++count) {
    add_awake_worker(WorkPriority::kQuery, sleepers);
  }
  wake_deadline_ = state.unfinished_item_count > state.count_awake_workers() ? now + kMaxWakeDelay : kNoDeadline;
  lock.unlock();
  for (const auto& sleeper : sleepers) sleeper->notify_one();
}

void WorkerPool::add_awake_worker(WorkPriority priority, Sleepers& sleepers) {
  std::vector<Worker*>& idle_workers = get_state(priority).idle_workers;
  if (idle_workers.empty()) return start_worker(priority);
  idle_workers.back()->is_idle = false;
  sleepers.push_back(idle_workers.back()->woken);
  idle_workers.pop_back();
}

StartedWork WorkerPool::take_ready_item(PriorityState& state) {
  StartedWork started = std::move(state.ready_items.front());
  state.ready_items.pop_front();
  if (get_state(WorkPriority::kQuery).ready_items.empty()) wake_deadline_ = kNoDeadline;
  return started;
}

// A new thread inherits its creator's nice value. That is never too high, because a finished item frees a core only for
// its own priority and lower ones.
void WorkerPool::start_worker(WorkPriority priority) {
  workers_.remove_if([priority](Worker& worker) {
    // Joining a thread of a lower priority could take long on a busy machine.
    const bool is_joinable = worker.has_exited && worker.priority == priority;
    if (is_joinable) worker.thread.join();
    return is_joinable;
  });
  Worker& worker = workers_.emplace_back(priority);
  try {
    worker.thread = std::thread([this, &worker] { run_worker(worker); });
    ++get_state(priority).live_worker_count;
  } catch (const std::system_error&) {
    // At the system's thread limit, the existing workers take the item.
    workers_.pop_back();
    if (get_state(priority).live_worker_count == 0) throw;
  }
}

void WorkerPool::run_worker(Worker& worker) {
  set_thread_time_slice(0s);
  size_t applied_node_count = 0;
  std::optional<WorkClass> named_class;
  Duration cpu_time = read_thread_cpu_time();
  for (std::optional<StartedWork> started = wait_for_item(worker); started;) {
    const WorkTag tag = started->tag;
    // Profilers and top show what the thread is doing.
    if (std::exchange(named_class, tag.work_class) != tag.work_class)
      pthread_setname_np(pthread_self(), get_work_class_name(tag.work_class));
    if (const size_t node_count = machine_node_count_; std::exchange(applied_node_count, node_count) != node_count) {
      // On Linux this affects only the calling thread.
      setpriority(PRIO_PROCESS, 0, base_nice_value_ + get_nice_increment(worker.priority, node_count));
    }
    started->item.work();
    WorkItem finished = std::move(started->item);
    const Duration start_cpu_time = std::exchange(cpu_time, read_thread_cpu_time());
    std::unique_lock lock(mutex_);
    scheduler_.finish_item(tag, cpu_time - start_cpu_time, worker.priority == WorkPriority::kIdle);
    --get_state(worker.priority).unfinished_item_count;
    started = dispatch_items(std::move(lock), &worker);
    on_finished_(std::move(finished), started.has_value());
    if (!started) started = wait_for_item(worker);
  }
}

std::optional<StartedWork> WorkerPool::wait_for_item(Worker& worker) {
  std::unique_lock lock(mutex_);
  PriorityState& state = get_state(worker.priority);
  while (state.ready_items.empty() && !is_stopped_ && !worker.is_idle) {
    worker.is_idle = true;
    state.idle_workers.push_back(&worker);
    worker.woken->wait_for(lock, idle_timeout_, [&] { return !worker.is_idle || is_stopped_; });
  }
  if (!is_stopped_ && !worker.is_idle) return take_ready_item(state);
  std::erase(state.idle_workers, &worker);
  worker.has_exited = true;
  --state.live_worker_count;
  return std::nullopt;
}

}  // namespace wintrail
