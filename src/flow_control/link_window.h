// The byte credits of this node's link, for the transfers whose pace it can set: rows that it reads from
// gateways, large uploads and large query results. For the event loop thread.
//
// Credit is held for one round trip, and the window shrinks while every round trip is late. That keeps the link's
// queue, which all other messages share, near kTargetDelay. See journal/byte-credits.md.
#pragma once

#include "flow_control/fair_queue.h"
#include "flow_control/guaranteed_rate.h"
#include "flow_control/machine_health.h"

namespace wintrail {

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

  LinkWindow(Runtime& runtime, Network& network, MachineHealth& health);

  // The most that one call should read, so that several transfers fit in the window.
  uint64_t get_chunk_bytes() const;
  bool has_capacity() const { return used_bytes_ < window_bytes_; }
  // Yields null at `deadline`.
  Task<Credit> acquire_credit(Flow flow, uint64_t byte_count, QueuePosition position, TimePoint deadline);
  // Reports the call that `byte_count` bytes of credit were held for. `min_round_trip` is that of an idle link.
  void record_round_trip(uint64_t byte_count, Duration round_trip, Duration min_round_trip);
  // For bytes whose transfer cannot be timed: those of a client, or of a reply that follows a scan. Their credit is
  // held for the round trip of a ping, which crosses the link's queues in both directions. Yields false after 10 s.
  Task<bool> wait_for_untimed_credit(Flow flow, uint64_t byte_count, bool is_guaranteed = false);
  // Returns true if an upload is within the GuaranteedRate. None of its steps then waits.
  bool take_upload_guarantee(uint64_t byte_count) { return upload_rate_.take_bytes(runtime_.get_time(), byte_count); }

  uint64_t get_window_bytes() const { return window_bytes_; }

 private:
  Task<> release_untimed_credits();

  Runtime& runtime_;
  Network& network_;
  MachineHealth& health_;
  uint64_t window_bytes_;
  uint64_t used_bytes_ = 0;
  // Every round trip since then has been late, and the window has not shrunk.
  std::optional<TimePoint> late_start_time_;
  // Delay that the smallest window did not remove, so these transfers are not its cause.
  Duration external_delay_{};
  GuaranteedRate upload_rate_;
  FairQueue queue_;
  std::vector<Credit> untimed_credits_;
  TaskScope pinger_;
};

}  // namespace wintrail
