// Bounds a gateway's unacknowledged bytes while its requests finish too late. For the event loop thread.
//
// A credit ends when the writers have the rows. If they are short of CPU, the steps after that queue too, until every
// request times out and is repeated. So the window samples the requests' latency in rounds. A late round sets the limit
// that, by Little's law, gives a target latency at the recent throughput. Timely rounds raise it ever faster, and it
// ends with the first of them that held nothing back. See journal/commit-window.md.
#pragma once

#include <memory>
#include <optional>

#include "flow_control/decaying_sum.h"
#include "runtime/runtime.h"

namespace wintrail {

class CommitWindow {
  struct Releaser {
    TimePoint start_time;
    uint64_t byte_count;
    bool has_response = false;
    bool is_acknowledged = false;
    void operator()(CommitWindow* window) { window->end_request(*this); }
  };

 public:
  // Held until the writers have answered, even if the client has left. Must not outlive its window.
  using Reservation = std::unique_ptr<CommitWindow, Releaser>;

  CommitWindow(Runtime& runtime, Duration part_interval);

  bool is_limited() const { return limit_bytes_.has_value(); }
  // `admitted_bytes` belong to requests that have started, but have no reservation yet.
  bool has_capacity(uint64_t admitted_bytes);
  Reservation reserve_bytes(uint64_t byte_count);
  // Call this when the client gets a response or leaves.
  void record_response(Reservation& reservation, bool is_acknowledged);

 private:
  // The requests that started in a short time. Latencies are multiples of get_prompt_time.
  struct Round {
    TimePoint start_time;
    // Those still pending then are late.
    TimePoint deadline;
    uint64_t pending_bytes = 0;
    // Not prompt, and not acknowledged, mostly because their clients had left.
    uint64_t abandoned_bytes = 0;
    uint64_t timely_bytes = 0;
    uint64_t prompt_bytes = 0;  // A subset of timely_bytes.
    double max_latency = 0;     // Of the timely ones.
  };

  Duration get_prompt_time(uint64_t byte_count) const;
  bool is_sampled(TimePoint start_time) const;
  double measure_latency(const Releaser& request) const;
  void sample_response(Releaser& request);
  void end_request(Releaser& request);
  void finish_round_if_due();
  void reduce_limit(const Round& round);
  void probe_limit(double latency);

  Runtime& runtime_;
  Duration part_interval_;
  uint64_t reserved_bytes_ = 0;
  // Of the requests that the writers have committed, as far as the gateway can tell.
  DecayingSum ended_bytes_;
  std::optional<double> limit_bytes_;
  bool has_short_timeouts_ = false;
  std::optional<Round> round_;
  TimePoint last_arrival_time_;
  // has_capacity has returned false since the last round.
  bool was_full_ = false;
  // These describe the last round. The growth is the fraction by which it raised the limit.
  double last_latency_ = 0;
  double last_growth_ = 0;
};

}  // namespace wintrail
