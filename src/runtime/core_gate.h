// Limits one class of a process's work to the machine's idle cores, plus a fixed share that it always gets.
//
// Nice values cannot do this. They rank only the threads of one control group, so they protect neither the machine's
// network processing nor a coordinator, and the query threads of several nodes together outweigh an event loop. See
// journal/idle-cores.md.
#pragma once

#include <functional>
#include <mutex>

#include "runtime/runtime.h"

namespace wintrail {

// Thread-safe.
class CoreGate {
 public:
  enum class Admission : uint8_t { kNone, kShare, kIdleCore };
  static constexpr Duration kPollInterval = 1ms;

  // `has_idle_core` is called only once the share of `guaranteed_core_count` is used up.
  CoreGate(double guaranteed_core_count, std::function<bool()> has_idle_core)
      : guaranteed_core_count_(guaranteed_core_count), has_idle_core_(std::move(has_idle_core)) {}

  Admission try_admission(TimePoint now);
  // Blocks the calling thread, for about a second at most for each thread ahead of it.
  Admission wait_for_admission();
  void record_cpu_time(Admission admission, Duration cpu_time, TimePoint now);

 private:
  const double guaranteed_core_count_;
  const std::function<bool()> has_idle_core_;
  std::mutex share_mutex_;
  // When the share will have paid for all work that was charged to it.
  TimePoint paid_time_;
  // Held by the one thread that polls.
  std::mutex poll_mutex_;
};

// The gates of one process.
class QueryGates {
 public:
  // `measure_load` is like measure_machine_load.
  QueryGates(size_t core_count, const std::function<double()>& measure_load);

  // Returns null for a class that has no gate.
  CoreGate* find_gate(WorkClass work_class);

 private:
  CoreGate query_gate_;
  CoreGate long_query_gate_;
};

}  // namespace wintrail
