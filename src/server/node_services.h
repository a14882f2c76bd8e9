// The components of a node that need its id and a cluster map. For the event loop thread.
#pragma once

#include <optional>

#include "coordination/settings_negotiator.h"
#include "deletion/deletion_service.h"
#include "query/engine.h"
#include "rpc/tcp_network.h"
#include "server/disk_monitor.h"
#include "server/metric_set.h"
#include "server/node_options.h"
#include "server/node_status.h"
#include "server/router.h"
#include "server/rule_service.h"
#include "server/tail_records.h"
#include "server/tenant_endpoints.h"

namespace wintrail {

class NodeServices {
 public:
  // The referenced objects outlive this one. Throws Failure if the peer address cannot be used.
  NodeServices(const NodeOptions& options, NodeId node, EventLoop& loop, FileSystem& file_system, KeyValueStore& store,
               HttpClient& store_client, ClusterDirectory& directory);
  ~NodeServices();

  // `store_client` must outlive the routes.
  Routes make_routes(HttpClient& store_client);
  // Fails while a restart of another node could make one of this node's shards unavailable, during a shutdown, and
  // while clients should use another gateway.
  Status check_readiness() const;
  bool may_hold_replicas() const { return replicas_.may_hold_replicas(); }
  std::vector<std::shared_ptr<TlsContext>> list_tls_contexts() const { return network_->list_tls_contexts(); }
  LinkWindow& get_link() { return flow_control_.link; }
  IngestGateway& get_gateway() { return gateway_; }
  RuleService& get_rules() { return rules_; }
  TailRecords& get_tail_records() { return tail_records_; }
  void set_token_problem(std::string problem) { token_problem_ = std::move(problem); }
  void collect_metrics(MetricSet& metrics) const;
  // Makes gateways choose other writers, and returns when every piece that this node has accepted is answered.
  Task<> drain_inserts();

 private:
  std::vector<NodeId> list_expected_peers() const;
  Task<SelfRepair::LocalHealth> get_repair_health();
  NodeStatus get_node_status() const;

  const NodeOptions& options_;
  std::unique_ptr<TcpNetwork> network_;
  FlowControl flow_control_;
  NodeEnvironment environment_;
  ReplicaHost replicas_;
  IngestGateway gateway_;
  QueryEngine query_engine_;
  TailRecords tail_records_;
  DeletionService deletions_;
  RuleService rules_;
  SelfRepair self_repair_;
  SettingsNegotiator settings_negotiator_;
  DiskMonitor disk_monitor_;
  StoreInspector store_inspector_;
  StatusCollector status_collector_;
  mutable UsageMetrics usage_metrics_{environment_};
  TimePoint start_time_;
  bool is_shutting_down_ = false;
  std::string token_problem_;
};

}  // namespace wintrail
