#include "flow_control/link_window.h"

#include <span>

namespace wintrail {
namespace {

constexpr uint64_t kMinWindowBytes = 128 << 10;
constexpr uint64_t kMaxWindowBytes = 64 << 20;
constexpr Duration kPingTimeout = 100ms;
// Bounds the CPU time of pings on a fast link.
constexpr Duration kMinPingInterval = 4ms;
constexpr Duration kCongestionTime = 2s;
constexpr Flow kDiscardFlow{UINT64_MAX, 0};

// TCP needs more than one round trip for a chunk until its own window has grown.
Duration get_queueing_delay(Duration round_trip, Duration min_round_trip) {
  return std::max<Duration>(round_trip - (2 * min_round_trip), 0s);
}

}  // namespace

LinkWindow::LinkWindow(Runtime& runtime, Network& network, MachineHealth& health, LinkByteSource count_link_bytes)
    : runtime_(runtime),
      network_(network),
      health_(health),
      window_bytes_(kMaxChunkBytes),
      meter_(std::move(count_link_bytes)),
      queue_(runtime, [this] { return has_capacity(); }) {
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
  const TimePoint now = runtime_.get_time();
  const auto grow_window = [this](uint64_t added_bytes) {
    if (2 * used_bytes_ + 1 >= window_bytes_) window_bytes_ = std::min(window_bytes_ + added_bytes, kMaxWindowBytes);
  };
  if (get_queueing_delay(round_trip, min_round_trip) <= kTargetDelay) {
    meter_.record_prompt_round_trip();
    grow_window(std::min(byte_count, window_bytes_) / 4);
    return;
  }
  const std::optional<LinkMeter::Sample> sample = meter_.record_late_round_trip(now, !queue_.empty());
  if (!sample) return;
  late_end_time_ = now + kCongestionTime;
  if (sample->state == LinkMeter::State::kFull) {
    congestion_end_time_ = now + kCongestionTime;
    window_bytes_ = std::max(std::min(window_bytes_, used_bytes_) / 2, kMinWindowBytes);
  } else if (sample->state == LinkMeter::State::kHasRoom) {
    // The link has carried its peak rate before, so a window that was shrunk by mistake returns to that in one step.
    const double unused_bytes =
        (sample->peak_bytes_per_second - sample->bytes_per_second) * convert_to_seconds(round_trip);
    grow_window(std::max(window_bytes_, static_cast<uint64_t>(unused_bytes)));
  }
}

Task<bool> LinkWindow::wait_for_untimed_credit(Flow flow, uint64_t byte_count, UntimedOptions options) {
  for (const TimePoint deadline = runtime_.get_time() + options.timeout; byte_count > 0;) {
    const uint64_t step_bytes = std::min(byte_count, get_chunk_bytes());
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
    untimed_credits_.push_back({std::move(credit), options.upload_id});
    if (pinger_.get_task_count() == 0) pinger_.spawn_task(release_untimed_credits());
    byte_count -= step_bytes;
  }
  co_return true;
}

Task<bool> LinkWindow::wait_for_discard_credit(uint64_t byte_count, bool has_started, Duration timeout) {
  return wait_for_untimed_credit(kDiscardFlow, byte_count,
                                 {has_started ? QueuePosition::kFront : QueuePosition::kBehindFront, timeout});
}

void LinkWindow::record_upload_arrival(uint64_t upload_id) {
  if (upload_id == 0) return;
  for (UntimedCredit& untimed : untimed_credits_) {
    if (untimed.upload_id == upload_id) untimed.credit.reset();
  }
}

Task<> LinkWindow::release_untimed_credits() {
  while (!untimed_credits_.empty()) {
    const TimePoint start_time = runtime_.get_time();
    const auto credit_count = std::ssize(untimed_credits_);
    if (const std::optional<NodeId> peer = health_.select_remote_node()) {
      // The error of a node without a handler is as good a reply, and a timeout is a late one.
      const auto reply = co_await network_.send_request(*peer, MessageType::kPing, {}, {.timeout = kPingTimeout});
      const Duration round_trip = runtime_.get_time() - start_time;
      if (reply) health_.record_min_round_trip(*peer, round_trip);
      uint64_t byte_count = 0;
      for (const UntimedCredit& untimed : std::span(untimed_credits_).first(credit_count)) {
        byte_count += untimed.credit.get_deleter().byte_count;
      }
      record_round_trip(byte_count, round_trip, health_.get_min_round_trip(*peer));
    }
    untimed_credits_.erase(untimed_credits_.begin(), untimed_credits_.begin() + credit_count);
    co_await sleep_until(runtime_, start_time + kMinPingInterval);
  }
}

}  // namespace wintrail
