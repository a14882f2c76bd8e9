#include "runtime/core_gate.h"

#include <algorithm>
#include <thread>

namespace wintrail {
namespace {

// The share of this long can be used at once, so that a light load never waits.
constexpr Duration kBurstTime = 400ms;
// An item that overran its slice must not block the others for long.
constexpr Duration kMaxWaitTime = 1s;
// In runnable threads per core. Many of those run for only microseconds, so a limit of 1 leaves a third of the CPU
// idle.
constexpr double kMaxQueryLoad = 1.75;
constexpr double kMaxLongQueryLoad = 1.25;
// What the queries of all of a machine's nodes get beyond that load, which other programs may cause.
constexpr double kQueryCoreShare = 1.0 / 4;
constexpr double kLongQueryCoreShare = 1.0 / 8;

}  // namespace

void CoreGate::set_guaranteed_core_count(double core_count) {
  const std::scoped_lock lock(share_mutex_);
  guaranteed_core_count_ = core_count;
}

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

QueryGates::QueryGates(size_t core_count, const std::function<double()>& measure_load)
    : core_count_(core_count),
      query_gate_(kQueryCoreShare * static_cast<double>(core_count), [=] { return measure_load() <= kMaxQueryLoad; }),
      long_query_gate_(kLongQueryCoreShare * static_cast<double>(core_count),
                       [=] { return measure_load() <= kMaxLongQueryLoad; }) {}

void QueryGates::set_machine_node_count(size_t node_count) {
  is_machine_shared_ = node_count > 1;
  const double cores_per_node = static_cast<double>(core_count_) / static_cast<double>(std::max<size_t>(1, node_count));
  query_gate_.set_guaranteed_core_count(kQueryCoreShare * cores_per_node);
  long_query_gate_.set_guaranteed_core_count(kLongQueryCoreShare * cores_per_node);
}

CoreGate* QueryGates::find_gate(WorkClass work_class) {
  if (!is_machine_shared_) return nullptr;
  if (work_class == WorkClass::kQuery) return &query_gate_;
  return work_class == WorkClass::kLongQuery ? &long_query_gate_ : nullptr;
}

}  // namespace wintrail
