#pragma once

#include "support/simulated_runtime.h"

namespace wintrail {

// An event loop whose backlog the test sets.
class BusyRuntime : public SimulatedRuntime {
 public:
  Duration get_busy_time() const override { return busy_time; }

  Duration busy_time{};
};

}  // namespace wintrail
