#include "http/connection_pacer.h"

#include <algorithm>
#include <cmath>

namespace wintrail {
namespace {

constexpr Duration kTickPeriod = 10ms;
constexpr Duration kStarvedTimerDelay = 30ms;
constexpr Duration kDecayTime = 2s;
constexpr Duration kMaxBacklogTime = 30s;
// Fewer abandoned inserts, or a smaller ratio to the answered ones, waste little.
constexpr double kMinAbandonedCount = 16;
constexpr double kMinAbandonedRatio = 0.25;
// In connections a second. The limit ends above kMaxRate.
constexpr double kMinRate = 4;
constexpr double kMaxRate = 1000;
constexpr double kRateGrowthPerSecond = 3;

}  // namespace

void ConnectionPacer::record_abandoned_insert() {
  ++abandoned_count_;
  if (issuer_.get_task_count() > 0) return;
  answered_count_ = 0;
  issuer_.spawn_task(issue_tokens());
}

Task<bool> ConnectionPacer::wait_for_turn(TimePoint deadline, bool is_low_priority) {
  if (!rate_) co_return true;
  const auto turn = waiters_.emplace(is_low_priority ? waiters_.end() : waiters_.begin(), runtime_);
  const absl::Cleanup leave_queue = [this, turn] { waiters_.erase(turn); };
  co_return (co_await turn->wait_until(deadline)).has_value();
}

Task<> ConnectionPacer::issue_tokens() {
  while (rate_ || abandoned_count_ >= 0.5) {
    const TimePoint start_time = runtime_.get_time();
    co_await sleep_until(runtime_, start_time + kTickPeriod);
    const Duration tick_time = runtime_.get_time() - start_time;
    adjust_rate(tick_time);
    token_count_ = rate_ ? std::min(token_count_, 1.0) + (*rate_ * convert_to_seconds(tick_time))
                         : static_cast<double>(waiters_.size());
    for (auto turn = waiters_.begin(); turn != waiters_.end() && token_count_ >= 1; ++turn) {
      --token_count_;
      turn->set_value({});
    }
  }
}

void ConnectionPacer::adjust_rate(Duration tick_time) {
  const bool wastes_work = abandoned_count_ >= std::max(kMinAbandonedCount, kMinAbandonedRatio * answered_count_);
  const double decay = std::exp(-convert_to_seconds(tick_time) / convert_to_seconds(kDecayTime));
  abandoned_count_ *= decay;
  answered_count_ *= decay;
  if (wastes_work) waste_time_ = runtime_.get_time();
  const Duration timer_delay = tick_time - kTickPeriod;
  // One late tick may be a pause of this process.
  const bool is_starved = std::exchange(was_tick_late_, timer_delay > kStarvedTimerDelay) && was_tick_late_;
  if (!rate_) {
    if (wastes_work && is_starved) rate_ = kMinRate;
    return;
  }
  // Once the limit has ended the waste, its waiters would bring it back.
  const bool has_backlog = !waiters_.empty() && runtime_.get_time() - kMaxBacklogTime < waste_time_;
  if (is_starved && (wastes_work || has_backlog)) rate_ = kMinRate;
  // The rate settles where the timers are half a period late.
  const double slack_seconds =
      convert_to_seconds(wastes_work || has_backlog ? kTickPeriod - (2 * timer_delay) : tick_time);
  rate_ = std::max(*rate_ * std::pow(kRateGrowthPerSecond, slack_seconds), kMinRate);
  if (*rate_ > kMaxRate) rate_.reset();
}

}  // namespace wintrail
