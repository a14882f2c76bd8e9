// Tells when this node has been paused or cut off from a large cluster. Its peers have then closed their connections,
// and a request that it accepted would wait for hundreds of TLS handshakes. For the event loop thread.
#pragma once

#include "coordination/cluster_directory.h"
#include "io/network.h"

namespace wintrail {

class OutageMonitor {
 public:
  OutageMonitor(NodeId node, Runtime& runtime, Network& network, const ClusterDirectory& directory);

  // Fails during such an outage, and for as long after it as the handshakes take.
  Status check_connections() const;

 private:
  Task<> watch_for_outages();
  bool is_interrupted() const;
  std::vector<NodeId> select_sample_nodes() const;
  Task<> call_sample_node(NodeId node);

  NodeId node_;
  Runtime& runtime_;
  Network& network_;
  const ClusterDirectory& directory_;
  TimePoint last_check_time_;
  TimePoint reconnected_time_;
  TaskScope tasks_;
};

}  // namespace wintrail
