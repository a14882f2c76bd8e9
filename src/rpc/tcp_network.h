// The production Network: multiplexed calls over TCP, optionally with mutual TLS. See docs/internals/wire-format.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "net/tls.h"
#include "rpc/network.h"
#include "rpc/payload_codec.h"
#include "rpc/peer_frame.h"
#include "runtime/event_loop.h"

namespace wintrail {

struct TcpNetworkOptions {
  NodeId node;
  ClusterId cluster;
  std::string listen_address;  // host:port; port 0 selects a free one.
  // Returns a node's host:port, or std::nullopt if it is unknown. Called before each connection attempt.
  std::function<std::optional<std::string>(NodeId)> resolve_address;
  // Enables TLS. Both sides must present a certificate signed by ca_file.
  std::optional<TlsOptions> tls;
  // If set, the network keeps a connection to each of these nodes, so that a failover waits for no TLS handshake.
  std::function<std::vector<NodeId>()> list_expected_peers;
  // No connection is established, in either direction, with a node that does not speak this protocol version.
  std::function<uint32_t()> get_required_version = [] { return kOldestPeerProtocolVersion; };
  // Returns a node's site, which may be empty, or std::nullopt while the node is unknown.
  std::function<std::optional<std::string>(NodeId)> find_site = [](NodeId) { return ""; };
  PayloadCodec codec_between_sites = PayloadCodec::kRows;

  // A peer with unanswered calls is unresponsive after 1 to 1.25 times this long without a received byte.
  Duration unresponsive_timeout = 500ms;
  Duration idle_timeout = 60s;
  // A larger request or reply fails with kTooLarge.
  size_t max_message_bytes = size_t{256} << 20;
  // Per connection. A call fails with kOverloaded while this much is waiting to be sent.
  size_t max_queued_bytes = size_t{256} << 20;
};

struct NetworkStatistics {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t connection_count = 0;
  // By the receiver's site, without handshakes.
  std::map<std::string, uint64_t> sent_bytes_by_site;
};

// Destruction cancels the running handlers, and must follow the end or cancellation of every call.
class TcpNetwork : public Network {
 public:
  virtual uint16_t get_port() const = 0;
  // Empty without TLS.
  virtual std::vector<std::shared_ptr<TlsContext>> list_tls_contexts() const = 0;
  virtual NetworkStatistics get_statistics() const = 0;
  // When each other node last sent a request or answered one.
  virtual const std::map<NodeId, TimePoint>& get_contact_times() const = 0;
  // Stops listening, closes incoming connections and cancels the running handlers, so that the objects which the
  // handlers use can be destroyed before the network. Must not be called from a handler.
  virtual void stop_serving() = 0;
};

// Listens at once. Throws Failure if `listen_address` or the TLS files cannot be used.
std::unique_ptr<TcpNetwork> make_tcp_network(EventLoop& loop, TcpNetworkOptions options);

}  // namespace wintrail
