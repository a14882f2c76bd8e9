// The rule by which a machine is judged slow, for replicas and for the store's leader. See journal/machine-health.md.
#pragma once

#include <algorithm>
#include <utility>

#include "common/time.h"

namespace wintrail {

// The fraction of recent periods in which most of a machine's latencies were slow.
class HealthScore {
 public:
  static constexpr Duration kPeriod = 250ms;
  // A demoted machine gets no traffic by which to judge it, so it is tried again after a time that doubles.
  static constexpr Duration kMinDemotionTime = 10s;
  static constexpr Duration kMaxDemotionTime = 160s;

  // `reference` is the same latency on healthy machines.
  static bool is_slow_latency(Duration latency, Duration reference, Duration margin) {
    return latency > (3 * reference) + margin;
  }

  // Returns true if the sample ends a period, and the score calls for a demotion.
  bool record_sample(TimePoint now, bool is_slow) {
    const bool ends_period = now >= period_end_time_;
    if (ends_period) {
      score_ += kGain * ((std::exchange(slow_majority_, 0) > 0 ? 1 : 0) - score_);
      period_end_time_ = now + kPeriod;
    }
    slow_majority_ += is_slow ? 1 : -1;
    return ends_period && score_ >= kDemotionScore;
  }

  void clear_samples() { score_ = slow_majority_ = 0; }

  // Returns false if the machine is demoted already.
  bool start_demotion(TimePoint now) {
    score_ = 0;
    if (is_demoted(now)) return false;
    const bool is_repeated = now < demotion_end_time_ + demotion_time_;
    demotion_time_ = is_repeated ? std::min(2 * demotion_time_, kMaxDemotionTime) : kMinDemotionTime;
    demotion_end_time_ = now + demotion_time_;
    return true;
  }
  void end_demotion(TimePoint now) { demotion_end_time_ = now; }

  bool is_demoted(TimePoint now) const { return demotion_end_time_ > now; }
  // More than one recent period was slow.
  bool is_suspect(TimePoint now) const { return score_ > kGain && period_end_time_ + kMinDemotionTime > now; }
  bool has_recent_sample(TimePoint now) const { return period_end_time_ + kPeriod > now; }
  Duration get_demotion_time() const { return demotion_time_; }

 private:
  // Three slow periods in a row reach the threshold, so one pause does not.
  static constexpr double kGain = 0.25;
  static constexpr double kDemotionScore = 0.5;

  double score_ = 0;
  TimePoint period_end_time_;
  // Slow samples minus the others, in the current period.
  int slow_majority_ = 0;
  TimePoint demotion_end_time_;
  Duration demotion_time_{};
};

}  // namespace wintrail
