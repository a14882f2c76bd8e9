#include "object_store/retry.h"

#include <spdlog/spdlog.h>

#include <thread>

namespace wintrail {

void Backoff::wait_after_failure(const Error& error) {
  const auto now = std::chrono::steady_clock::now();
  if (failure_count_++ == 0) deadline_ = now + timeout_;
  if (error.code != ErrorCode::kUnreachable || now >= deadline_) throw Failure(error);
  spdlog::warn("retrying after: {}", error.message);
  std::this_thread::sleep_for(std::min<Duration>(failure_count_ * failure_count_ * 50ms, 3s));
}

}  // namespace wintrail
