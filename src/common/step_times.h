// Where operations spend their time, for the metrics and for the log line of one that was slow.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <string>
#include <string_view>

#include "common/time.h"

namespace wintrail {

// The time of all operations of a kind, by step.
using StepTotals = std::map<std::string_view, Duration>;

// The time of one operation, by step.
class StepTimes {
 public:
  StepTimes(TimePoint start_time, StepTotals& totals) : last_time_(start_time), totals_(totals) {}

  // Adds the time since the previous call to the step `name`, which must outlive the totals.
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
  StepTotals& totals_;
  absl::InlinedVector<Step, 4> steps_;
};

}  // namespace wintrail
