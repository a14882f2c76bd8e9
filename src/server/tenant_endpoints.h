// /api/v1/usage, /api/v1/admin/set-quota and the metrics of tenants, which docs/tenants.md specifies.
#pragma once

#include "flow_control/node_environment.h"
#include "replica/usage/usage_messages.h"
#include "server/metric_set.h"
#include "server/router.h"

namespace wintrail {

void add_tenant_routes(Routes& routes, NodeEnvironment environment);

// The replicas of shard 0 each export the whole cluster's usage. On every node, it would take requests in proportion to
// nodes times shards.
class UsageMetrics {
 public:
  explicit UsageMetrics(NodeEnvironment environment) : environment_(environment) {}

  // Adds the last result, and starts a refresh if that is old. So a cluster without a scraper does no work.
  void collect_metrics(MetricSet& metrics);

 private:
  Task<> refresh_usage();

  NodeEnvironment environment_;
  UsageByTenant usage_;
  std::optional<TimePoint> usage_time_;
  TimePoint next_refresh_time_;
  TimePoint next_stored_refresh_time_;
  TaskScope tasks_;
};

}  // namespace wintrail
