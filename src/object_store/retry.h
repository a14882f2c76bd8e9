// Blocking retries of requests to an object store or a node.
#pragma once

#include "common/result.h"
#include "common/time.h"

namespace wintrail {

// Paces the attempts of one operation.
class Backoff {
 public:
  explicit Backoff(Duration timeout) : timeout_(timeout) {}

  // Throws `error` unless it is kUnreachable, and the failures began less than the timeout ago.
  void wait_after_failure(const Error& error);
  void record_progress() { failure_count_ = 0; }

 private:
  Duration timeout_;
  uint32_t failure_count_ = 0;
  std::chrono::steady_clock::time_point deadline_;
};

template <class Function>
auto run_with_retries(Duration timeout, const Function& function) {
  for (Backoff backoff(timeout);;) {
    auto result = capture_failure(function);
    if (result) return std::move(*result);
    backoff.wait_after_failure(result.get_error());
  }
}

}  // namespace wintrail
