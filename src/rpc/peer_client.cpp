#include "rpc/peer_client.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/payload_compression.h"

namespace wintrail {
namespace {

// Silence is counted in ticks, not in time, so that a stall of this event loop counts as one tick however long it is.
constexpr int kMaxSilentTicks = 5;
// The first ticks of a silence wake nobody, because nearly every reply arrives by then.
constexpr int kSkippedTicks = 2;
// A stalled connection is closed after this many, which is 3 s; in a TLS handshake, 5 s.
constexpr int kMaxStalledTicks = 25;
constexpr int kMaxHandshakeTicks = 40;
constexpr Duration kMinProbeInterval = 20ms;
constexpr Duration kMaxProbeInterval = 500ms;
// Probing stops this long after the last call or is_responsive.
constexpr Duration kProbeDuration = 10s;

}  // namespace

class PeerClient::Connection final : public FrameConnection {
 public:
  using Reply = Future<Result<Frame>>;

  explicit Connection(PeerClient& peer)
      : FrameConnection(peer.context_, peer.context_.options.idle_timeout), peer_(peer) {}

  uint64_t start_call(FrameKind kind, MessageType type, ByteSegments request, const CallOptions& options, Reply reply) {
    if (!is_busy()) silent_tick_count_ = 0;
    const auto reply_delay = floor<decltype(Frame::reply_delay)>(std::min(options.reply_delay, kMaxReplyDelay));
    const uint64_t frame_index = queue_segments({kind, ++last_call_id_, {}, type, reply_delay}, std::move(request));
    const TimePoint due_time = get_context().loop.get_time() + reply_delay;
    calls_.emplace(last_call_id_, Call{std::move(reply), frame_index, due_time});
    if (is_established()) request_tick(due_time + get_skipped_time());
    return last_call_id_;
  }

  void cancel_handler(uint64_t call_id) {
    if (calls_.contains(call_id)) queue_frame({FrameKind::kCancel, call_id});
  }

  void fail_calls(const std::string& reason) {
    const std::string message = fmt::format("node {}: {}", peer_.node_, reason);
    for (const auto& [call_id, call] : calls_) {
      const bool is_written = call.frame_index < get_written_frame_count();
      call.reply.set_value(Error{is_written ? ErrorCode::kTimeout : ErrorCode::kUnreachable, message, is_written});
    }
    calls_.clear();
  }

  bool has_outdated_address() const {
    return address_ && address_ != peer_.context_.options.resolve_address(peer_.node_);
  }
  bool is_stalled() const { return silent_tick_count_ >= kMaxSilentTicks; }
  // An established connection that merely broke proves nothing: the node may have restarted already. Neither does a
  // background connection, which may precede the node's start.
  bool indicates_node_failure() const {
    return (last_call_id_ > 0 || peer_.failure_reason_) && (!is_established() || is_stalled());
  }

 private:
  struct Call {
    Reply reply;
    uint64_t frame_index;
    TimePoint due_time;
  };

  Task<std::unique_ptr<Stream>> open_stream() override {
    const TcpNetworkOptions& options = get_context().options;
    address_ = options.resolve_address(peer_.node_);
    if (!address_) throw_failure(ErrorCode::kUnreachable, "its address is unknown");
    const HostAndPort host_and_port = parse_host_and_port(*address_);
    // The ticks provide the timeout, and each round trip restarts it.
    auto stream = std::make_unique<Stream>(co_await connect_socket(get_context().loop, host_and_port, kNoDeadline));
    silent_tick_count_ = 0;
    has_tls_session_ = peer_.tls_ != nullptr;
    if (peer_.tls_) co_await stream->connect_tls(*peer_.tls_, host_and_port.host, kNoDeadline);
    silent_tick_count_ = 0;
    PeerHello hello{options.get_required_version(), options.cluster, options.node, peer_.node_};
    hello.max_version = kPeerProtocolVersion;
    hello.omits_checksums = has_tls_session_;
    write_handshake_frame(*stream, {FrameKind::kHello, 0, SharedBytes(encode_value(hello))});
    co_return stream;
  }

  void handle_frame(Frame frame) override {
    if (!is_established()) return handle_handshake_frame(frame);
    if (frame.kind == FrameKind::kHeartbeat) return;
    const auto call = calls_.find(frame.call_id);
    const bool is_reply = frame.kind == FrameKind::kReply || frame.kind == FrameKind::kCompressedReply;
    if (call == calls_.end() || (!is_reply && frame.kind != FrameKind::kError)) {
      throw_failure(ErrorCode::kCorrupt, "unexpected frame of kind {} for call {}", int(frame.kind), frame.call_id);
    }
    if (is_reply) {
      call->second.reply.set_value(std::move(frame));
    } else {
      call->second.reply.set_value(decode_value<Error>(frame.payload));
    }
    calls_.erase(call);
  }

  void handle_handshake_frame(const Frame& frame) {
    if (frame.kind == FrameKind::kError) {
      const auto error = decode_value<Error>(frame.payload);
      if (error.code != ErrorCode::kUnsupported) throw Failure(error);
      throw_failure(error.code, "{}; {}", error.message, kUpgradeInstruction);
    }
    if (frame.kind != FrameKind::kWelcome)
      throw_failure(ErrorCode::kCorrupt, "expected a welcome frame, but received kind {}", int(frame.kind));
    set_checksum_mode(decode_value<PeerWelcome>(frame.payload));
    complete_handshake(peer_.node_);
    peer_.mark_responsive();
  }

  void handle_input_bytes() override {
    silent_tick_count_ = 0;
    input_time_ = get_context().loop.get_time();
    if (is_established()) peer_.mark_responsive();
  }

  // The node has had less time for a request that was written late.
  int count_skipped_ticks() const { return has_late_output() ? 0 : kSkippedTicks; }
  Duration get_skipped_time() const { return count_skipped_ticks() * get_context().get_tick_period(); }

  TimePoint get_min_tick_time() const override {
    if (!is_established() || silent_tick_count_ > 0) return TimePoint::min();
    return get_time_after_due(calls_, input_time_, get_skipped_time());
  }

  void handle_tick(bool is_late) override {
    if (is_established() && silent_tick_count_ == 0 && !is_late) silent_tick_count_ = count_skipped_ticks();
    if (++silent_tick_count_ % kMaxSilentTicks != 0) return;
    const std::string reason =
        fmt::format("no response within {} s", convert_to_seconds(get_context().options.unresponsive_timeout));
    // A request that is partly sent can be reported as undelivered only if the connection closes.
    const bool is_sending = is_established() && get_queued_frame_count() > 0;
    if (!has_tls_session_ || is_sending ||
        silent_tick_count_ >= (is_established() ? kMaxStalledTicks : kMaxHandshakeTicks)) {
      return close_connection(reason);
    }
    if (indicates_node_failure()) peer_.mark_unresponsive(reason);
    if (is_established()) {
      // The requests may still arrive, and their replies will show that the node has recovered.
      const Error error{ErrorCode::kTimeout, fmt::format("node {}: {}", peer_.node_, reason),
                        /*is_outcome_unknown=*/true};
      for (const auto& [call_id, call] : calls_) call.reply.set_value(error);
    } else {
      drop_queued_frames();
      fail_calls(reason);
    }
  }

  bool is_busy() const override { return !calls_.empty() || !is_established(); }

  PeerClient& peer_;
  std::optional<std::string> address_;
  // A call stays until its reply, even if the caller has left, so that short timeouts still detect a silent node.
  absl::flat_hash_map<uint64_t, Call> calls_;
  uint64_t last_call_id_ = 0;
  int silent_tick_count_ = 0;
  TimePoint input_time_;
  bool has_tls_session_ = false;  // Replacing it would repeat a TLS handshake.
};

Task<Result<SharedBytes>> PeerClient::send_request(MessageType type, ByteSegments request, CallOptions options) {
  const size_t byte_count = count_bytes(request);
  if (byte_count > context_.options.max_message_bytes) co_return context_.make_too_large_error(byte_count);
  if (!is_responsive() && fails_fast_)
    co_return make_error(ErrorCode::kUnreachable, "node {}: {}", node_, *failure_reason_);

  const TimePoint deadline = context_.loop.get_deadline_after(options.timeout);
  FrameKind kind = options.cancels_handler ? FrameKind::kCancellableRequest : FrameKind::kRequest;
  if (kind == FrameKind::kRequest && context_.should_compress(node_, type, byte_count)) {
    if (SharedBytes compressed = co_await run_compression(context_.loop, request, context_.select_codec());
        !compressed.empty()) {
      request = {std::move(compressed)};
      kind = FrameKind::kCompressedRequest;
    }
  }
  std::shared_ptr<Connection> connection = get_connection(options.is_bulk ? kBulk : kInteractive);
  if (connection->is_queue_full()) {
    co_return make_error(ErrorCode::kOverloaded, "the send queue to node {} holds max_queued_bytes ({})", node_,
                         context_.options.max_queued_bytes);
  }
  const Connection::Reply reply(context_.loop);
  const uint64_t call_id = connection->start_call(kind, type, std::move(request), options, reply);
  const absl::Cleanup cancel_handler = [&options, call_id, weak_connection = std::weak_ptr(connection)] {
    if (!options.cancels_handler) return;
    if (const auto open_connection = weak_connection.lock()) open_connection->cancel_handler(call_id);
  };
  connection.reset();
  auto result = co_await reply.wait_until(deadline);
  if (!result) co_return make_timeout_error(node_, options.timeout);
  if (!*result) co_return result->get_error();
  Frame& frame = **result;
  if (frame.kind == FrameKind::kReply) co_return std::move(frame.payload);
  auto payload = co_await run_decompression(context_.loop, frame.payload, context_.options.max_message_bytes);
  if (!payload) co_return Error{payload.get_error().code, payload.get_error().message, /*is_outcome_unknown=*/true};
  co_return payload;
}

bool PeerClient::is_responsive() {
  if (failure_reason_) keep_probing();
  return !failure_reason_;
}

bool PeerClient::prepare_connection() {
  if (is_probing_ || find_connection(kInteractive)) return false;
  get_connection(kInteractive);
  return true;
}

void PeerClient::note_incoming_frame(FrameKind kind) {
  if (!failure_reason_) return;
  // After a new connection from the node, calls wait for the probe. Other frames do not suffice, or calls would always
  // wait on a link that works in one direction only.
  if (kind == FrameKind::kHello) {
    fails_fast_ = false;
    // The node may have lost them in a reboot, which TCP would take seconds to find out.
    for (const auto& weak_connection : connections_) {
      const auto connection = weak_connection.lock();
      if (connection && connection->is_established() && connection->is_stalled())
        connection->close_connection("reconnecting");
    }
  }
  keep_probing();
  probe_requested_.notify_all();
}

std::shared_ptr<PeerClient::Connection> PeerClient::get_connection(TrafficClass traffic_class) {
  std::shared_ptr<Connection> connection = find_connection(traffic_class);
  // A superseded process may still answer at the old address.
  if (connection && connection->has_outdated_address())
    std::exchange(connection, {})->close_connection("its address has changed");
  if (!connection) {
    connections_[traffic_class] = connection = std::make_shared<Connection>(*this);
    scope_.spawn_task(run_connection(connection));
  }
  return connection;
}

std::shared_ptr<PeerClient::Connection> PeerClient::find_connection(TrafficClass traffic_class) const {
  std::shared_ptr<Connection> connection = connections_[traffic_class].lock();
  return connection && !connection->is_closed() ? connection : nullptr;
}

bool PeerClient::has_stalled_connection() const {
  return std::ranges::any_of(std::array{kInteractive, kBulk}, [this](TrafficClass traffic_class) {
    const std::shared_ptr<Connection> connection = find_connection(traffic_class);
    return connection && connection->is_stalled();
  });
}

Task<> PeerClient::run_connection(std::shared_ptr<Connection> connection) {
  // A connection that fails at once must outlive the queueing of its first call.
  co_await yield_to_sockets(context_.loop);
  const std::string reason = co_await connection->run_connection();
  if (connection->indicates_node_failure()) mark_unresponsive(reason);
  connection->fail_calls(reason);
}

void PeerClient::mark_responsive() {
  context_.contact_times[node_] = context_.loop.get_time();
  if (!failure_reason_) return;
  spdlog::info("node {} is responsive again", node_);
  failure_reason_.reset();
  fails_fast_ = false;
}

void PeerClient::mark_unresponsive(const std::string& reason) {
  const bool is_new_failure = !failure_reason_;
  // A node that was down may return with an unsupported release.
  if (is_new_failure || (reason != failure_reason_ && reason.ends_with(kUpgradeInstruction)))
    spdlog::warn("node {} is unresponsive: {}", node_, reason);
  failure_reason_ = reason;
  if (is_new_failure) keep_probing();
  fails_fast_ = is_probing_;
}

void PeerClient::keep_probing() {
  probe_until_ = context_.loop.get_time() + kProbeDuration;
  if (!std::exchange(is_probing_, true)) scope_.spawn_task(probe_until_responsive());
}

// A probe is a stalled connection, or else a connection attempt: the node's event loop must answer the handshake.
Task<> PeerClient::probe_until_responsive() {
  EventLoop& loop = context_.loop;
  for (Duration interval = kMinProbeInterval; failure_reason_ && loop.get_time() < probe_until_;
       interval = std::min(2 * interval, kMaxProbeInterval)) {
    if (!has_stalled_connection()) {
      // An idle connection receives nothing, so it cannot serve as the probe.
      if (const auto connection = find_connection(kInteractive); connection && connection->is_idle()) {
        connection->close_connection("replaced by a probe");
      }
      get_connection(kInteractive);
    }
    const TimePoint next_probe_time =
        loop.get_time() + interval - Duration(loop.draw_random() % (interval / 2).count());
    co_await sleep_for(loop, kMinProbeInterval / 2);
    co_await probe_requested_.wait_for_notification(next_probe_time);
  }
  is_probing_ = false;
  fails_fast_ = false;
}

}  // namespace wintrail
