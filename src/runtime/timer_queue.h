#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "common/result.h"
#include "runtime/runtime.h"

namespace wintrail {

// Timers ordered by deadline, then by creation. For one thread.
//
// Nearly every timer is a timeout that is cancelled about a second later, when its memory has left the cache. So a
// cancellation touches only the timer's slot, and the heap drops stale entries later, in one sequential pass.
class TimerQueue {
 public:
  TimerId add_timer(TimePoint deadline, Callback callback) {
    if (heap_.size() > (2 * size()) + kMinStaleCount) remove_stale_entries();
    if (free_slots_.empty()) {
      WINTRAIL_CHECK(ids_.size() < kSlotMask, "{} timers are queued", ids_.size());
      free_slots_.push_back(ids_.size());
      ids_.emplace_back();
      callbacks_.emplace_back();
    }
    const uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    ids_[slot] = (ids_[slot] | kSlotMask) + 1 + slot;
    callbacks_[slot] = std::move(callback);
    heap_.push_back({deadline, ++last_sequence_, ids_[slot]});
    std::ranges::push_heap(heap_, std::greater());
    return ids_[slot];
  }

  // Returns the timer's callback, or an empty one if the timer is not queued.
  Callback remove_timer(TimerId id) {
    if (!is_queued(id)) return nullptr;
    const uint32_t slot = get_slot(id);
    ids_[slot] |= kSlotMask;
    free_slots_.push_back(slot);
    while (!heap_.empty() && !is_queued(heap_.front().id)) {
      std::ranges::pop_heap(heap_, std::greater());
      heap_.pop_back();
    }
    return std::exchange(callbacks_[slot], nullptr);
  }

  TimePoint get_next_deadline() const { return heap_.empty() ? kNoDeadline : heap_.front().deadline; }
  // The queue must not be empty.
  Callback remove_next_timer() { return remove_timer(heap_.front().id); }
  size_t size() const { return ids_.size() - free_slots_.size(); }

 private:
  // An id is the number of times that its slot has been used, above the slot's index.
  static constexpr int kSlotBits = 24;
  static constexpr TimerId kSlotMask = (TimerId{1} << kSlotBits) - 1;
  static constexpr size_t kMinStaleCount = 256;

  struct Entry {
    TimePoint deadline;
    uint64_t sequence;
    TimerId id;

    auto operator<=>(const Entry&) const = default;
  };

  static uint32_t get_slot(TimerId id) { return id & kSlotMask; }
  bool is_queued(TimerId id) const { return get_slot(id) < ids_.size() && ids_[get_slot(id)] == id; }

  void remove_stale_entries() {
    std::erase_if(heap_, [this](const Entry& entry) { return !is_queued(entry.id); });
    std::ranges::make_heap(heap_, std::greater());
  }

  // The first entry is never stale.
  std::vector<Entry> heap_;
  // By slot. A free slot keeps its use count, with kSlotMask as the index.
  std::vector<TimerId> ids_;
  std::vector<Callback> callbacks_;
  std::vector<uint32_t> free_slots_;
  uint64_t last_sequence_ = 0;
};

}  // namespace wintrail
