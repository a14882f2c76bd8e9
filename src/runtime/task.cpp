#include "runtime/task.h"

namespace wintrail {
namespace {

TaskScope::RootTask run_root_task(TaskScope& /*scope*/, Task<> task) { co_await task; }

}  // namespace

void TaskScope::spawn_task(Task<> task) { run_root_task(*this, std::move(task)); }

void TaskScope::cancel_tasks() {
  while (newest_ != nullptr) std::coroutine_handle<RootTask::promise_type>::from_promise(*newest_).destroy();
}

}  // namespace wintrail
