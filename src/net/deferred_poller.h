// An epoll set of low priority, for sockets that may be ready in thousands.
//
// Each turn of the event loop serves only a few of them, so its other sockets never wait behind a flood. They get a
// quarter of a saturated loop, and all of its idle time. See journal/query-credits.md.
#pragma once

#include <optional>

#include "runtime/event_loop.h"
#include "runtime/poller.h"

namespace wintrail {

// For the event loop thread. Must outlive its sockets.
class DeferredPoller final : private Poller::Watcher {
 public:
  // Throws Failure.
  explicit DeferredPoller(EventLoop& loop);
  DeferredPoller(const DeferredPoller&) = delete;
  DeferredPoller& operator=(const DeferredPoller&) = delete;
  ~DeferredPoller();

  Poller& get_poller() { return poller_; }
  // How long some of its sockets have been ready without a break.
  Duration get_backlog_time() const;

 private:
  bool handle_events(uint32_t events) override;

  EventLoop& loop_;
  Poller poller_;
  std::optional<TimePoint> backlog_start_time_;
  TimePoint slice_end_time_;
};

}  // namespace wintrail
