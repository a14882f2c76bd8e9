// The byte credits of this node's link, for the transfers whose pace it can set: rows that it reads from
// gateways, large uploads and large query results. For the event loop thread.
//
// Credit is held for one round trip, and the window shrinks while every round trip is late and the link is full. That
// keeps the link's queue, which all other messages share, near kTargetDelay. See journal/byte-credits.md.
#pragma once

#include "flow_control/fair_queue.h"
#include "flow_control/link_meter.h"
#include "flow_control/machine_health.h"

namespace wintrail {

struct UntimedOptions {
  QueuePosition position = QueuePosition::kBack;
  // A client that sees no progress for much longer times out.
  Duration timeout = 10s;
  // Not 0 for an upload, whose credit record_upload_arrival can then release.
  uint64_t upload_id = 0;
  // For an upload: the bit width of its size. No upload starts (kBehindFront) while a started one (kFront) of its class
  // waits, so few are in progress and each ends soon.
  size_t size_class = 0;
};

class LinkWindow {
  struct Releaser {
    uint64_t byte_count;
    void operator()(LinkWindow* window) const;
  };

 public:
  // Must not outlive the window.
  using Credit = std::unique_ptr<LinkWindow, Releaser>;

  static constexpr Duration kTargetDelay = 20ms;
  // A larger reply would hold up the other messages of its connection. It is also the initial window.
  static constexpr uint64_t kMaxChunkBytes = 1 << 20;

  LinkWindow(Runtime& runtime, Network& network, MachineHealth& health, LinkByteSource count_link_bytes);

  // The most that one call should read, so that several transfers fit in the window.
  uint64_t get_chunk_bytes() const;
  bool has_capacity() const { return used_bytes_ < window_bytes_; }
  // Yields null at `deadline`.
  Task<Credit> acquire_credit(Flow flow, uint64_t byte_count, QueuePosition position, TimePoint deadline);
  // Reports the call that `byte_count` bytes of credit were held for. `min_round_trip` is that of an idle link.
  void record_round_trip(uint64_t byte_count, Duration round_trip, Duration min_round_trip);
  // For bytes whose transfer cannot be timed: those of a client, or of a reply that follows a scan. Their credit is
  // held for the round trip of a ping, which crosses the link's queues in both directions. Yields false after
  // `options.timeout`.
  Task<bool> wait_for_untimed_credit(Flow flow, uint64_t byte_count, UntimedOptions options = {});
  // For the rest of a refused body, which many clients send before they read the refusal. All of those are one flow.
  Task<bool> wait_for_discard_credit(uint64_t byte_count, bool has_started,
                                     Duration timeout = UntimedOptions().timeout);
  // The upload's bytes have left the link, so their credit need not wait for the ping.
  void record_upload_arrival(uint64_t upload_id);

  // True for a while after the link was full.
  bool is_congested() const { return runtime_.get_time() < congestion_end_time_; }
  // True for a while after every round trip was late, whatever the cause.
  bool is_late() const { return runtime_.get_time() < late_end_time_; }
  uint64_t get_window_bytes() const { return window_bytes_; }

 private:
  struct UntimedCredit {
    Credit credit;
    uint64_t upload_id = 0;
  };

  Credit take_credit(uint64_t byte_count);
  Task<> release_untimed_credits();

  Runtime& runtime_;
  Network& network_;
  MachineHealth& health_;
  uint64_t window_bytes_;
  uint64_t used_bytes_ = 0;
  LinkMeter meter_;
  TimePoint congestion_end_time_;
  TimePoint late_end_time_;
  std::array<size_t, 65> started_waiter_counts_{};  // By UntimedOptions::size_class.
  FairQueue queue_;
  // In the order of their grants.
  std::vector<UntimedCredit> untimed_credits_;
  TaskScope pinger_;
};

}  // namespace wintrail
