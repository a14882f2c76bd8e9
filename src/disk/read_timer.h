// Times the reads that threads of this process are blocked in, so that another thread can notice a stalled disk.
#pragma once

#include "common/time.h"

namespace wintrail {

// Its lifetime is one read by the calling thread. Timers of one thread must not nest.
class ReadTimer {
 public:
  ReadTimer();
  ReadTimer(const ReadTimer&) = delete;
  ReadTimer& operator=(const ReadTimer&) = delete;
  ~ReadTimer();

  // The age of the oldest timer, or 0, as of up to 10 ms ago.
  static Duration get_longest_time();
};

}  // namespace wintrail
