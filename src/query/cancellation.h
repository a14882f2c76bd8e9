#pragma once

#include <atomic>

#include "common/result.h"

namespace wintrail {

// Set by the event loop once nobody awaits the work that a worker thread does for a query.
using CancellationFlag = std::atomic<bool>;

inline constexpr CancellationFlag kNeverCancelled = false;

inline void check_cancellation(const CancellationFlag& is_cancelled) {
  if (is_cancelled.load(std::memory_order_relaxed)) [[unlikely]] {
    throw_failure(ErrorCode::kCancelled, "the query was cancelled");
  }
}

}  // namespace wintrail
