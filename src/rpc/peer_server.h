// The serving side of TcpNetwork: accepts connections, runs handlers, and sends heartbeats while they run.
#pragma once

#include <list>

#include "common/descriptor_budget.h"
#include "rpc/frame_connection.h"

namespace wintrail {

class PeerServer {
 public:
  using FrameObserver = std::function<void(NodeId sender, FrameKind kind)>;

  PeerServer(PeerContext& context, std::shared_ptr<const TlsContext> tls, FrameObserver on_frame);

  uint16_t get_port() const { return port_; }
  void set_handler(MessageType type, Network::Handler handler);
  // Serves a call from this node without a socket.
  Task<Result<SharedBytes>> call_local_handler(MessageType type, ByteSegments request, CallOptions options);
  void stop_serving();

 private:
  class Connection;

  bool admit_connection();
  Task<> run_connection(Socket socket);
  Task<Result<ByteSegments>> run_handler(NodeId sender, MessageType type, SharedBytes request);
  Task<> serve_remote_call(std::weak_ptr<Connection> connection, NodeId sender, Frame frame);
  Task<> serve_local_call(MessageType type, ByteSegments request, Future<Result<SharedBytes>> reply);
  // Runs `task` until it ends or `cancelled` is set.
  static Task<> run_until_cancelled(Task<> task, Future<Ok> cancelled);

  PeerContext& context_;
  const std::shared_ptr<const TlsContext> tls_;
  const FrameObserver on_frame_;
  // Shared, so that a handler can be replaced while it runs.
  std::array<std::shared_ptr<Network::Handler>, 256> handlers_;
  std::optional<Listener> listener_;
  uint16_t port_;
  const size_t max_handshake_count_ = DescriptorBudget(SIZE_MAX).get_peer_handshake_limit();
  std::list<Connection*> handshakes_;  // The connections before their hello, oldest first.
  TaskScope handler_scope_;
  TaskScope connection_scope_;
};

}  // namespace wintrail
