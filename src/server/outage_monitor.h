// Tells when this node is cut off from a large cluster, so that load balancers leave it. For the event loop thread.
#pragma once

#include "coordination/cluster_directory.h"
#include "rpc/network.h"

namespace wintrail {

class OutageMonitor {
 public:
  OutageMonitor(NodeId node, Runtime& runtime, Network& network, const ClusterDirectory& directory);

  // Fails during such an outage.
  Status check_connections() const;

 private:
  Task<> watch_for_outages();
  bool is_cut_off() const;
  std::vector<NodeId> select_sample_nodes() const;
  Task<> call_sample_node(NodeId node);

  NodeId node_;
  Runtime& runtime_;
  Network& network_;
  const ClusterDirectory& directory_;
  TaskScope tasks_;
};

}  // namespace wintrail
