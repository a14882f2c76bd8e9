#include "runtime/event_loop.h"

#include <sys/eventfd.h>
#include <sys/resource.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <map>
#include <random>

#include "runtime/cpu.h"
#include "runtime/timer_queue.h"
#include "runtime/worker_pool.h"

namespace wintrail {
namespace {

namespace asio = boost::asio;

// Callbacks that keep posting callbacks yield to the sockets and timers after this many generations.
constexpr int kMaxGenerationsPerTurn = 16;

// The loop has spare time until its CPU time is this far ahead of half the elapsed time. So it may use a whole core for
// twice as long, which covers the requests of one poll period.
constexpr Duration kMaxCpuDebt = 10ms;
// Reading the CPU time is a system call.
constexpr Duration kCpuSamplePeriod = 1ms;
// With fewer, a loop that uses half a core leaves none idle: decoding and sealing take several times its CPU time.
constexpr size_t kMinOffloadCoreCount = 4;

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

class SignalHandler {
 public:
  SignalHandler(asio::io_context& context, int signal_number) : signals_(context, signal_number) { wait_for_signal(); }
  void set_function(std::function<void()> function) { function_ = std::move(function); }

 private:
  void wait_for_signal() {
    signals_.async_wait([this](const boost::system::error_code& error, int /*signal_number*/) {
      if (error) return;
      wait_for_signal();
      const std::function<void()> function = function_;  // The call may replace function_.
      if (function) function();
    });
  }

  asio::signal_set signals_;
  std::function<void()> function_;
};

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
        workers(core_count, options.worker_idle_timeout, [this](WorkItem item) { deliver_to_loop(std::move(item)); }) {
    wait_for_delivery();
  }

  // One Asio handler runs all the posted callbacks of a turn.
  void schedule_turn() {
    if (std::exchange(is_turn_scheduled, true)) return;
    asio::post(context, [this] {
      for (int generation = 0; generation < kMaxGenerationsPerTurn && !posted.empty(); ++generation) run_all(posted);
      run_all(after_turn);
      is_turn_scheduled = false;
      if (!posted.empty() || !after_turn.empty()) schedule_turn();
    });
  }

  void run_all(std::vector<Callback>& callbacks) {
    running.swap(callbacks);
    for (Callback& callback : running) std::exchange(callback, nullptr)();
    running.clear();
  }

  // The kernel timer is only ever moved earlier, so most timeouts are set and cancelled without a system call.
  void arm_kernel_timer() {
    if (timers.get_next_deadline() >= armed_deadline) return;
    armed_deadline = timers.get_next_deadline();
    kernel_timer.expires_at(armed_deadline);
    kernel_timer.async_wait([this](const boost::system::error_code& error) {
      if (!error) run_due_timers();
    });
  }

  void run_due_timers() {
    armed_deadline = TimePoint::min();  // Defers arming until the end.
    const TimePoint now = std::chrono::steady_clock::now();
    // The count bounds the turn even if a callback keeps scheduling a deadline in the past.
    for (size_t count = timers.size(); count > 0 && timers.get_next_deadline() <= now; --count) {
      timers.remove_next_timer()();
    }
    armed_deadline = kNoDeadline;
    arm_kernel_timer();
  }

  // Thread-safe. Only the first item of a batch wakes the loop.
  void deliver_to_loop(WorkItem item) {
    std::unique_lock lock(delivered_mutex);
    delivered.push_back(std::move(item));
    if (delivered.size() > 1) return;
    lock.unlock();
    // asio::post would wake the loop while it holds a mutex that the loop needs next, which inverts the priorities.
    eventfd_write(delivery_event.native_handle(), 1);
  }

  void wait_for_delivery() {
    delivery_event.async_read_some(asio::buffer(&delivery_count, sizeof delivery_count),
                                   [this](const boost::system::error_code& error, size_t /*byte_count*/) {
                                     if (error == asio::error::operation_aborted) return;
                                     wait_for_delivery();
                                     for (WorkItem& finished : take_delivered()) {
                                       finished.work = nullptr;
                                       if (finished.on_done) std::exchange(finished.on_done, nullptr)();
                                     }
                                   });
  }

  std::vector<WorkItem> take_delivered() {
    const std::lock_guard lock(delivered_mutex);
    return std::exchange(delivered, {});
  }

  const size_t core_count;
  const bool is_always_busy;

  // Other threads may post and stop, but only the loop thread touches sockets.
  asio::io_context context{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  std::mt19937_64 random_engine = make_random_engine();
  std::map<int, SignalHandler> signal_handlers;

  TimerQueue timers;
  asio::steady_timer kernel_timer{context};
  TimePoint armed_deadline = kNoDeadline;

  std::optional<TimePoint> busy_start;
  TimePoint cpu_sample_time;
  Duration sampled_cpu_time{};
  Duration cpu_debt{};

  std::vector<Callback> posted;
  std::vector<Callback> after_turn;
  std::vector<Callback> running;
  bool is_turn_scheduled = false;

  std::mutex delivered_mutex;
  std::vector<WorkItem> delivered;
  asio::posix::stream_descriptor delivery_event{context, eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  eventfd_t delivery_count = 0;
  WorkerPool workers;
};

EventLoop::EventLoop(EventLoopOptions options) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_open_file_limit();
  state_ = std::make_unique<State>(options);
}

EventLoop::~EventLoop() { join_workers(); }

void EventLoop::run_loop() {
  while (state_->context.run_one() > 0) {
    state_->busy_start = get_time();
    state_->context.poll();
    state_->busy_start.reset();
  }
  state_->context.restart();
}

void EventLoop::stop_loop() { state_->context.stop(); }

void EventLoop::run_void_task(Task<> task) {
  std::exception_ptr outcome =
      std::make_exception_ptr(Failure({ErrorCode::kCancelled, "the event loop stopped before the task finished"}));
  TaskScope scope;
  scope.spawn_task(run_and_stop_loop(*this, std::move(task), outcome));
  run_loop();
  if (outcome) std::rethrow_exception(outcome);
}

void EventLoop::set_signal_handler(int signal_number, std::function<void()> handler) {
  auto& entry = *state_->signal_handlers.try_emplace(signal_number, state_->context, signal_number).first;
  entry.second.set_function(std::move(handler));
}

void EventLoop::join_workers() {
  state_->workers.join_threads();
  state_->take_delivered();
}

void EventLoop::post_after_turn(Callback callback) {
  state_->after_turn.push_back(std::move(callback));
  state_->schedule_turn();
}

asio::io_context& EventLoop::get_io_context() { return state_->context; }

TimePoint EventLoop::get_time() const { return std::chrono::steady_clock::now(); }

TimePoint EventLoop::get_deadline_after(Duration timeout) const {
  const TimePoint now = get_time();
  return now + std::min(timeout, kNoDeadline - now);
}

int64_t EventLoop::get_unix_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

uint64_t EventLoop::draw_random() { return state_->random_engine(); }

void EventLoop::post_callback(Callback callback) {
  state_->posted.push_back(std::move(callback));
  state_->schedule_turn();
}

TimerId EventLoop::schedule_timer(TimePoint deadline, Callback callback) {
  const TimerId timer = state_->timers.add_timer(deadline, std::move(callback));
  state_->arm_kernel_timer();
  return timer;
}

void EventLoop::cancel_timer(TimerId timer) { state_->timers.remove_timer(timer); }

Duration EventLoop::get_busy_time() const { return state_->busy_start ? get_time() - *state_->busy_start : 0s; }

Duration EventLoop::get_thread_cpu_time() const { return read_thread_cpu_time(); }

bool EventLoop::has_spare_time() {
  State& state = *state_;
  if (const Duration elapsed = get_time() - state.cpu_sample_time; elapsed >= kCpuSamplePeriod) {
    const Duration cpu_time = read_thread_cpu_time() - state.sampled_cpu_time;
    state.cpu_debt = std::clamp<Duration>(state.cpu_debt + cpu_time - (elapsed / 2), 0s, 4 * kMaxCpuDebt);
    state.cpu_sample_time += elapsed;
    state.sampled_cpu_time += cpu_time;
  }
  return state.cpu_debt < kMaxCpuDebt && !state.is_always_busy;
}

bool EventLoop::should_offload_transfers() { return state_->core_count >= kMinOffloadCoreCount && !has_spare_time(); }

WorkId EventLoop::submit_work(WorkTag tag, Callback work, Callback on_done) {
  return state_->workers.submit_item(tag, {std::move(work), std::move(on_done)});
}

bool EventLoop::cancel_work(WorkId work) { return state_->workers.cancel_item(work); }

WorkStatistics EventLoop::get_work_statistics() const { return state_->workers.get_statistics(); }

}  // namespace wintrail
