// An epoll set of low priority, for sockets that may be ready in thousands.
//
// Each turn of the event loop serves only a few of them, so its other sockets never wait behind a flood. The share
// also bounds what they cost the machine in handshakes and packets. See journal/query-credits.md.
#pragma once

#include <functional>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/poller.h"

namespace wintrail {

// For the event loop thread. Must outlive its sockets.
class DeferredPoller final : private Poller::Watcher {
 public:
  // While `is_limited` returns true, the sockets get a tenth of the time even if the loop is idle. Throws Failure.
  DeferredPoller(EventLoop& loop, std::function<bool()> is_limited);
  DeferredPoller(const DeferredPoller&) = delete;
  DeferredPoller& operator=(const DeferredPoller&) = delete;
  ~DeferredPoller();

  Poller& get_poller() { return poller_; }
  // How long some of its sockets have been ready without a break.
  Duration get_backlog_time() const;
  // Call this for a request that is refused at once. For a moment the sockets then get half of the time, because a
  // client whose refusal is late opens another connection.
  void record_refusal() { refusal_time_ = loop_.get_time(); }

 private:
  bool handle_events(uint32_t events) override;
  void set_paused(bool is_paused);

  EventLoop& loop_;
  std::function<bool()> is_limited_;
  Poller poller_;
  std::optional<TimePoint> backlog_start_time_;
  TimePoint slice_end_time_;
  // When the share will have paid for the slices so far.
  TimePoint paid_time_;
  TimePoint refusal_time_ = TimePoint::min();
  std::optional<TimerId> resume_timer_;
};

}  // namespace wintrail
