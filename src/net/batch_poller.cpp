#include "net/batch_poller.h"

#include <fcntl.h>

#include "net/socket.h"
#include "runtime/periodic.h"

namespace wintrail {
namespace {

// After this many periods without input, polling stops until the next input.
constexpr int kMaxEmptyPeriods = 3;
// The callbacks of one poll decode requests for several milliseconds, which each hop of a query would wait for.
constexpr Duration kMinSliceTime = 200us;
constexpr Duration kMaxSliceTime = 20ms;
constexpr Duration kExpectedWriteTime = 25us;
// Flushes are at multiples of their period on the wall clock. A poll this much earlier has its requests decoded in
// time.
constexpr Duration kBusyPollLead = 12ms;

// These are inserts, so they get most of a saturated loop however long its other work takes.
Duration select_slice_time(Duration other_work_time) {
  return std::clamp<Duration>(3 * other_work_time, kMinSliceTime, kMaxSliceTime);
}

}  // namespace

BatchPoller::BatchPoller(EventLoop& loop, std::function<bool()> is_busy) : loop_(loop), is_busy_(std::move(is_busy)) {
  scope_.spawn_task(run_polls());
}

Task<> BatchPoller::run_polls() {
  for (;;) {
    co_await wait_for_input();
    for (int empty_count = 0; empty_count < kMaxEmptyPeriods; ++empty_count) {
      while (co_await dispatch_events()) {
        empty_count = -1;
        co_await yield_to_sockets(loop_);
      }
      co_await sleep_until(loop_, get_next_poll_time());
    }
  }
}

TimePoint BatchPoller::get_next_poll_time() const {
  if (!is_busy_ || !is_busy_()) return get_next_multiple(loop_.get_time(), kBatchPollPeriod);
  const Duration phase = (Duration(loop_.get_unix_time_ns()) + kBusyPollLead) % kBusyPollPeriod;
  return loop_.get_time() + (kBusyPollPeriod - phase);
}

// The set is registered with the reactor only for this wait, because a registered descriptor always wakes the thread.
Task<> BatchPoller::wait_for_input() {
  FileDescriptor duplicate(fcntl(poller_.get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (duplicate) co_await Socket(loop_, std::move(duplicate)).wait_until_ready(Socket::kRead, kNoDeadline);
}

Task<bool> BatchPoller::dispatch_events() {
  std::array<epoll_event, 128> events;
  bool has_progressed = false;
  TimePoint slice_end = loop_.get_time() + kMinSliceTime;
  for (const epoll_event& event : poller_.collect_events(events, /*may_block=*/false)) {
    if (loop_.get_time() >= slice_end) {
      const TimePoint yield_time = loop_.get_time();
      co_await yield_to_sockets(loop_);
      slice_end = loop_.get_time() + select_slice_time(loop_.get_time() - yield_time);
    }
    has_progressed |= poller_.dispatch_event(event);
  }
  co_return has_progressed;
}

Task<> BatchPoller::wait_for_write_turn() {
  const Future<Ok> released = writers_.emplace_back(loop_);
  if (writer_scope_.get_task_count() == 0) writer_scope_.spawn_task(release_writers());
  co_await released.wait_until(kNoDeadline);
}

Task<> BatchPoller::release_writers() {
  // The first turns are long because of the commit itself, so a slice grows only step by step.
  for (Duration max_slice_time = kMinSliceTime; !writers_.empty();) {
    const TimePoint yield_time = loop_.get_time();
    co_await yield_to_sockets(loop_);
    const Duration slice_time = std::min(select_slice_time(loop_.get_time() - yield_time), max_slice_time);
    max_slice_time = 3 * slice_time;
    int64_t count = slice_time / kExpectedWriteTime;
    for (; count > 0 && !writers_.empty(); --count, writers_.pop_front()) writers_.front().set_value({});
    // Resumes behind those writers, whose time is not other work.
    const Future<Ok> written(loop_);
    loop_.post_callback([written] { written.set_value({}); });
    co_await written.wait_until(kNoDeadline);
  }
}

}  // namespace wintrail
