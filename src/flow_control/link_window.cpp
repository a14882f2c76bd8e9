#include "flow_control/link_window.h"

namespace wintrail {
namespace {

constexpr uint64_t kMinWindowBytes = 128 << 10;
constexpr uint64_t kMaxWindowBytes = 16 << 20;
// A pause of either process makes round trips late too, but only a queue keeps all of them late for this long.
constexpr Duration kShrinkInterval = 100ms;
constexpr Duration kExternalDelayInterval = 1s;
// An external delay varies, so it is forgotten over about this many shorter round trips, not at the first.
constexpr int kExternalDelaySampleCount = 64;
// Bounds the CPU time of pings on a fast link.
constexpr Duration kMinPingInterval = 4ms;
constexpr Duration kCongestionTime = 2s;
constexpr Flow kDiscardFlow{UINT64_MAX, 0};

// TCP needs more than one round trip for a chunk until its own window has grown.
Duration get_queueing_delay(Duration round_trip, Duration min_round_trip) {
  return std::max<Duration>(round_trip - (2 * min_round_trip), 0s);
}

}  // namespace

LinkWindow::LinkWindow(Runtime& runtime, Network& network, MachineHealth& health)
    : runtime_(runtime), network_(network), health_(health), window_bytes_(kMaxChunkBytes), queue_(runtime, [this] {
        return has_capacity();
      }) {
  network.set_handler(MessageType::kPing, [](NodeId /*sender*/, SharedBytes /*request*/) -> Task<Result<ByteSegments>> {
    co_return ByteSegments();
  });
}

void LinkWindow::Releaser::operator()(LinkWindow* window) const {
  window->used_bytes_ -= byte_count;
  window->queue_.serve_waiters();
}

uint64_t LinkWindow::get_chunk_bytes() const { return std::clamp(window_bytes_ / 2, kMinWindowBytes, kMaxChunkBytes); }

LinkWindow::Credit LinkWindow::take_credit(uint64_t byte_count) {
  used_bytes_ += byte_count;
  return {this, Releaser{byte_count}};
}

Task<LinkWindow::Credit> LinkWindow::acquire_credit(Flow flow, uint64_t byte_count, QueuePosition position,
                                                    TimePoint deadline) {
  Credit credit;
  co_await queue_.wait_for_turn(flow, byte_count, position, deadline, [&] {
    credit = take_credit(byte_count);
    return true;
  });
  co_return credit;
}

void LinkWindow::record_round_trip(uint64_t byte_count, Duration round_trip, Duration min_round_trip) {
  const Duration delay = get_queueing_delay(round_trip, min_round_trip);
  if (delay < external_delay_) external_delay_ -= (external_delay_ - delay) / kExternalDelaySampleCount;
  adjust_window(byte_count, delay > kTargetDelay + (2 * external_delay_));
  if (late_start_time_ && runtime_.get_time() >= *late_start_time_ + kExternalDelayInterval) external_delay_ = delay;
}

void LinkWindow::adjust_window(uint64_t byte_count, bool is_late) {
  const TimePoint now = runtime_.get_time();
  if (!is_late) {
    late_start_time_.reset();
    if (2 * used_bytes_ + 1 >= window_bytes_) {
      window_bytes_ = std::min(window_bytes_ + (std::min(byte_count, window_bytes_) / 4), kMaxWindowBytes);
    }
  } else if (!late_start_time_) {
    late_start_time_ = now;
  } else if (now >= *late_start_time_ + kShrinkInterval) {
    congestion_end_time_ = now + kCongestionTime;
    if (window_bytes_ == kMinWindowBytes) return;
    window_bytes_ = std::max(std::min(window_bytes_, used_bytes_) / 2, kMinWindowBytes);
    late_start_time_ = now;
  }
}

Task<bool> LinkWindow::wait_for_untimed_credit(Flow flow, uint64_t byte_count, UntimedOptions options) {
  const bool is_guaranteed = options.is_guaranteed;
  if (options.position == QueuePosition::kBehindFront && !has_capacity()) last_upload_time_ = runtime_.get_time();
  if (!has_capacity() && late_start_time_) upload_rate_.record_throttling(runtime_.get_time());
  if (!has_capacity() && is_guaranteed) co_return true;
  for (const TimePoint deadline = runtime_.get_time() + options.timeout; byte_count > 0;) {
    const uint64_t step_bytes = is_guaranteed ? byte_count : std::min(byte_count, get_chunk_bytes());
    size_t& started_count = started_waiter_counts_.at(options.size_class);
    bool is_counted = options.position == QueuePosition::kFront;
    started_count += is_counted ? 1 : 0;
    const auto stop_counting = [&] { started_count -= std::exchange(is_counted, false) ? 1 : 0; };
    const absl::Cleanup end_wait = stop_counting;
    Credit credit;
    // Discarding stores nothing, so it gets only one small step in each turn.
    const uint64_t turn_bytes = flow == kDiscardFlow ? kMaxChunkBytes : step_bytes;
    co_await queue_.wait_for_turn(flow, turn_bytes, options.position, deadline, [&] {
      if (options.position == QueuePosition::kBehindFront && started_count > 0) return false;
      stop_counting();
      credit = take_credit(step_bytes);
      return true;
    });
    if (!credit) co_return false;
    if (options.position == QueuePosition::kBehindFront) options.position = QueuePosition::kFront;
    untimed_credits_.push_back(std::move(credit));
    if (pinger_.get_task_count() == 0) pinger_.spawn_task(release_untimed_credits());
    byte_count -= step_bytes;
  }
  co_return true;
}

Task<bool> LinkWindow::wait_for_discard_credit(uint64_t byte_count, bool has_started, Duration timeout) {
  return wait_for_untimed_credit(kDiscardFlow, byte_count,
                                 {has_started ? QueuePosition::kFront : QueuePosition::kBehindFront, timeout});
}

Task<> LinkWindow::release_untimed_credits() {
  while (!untimed_credits_.empty()) {
    const TimePoint start_time = runtime_.get_time();
    std::vector<Credit> credits = std::exchange(untimed_credits_, {});
    if (const std::optional<NodeId> peer = health_.select_remote_node()) {
      // The error of a node without a handler is as good a reply, and a timeout is a late one.
      (void)co_await network_.send_request(*peer, MessageType::kPing, {}, {.timeout = kShrinkInterval});
      uint64_t byte_count = 0;
      for (const Credit& credit : credits) byte_count += credit.get_deleter().byte_count;
      const TimePoint now = runtime_.get_time();
      const Duration min_round_trip = health_.get_min_round_trip(*peer);
      // No delay counts as external while uploads wait to start. Clients that connect at once cause one, and uploads
      // would sustain it.
      if (now < last_upload_time_ + kCongestionTime) {
        adjust_window(byte_count, get_queueing_delay(now - start_time, min_round_trip) > kTargetDelay);
      } else {
        record_round_trip(byte_count, now - start_time, min_round_trip);
      }
    }
    credits.clear();
    co_await sleep_until(runtime_, start_time + kMinPingInterval);
  }
}

}  // namespace wintrail
