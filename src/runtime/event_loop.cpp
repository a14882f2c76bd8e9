#include "runtime/event_loop.h"

#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/timerfd.h>

#include <atomic>
#include <csignal>
#include <map>
#include <random>

#include "runtime/cpu.h"
#include "runtime/signal_watcher.h"
#include "runtime/timer_queue.h"
#include "runtime/worker_pool.h"

namespace wintrail {
namespace {

// Callbacks that keep posting callbacks yield to the sockets and timers after this many generations.
constexpr int kMaxGenerationsPerTurn = 16;
constexpr size_t kMaxEventsPerTurn = 1024;

// The loop has spare time until it has been awake for this much more than half the elapsed time. So it may work without
// a break for twice as long, which covers the requests of one poll period. Its CPU time would miss a stolen core.
constexpr Duration kMaxAwakeDebt = 10ms;
// A shorter wait for events has found some that were ready already.
constexpr Duration kMinSleepTime = 20us;
// Deadlines that are derived from the wall clock differ by a clock reading or two.
constexpr Duration kTimerTolerance = 10us;
// The kernel timer is not postponed while the loop expects this many wake-ups before it expires.
constexpr int kMinWakeUpsBeforeTimer = 4;
constexpr int kSleepSampleCount = 16;
// With fewer, a loop that uses half a core leaves none idle: decoding and sealing take several times its CPU time.
constexpr size_t kMinOffloadCoreCount = 4;
// See Runtime::set_query_results_deferred. It covers the longest delay before a freshness probe is hedged.
constexpr Duration kMaxResultDelay = 10ms;

void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::mt19937_64 make_random_engine() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

// An edge-triggered descriptor that only wakes the loop, so it is never read.
class WakeUpSource final : public Poller::Watcher {
 public:
  WakeUpSource(Poller& poller, FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {
    poller.set_interest(descriptor_.get(), EPOLLIN | EPOLLET, this);
  }
  int get_descriptor() const { return descriptor_.get(); }

 private:
  bool handle_events(uint32_t /*events*/) override { return true; }

  FileDescriptor descriptor_;
};

void run_callbacks(std::vector<Callback>& callbacks) {
  for (Callback& callback : callbacks) std::exchange(callback, nullptr)();
  callbacks.clear();
}

Task<> run_and_stop_loop(EventLoop& loop, Task<> task, std::exception_ptr& outcome) {
  try {
    co_await task;
    outcome = nullptr;
  } catch (...) {
    outcome = std::current_exception();
  }
  loop.stop_loop();
}

}  // namespace

struct EventLoop::State {
  explicit State(const EventLoopOptions& options)
      : core_count(options.thread_count > 0 ? options.thread_count : count_usable_cores()),
        is_always_busy(options.is_always_busy),
        workers(core_count, options.worker_idle_timeout, std::bind_front(&State::deliver_to_loop, this)) {}

  void run_turn() {
    const bool is_idle = posted.empty() && after_turn.empty() && next_turn.empty();
    const TimePoint poll_time = is_idle ? std::chrono::steady_clock::now() : TimePoint();
    const bool may_block = is_idle && prepare_to_sleep(poll_time);
    const std::span<epoll_event> ready_events = poller.collect_events(events, may_block);
    const TimePoint now = std::chrono::steady_clock::now();
    if (may_block && now - poll_time >= kMinSleepTime) {
      awake_debt = std::max<Duration>(get_awake_debt(poll_time) - ((now - poll_time) / 2), 0s);
      wake_up_time = now;
      mean_sleep_time += (now - poll_time - mean_sleep_time) / kSleepSampleCount;
    }
    workers.wake_overdue_workers(now);
    take_delivered();

    running.swap(next_turn);
    for (const epoll_event& event : ready_events) poller.dispatch_event(event);
    run_callbacks(running);
    for (WorkItem& item : finished) {
      item.work = nullptr;
      if (item.on_done) std::exchange(item.on_done, nullptr)();
    }
    finished.clear();
    // Only those that were due at the poll, so that no timeout overtakes input that has arrived in time. The count
    // bounds the turn even if a callback keeps scheduling a deadline in the past.
    for (size_t count = timers.size(); count > 0 && timers.get_next_deadline() <= now; --count) {
      timers.remove_next_timer()();
    }
    for (int generation = 0; generation < kMaxGenerationsPerTurn && !posted.empty(); ++generation) {
      running.swap(posted);
      run_callbacks(running);
    }
    running.swap(after_turn);
    run_callbacks(running);
  }

  Duration get_awake_debt(TimePoint now) const {
    return std::min(awake_debt + ((now - wake_up_time) / 2), 4 * kMaxAwakeDebt);
  }

  // Most deadlines are timeouts that a reply cancels, and the next request would move the timer forward again.
  bool should_set_kernel_timer(TimePoint now, TimePoint deadline) const {
    if (armed_deadline <= now || armed_deadline - deadline > kTimerTolerance) return true;
    return deadline - armed_deadline > kTimerTolerance &&
           armed_deadline - now < kMinWakeUpsBeforeTimer * mean_sleep_time;
  }

  // Returns false if there is something to do. A busy loop sets no kernel timer, and its workers wake nobody.
  bool prepare_to_sleep(TimePoint now) {
    const TimePoint deadline = std::min(timers.get_next_deadline(), workers.get_wake_deadline());
    if (deadline <= now) return false;
    if (should_set_kernel_timer(now, deadline)) {
      armed_deadline = deadline;
      const auto seconds = floor<std::chrono::seconds>(deadline.time_since_epoch());
      const itimerspec setting{.it_value = {seconds.count(), (deadline.time_since_epoch() - seconds).count()}};
      timerfd_settime(kernel_timer.get_descriptor(), TFD_TIMER_ABSTIME, &setting, nullptr);
    }
    const std::lock_guard lock(delivered_mutex);
    is_sleep_short = deadline - now <= kMaxWakeDelay;
    defers_results = are_query_results_deferred && deadline - now <= kMaxResultDelay;
    return is_sleeping = delivered.empty();
  }

  // Thread-safe. The results of consecutive items share one wake-up, and their replies one packet.
  void deliver_to_loop(WorkItem item, bool has_next_item) {
    std::unique_lock lock(delivered_mutex);
    const bool is_awaited = item.on_done != nullptr && !(item.is_deferrable && defers_results);
    delivered.push_back(std::move(item));
    if (!is_awaited || (has_next_item && is_sleep_short) || !std::exchange(is_sleeping, false)) return;
    lock.unlock();  // The loop needs the mutex first.
    wake_loop();
  }

  void wake_loop() const { eventfd_write(wake_up_event.get_descriptor(), 1); }

  void take_delivered() {
    const std::lock_guard lock(delivered_mutex);
    is_sleeping = false;
    finished.swap(delivered);
  }

  const size_t core_count;
  const bool is_always_busy;

  Poller poller;
  std::array<epoll_event, kMaxEventsPerTurn> events;
  WakeUpSource wake_up_event{poller, check_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  WakeUpSource kernel_timer{poller, check_descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")};
  std::atomic<bool> is_stop_requested = false;
  std::mt19937_64 random_engine = make_random_engine();
  std::map<int, SignalWatcher> signal_watchers;

  TimerQueue timers;
  TimePoint armed_deadline = kNoDeadline;

  TimePoint wake_up_time = std::chrono::steady_clock::now();
  Duration awake_debt{};  // At wake_up_time.
  Duration mean_sleep_time{};
  bool are_query_results_deferred = false;

  std::vector<Callback> posted;
  std::vector<Callback> after_turn;
  std::vector<Callback> next_turn;
  std::vector<Callback> running;
  std::vector<WorkItem> finished;

  std::mutex delivered_mutex;
  std::vector<WorkItem> delivered;
  bool is_sleeping = false;
  bool is_sleep_short = false;
  bool defers_results = false;  // During this sleep.
  WorkerPool workers;
};

EventLoop::EventLoop(EventLoopOptions options) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_open_file_limit();
  state_ = std::make_unique<State>(options);
}

EventLoop::~EventLoop() { join_workers(); }

void EventLoop::run_loop() {
  state_->wake_up_time = get_time();
  while (!state_->is_stop_requested.load(std::memory_order_acquire)) state_->run_turn();
  state_->is_stop_requested = false;
}

void EventLoop::stop_loop() {
  // Under the mutex, which the loop takes before it is destroyed.
  const std::lock_guard lock(state_->delivered_mutex);
  state_->is_stop_requested = true;
  state_->wake_loop();
}

void EventLoop::run_void_task(Task<> task) {
  std::exception_ptr outcome =
      std::make_exception_ptr(Failure({ErrorCode::kCancelled, "the event loop stopped before the task finished"}));
  TaskScope scope;
  scope.spawn_task(run_and_stop_loop(*this, std::move(task), outcome));
  run_loop();
  if (outcome) std::rethrow_exception(outcome);
}

void EventLoop::set_signal_handler(int signal_number, std::function<void()> handler) {
  auto& entry = *state_->signal_watchers.try_emplace(signal_number, state_->poller, signal_number).first;
  entry.second.set_function(std::move(handler));
}

void EventLoop::join_workers() {
  state_->workers.join_threads();
  state_->take_delivered();
  state_->finished.clear();
}

void EventLoop::post_after_turn(Callback callback) { state_->after_turn.push_back(std::move(callback)); }

void EventLoop::post_to_next_turn(Callback callback) { state_->next_turn.push_back(std::move(callback)); }

Poller& EventLoop::get_poller() { return state_->poller; }

TimePoint EventLoop::get_time() const { return std::chrono::steady_clock::now(); }

TimePoint EventLoop::get_deadline_after(Duration timeout) const {
  const TimePoint now = get_time();
  return now + std::min(timeout, kNoDeadline - now);
}

int64_t EventLoop::get_unix_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

uint64_t EventLoop::draw_random() { return state_->random_engine(); }

void EventLoop::post_callback(Callback callback) { state_->posted.push_back(std::move(callback)); }

TimerId EventLoop::schedule_timer(TimePoint deadline, Callback callback) {
  return state_->timers.add_timer(deadline, std::move(callback));
}

void EventLoop::cancel_timer(TimerId timer) { state_->timers.remove_timer(timer); }

Duration EventLoop::get_thread_cpu_time() const { return read_thread_cpu_time(); }

bool EventLoop::has_spare_time() {
  return state_->get_awake_debt(get_time()) < kMaxAwakeDebt && !state_->is_always_busy;
}

Duration EventLoop::get_busy_time() const { return get_time() - state_->wake_up_time; }

bool EventLoop::should_offload_transfers() { return state_->core_count >= kMinOffloadCoreCount && !has_spare_time(); }

WorkId EventLoop::submit_work(WorkTag tag, Callback work, Callback on_done) {
  return state_->workers.submit_item(tag, {std::move(work), std::move(on_done), tag.work_class == WorkClass::kQuery});
}

void EventLoop::set_query_results_deferred(bool is_deferred) { state_->are_query_results_deferred = is_deferred; }

bool EventLoop::cancel_work(WorkId work) { return state_->workers.cancel_item(work); }

void EventLoop::set_machine_node_count(size_t node_count) { state_->workers.set_machine_node_count(node_count); }

WorkStatistics EventLoop::get_work_statistics() const { return state_->workers.get_statistics(); }

}  // namespace wintrail
