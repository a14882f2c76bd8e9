// The ways for a coroutine to wait. All are for the event loop thread, and all are safe to cancel. A waiter is always
// resumed from a posted callback, never from inside the call that woke it.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "common/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace wintrail {

// A value that is set once and awaited by one coroutine. Copies refer to the same value.
template <class T>
class Future {
  struct State {
    Runtime& runtime;
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };

 public:
  class Awaiter {
   public:
    Awaiter(const Future& future, TimePoint deadline) : state_(future.state_), deadline_(deadline) {}
    Awaiter(const Awaiter&) = delete;
    Awaiter& operator=(const Awaiter&) = delete;
    ~Awaiter() {
      state_->waiter = {};
      if (timer_) state_->runtime.cancel_timer(*timer_);
    }

    bool await_ready() const { return state_->value.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) {
      state_->waiter = waiter;
      if (deadline_ == kNoDeadline) return;
      timer_ = state_->runtime.schedule_timer(deadline_, [state = state_] { resume_waiter(*state); });
    }
    std::optional<T> await_resume() { return std::move(state_->value); }

   private:
    std::shared_ptr<State> state_;
    TimePoint deadline_;
    std::optional<TimerId> timer_;
  };

  explicit Future(Runtime& runtime) : state_(std::make_shared<State>(runtime)) {}

  // Only the first value counts.
  void set_value(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    if (!state_->waiter) return;
    detail::prefetch_frame(state_->waiter);
    state_->runtime.post_callback([state = state_] { resume_waiter(*state); });
  }
  bool has_waiter() const { return static_cast<bool>(state_->waiter); }

  // Awaiting the result yields the value, or std::nullopt at `deadline`.
  Awaiter wait_until(TimePoint deadline) const { return Awaiter(*this, deadline); }

 private:
  static void resume_waiter(State& state) {
    if (state.waiter) std::exchange(state.waiter, {}).resume();
  }

  std::shared_ptr<State> state_;
};

inline Task<> sleep_until(Runtime& runtime, TimePoint deadline) { co_await Future<Ok>(runtime).wait_until(deadline); }

inline Task<> sleep_for(Runtime& runtime, Duration duration) {
  return sleep_until(runtime, runtime.get_time() + duration);
}

// Runs `function` on a worker thread and yields its value or its Failure. The function still runs if the caller is
// cancelled, so it must own everything that it uses: capture by value.
template <class Function>
Task<ResultOf<Function>> run_work(Runtime& runtime, WorkTag tag, Function function) {
  using WorkResult = ResultOf<Function>;
  const auto result = std::make_shared<std::optional<WorkResult>>();
  const Future<Ok> done(runtime);
  runtime.submit_work(
      tag, [result, function = std::move(function)]() mutable { result->emplace(capture_failure(function)); },
      [done] { done.set_value({}); });
  co_await done.wait_until(kNoDeadline);
  co_return std::move(**result);
}

// Like run_work, for work that is useless once its caller has left. Unless it has started, it leaves the queue when the
// caller is cancelled, or at `start_deadline`, which yields std::nullopt.
template <class Function>
Task<std::optional<ResultOf<Function>>> run_cancellable_work(Runtime& runtime, WorkTag tag, TimePoint start_deadline,
                                                             Function function) {
  const auto result = std::make_shared<std::optional<ResultOf<Function>>>();
  const Future<Ok> done(runtime);
  const WorkId work = runtime.submit_work(
      tag, [result, function = std::move(function)]() mutable { result->emplace(capture_failure(function)); },
      [done] { done.set_value({}); });
  absl::Cleanup cancel_work = [&runtime, work] { runtime.cancel_work(work); };
  if (!co_await done.wait_until(start_deadline) && !runtime.cancel_work(work)) co_await done.wait_until(kNoDeadline);
  std::move(cancel_work).Cancel();
  co_return std::move(*result);
}

// A condition variable.
class Signal {
 public:
  // Not a Task, which would cost each wait a frame.
  struct [[nodiscard]] Awaiter : Future<Ok>::Awaiter {
    using Future<Ok>::Awaiter::Awaiter;
    bool await_resume() { return Future<Ok>::Awaiter::await_resume().has_value(); }
  };

  explicit Signal(Runtime& runtime) : runtime_(runtime) {}

  void notify_all() {
    for (const Future<Ok>& waiter : waiters_) waiter.set_value({});
    waiters_.erase(waiters_.begin(), waiters_.end());  // clear() would release the capacity.
  }

  // Await the result at once. It yields false if `deadline` passed before the next notification.
  Awaiter wait_for_notification(TimePoint deadline) {
    if (waiters_.size() == waiters_.capacity()) {
      const auto ended =
          std::ranges::remove_if(waiters_, [](const Future<Ok>& waiter) { return !waiter.has_waiter(); });
      waiters_.erase(ended.begin(), ended.end());
    }
    return {waiters_.emplace_back(runtime_), deadline};
  }
  // A wait without a deadline needs no clock reading.
  bool has_passed(TimePoint deadline) const { return deadline != kNoDeadline && runtime_.get_time() >= deadline; }

  // Yields the last value of `is_satisfied`: true as soon as it holds, or false at `deadline`.
  template <class Predicate>
  Task<bool> wait_until(TimePoint deadline, Predicate is_satisfied) {
    while (!is_satisfied()) {
      if (has_passed(deadline)) co_return false;
      co_await wait_for_notification(deadline);
    }
    co_return true;
  }

 private:
  Runtime& runtime_;
  absl::InlinedVector<Future<Ok>, 1> waiters_;
};

// Runs tasks concurrently and yields their results in completion order. Destruction cancels the unfinished ones.
template <class T>
class TaskGroup {
 public:
  explicit TaskGroup(Runtime& runtime) : completed_(runtime) {}

  void spawn_task(Task<T> task) { collect_result(scope_, *this, std::move(task)); }
  // True if every result has been taken.
  bool empty() const { return results_.empty() && scope_.get_task_count() == 0; }

  // Yields std::nullopt at `deadline`, or at once if the group is empty.
  Task<std::optional<T>> wait_for_result(TimePoint deadline = kNoDeadline) {
    if (empty()) co_return std::nullopt;
    while (results_.empty()) {
      if (completed_.has_passed(deadline)) co_return std::nullopt;
      co_await completed_.wait_for_notification(deadline);
    }
    std::optional<T> result(std::move(results_.front()));
    results_.pop_front();
    co_return result;
  }

 private:
  static TaskScope::RootTask collect_result(TaskScope& /*scope*/, TaskGroup& group, Task<T> task) {
    group.results_.push_back(co_await task);
    group.completed_.notify_all();
  }

  std::list<T> results_;  // An empty deque would allocate, and most groups have one result.
  Signal completed_;
  TaskScope scope_;
};

// Limits concurrency. Permits are granted in FIFO order, and must not outlive the semaphore.
class Semaphore {
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->release_permit(); }
  };

 public:
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  Semaphore(Runtime& runtime, size_t permit_count) : runtime_(runtime), free_count_(permit_count) {}

  Task<Permit> acquire_permit() {
    if (free_count_ == 0 || !waiters_.empty()) {
      const auto entry = waiters_.emplace(waiters_.end(), runtime_);
      const absl::Cleanup leave_queue = [this, entry] {
        waiters_.erase(entry);
        wake_first_waiter();
      };
      co_await entry->wait_until(kNoDeadline);
      --free_count_;
    } else {
      --free_count_;
    }
    co_return Permit(this);
  }

 private:
  void release_permit() {
    ++free_count_;
    wake_first_waiter();
  }
  void wake_first_waiter() {
    if (free_count_ > 0 && !waiters_.empty()) waiters_.front().set_value({});
  }

  Runtime& runtime_;
  size_t free_count_;
  std::list<Future<Ok>> waiters_;
};

// Lets a task without a result join a TaskGroup.
inline Task<Ok> yield_ok(Task<> task) {
  co_await task;
  co_return Ok{};
}

}  // namespace wintrail
