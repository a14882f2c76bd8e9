// Bounds the time and memory of what a query does in one step: with one line, one value of a column, or one
// series. The functions apply to the WorkGuard of the calling thread, because RE2's hooks take no context. Without
// one, they do nothing.
#pragma once

#include <cstdint>
#include <optional>

#include "query/cancellation.h"
#include "query/memory_charge.h"

namespace wintrail {

// Guards its thread until it is destroyed, in the reverse order of construction.
class WorkGuard {
 public:
  // The arguments must outlive the guard.
  WorkGuard(QueryMemory& memory, const CancellationFlag& is_cancelled);
  WorkGuard(const WorkGuard&) = delete;
  WorkGuard& operator=(const WorkGuard&) = delete;
  ~WorkGuard();

  // Restarts the time limit, and releases the bytes of add_step_bytes for reuse.
  void begin_step() {
    start_cpu_time_.reset();
    input_bytes_ = 0;
    charge_.remove_bytes(charge_.get_byte_count());
  }

  // Extends the step's time limit in proportion to stored text that it reads.
  static void add_input_bytes(uint64_t byte_count) {
    if (thread_guard != nullptr) thread_guard->input_bytes_ += byte_count;
  }

  // Precedes work of about one unit for each byte or element. Now and then, it calls check_work.
  static void count_work(uint64_t unit_count) {
    unchecked_unit_count += unit_count;
    if (unchecked_unit_count >= kUnitsPerCheck) [[unlikely]] {
      check_work();
    }
  }

  // Throws Failure: kCancelled, or kLimitExceeded past the step's time limit.
  static void check_work();

  // How often check_work has read the CPU time, for tests.
  uint64_t get_clock_read_count() const { return clock_read_count_; }

  // Precedes an allocation that lasts until the next step. Throws what QueryMemory::add_bytes throws.
  static void add_step_bytes(uint64_t byte_count) {
    if (thread_guard != nullptr) thread_guard->charge_.request_bytes(byte_count);
  }

  // The same for memory that is freed before the next call of either function.
  static void reserve_bytes(uint64_t byte_count) {
    if (thread_guard == nullptr) return;
    thread_guard->charge_.request_bytes(byte_count);
    thread_guard->charge_.remove_bytes(byte_count);
  }

 private:
  // A check makes a system call.
  static constexpr uint64_t kUnitsPerCheck = uint64_t{1} << 18;

  static constinit inline thread_local WorkGuard* thread_guard = nullptr;
  static constinit inline thread_local uint64_t unchecked_unit_count = 0;

  WorkGuard* outer_guard_;
  const CancellationFlag& is_cancelled_;
  MemoryCharge charge_;
  std::optional<Duration> start_cpu_time_;  // Of the step's first check.
  uint64_t input_bytes_ = 0;
  uint64_t clock_read_count_ = 0;
};

}  // namespace wintrail
