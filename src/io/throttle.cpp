#include "io/throttle.h"

#include <algorithm>
#include <cmath>

namespace wintrail {
namespace {

constexpr Duration kDispatchPeriod = 5ms;
// The bucket holds this much time at the current rate.
constexpr double kBurstSeconds = 0.05;
constexpr int kImmediateRefusalDivisor = 4;

Error make_refusal() {
  return make_error(ErrorCode::kOverloaded, "the node is short of CPU, and is limiting the rate of such requests");
}

}  // namespace

Status Throttle::check_capacity(uint64_t rank) const {
  if (min_refused_rank_ && rank >= *min_refused_rank_) return make_refusal();
  return Ok{};
}

Task<Status> Throttle::admit_work(uint64_t rank, Duration cost) {
  if (const Status status = check_capacity(rank); !status) co_return status;
  refill_credit();
  if (credit_seconds_ >= 0 && (waiters_.empty() || rank < waiters_.begin()->first.first)) {
    add_cost(cost);
    co_return Ok{};
  }
  const std::pair key(rank, next_sequence_number_++);
  const Future<bool> is_admitted(runtime_);
  waiters_.emplace(key, Waiter{cost, runtime_.get_time(), is_admitted});
  const absl::Cleanup leave_queue = [this, key] { waiters_.erase(key); };
  if (dispatcher_.get_task_count() == 0) dispatcher_.spawn_task(dispatch_waiters());
  if (*co_await is_admitted.wait_until(kNoDeadline)) co_return Ok{};
  co_return make_refusal();
}

void Throttle::refill_credit() {
  const double lag_ratio = convert_to_seconds(kReferenceLag) / convert_to_seconds(std::max<Duration>(get_lag_(), 1us));
  const double cores =
      std::clamp(options_.reference_cores * std::pow(lag_ratio, 3), options_.min_cores, options_.max_cores);
  const TimePoint now = runtime_.get_time();
  const double elapsed_seconds = convert_to_seconds(now - std::exchange(refill_time_, now));
  credit_seconds_ = std::min(credit_seconds_ + (elapsed_seconds * cores), kBurstSeconds * cores);
}

Task<> Throttle::dispatch_waiters() {
  while (!waiters_.empty()) {
    co_await sleep_for(runtime_, kDispatchPeriod);
    refill_credit();
    for (; !waiters_.empty() && credit_seconds_ >= 0; waiters_.erase(waiters_.begin())) {
      const Waiter& waiter = waiters_.begin()->second;
      add_cost(waiter.cost);
      waiter.is_admitted.set_value(true);
    }
    if (options_.may_refuse) refuse_late_waiters();
  }
}

void Throttle::refuse_late_waiters() {
  min_refused_rank_.reset();
  const TimePoint now = runtime_.get_time();
  const Duration max_wait = now < overload_end_time_ ? kMaxOverloadWait : kMaxWait;
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    const Duration wait = now - entry->second.arrival_time;
    if (!min_refused_rank_ && wait >= max_wait / kImmediateRefusalDivisor) {
      min_refused_rank_ = entry->first.first;
      if (get_lag_() >= kReferenceLag / 2) overload_end_time_ = now + kOverloadPeriod;
    }
    if (wait < max_wait) {
      ++entry;
      continue;
    }
    entry->second.is_admitted.set_value(false);
    entry = waiters_.erase(entry);
  }
  if (waiters_.empty()) min_refused_rank_.reset();
}

}  // namespace wintrail
