#include "rpc/tcp_network.h"

#include <absl/container/node_hash_map.h>

#include "rpc/peer_client.h"
#include "rpc/peer_server.h"

namespace wintrail {
namespace {

constexpr Duration kReconnectionInterval = 10s;
constexpr Duration kConnectionSpacing = 25ms;

std::shared_ptr<TlsContext> make_mutual_tls_context(std::optional<TlsOptions> options, bool is_server) {
  if (!options) return nullptr;
  options->requires_client_certificate = true;
  return is_server ? make_server_tls_context(*options) : make_client_tls_context(*options);
}

class PeerNetwork final : public TcpNetwork {
 public:
  PeerNetwork(EventLoop& loop, TcpNetworkOptions options)
      : context_{loop, std::move(options)},
        client_tls_(make_mutual_tls_context(context_.options.tls, /*is_server=*/false)),
        server_tls_(make_mutual_tls_context(context_.options.tls, /*is_server=*/true)),
        server_(context_, server_tls_, std::bind_front(&PeerNetwork::note_incoming_frame, this)) {
    if (context_.options.list_expected_peers) scope_.spawn_task(keep_connections());
  }

  Task<Result<SharedBytes>> send_request(NodeId node, MessageType type, SharedBytes request,
                                         CallOptions options) override {
    return send_segments(node, type, {std::move(request)}, options);
  }

  Task<Result<SharedBytes>> send_segments(NodeId node, MessageType type, ByteSegments request,
                                          CallOptions options) override {
    if (node == context_.options.node) return server_.call_local_handler(type, std::move(request), options);
    return get_client(node).send_request(type, std::move(request), options);
  }

  bool is_responsive(NodeId node) override {
    const auto client = clients_.find(node);
    return client == clients_.end() || client->second.is_responsive();
  }

  void set_handler(MessageType type, Handler handler) override { server_.set_handler(type, std::move(handler)); }
  uint16_t get_port() const override { return server_.get_port(); }
  std::vector<std::shared_ptr<TlsContext>> list_tls_contexts() const override {
    if (!client_tls_) return {};
    return {client_tls_, server_tls_};
  }
  NetworkStatistics get_statistics() const override { return context_.statistics; }
  const std::map<NodeId, TimePoint>& get_contact_times() const override { return context_.contact_times; }
  void stop_serving() override { server_.stop_serving(); }

 private:
  PeerClient& get_client(NodeId node) { return clients_.try_emplace(node, context_, node, client_tls_).first->second; }

  void note_incoming_frame(NodeId sender, FrameKind kind) {
    context_.contact_times[sender] = context_.loop.get_time();
    const auto client = clients_.find(sender);
    if (client != clients_.end()) client->second.note_incoming_frame(kind);
  }

  Task<> keep_connections() {
    const TcpNetworkOptions& options = context_.options;
    // The first pass waits for nodes that start together with this one.
    for (Duration delay = 1s;; delay = kReconnectionInterval) {
      co_await sleep_for(context_.loop, delay);
      std::vector<NodeId> peers = options.list_expected_peers();
      // Each node starts with its successor, so that no node receives every handshake at once.
      std::ranges::sort(peers, {}, [&](NodeId peer) { return peer.value - options.node.value; });
      for (const NodeId peer : peers) {
        if (peer == options.node || !options.resolve_address(peer) || !get_client(peer).prepare_connection()) continue;
        co_await sleep_for(context_.loop, kConnectionSpacing);
      }
    }
  }

  PeerContext context_;
  std::shared_ptr<TlsContext> client_tls_;
  std::shared_ptr<TlsContext> server_tls_;
  absl::node_hash_map<NodeId, PeerClient> clients_;
  PeerServer server_;  // After clients_, because its handlers make calls.
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<TcpNetwork> make_tcp_network(EventLoop& loop, TcpNetworkOptions options) {
  WINTRAIL_CHECK(options.max_message_bytes <= UINT32_MAX, "max_message_bytes is {}", options.max_message_bytes);
  return std::make_unique<PeerNetwork>(loop, std::move(options));
}

}  // namespace wintrail
