// The threads, throttle and progress of a backup, a verification or a restore.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "object_store/retry.h"

namespace wintrail {

struct TransferProgress {
  uint64_t expected_bytes = 0;
  uint64_t copied_bytes = 0;
  // Those that the destination already had.
  uint64_t reused_bytes = 0;
};

struct TransferOptions {
  uint64_t bytes_per_second = 0;  // 0: unlimited.
  uint32_t concurrency = 4;
  // How long a job is retried while it completes no file.
  Duration retry_timeout = 2min;
  // Called about once a second.
  std::function<void(const TransferProgress&)> report_progress = [](const TransferProgress&) {};
};

// Thread-safe.
class TransferPool {
 public:
  TransferPool(TransferOptions options, uint64_t expected_bytes)
      : options_(std::move(options)), progress_{.expected_bytes = expected_bytes} {}

  // Calls `run_job` with each index in [first_index, end_index). The first exception cancels the others, and is
  // rethrown.
  void run_jobs(size_t first_index, size_t end_index, const std::function<void(size_t)>& run_job);

  // Blocks for as long as the bandwidth requires. Throws Failure(kCancelled) once another job has failed.
  void throttle_bytes(uint64_t byte_count);
  void record_copied_bytes(uint64_t byte_count);
  void record_reused_bytes(uint64_t byte_count);
  TransferProgress get_progress();

 private:
  TransferOptions options_;
  std::mutex mutex_;
  std::condition_variable changed_;
  TransferProgress progress_;
  // When all throttled bytes will have been paid for.
  std::chrono::steady_clock::time_point free_time_;
  std::exception_ptr exception_;
};

}  // namespace wintrail
