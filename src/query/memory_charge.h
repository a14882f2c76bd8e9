#pragma once

#include <utility>

#include "common/result.h"
#include "query/query_memory.h"

namespace wintrail {

// The bytes that one data structure counts against a query's memory, until it is destroyed. For one thread at a time.
class MemoryCharge {
 public:
  // `memory` must outlive the charge.
  explicit MemoryCharge(QueryMemory& memory) : memory_(&memory) {}
  MemoryCharge(MemoryCharge&& other) noexcept : memory_(other.memory_) { *this = std::move(other); }
  MemoryCharge& operator=(MemoryCharge&& other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(used_bytes_, other.used_bytes_);
    std::swap(charged_bytes_, other.charged_bytes_);
    return *this;
  }
  ~MemoryCharge() {
    if (charged_bytes_ > 0) memory_->release_bytes(charged_bytes_);
  }

  // Throws what QueryMemory::add_bytes throws.
  void add_bytes(uint64_t byte_count) {
    used_bytes_ += byte_count;
    if (used_bytes_ >= charged_bytes_ + kStepBytes)
      memory_->add_bytes(used_bytes_ - std::exchange(charged_bytes_, used_bytes_));
  }
  // The same for memory that has not been allocated yet: a refusal changes nothing.
  void request_bytes(uint64_t byte_count) {
    const uint64_t old_charged_bytes = charged_bytes_;
    try {
      add_bytes(byte_count);
    } catch (const Failure&) {
      used_bytes_ -= byte_count;
      memory_->release_bytes(std::exchange(charged_bytes_, old_charged_bytes) - old_charged_bytes);
      throw;
    }
  }

  // The query stays charged for them, but later additions use them first.
  void remove_bytes(uint64_t byte_count) { used_bytes_ -= byte_count; }
  uint64_t get_byte_count() const { return used_bytes_; }

 private:
  // The shared counters are atomic, so they are updated in steps.
  static constexpr uint64_t kStepBytes = uint64_t{16} << 10;

  QueryMemory* memory_;
  uint64_t used_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
};

}  // namespace wintrail
