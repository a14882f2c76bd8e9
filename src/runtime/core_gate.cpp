#include "runtime/core_gate.h"

#include <algorithm>
#include <thread>

namespace wintrail {
namespace {

// The share of this long can be used at once, so that a light load never waits.
constexpr Duration kBurstTime = 400ms;
// An item that overran its slice must not block the others for long.
constexpr Duration kMaxWaitTime = 1s;
constexpr Duration kPollInterval = 1ms;

}  // namespace

CoreGate::Admission CoreGate::try_admission(TimePoint now) {
  if (const std::scoped_lock lock(share_mutex_); paid_time_ <= now + kBurstTime) return Admission::kShare;
  return has_idle_core_() ? Admission::kIdleCore : Admission::kNone;
}

CoreGate::Admission CoreGate::wait_for_admission() {
  const std::scoped_lock lock(poll_mutex_);
  while (true) {
    const Admission admission = try_admission(std::chrono::steady_clock::now());
    if (admission != Admission::kNone) return admission;
    std::this_thread::sleep_for(kPollInterval);
  }
}

void CoreGate::record_cpu_time(Admission admission, Duration cpu_time, TimePoint now) {
  if (admission != Admission::kShare) return;
  const std::scoped_lock lock(share_mutex_);
  const auto payment_time = std::chrono::duration_cast<Duration>(cpu_time / guaranteed_core_count_);
  paid_time_ = std::min(std::max(paid_time_, now) + payment_time, now + kBurstTime + kMaxWaitTime);
}

}  // namespace wintrail
