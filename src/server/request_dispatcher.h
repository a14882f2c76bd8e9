// The HTTP server's callbacks: routing, access control, error responses and request metrics. For the event loop thread.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "runtime/runtime.h"
#include "server/access_control.h"
#include "server/metric_set.h"
#include "server/router.h"

namespace wintrail {

class RequestDispatcher {
 public:
  // Fails while the routes that insert, read or delete lines must be refused.
  using AvailabilityCheck = std::function<Status()>;

  // Until add_service_routes, a request that `startup_routes` does not match gets 503.
  RequestDispatcher(Runtime& runtime, AccessControl access_control, Routes startup_routes);

  void add_service_routes(Routes routes, AvailabilityCheck check_availability);
  void set_access_control(AccessControl access_control) {
    access_control_ = std::move(access_control);
    has_reloaded_tokens_ = true;
  }

  // Returns the refusal of a request whose body need not be read, or else sets its tenant.
  std::optional<HttpResponse> inspect_headers(HttpRequest& request);
  // Requires that inspect_headers has accepted `request`.
  Task<HttpResponse> handle_request(HttpRequest request);
  HttpResponse refuse_request(const HttpRequest& request, const Error& error);

  void collect_metrics(MetricSet& metrics) const;

 private:
  struct RouteStatistics {
    std::map<int, uint64_t> response_counts;  // By HTTP status.
    DurationHistogram durations;
  };

  struct RouteMatch {
    std::string method;
    std::string path;
    const Route* route = nullptr;
  };

  RouteStatistics& get_route_statistics(const Route* route);
  const Route* select_route(const HttpRequest& request);
  Result<std::string> select_tenant(const HttpRequest& request, const Route& route) const;
  Status repeat_authorization(const HttpRequest& request, const Route& route) const;
  HttpResponse refuse_unrouted_request(const HttpRequest& request);
  HttpResponse finish_response(const Route* route, HttpResponse response);

  Runtime& runtime_;
  AccessControl access_control_;
  bool has_reloaded_tokens_ = false;
  // Neither changes once it is set, so running handlers can refer to their routes.
  Routes startup_routes_;
  Routes service_routes_;
  AvailabilityCheck check_availability_;
  // Each request is routed twice, and most repeat the path of the one before.
  RouteMatch last_match_;
  // Keyed by route, never by path, so that clients cannot create series.
  std::map<std::pair<std::string_view, Right>, RouteStatistics> statistics_;
};

}  // namespace wintrail
