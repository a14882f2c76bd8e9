#include "rpc/peer_server.h"

#include <absl/container/flat_hash_map.h>

#include "rpc/payload_compression.h"

namespace wintrail {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
// A peer has given up its connection by then.
constexpr Duration kMinEvictionAge = 500ms;
// A shorter copy costs the event loop less than submitting it to a worker does.
constexpr size_t kMinWorkerCopyBytes = size_t{64} << 10;

std::optional<Error> check_format_version(uint32_t max_version, const TcpNetworkOptions& options) {
  const uint32_t required_version = options.get_required_version();
  if (max_version >= required_version) return std::nullopt;
  return make_error(ErrorCode::kUnsupported,
                    "the calling node speaks peer protocol version {}, but the cluster needs {}; {}", max_version,
                    required_version, kUpgradeInstruction);
}

std::optional<Error> check_hello(const PeerHello& hello, const TcpNetworkOptions& options) {
  if (hello.version == 0 || hello.version > kPeerProtocolVersion) {
    return make_error(ErrorCode::kUnsupported, "the node speaks peer protocol version {}, not {}", kPeerProtocolVersion,
                      hello.version);
  }
  if (auto refusal = check_format_version(hello.max_version, options)) return refusal;
  if (hello.cluster != options.cluster) {
    return make_error(ErrorCode::kForbidden, "its address belongs to a cluster other than {:016x}", hello.cluster);
  }
  if (hello.target != options.node) {
    return make_error(ErrorCode::kForbidden, "its address belongs to node {}, not node {}", options.node, hello.target);
  }
  return std::nullopt;
}

// A gateway that is also a writer copies its share of all rows here.
Task<Result<SharedBytes>> join_local_message(EventLoop& loop, ByteSegments segments) {
  if (segments.size() == 1 || count_bytes(segments) < kMinWorkerCopyBytes || !loop.should_offload_transfers())
    co_return join_segments(segments);
  co_return co_await run_work(loop, WorkClass::kSocket,
                              [segments = std::move(segments)] { return join_segments(segments); });
}

}  // namespace

// Every request is answered exactly once, even if it is cancelled.
class PeerServer::Connection final : public FrameConnection {
 public:
  // The client closes an idle connection first, so that no request races with the close.
  Connection(PeerServer& server, Socket socket)
      : FrameConnection(server.context_, 2 * server.context_.options.idle_timeout),
        server_(server),
        socket_(std::move(socket)) {}

  ~Connection() override {
    for (const auto& [call_id, call] : running_calls_) {
      if (call.cancelled) call.cancelled->set_value({});
    }
  }

  TimePoint get_start_time() const { return start_time_; }

  // Removes this connection from PeerServer::handshakes_.
  void end_handshake() {
    if (handshake_entry_) server_.handshakes_.erase(*handshake_entry_);
    handshake_entry_.reset();
  }

  void finish_call(uint64_t call_id, Result<ByteSegments> result, FrameKind reply_kind = FrameKind::kReply) {
    const auto call = running_calls_.find(call_id);
    if (call == running_calls_.end()) return;
    if (call->second.cancelled) call->second.cancelled->set_value({});
    running_calls_.erase(call);
    const size_t byte_count = result ? count_bytes(*result) : 0;
    if (byte_count > get_context().options.max_message_bytes) {
      Error error = get_context().make_too_large_error(byte_count);
      error.is_outcome_unknown = true;
      result = std::move(error);
    } else if (byte_count > kMaxControlPayloadBytes && is_queue_full()) {
      result = Error{ErrorCode::kOverloaded, "the reply queue holds max_queued_bytes", /*is_outcome_unknown=*/true};
    }
    if (!result) return send_frame(make_error_frame(call_id, result.get_error()));
    queue_segments({reply_kind, call_id}, std::move(*result));
    output_time_ = get_context().loop.get_time();
  }

 private:
  struct Call {
    // Set for a cancellable call.
    std::optional<Future<Ok>> cancelled;
    TimePoint due_time;
  };

  Task<std::unique_ptr<Stream>> open_stream() override {
    auto stream = std::make_unique<Stream>(std::move(socket_));
    if (server_.tls_) co_await stream->accept_tls(*server_.tls_, kNoDeadline);
    co_return stream;
  }

  void handle_frame(Frame frame) override {
    const FrameKind kind = frame.kind;
    if (!is_established() && kind == FrameKind::kHello) {
      accept_hello(decode_value<PeerHello>(frame.payload));
    } else if (sender_ && (kind == FrameKind::kRequest || kind == FrameKind::kCancellableRequest ||
                           kind == FrameKind::kCompressedRequest)) {
      // A removed node of an earlier release may have connected before the raise. It would turn an error frame into a
      // 400, which makes shippers drop a batch, and turns a closed connection into a 503.
      if (const auto refusal = check_format_version(sender_max_version_, get_context().options))
        throw Failure(*refusal);
      server_.on_frame_(*sender_, kind);
      start_call(std::move(frame));
    } else if (sender_ && kind == FrameKind::kCancel) {
      finish_call(frame.call_id, Error{ErrorCode::kCancelled, "the call was cancelled", /*is_outcome_unknown=*/true});
    } else {
      throw_failure(ErrorCode::kCorrupt, "unexpected frame of kind {}", int(kind));
    }
  }

  void accept_hello(const PeerHello& hello) {
    if (const std::optional<Error> refusal = check_hello(hello, get_context().options)) {
      write_handshake_frame(get_stream(), make_error_frame(0, *refusal));
      throw Failure(*refusal);
    }
    const PeerWelcome welcome{.omits_checksums = hello.omits_checksums && server_.tls_ != nullptr,
                              .max_version = kPeerProtocolVersion};
    write_handshake_frame(get_stream(), {FrameKind::kWelcome, 0, SharedBytes(encode_value(welcome))});
    set_checksum_mode(welcome);
    complete_handshake(hello.sender);
    end_handshake();
    sender_ = hello.sender;
    sender_max_version_ = hello.max_version;
    server_.on_frame_(hello.sender, FrameKind::kHello);
  }

  void start_call(Frame frame) {
    std::optional<Future<Ok>> cancelled;
    if (frame.kind == FrameKind::kCancellableRequest) cancelled.emplace(get_context().loop);
    const TimePoint due_time = frame_start_time_ + frame.reply_delay;
    if (!running_calls_.emplace(frame.call_id, Call{cancelled, due_time}).second) {
      throw_failure(ErrorCode::kCorrupt, "call {} is already running", frame.call_id);
    }
    Task<> call =
        server_.serve_remote_call(std::static_pointer_cast<Connection>(shared_from_this()), *sender_, std::move(frame));
    if (cancelled) call = run_until_cancelled(std::move(call), *cancelled);
    server_.handler_scope_.spawn_task(std::move(call));
  }

  void send_frame(Frame frame) {
    queue_frame(std::move(frame));
    output_time_ = get_context().loop.get_time();
  }

  void handle_input_bytes() override {
    if (!has_partial_input()) frame_start_time_ = get_context().loop.get_time();
  }

  // Heartbeats go out every second tick, which is half the client's timeout, and never for a quick call.
  TimePoint get_min_tick_time() const override {
    if (!is_established()) return start_time_ + kHandshakeTimeout;
    const Duration max_silence = get_context().get_tick_period() * 3 / 2;
    const TimePoint time = get_time_after_due(running_calls_, output_time_, max_silence);
    return has_partial_input() ? std::min(time, std::max(frame_start_time_, output_time_) + max_silence) : time;
  }

  void handle_tick(bool /*is_late*/) override {
    if (!is_established()) {
      close_connection("handshake timeout");
    } else if (get_queued_frame_count() == 0) {
      send_frame({FrameKind::kHeartbeat});
    }
  }

  bool is_busy() const override {
    return !running_calls_.empty() || has_partial_input() || get_queued_frame_count() > 0 || !is_established();
  }

  PeerServer& server_;
  const TimePoint start_time_ = server_.context_.loop.get_time();
  std::optional<std::list<Connection*>::iterator> handshake_entry_ =
      server_.handshakes_.insert(server_.handshakes_.end(), this);
  Socket socket_;  // Until open_stream.
  std::optional<NodeId> sender_;
  uint32_t sender_max_version_ = 0;
  // The last input that did not continue a frame. The client has waited for an answer since then at most.
  TimePoint frame_start_time_;
  TimePoint output_time_;
  absl::flat_hash_map<uint64_t, Call> running_calls_;
};

PeerServer::PeerServer(PeerContext& context, std::shared_ptr<const TlsContext> tls, FrameObserver on_frame)
    : context_(context),
      tls_(std::move(tls)),
      on_frame_(std::move(on_frame)),
      listener_(std::in_place, context.loop, context.options.listen_address),
      port_(listener_->get_port()) {
  connection_scope_.spawn_task(listener_->accept_connections([this](Socket socket) {
    if (!admit_connection()) return false;
    connection_scope_.spawn_task(run_connection(std::move(socket)));
    return true;
  }));
}

void PeerServer::set_handler(MessageType type, Network::Handler handler) {
  handlers_[static_cast<size_t>(type)] = handler ? std::make_shared<Network::Handler>(std::move(handler)) : nullptr;
}

void PeerServer::stop_serving() {
  connection_scope_.cancel_tasks();
  handler_scope_.cancel_tasks();
  listener_.reset();
  handlers_ = {};
}

// Anyone who reaches the port can open connections, which must not take the descriptors of files and clients.
bool PeerServer::admit_connection() {
  if (handshakes_.size() < max_handshake_count_) return true;
  Connection& oldest = *handshakes_.front();
  if (context_.loop.get_time() < oldest.get_start_time() + kMinEvictionAge) return false;
  oldest.end_handshake();
  oldest.close_connection("too many unfinished handshakes");
  return true;
}

Task<> PeerServer::run_connection(Socket socket) {
  const auto connection = std::make_shared<Connection>(*this, std::move(socket));
  const absl::Cleanup end_handshake = [&connection] { connection->end_handshake(); };
  co_await connection->run_connection();
}

Task<Result<ByteSegments>> PeerServer::run_handler(NodeId sender, MessageType type, SharedBytes request) {
  const std::shared_ptr<Network::Handler> handler = handlers_[static_cast<size_t>(type)];
  if (!handler) {
    co_return make_error(listener_ ? ErrorCode::kUnsupported : ErrorCode::kUnreachable,
                         "node {} has no handler for message type {}", context_.options.node, int(type));
  }
  try {
    // A separate statement, so that the argument does not keep the request's buffer while the handler runs.
    Task<Result<ByteSegments>> task = (*handler)(sender, std::move(request));
    co_return co_await task;
  } catch (const Failure& failure) {
    co_return failure.get_error();
  }
}

Task<> PeerServer::serve_remote_call(std::weak_ptr<Connection> connection, NodeId sender, Frame frame) {
  const size_t max_bytes = context_.options.max_message_bytes;
  Result<SharedBytes> request = std::move(frame.payload);
  if (frame.kind == FrameKind::kCompressedRequest)
    request = co_await run_decompression(context_.loop, std::move(*request), max_bytes);
  Result<ByteSegments> result = ByteSegments();
  if (request) {
    result = co_await run_handler(sender, frame.type, std::move(*request));
  } else {
    result = request.get_error();
  }
  FrameKind reply_kind = FrameKind::kReply;
  if (const size_t byte_count = result ? count_bytes(*result) : 0;
      byte_count <= max_bytes && context_.should_compress(sender, frame.type, byte_count)) {
    if (SharedBytes compressed = co_await run_compression(context_.loop, *result, context_.select_codec());
        !compressed.empty()) {
      result = ByteSegments{std::move(compressed)};
      reply_kind = FrameKind::kCompressedReply;
    }
  }
  if (const auto open_connection = connection.lock())
    open_connection->finish_call(frame.call_id, std::move(result), reply_kind);
}

Task<> PeerServer::serve_local_call(MessageType type, ByteSegments request, Future<Result<SharedBytes>> reply) {
  // As for a remote call, the handler does not run inside its caller.
  co_await yield_to_sockets(context_.loop);
  Result<SharedBytes> bytes = co_await join_local_message(context_.loop, std::move(request));
  if (!bytes) co_return reply.set_value(bytes.get_error());
  Result<ByteSegments> result = co_await run_handler(context_.options.node, type, std::move(*bytes));
  if (!result) co_return reply.set_value(result.get_error());
  reply.set_value(co_await join_local_message(context_.loop, std::move(*result)));
}

Task<> PeerServer::run_until_cancelled(Task<> task, Future<Ok> cancelled) {
  TaskScope scope;
  scope.spawn_task(std::move(task));
  co_await cancelled.wait_until(kNoDeadline);
}

Task<Result<SharedBytes>> PeerServer::call_local_handler(MessageType type, ByteSegments request, CallOptions options) {
  const Future<Result<SharedBytes>> reply(context_.loop);
  Task<> call = serve_local_call(type, std::move(request), reply);
  std::optional<Future<Ok>> cancelled;
  if (options.cancels_handler) call = run_until_cancelled(std::move(call), cancelled.emplace(context_.loop));
  const absl::Cleanup cancel_handler = [&cancelled] {
    if (cancelled) cancelled->set_value({});
  };
  handler_scope_.spawn_task(std::move(call));
  auto result = co_await reply.wait_until(context_.loop.get_deadline_after(options.timeout));
  co_return result ? std::move(*result) : make_timeout_error(context_.options.node, options.timeout);
}

}  // namespace wintrail
