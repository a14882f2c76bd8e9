#include "backup/transfer.h"

#include <thread>
#include <vector>

namespace wintrail {
namespace {

using Clock = std::chrono::steady_clock;

// Unused bandwidth carries over for this long, so that the time of a copy does not add to its wait.
constexpr Duration kBurstTime = 50ms;

}  // namespace

void TransferPool::run_jobs(size_t first_index, size_t end_index, const std::function<void(size_t)>& run_job) {
  size_t next_index = first_index;
  size_t running_count = options_.concurrency;
  const auto run_worker = [&] {
    std::unique_lock lock(mutex_);
    while (next_index < end_index && !exception_) {
      const size_t index = next_index++;
      lock.unlock();
      std::exception_ptr exception;
      try {
        run_job(index);
      } catch (...) {
        exception = std::current_exception();
      }
      lock.lock();
      if (!exception_) exception_ = exception;
    }
    --running_count;
    changed_.notify_all();
  };
  std::vector<std::jthread> threads(options_.concurrency);
  for (std::jthread& thread : threads) thread = std::jthread(run_worker);
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, 1s, [&] { return running_count == 0; })) options_.report_progress(progress_);
  if (exception_) std::rethrow_exception(exception_);
}

void TransferPool::throttle_bytes(uint64_t byte_count) {
  std::unique_lock lock(mutex_);
  if (options_.bytes_per_second > 0) {
    const std::chrono::duration<double> copy_time(static_cast<double>(byte_count) / options_.bytes_per_second);
    free_time_ = std::max(free_time_, Clock::now() - kBurstTime) + std::chrono::duration_cast<Duration>(copy_time);
    changed_.wait_until(lock, Clock::time_point(free_time_), [this] { return exception_ != nullptr; });
  }
  if (exception_) throw_failure(ErrorCode::kCancelled, "another transfer has failed");
}

void TransferPool::record_copied_bytes(uint64_t byte_count) {
  throttle_bytes(byte_count);
  const std::scoped_lock lock(mutex_);
  progress_.copied_bytes += byte_count;
}

void TransferPool::record_reused_bytes(uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  progress_.reused_bytes += byte_count;
}

TransferProgress TransferPool::get_progress() {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

}  // namespace wintrail
