#include "common/step_times.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace wintrail {

void StepTimes::record_step(std::string_view name, TimePoint now) {
  if (std::ranges::count(steps_, name, &Step::name) == 0) steps_.push_back({name});
  Step& step = *std::ranges::find(steps_, name, &Step::name);
  const Duration time = now - std::exchange(last_time_, now);
  step.time += time;
  totals_[name] += time;
  ++step.count;
}

Duration StepTimes::get_total_time() const {
  Duration total_time{};
  for (const Step& step : steps_) total_time += step.time;
  return total_time;
}

std::string StepTimes::format_steps() const {
  std::string text;
  for (const Step& step : steps_) {
    text += fmt::format("{}{} {:.3f} s", text.empty() ? "" : ", ", step.name, convert_to_seconds(step.time));
    if (step.count > 1) text += fmt::format(" ({} times)", step.count);
  }
  return text;
}

}  // namespace wintrail
