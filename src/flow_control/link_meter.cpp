#include "flow_control/link_meter.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

namespace wintrail {
namespace {

// Bounds the CPU time for the counters while prompt and late round trips alternate.
constexpr Duration kMinLateTime = 10ms;
// A pause of either process makes round trips late too, but only a queue keeps all of them late for this long.
constexpr Duration kSampleTime = 100ms;
// Relative to the peak. The rate of a full link varies by about 2%.
constexpr double kRateTolerance = 0.1;
// A link's capacity can fall. So the peak decays with time, and by this share of the difference in each sample that
// waiting transfers do not raise to it.
constexpr double kPeakDecaySeconds = 60;
constexpr double kPeakCorrectionGain = 0.25;

}  // namespace

LinkByteCounts parse_interface_counts(std::istream& table) {
  constexpr int kColumnsPerDirection = 8;
  LinkByteCounts counts;
  for (std::string line; std::getline(table, line);) {
    const size_t name_end = line.rfind(':');
    if (name_end == std::string::npos || line.substr(0, name_end).ends_with(" lo")) continue;
    std::istringstream columns(line.substr(name_end + 1));
    uint64_t value = 0;
    for (int index = 0; index <= kColumnsPerDirection && columns >> value; ++index) {
      if (index == 0) counts.received_bytes += value;
      if (index == kColumnsPerDirection) counts.sent_bytes += value;
    }
  }
  return counts;
}

LinkByteCounts read_interface_counts() {
  std::ifstream table("/proc/self/net/dev");
  return parse_interface_counts(table);
}

void LinkMeter::record_prompt_round_trip() {
  late_start_time_.reset();
  sample_start_time_.reset();
}

std::optional<LinkMeter::Sample> LinkMeter::record_late_round_trip(TimePoint now, bool has_waiters) {
  late_start_time_ = late_start_time_.value_or(now);
  if (now < (sample_start_time_ ? *sample_start_time_ + kSampleTime : *late_start_time_ + kMinLateTime)) {
    return std::nullopt;
  }
  const LinkByteCounts start = std::exchange(start_counts_, source_ ? source_() : LinkByteCounts());
  const std::optional<TimePoint> start_time = std::exchange(sample_start_time_, now);
  // The totals fall when an interface is removed.
  if (!start_time || start_counts_.received_bytes < start.received_bytes ||
      start_counts_.sent_bytes < start.sent_bytes) {
    return std::nullopt;
  }
  const uint64_t byte_count =
      std::max(start_counts_.received_bytes - start.received_bytes, start_counts_.sent_bytes - start.sent_bytes);
  const double rate = static_cast<double>(byte_count) / convert_to_seconds(now - *start_time);
  double& peak = peak_bytes_per_second_;
  peak *= std::exp(convert_to_seconds(std::exchange(peak_time_, now) - now) / kPeakDecaySeconds);
  const bool is_at_peak = std::abs(rate - peak) < kRateTolerance * peak;
  const bool was_at_peak = std::exchange(was_at_peak_, is_at_peak);
  const State peak_state = was_at_peak ? State::kFull : State::kAtPeak;
  if (!is_at_peak && has_waiters) peak -= kPeakCorrectionGain * (peak - rate);
  peak = std::max(peak, rate);
  return Sample{is_at_peak ? peak_state : State::kHasRoom, rate, peak};
}

}  // namespace wintrail
