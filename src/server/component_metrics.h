// The Prometheus names of each component's statistics.
#pragma once

#include "coordination/etcd_store.h"
#include "http/http_server.h"
#include "ingest/gateway.h"
#include "query/options.h"
#include "rpc/tcp_network.h"
#include "server/allocator.h"
#include "server/metric_set.h"
#include "server/node_status.h"
#include "tier/object_client.h"

namespace wintrail {

void add_process_metrics(MetricSet& metrics);
void add_metrics(MetricSet& metrics, const AllocatorStatistics& statistics);
void add_metrics(MetricSet& metrics, const HttpServerStatistics& statistics);
void add_metrics(MetricSet& metrics, const NetworkStatistics& statistics, const std::string& own_site);
void add_metrics(MetricSet& metrics, const EtcdStatistics& statistics);
void add_metrics(MetricSet& metrics, const ReplicaStatistics& statistics);
void add_metrics(MetricSet& metrics, const ObjectStatistics& statistics);
void add_metrics(MetricSet& metrics, const IngestStatistics& statistics);
void add_metrics(MetricSet& metrics, const FlowControl& flow_control);
void add_metrics(MetricSet& metrics, const QueryStatistics& statistics);
void add_metrics(MetricSet& metrics, const EventLoop& loop);
void add_metrics(MetricSet& metrics, const ClusterMap& map);
void add_metrics(MetricSet& metrics, const NodeStatus& status);
void add_metrics(MetricSet& metrics, const ReplicaStatus& replica, bool is_placed);
void add_metrics(MetricSet& metrics, const StoreHealth& health);

}  // namespace wintrail
