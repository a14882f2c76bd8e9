#include "io/tcp_network.h"

#include <absl/container/node_hash_map.h>

#include "io/peer_client.h"
#include "io/peer_server.h"

namespace wintrail {
namespace {

std::shared_ptr<const TlsContext> make_mutual_tls_context(std::optional<TlsOptions> options, bool is_server) {
  if (!options) return nullptr;
  options->requires_client_certificate = true;
  return is_server ? make_server_tls_context(*options) : make_client_tls_context(*options);
}

class PeerNetwork final : public TcpNetwork {
 public:
  PeerNetwork(EventLoop& loop, TcpNetworkOptions options)
      : context_{loop, std::move(options)},
        client_tls_(make_mutual_tls_context(context_.options.tls, /*is_server=*/false)),
        server_(context_, make_mutual_tls_context(context_.options.tls, /*is_server=*/true),
                [this](NodeId sender, FrameKind kind) {
                  const auto client = clients_.find(sender);
                  if (client != clients_.end()) client->second.note_incoming_frame(kind);
                }) {}

  Task<Result<SharedBytes>> send_request(NodeId node, MessageType type, SharedBytes request,
                                         CallOptions options) override {
    if (node == context_.options.node) return server_.call_local_handler(type, std::move(request), options);
    PeerClient& client = clients_.try_emplace(node, context_, node, client_tls_).first->second;
    return client.send_request(type, std::move(request), options);
  }

  bool is_responsive(NodeId node) override {
    const auto client = clients_.find(node);
    return client == clients_.end() || client->second.is_responsive();
  }

  void set_handler(MessageType type, Handler handler) override { server_.set_handler(type, std::move(handler)); }
  uint16_t get_port() const override { return server_.get_port(); }
  NetworkStatistics get_statistics() const override { return context_.statistics; }
  void stop_serving() override { server_.stop_serving(); }

 private:
  PeerContext context_;
  std::shared_ptr<const TlsContext> client_tls_;
  absl::node_hash_map<NodeId, PeerClient> clients_;
  PeerServer server_;  // Last, because its handlers make calls.
};

}  // namespace

std::unique_ptr<TcpNetwork> make_tcp_network(EventLoop& loop, TcpNetworkOptions options) {
  WINTRAIL_CHECK(options.max_message_bytes <= UINT32_MAX, "max_message_bytes is {}", options.max_message_bytes);
  return std::make_unique<PeerNetwork>(loop, std::move(options));
}

}  // namespace wintrail
