// Where an operation spent its time, for the log line of one that was slow.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

#include "common/time.h"

namespace wintrail {

// The time of one operation, by step.
class StepTimes {
 public:
  explicit StepTimes(TimePoint start_time) : last_time_(start_time) {}

  // Adds the time since the previous call to the step `name`, which must outlive this object.
  void record_step(std::string_view name, TimePoint now);
  Duration get_total_time() const;
  // Such as "building 0.012 s, staging 0.650 s (2 times)".
  std::string format_steps() const;

 private:
  struct Step {
    std::string_view name;
    Duration time{};
    size_t count = 0;
  };

  TimePoint last_time_;
  absl::InlinedVector<Step, 4> steps_;
};

}  // namespace wintrail
