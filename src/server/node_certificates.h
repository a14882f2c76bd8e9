// The TLS credentials of a node's links: their reloading and their expiry metrics. For the event loop thread.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "net/tls.h"
#include "runtime/event_loop.h"
#include "server/metric_set.h"

namespace wintrail {

class NodeCertificates {
 public:
  // Each of the options is off while it names no file. Throws Failure.
  NodeCertificates(EventLoop& loop, const TlsOptions& client_tls, const TlsOptions& store_tls,
                   std::vector<std::string> store_endpoints);

  // Both may be null.
  std::shared_ptr<const TlsContext> get_client_context() const { return client_context_; }
  std::shared_ptr<const TlsContext> get_store_context() const { return store_context_; }
  void add_peer_contexts(const std::vector<std::shared_ptr<TlsContext>>& contexts);

  // A link whose files cannot be used keeps its previous credentials.
  void reload_files();
  // Also starts a check of the store's certificates if the last one is old, so only a monitored node pays for those.
  void collect_metrics(MetricSet& metrics);

 private:
  Task<> check_store_certificate(std::string endpoint);

  EventLoop& loop_;
  std::shared_ptr<TlsContext> client_context_;
  std::shared_ptr<TlsContext> store_context_;
  std::map<std::string, std::vector<std::shared_ptr<TlsContext>>> contexts_by_link_;
  std::vector<std::string> store_endpoints_;
  std::map<std::string, int64_t> expiry_seconds_by_endpoint_;
  TimePoint next_store_check_time_;
  TaskScope store_checks_;
};

}  // namespace wintrail
