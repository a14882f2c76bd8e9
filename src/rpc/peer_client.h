// The calling side of TcpNetwork: connections to one other node, and the detection of its failure and recovery.
//
// So that TLS handshakes cannot feed an overload, a silent connection fails its calls quickly but stays open for a few
// seconds. See journal/large-clusters.md.
#pragma once

#include "rpc/frame_connection.h"

namespace wintrail {

class PeerClient {
 public:
  PeerClient(PeerContext& context, NodeId node, std::shared_ptr<const TlsContext> tls)
      : context_(context), node_(node), tls_(std::move(tls)), probe_requested_(context.loop) {}

  Task<Result<SharedBytes>> send_request(MessageType type, ByteSegments request, CallOptions options);
  bool is_responsive();
  // Opens a connection ahead of the first call. Returns false if one is open, or a probe will open it.
  bool prepare_connection();
  // Reports a frame that the node sent on a connection of its own, which suggests that it has recovered.
  void note_incoming_frame(FrameKind kind);

 private:
  class Connection;
  // Each class has its own connection.
  enum TrafficClass : uint8_t { kInteractive, kBulk, kTrafficClassCount };

  // Opens the connection if necessary.
  std::shared_ptr<Connection> get_connection(TrafficClass traffic_class);
  // Returns null if the connection is closed.
  std::shared_ptr<Connection> find_connection(TrafficClass traffic_class) const;
  bool has_stalled_connection() const;
  Task<> run_connection(std::shared_ptr<Connection> connection);
  void mark_responsive();
  void mark_unresponsive(const std::string& reason);
  void keep_probing();
  Task<> probe_until_responsive();

  PeerContext& context_;
  const NodeId node_;
  const std::shared_ptr<const TlsContext> tls_;
  std::array<std::weak_ptr<Connection>, kTrafficClassCount> connections_;

  std::optional<std::string> failure_reason_;  // Set while the node is unresponsive.
  // The failure is recent, so calls fail without an attempt.
  bool fails_fast_ = false;
  bool is_probing_ = false;
  TimePoint probe_until_;
  Signal probe_requested_;
  TaskScope scope_;
};

}  // namespace wintrail
