// Limits one class of a process's work to the machine's idle cores, plus a fixed share that it always gets.
//
// Nice values cannot do this: the query threads of several nodes on one machine together outweigh an event loop. See
// journal/idle-cores.md.
#pragma once

#include <atomic>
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
      : has_idle_core_(std::move(has_idle_core)), guaranteed_core_count_(guaranteed_core_count) {}

  void set_guaranteed_core_count(double core_count);
  Admission try_admission(TimePoint now);
  // Blocks the calling thread, for about a second at most for each thread ahead of it.
  Admission wait_for_admission();
  void record_cpu_time(Admission admission, Duration cpu_time, TimePoint now);

 private:
  const std::function<bool()> has_idle_core_;
  std::mutex share_mutex_;
  double guaranteed_core_count_;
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

  // The nodes of a machine divide the guaranteed shares. For a lone node, the default, nice values suffice.
  void set_machine_node_count(size_t node_count);
  // Returns null for a class that has no gate.
  CoreGate* find_gate(WorkClass work_class);

 private:
  const size_t core_count_;
  std::atomic<bool> is_machine_shared_ = false;
  CoreGate query_gate_;
  CoreGate long_query_gate_;
};

}  // namespace wintrail
