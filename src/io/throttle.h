// Limits the CPU time of one kind of work, such as scans or TLS handshakes, so that it cannot delay inserts. For the
// event loop thread. See journal/query-overload.md.
//
// It is a token bucket whose rate, in cores, is a function of the event loop's lag: every hop of an insert waits that
// long, whichever process causes it. Waiting work starts in the order of its rank. All requests of a query have one
// rank, so the nodes refuse the same queries, and little work is spent on a query that another node refuses.
#pragma once

#include <functional>
#include <map>

#include "io/async.h"

namespace wintrail {

class Throttle {
 public:
  struct Options {
    // The rate at kReferenceLag. It is inversely proportional to the cube of the lag, within the next two limits.
    double reference_cores = 0;
    double min_cores = reference_cores / 16;
    double max_cores = 1000;
    // If set, work fails after waiting kMaxWait, or kMaxOverloadWait during overload. It fails at once if work of no
    // higher rank has waited a quarter of that.
    bool may_refuse = false;
  };

  static constexpr Duration kReferenceLag = 15ms;
  static constexpr Duration kMaxWait = 2s;
  // A client opens another connection for each request that arrives while its others wait, so this must be short.
  static constexpr Duration kMaxOverloadWait = 400ms;
  // Overload lasts this long after work has waited a quarter of its limit at half of kReferenceLag or more.
  static constexpr Duration kOverloadPeriod = 2s;

  Throttle(Runtime& runtime, Options options) : Throttle(runtime, options, [&runtime] { return runtime.get_lag(); }) {}
  Throttle(Runtime& runtime, Options options, std::function<Duration()> get_lag)
      : runtime_(runtime), options_(options), get_lag_(std::move(get_lag)) {}

  // Charges `cost` once the work may start, or fails with kOverloaded.
  Task<Status> admit_work(uint64_t rank, Duration cost);
  // Corrects an estimate, so `cost` may be negative.
  void add_cost(Duration cost) { credit_seconds_ -= convert_to_seconds(cost); }
  // Fails if admit_work would refuse at once.
  Status check_capacity(uint64_t rank) const;
  // How much work has had to wait so far.
  uint64_t get_delayed_count() const { return next_sequence_number_; }

 private:
  struct Waiter {
    Duration cost;
    TimePoint arrival_time;
    Future<bool> is_admitted;
  };

  void refill_credit();
  Task<> dispatch_waiters();
  void refuse_late_waiters();

  Runtime& runtime_;
  const Options options_;
  const std::function<Duration()> get_lag_;
  // Work starts while this is not negative, so that no cost is too large to start.
  double credit_seconds_ = 0;
  TimePoint refill_time_;
  // By rank and sequence number.
  std::map<std::pair<uint64_t, uint64_t>, Waiter> waiters_;
  uint64_t next_sequence_number_ = 0;
  std::optional<uint64_t> min_refused_rank_;
  TimePoint overload_end_time_;
  TaskScope dispatcher_;  // Runs only while work waits.
};

}  // namespace wintrail
