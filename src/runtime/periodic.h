// Waking an idle process costs far more than most periodic checks do. Timers at multiples of their period share it.
#pragma once

#include "runtime/async.h"

namespace wintrail {

// Returns the first multiple of `period` after `time`.
inline TimePoint get_next_multiple(TimePoint time, Duration period) {
  return time + (period - time.time_since_epoch() % period);
}

inline Task<> sleep_until_next_multiple(Runtime& runtime, Duration period) {
  return sleep_until(runtime, get_next_multiple(runtime.get_time(), period));
}

}  // namespace wintrail
