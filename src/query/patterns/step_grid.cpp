#include "query/patterns/step_grid.h"

#include "query/requests.h"

namespace wintrail {
namespace {

int64_t divide_down(int64_t value, int64_t divisor) { return (value / divisor) - (value % divisor < 0 ? 1 : 0); }

}  // namespace

StepGrid::StepGrid(TimeRange time_range, Duration step) : time_range_(time_range), step_(step) {
  if (step <= 0s) throw_failure(ErrorCode::kBadRequest, "step must be positive");
  if (time_range.max_ns < time_range.min_ns) return;
  first_multiple_ = divide_down(time_range.min_ns, step.count());
  const uint64_t last_step =
      static_cast<uint64_t>(divide_down(time_range.max_ns, step.count())) - static_cast<uint64_t>(first_multiple_);
  if (last_step >= kMaxPointCount) {
    throw_failure(ErrorCode::kLimitExceeded, "the time range has {} steps; the limit is {}, so use a larger step",
                  last_step, kMaxPointCount - 1);
  }
  step_count_ = last_step + 1;
}

Duration StepGrid::select_step(TimeRange time_range, uint32_t step_count) {
  static constexpr Duration kSteps[] = {1s,   2s,    5s,    10s,   15s, 30s, 1min, 2min,
                                        5min, 10min, 15min, 30min, 1h,  2h,  6h,   12h};
  const __int128_t length_ns = __int128_t{time_range.max_ns} - time_range.min_ns;
  const Duration min_step(static_cast<int64_t>(std::max<__int128_t>(length_ns, 0) / step_count));
  const auto* const step = std::ranges::lower_bound(kSteps, min_step);
  return step != std::end(kSteps) ? *step : std::chrono::ceil<std::chrono::days>(min_step);
}

__int128_t StepGrid::get_bound_ns(uint32_t step) const {
  return std::clamp<__int128_t>((__int128_t{first_multiple_} + step) * step_.count(), time_range_.min_ns,
                                __int128_t{time_range_.max_ns} + 1);
}

int64_t StepGrid::get_step_start_ns(uint32_t step) const { return static_cast<int64_t>(get_bound_ns(step)); }

double StepGrid::get_length_ns(uint32_t first_step, uint32_t end_step) const {
  return static_cast<double>(get_bound_ns(end_step) - get_bound_ns(first_step));
}

std::vector<StepGrid::Piece> StepGrid::list_pieces() const {
  if (step_count_ == 0) return {{time_range_, step_}};
  const auto is_whole = [&](uint32_t step) { return get_bound_ns(step + 1) - get_bound_ns(step) == step_.count(); };
  std::vector<Piece> pieces;
  for (uint32_t first = 0, end = 1; first < step_count_; first = end++) {
    while (end < step_count_ && is_whole(first) && is_whole(end)) ++end;
    pieces.push_back({{get_step_start_ns(first), static_cast<int64_t>(get_bound_ns(end) - 1)},
                      Duration(static_cast<int64_t>(get_bound_ns(first + 1) - get_bound_ns(first))),
                      first});
  }
  return pieces;
}

}  // namespace wintrail
