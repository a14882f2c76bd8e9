// Waking an idle process costs far more than most periodic checks do. Timers at multiples of their period share it.
#pragma once

#include "runtime/async.h"

namespace wintrail {

// Returns the first time after `time` that is `phase` before a multiple of `period`.
inline TimePoint get_next_multiple(TimePoint time, Duration period, Duration phase = 0s) {
  return time + (period - (time.time_since_epoch() + phase) % period);
}

inline Task<> sleep_until_next_multiple(Runtime& runtime, Duration period, Duration phase) {
  return sleep_until(runtime, get_next_multiple(runtime.get_time(), period, phase));
}

// Returns a phase for get_next_multiple that selects one of `slot_count` times in each `period` of the wall clock, at
// random. The requests that machines send in one slot share the wake-ups of their receiver.
inline Duration draw_slot_phase(Runtime& runtime, Duration period, int slot_count) {
  const Duration offset = Duration(runtime.get_unix_time_ns()) - runtime.get_time().time_since_epoch();
  const auto slot = static_cast<int>(runtime.draw_random() % slot_count);
  return (offset % period + period + (period * slot / slot_count)) % period;
}

}  // namespace wintrail
