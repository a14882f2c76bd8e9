#include "runtime/task.h"

namespace wintrail {

// An eager coroutine that is listed in its scope for as long as its frame exists.
struct TaskScope::RootTask {
  struct promise_type {
    promise_type(TaskScope& owner, Task<>& /*task*/)
        : scope(owner),
          entry(owner.frames_.insert(owner.frames_.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
    ~promise_type() { scope.frames_.erase(entry); }

    RootTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    TaskScope& scope;
    std::list<std::coroutine_handle<>>::iterator entry;
  };
};

TaskScope::RootTask TaskScope::run_root_task(TaskScope& /*scope*/, Task<> task) { co_await task; }

void TaskScope::spawn_task(Task<> task) { run_root_task(*this, std::move(task)); }

void TaskScope::cancel_tasks() {
  while (!frames_.empty()) frames_.back().destroy();
}

}  // namespace wintrail
