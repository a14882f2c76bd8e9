#include "query/turn_queue.h"

#include "common/units.h"

namespace wintrail {
namespace {

// Covers the requests of one wide query, which then share their freshness checks.
constexpr Duration kMaxUnqueuedBusyTime = 2ms;
constexpr size_t kRequestsPerTurn = 4;
constexpr Duration kBlockedPollPeriod = 2ms;

Error make_overload_error() {
  return make_error(ErrorCode::kOverloaded, "the node is short of CPU: the query cannot start within {}",
                    format_duration(TurnQueue::kMaxWait));
}

}  // namespace

Task<Status> TurnQueue::wait_for_turn(uint64_t rank, size_t request_count) {
  if (waiters_.empty() && runtime_.get_busy_time() < kMaxUnqueuedBusyTime && !is_blocked_()) co_return Ok{};
  const auto is_refused = [&] { return rank >= min_refused_rank_ && runtime_.get_time() < refusal_end_time_; };
  if (is_refused()) co_return make_overload_error();
  const std::pair key(rank, next_sequence_number_++);
  const Future<Ok> started(runtime_);
  waiters_.emplace(key, Waiter{request_count, started});
  const absl::Cleanup leave_queue = [this, key] { waiters_.erase(key); };
  if (starter_.get_task_count() == 0) starter_.spawn_task(start_waiters());
  if (co_await started.wait_until(runtime_.get_time() + kMaxWait)) co_return Ok{};
  if (!is_refused()) {
    min_refused_rank_ = rank;
    refusal_end_time_ = runtime_.get_time() + kMaxWait;
  }
  co_return make_overload_error();
}

Task<> TurnQueue::start_waiters() {
  for (size_t unpaid_count = 0; !waiters_.empty();) {
    // Timers fire only after the ready sockets have been polled.
    co_await sleep_for(runtime_, 0s);
    while (is_blocked_() && !waiters_.empty()) co_await sleep_for(runtime_, kBlockedPollPeriod);
    unpaid_count -= std::min(unpaid_count, kRequestsPerTurn);
    while (unpaid_count < kRequestsPerTurn && !waiters_.empty()) {
      const Waiter waiter = std::move(waiters_.extract(waiters_.begin()).mapped());
      unpaid_count += waiter.request_count;
      waiter.started.set_value({});
    }
  }
}

}  // namespace wintrail
