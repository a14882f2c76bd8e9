#include "server/node_certificates.h"

#include <spdlog/spdlog.h>

#include "http/url.h"
#include "net/stream.h"

namespace wintrail {
namespace {

// Connections to the store outlive a renewal, so a new handshake must read its certificates.
constexpr Duration kStoreCheckPeriod = 10min;
constexpr Duration kStoreCheckTimeout = 10s;

}  // namespace

NodeCertificates::NodeCertificates(EventLoop& loop, const TlsOptions& client_tls, const TlsOptions& store_tls,
                                   std::vector<std::string> store_endpoints)
    : loop_(loop), store_endpoints_(std::move(store_endpoints)) {
  if (!client_tls.certificate_file.empty()) {
    client_context_ = contexts_by_link_["client"].emplace_back(make_server_tls_context(client_tls));
  }
  if (!store_tls.ca_file.empty() || !store_tls.certificate_file.empty()) {
    store_context_ = contexts_by_link_["store"].emplace_back(make_client_tls_context(store_tls));
  }
}

void NodeCertificates::add_peer_contexts(const std::vector<std::shared_ptr<TlsContext>>& contexts) {
  if (!contexts.empty()) contexts_by_link_["peer"] = contexts;
}

void NodeCertificates::reload_files() {
  for (const auto& [link, contexts] : contexts_by_link_) {
    try {
      for (const auto& context : contexts) context->reload_files();
      spdlog::info("reloaded the TLS files of the {} link", link);
    } catch (const Failure& failure) {
      spdlog::error("keeping the previous TLS files of the {} link: {}", link, failure.what());
    }
  }
  next_store_check_time_ = {};
}

void NodeCertificates::collect_metrics(MetricSet& metrics) {
  const auto add_expiry = [&](const std::string& certificate, int64_t expiry_seconds) {
    metrics.add_gauge("wintrail_certificate_expiry_timestamp_seconds",
                      "When this node's certificate for a link, or a store member's, expires", expiry_seconds,
                      {{"certificate", certificate}});
  };
  for (const auto& [link, contexts] : contexts_by_link_) {
    if (const auto expiry_seconds = contexts.back()->get_expiry_seconds()) add_expiry(link, *expiry_seconds);
  }
  for (const auto& [endpoint, expiry_seconds] : expiry_seconds_by_endpoint_) add_expiry(endpoint, expiry_seconds);
  if (!store_context_ || loop_.get_time() < next_store_check_time_) return;
  next_store_check_time_ = loop_.get_time() + kStoreCheckPeriod;
  for (const std::string& endpoint : store_endpoints_) store_checks_.spawn_task(check_store_certificate(endpoint));
}

Task<> NodeCertificates::check_store_certificate(std::string endpoint) {
  try {
    const BaseUrl url = parse_base_url(endpoint);
    if (!url.is_https) co_return;
    const auto stream =
        co_await connect_stream(loop_, url.address, store_context_, loop_.get_time() + kStoreCheckTimeout);
    if (const auto expiry_seconds = stream->get_peer_expiry_seconds())
      expiry_seconds_by_endpoint_[endpoint] = *expiry_seconds;
  } catch (const Failure& failure) {
    // The last value stays, so that the alert outlasts the expiry itself.
    spdlog::debug("cannot read the certificate of {}: {}", endpoint, failure.what());
  }
}

}  // namespace wintrail
