// One thread's view of the cluster's nodes, as a load balancer with health checks would have it.
//
// A slow response does not show whether the gateway froze or is alive and failing over to another replica. So a request
// that has waited for its liveness timeout triggers a probe on a separate connection: a gateway that answers the probe
// keeps the request, and one that does not has failed. A gateway that closes a connection is probed too, and avoided
// while it is not ready. Healthy runs send no probes, so they cost the servers nothing.
#pragma once

#include <deque>
#include <functional>

#include "http/http.h"
#include "runtime/async.h"

namespace wintrail::bench {

using HttpClientFactory = std::function<std::unique_ptr<HttpClient>(size_t max_idle_connection_count)>;

struct GatewayOptions {
  std::vector<std::string> urls;
  std::string token;
  // Connections that the shared client keeps open, over all gateways.
  size_t max_idle_connection_count = 400;
  bool reuses_connections = true;
};

struct RequestTimeouts {
  // When a gateway that answers neither the request nor a probe is given up.
  Duration liveness;
  // When any gateway is given up.
  Duration total;
};

struct Attempt {
  Result<HttpResponse> response;
  int64_t end_ns = 0;
  // The gateway was dead, frozen, cut off or shutting down.
  bool has_gateway_failed = false;

  bool has_status(int status) const { return response && response->status == status; }
  std::string describe_failure() const;
};

class GatewayPool {
 public:
  GatewayPool(Runtime& runtime, GatewayOptions options, HttpClientFactory make_client);

  size_t get_gateway_count() const { return gateways_.size(); }
  // A sender keeps one connection. Its overlapping requests, and those away from its home gateway, use the shared
  // client, so that a backlog or a retry does not cost a TLS handshake per request.
  std::unique_ptr<HttpClient> make_sender_client() const { return make_client_(1); }
  HttpClient& get_shared_client() { return *shared_client_; }
  // Returns `preferred` modulo the gateway count, or another gateway while that one is known to have failed.
  size_t select_gateway(size_t preferred);

  // Leaves `client` with an idle connection to `gateway` modulo the gateway count, if that answers in time.
  Task<> open_connection(HttpClient& client, size_t gateway, Duration timeout);

  // Does the same for the probe client, and with `count` connections for the shared client.
  Task<> open_spare_connections(size_t gateway, size_t count, Duration timeout);

  // Sends one attempt on `client`.
  Task<Attempt> send_request(HttpClient& client, size_t gateway, HttpRequest request, RequestTimeouts timeouts);

  struct Outcome {
    Attempt last_attempt;
    bool has_any_gateway_failed = false;
  };
  // Sends a GET, and repeats it at another gateway only if its own gateway fails.
  Task<Outcome> fetch_with_failover(std::string path, NameValuePairs parameters, size_t preferred_gateway,
                                    RequestTimeouts timeouts);

 private:
  struct Gateway {
    Gateway(Runtime& runtime, std::string base_url)
        : url(std::move(base_url)), probe_ended(runtime), request_ended(runtime) {}

    std::string url;
    bool has_failed = false;
    bool is_probing = false;
    // Of the last finished probe.
    TimePoint probe_start;
    bool has_answered_probe = false;
    Signal probe_ended;
    TimePoint last_response_time;
    // The probe client's request, which may outlive its probe, and the status of the last one; 0 without a response.
    bool has_pending_request = false;
    int last_status = 0;
    Signal request_ended;
  };

  // Yields whether the gateway has answered any request since `earliest_start`, or a probe sent since then.
  Task<bool> check_liveness(size_t gateway, TimePoint earliest_start);
  Task<> run_probe(size_t gateway);
  // Yields the status of GET /ready, or 0 if there is none within the timeout of a probe.
  Task<int> fetch_ready_status(size_t gateway);
  Task<> send_ready_request(size_t gateway);
  Task<> mark_failed_until_ready(size_t gateway);
  Task<> mark_failed_unless_ready(size_t gateway);

  Runtime& runtime_;
  std::string token_;
  bool reuses_connections_;
  HttpClientFactory make_client_;
  std::unique_ptr<HttpClient> shared_client_;
  // Separate, so that a probe finds an open connection while requests occupy all the others.
  std::unique_ptr<HttpClient> probe_client_;
  std::deque<Gateway> gateways_;
  TaskScope scope_;
};

}  // namespace wintrail::bench
