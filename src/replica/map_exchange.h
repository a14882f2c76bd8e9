// Exchanges the cluster map between nodes, without the coordination store.
#pragma once

#include <map>

#include "flow_control/node_environment.h"

namespace wintrail {

// Like call_node, for a TaskGroup, which yields the replies in any order.
template <class Request>
Task<std::pair<NodeId, Result<typename Request::Reply>>> call_identified_node(Network& network, NodeId node,
                                                                              Request request, CallOptions options) {
  co_return std::pair(node, co_await call_node(network, node, request, options));
}

using PeerMaps = std::map<NodeId, std::shared_ptr<const ClusterMap>>;

// Offers this node's cluster map to every reachable node, and adopts the newest one that any of them holds. Yields the
// map of each node that answered. With `sends_only_routing_update`, it only tells the others of the last routing
// change.
Task<PeerMaps> collect_cluster_maps(NodeEnvironment environment, bool sends_only_routing_update = false);

// While the store cannot distribute this node's map, exchanges it with one peer a second. A node with an old disk knows
// neither that its map is old nor the nodes that it could ask. Never returns.
Task<> gossip_cluster_map(NodeEnvironment environment);

}  // namespace wintrail
