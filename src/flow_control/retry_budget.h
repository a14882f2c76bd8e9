// Bounds a gateway's retries and hedges by its recent first attempts, so that they cannot multiply an overload. For the
// event loop thread.
#pragma once

#include "flow_control/decaying_sum.h"
#include "runtime/runtime.h"

namespace wintrail {

class RetryBudget {
 public:
  explicit RetryBudget(Runtime& runtime) : runtime_(runtime) {}

  void record_first_attempts(size_t attempt_count) {
    first_attempts_.add_term(runtime_.get_time(), static_cast<double>(attempt_count));
  }

  // These return false if the budget is spent. Queries leave half of it to inserts.
  bool take_insert_retry() { return take_retry(1); }
  bool take_query_retry() { return take_retry(0.5); }

 private:
  // Together, two seconds of traffic: more than is in flight to a machine when it fails.
  static constexpr Duration kTimeConstant = 10s;
  static constexpr double kRetriesPerFirstAttempt = 0.2;
  static constexpr double kMinRetryCount = 160;

  bool take_retry(double usable_fraction) {
    const TimePoint now = runtime_.get_time();
    const double max_retry_count = kMinRetryCount + (kRetriesPerFirstAttempt * first_attempts_.get_value(now));
    if (retries_.get_value(now) >= usable_fraction * max_retry_count) return false;
    retries_.add_term(now, 1);
    return true;
  }

  Runtime& runtime_;
  DecayingSum first_attempts_{kTimeConstant};
  DecayingSum retries_{kTimeConstant};
};

}  // namespace wintrail
