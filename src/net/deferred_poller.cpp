#include "net/deferred_poller.h"

#include <poll.h>

#include <algorithm>
#include <array>

namespace wintrail {
namespace {

constexpr Duration kMinSliceTime = 100us;
constexpr Duration kMaxSliceTime = 5ms;
constexpr int kShareDivisor = 10;
constexpr int kRefusalShareDivisor = 2;
constexpr Duration kRefusalShareTime = 100ms;
// The share of this long can be used at once, so that a light load never waits.
constexpr Duration kBurstTime = 200ms;
constexpr Duration kMinPauseTime = 5ms;

}  // namespace

DeferredPoller::DeferredPoller(EventLoop& loop, std::function<bool()> is_limited)
    : loop_(loop), is_limited_(std::move(is_limited)) {
  set_paused(false);
}

DeferredPoller::~DeferredPoller() {
  if (resume_timer_) loop_.cancel_timer(*resume_timer_);
  set_paused(true);
}

void DeferredPoller::set_paused(bool is_paused) {
  loop_.get_poller().set_interest(poller_.get_descriptor(), is_paused ? 0U : EPOLLIN, this);
}

Duration DeferredPoller::get_backlog_time() const {
  return backlog_start_time_ ? loop_.get_time() - *backlog_start_time_ : 0s;
}

bool DeferredPoller::handle_events(uint32_t /*events*/) {
  const TimePoint start_time = loop_.get_time();
  const Duration other_work_time = backlog_start_time_ ? start_time - slice_end_time_ : 0s;
  const int share_divisor = start_time - kRefusalShareTime < refusal_time_ ? kRefusalShareDivisor : kShareDivisor;
  const TimePoint deadline =
      start_time + std::clamp<Duration>(other_work_time / (share_divisor - 1), kMinSliceTime, kMaxSliceTime);
  backlog_start_time_ = backlog_start_time_.value_or(start_time);
  do {
    std::array<epoll_event, 2> events;
    const std::span<epoll_event> ready_events = poller_.collect_events(events, /*may_block=*/false);
    for (const epoll_event& event : ready_events) poller_.dispatch_event(event);
    if (ready_events.size() < events.size()) backlog_start_time_.reset();
    slice_end_time_ = loop_.get_time();
  } while (backlog_start_time_ && slice_end_time_ < deadline);
  // Unlike epoll_wait, this does not move a ready socket to the end of the set's queue.
  if (pollfd set{poller_.get_descriptor(), POLLIN}; backlog_start_time_ && poll(&set, 1, 0) == 0)
    backlog_start_time_.reset();
  if (!is_limited_()) return true;
  paid_time_ =
      std::max(paid_time_, start_time) + (share_divisor * std::min(slice_end_time_ - start_time, kMaxSliceTime));
  if (paid_time_ > slice_end_time_ + kBurstTime) {
    set_paused(true);
    resume_timer_ = loop_.schedule_timer(paid_time_ - kBurstTime + kMinPauseTime, [this] { set_paused(false); });
  }
  return true;
}

}  // namespace wintrail
