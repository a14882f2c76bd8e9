#include "query/work_guard.h"

#include <ctime>

namespace wintrail {
namespace {

// A step holds a worker thread, so it must end long before the query's time limit. An ordinary pipeline takes under a
// tenth of the time for each byte.
constexpr std::chrono::seconds kBaseStepTime = 1s;
constexpr Duration kStepTimePerByte = 250ns;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

WorkGuard::WorkGuard(QueryMemory& memory, const CancellationFlag& is_cancelled)
    : outer_guard_(std::exchange(thread_guard, this)), is_cancelled_(is_cancelled), charge_(memory) {}

WorkGuard::~WorkGuard() { thread_guard = outer_guard_; }

void WorkGuard::check_work() {
  unchecked_unit_count = 0;
  if (thread_guard == nullptr) return;
  WorkGuard& guard = *thread_guard;
  check_cancellation(guard.is_cancelled_);
  // Each match on a long line gets here, and reading the CPU time is a system call.
  thread_local std::chrono::steady_clock::time_point last_read_time;
  const auto now = std::chrono::steady_clock::now();
  if (guard.start_cpu_time_ && now - last_read_time < 1ms) return;
  last_read_time = now;
  ++guard.clock_read_count_;
  const Duration cpu_time = read_thread_cpu_time();
  if (!guard.start_cpu_time_) guard.start_cpu_time_ = cpu_time;
  if (cpu_time - *guard.start_cpu_time_ <= kBaseStepTime + (kStepTimePerByte * guard.input_bytes_)) return;
  throw_failure(ErrorCode::kLimitExceeded,
                "the query exceeds the limit of {} s of CPU time for one line or series, plus {} ns for each of its "
                "bytes; simplify its expressions or templates",
                kBaseStepTime.count(), kStepTimePerByte.count());
}

}  // namespace wintrail
