#include "ingest/commit_window.h"

#include <spdlog/spdlog.h>

#include "replica/insert/insert_messages.h"

namespace wintrail {
namespace {

// Latencies are multiples of the part interval plus this, which by default is the 1.2 s of a prompt acknowledgement.
constexpr Duration kPromptDelay = 300ms;
// The 2.5 s that an acknowledgement may take.
constexpr double kLateLatency = 2.5 / 1.2;
// Where the limit keeps requests while their clients stay. They still succeed, and a lower target would give up goodput
// whenever other traffic causes the delay. It is also the time over which the throughput is averaged.
constexpr double kTargetLatency = 2.5;
// Gateways hand a writer over soon after, which costs more CPU time.
constexpr double kMaxProbeLatency = 1.6;
// A request that took longer has probably timed out.
constexpr double kTimeoutLatency = 4;
constexpr Duration kSampleTime = 250ms;
constexpr Duration kMinPauseTime = 500ms;
// A limit says nothing about the load that arrives after this long without a request.
constexpr Duration kMaxIdleTime = 5s;
constexpr double kMinLimitBytes = 512 << 10;
// A round with more is not late.
constexpr uint64_t kTimelyBytesPerLateByte = 4;
// Of the bytes that have piled up in a late round. That is 2 s of the load, so it holds none back after a stall.
constexpr double kFirstLimitShare = 0.8;
constexpr double kMinLatency = 0.25;
constexpr double kMinGrowth = 0.125;

}  // namespace

CommitWindow::CommitWindow(Runtime& runtime, Duration part_interval)
    : runtime_(runtime),
      part_interval_(part_interval),
      ended_bytes_(duration_cast<Duration>(kTargetLatency * get_prompt_time(0))) {}

Duration CommitWindow::get_prompt_time(uint64_t byte_count) const {
  return part_interval_ + kPromptDelay + get_transfer_allowance(byte_count);
}

bool CommitWindow::has_capacity(uint64_t admitted_bytes) {
  finish_round_if_due();
  if (!limit_bytes_ || static_cast<double>(reserved_bytes_ + admitted_bytes) < *limit_bytes_) return true;
  was_full_ = true;
  return false;
}

CommitWindow::Reservation CommitWindow::reserve_bytes(uint64_t byte_count) {
  finish_round_if_due();
  const TimePoint now = runtime_.get_time();
  // A request that was admitted before a decrease tells nothing about the new limit.
  if (!round_ && (!limit_bytes_ || static_cast<double>(reserved_bytes_) < *limit_bytes_)) round_ = {.start_time = now};
  reserved_bytes_ += byte_count;
  if (is_sampled(now)) {
    round_->deadline =
        std::max(round_->deadline, now + duration_cast<Duration>(kLateLatency * get_prompt_time(byte_count)));
    round_->pending_bytes += byte_count;
  }
  return {this, Releaser{now, byte_count}};
}

bool CommitWindow::is_sampled(TimePoint start_time) const {
  return round_ && start_time >= round_->start_time && start_time < round_->start_time + kSampleTime;
}

double CommitWindow::measure_latency(const Releaser& request) const {
  return convert_to_seconds(runtime_.get_time() - request.start_time) /
         convert_to_seconds(get_prompt_time(request.byte_count));
}

void CommitWindow::record_response(Reservation& reservation, bool is_acknowledged) {
  reservation.get_deleter().is_acknowledged = is_acknowledged;
  sample_response(reservation.get_deleter());
}

void CommitWindow::sample_response(Releaser& request) {
  if (std::exchange(request.has_response, true)) return;
  const double latency = measure_latency(request);
  // A late one stays pending, as it would have if the round had been finished at its deadline.
  if (!is_sampled(request.start_time) || latency > kLateLatency) return;
  round_->pending_bytes -= request.byte_count;
  if (request.is_acknowledged) {
    round_->timely_bytes += request.byte_count;
    round_->prompt_bytes += latency <= 1 ? request.byte_count : 0;
    round_->max_latency = std::max(round_->max_latency, latency);
  } else if (latency > 1) {
    round_->abandoned_bytes += request.byte_count;
  }
}

void CommitWindow::end_request(Releaser& request) {
  sample_response(request);
  reserved_bytes_ -= request.byte_count;
  const auto byte_count = static_cast<double>(request.byte_count);
  const double latency = measure_latency(request);
  if (request.is_acknowledged || (latency > 1 && latency < kTimeoutLatency)) {
    ended_bytes_.add_term(runtime_.get_time(), byte_count);
  } else if (latency >= kTimeoutLatency && limit_bytes_) {
    // Its rows may still be queued, so no other request takes its place.
    limit_bytes_ = std::max(kMinLimitBytes, *limit_bytes_ - byte_count);
  }
}

void CommitWindow::finish_round_if_due() {
  const TimePoint now = runtime_.get_time();
  const TimePoint last_arrival_time = std::exchange(last_arrival_time_, now);
  if (last_arrival_time + kMaxIdleTime < now) limit_bytes_.reset();
  // Requests that were late because this process was paused tell nothing about the load.
  if (last_arrival_time + kMinPauseTime < now && !limit_bytes_) round_.reset();
  if (!round_ || is_sampled(now) || (round_->pending_bytes > 0 && now < round_->deadline)) return;
  const Round round = *std::exchange(round_, std::nullopt);
  // A queue delays every request. If most of the timely ones were prompt, the late ones waited for a failed shard.
  const bool is_late = (round.pending_bytes + round.abandoned_bytes) * kTimelyBytesPerLateByte > round.timely_bytes &&
                       2 * round.prompt_bytes <= round.timely_bytes;
  if (is_late) {
    reduce_limit(round);
  } else if (limit_bytes_ && was_full_) {
    probe_limit(round.timely_bytes > 0 ? round.max_latency : 1);
  } else if (limit_bytes_) {
    limit_bytes_.reset();
    spdlog::info("inserts are on time again: their unacknowledged bytes have no limit");
  }
  was_full_ = false;
}

void CommitWindow::reduce_limit(const Round& round) {
  // Clients that leave before a request is late have a short timeout.
  has_short_timeouts_ = round.abandoned_bytes > round.pending_bytes;
  const double target_bytes = ended_bytes_.get_value(runtime_.get_time()) / (has_short_timeouts_ ? kTargetLatency : 1);
  // One late round may be a stall, which has lowered the throughput.
  const double first_bytes = limit_bytes_ ? 0 : kFirstLimitShare * static_cast<double>(reserved_bytes_);
  const double limit_bytes = std::max({kMinLimitBytes, target_bytes, first_bytes});
  if (!limit_bytes_) spdlog::info("inserts are late: limiting their unacknowledged bytes to {:.0f}", limit_bytes);
  limit_bytes_ = limit_bytes;
  last_growth_ = 0;
}

void CommitWindow::probe_limit(double latency) {
  latency = std::max(latency, kMinLatency);
  if (last_growth_ > 0 && latency > std::max(1.0, last_latency_ * (1 + (last_growth_ / 2)))) {
    // The additional bytes have only queued.
    *limit_bytes_ /= std::min(1 + std::exchange(last_growth_, 0), latency);
  } else {
    // Even if all of it queues, the lower bound leaves requests prompt, and the upper one timely.
    last_growth_ =
        std::max(kMinGrowth, std::clamp(2 * last_growth_, (1 / latency) - 1, (kMaxProbeLatency / latency) - 1));
    *limit_bytes_ *= 1 + last_growth_;
  }
  last_latency_ = latency;
}

}  // namespace wintrail
