// Coroutines for the event loop thread.
//
// Cancellation is destruction: destroying a Task or a TaskScope destroys the suspended coroutine frames and runs
// their destructors. Therefore:
// - A coroutine takes its parameters by value, unless the referenced object outlives the coroutine's owner.
// - A lambda that captures must not be a coroutine, because its captures are not part of the frame.
// - State may change at each co_await. Hold no iterator or pointer into shared state across one.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

namespace wintrail {
namespace detail {

template <class T>
struct TaskValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void take_value() {}
};

// A frame that has waited for long has left the cache, and would otherwise be read one miss at a time.
inline void prefetch_frame(std::coroutine_handle<> coroutine) {
  for (size_t offset = 0; offset < 768; offset += 64) {
    __builtin_prefetch(static_cast<const char*>(coroutine.address()) + offset);
  }
}

}  // namespace detail

// A lazy coroutine: it starts when it is awaited or spawned. Exceptions propagate to the awaiter.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct promise_type : detail::TaskValue<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(Handle handle) noexcept {
        detail::prefetch_frame(handle.promise().outer_continuation);
        return handle.promise().continuation;
      }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> continuation;
    // The continuation of that coroutine, or else the same. Its frame is loaded while that one runs.
    std::coroutine_handle<> outer_continuation;
    std::exception_ptr exception;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  template <class Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> awaiter) noexcept {
    handle_.promise().continuation = handle_.promise().outer_continuation = awaiter;
    if constexpr (requires { awaiter.promise().continuation; }) {
      handle_.promise().outer_continuation = awaiter.promise().continuation;
    }
    return handle_;
  }
  T await_resume() {
    if (handle_.promise().exception) std::rethrow_exception(handle_.promise().exception);
    return handle_.promise().take_value();
  }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns background coroutines. Declare it as the last member, so that they are cancelled before the state they use
// is destroyed. A coroutine must not destroy or cancel the scope that it runs in.
class TaskScope {
 public:
  // An eager coroutine whose first parameter is its scope, which lists it for as long as its frame exists.
  struct RootTask {
    struct promise_type {
      explicit promise_type(TaskScope& owner, const auto&... /*other_parameters*/)
          : scope(owner), older(std::exchange(owner.newest_, this)) {
        if (older != nullptr) older->newer = this;
        ++scope.task_count_;
      }
      ~promise_type() {
        if (older != nullptr) older->newer = newer;
        (newer != nullptr ? newer->older : scope.newest_) = older;
        --scope.task_count_;
      }

      RootTask get_return_object() { return {}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }

      TaskScope& scope;
      promise_type* older;
      promise_type* newer = nullptr;
    };
  };

  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_tasks(); }

  // Runs `task` until its first suspension before returning. An exception that escapes it stops the process.
  void spawn_task(Task<> task);
  void cancel_tasks();
  size_t get_task_count() const { return task_count_; }

 private:
  RootTask::promise_type* newest_ = nullptr;
  size_t task_count_ = 0;
};

}  // namespace wintrail
