#include "replica/map_exchange.h"

#include "coordination/placement.h"
#include "replica/log/log_messages.h"

namespace wintrail {

Task<PeerMaps> collect_cluster_maps(NodeEnvironment environment, bool sends_only_routing_update) {
  PeerMaps peer_maps;
  size_t node_count = 0;
  // An adopted map may name further nodes, which may hold a still newer one.
  while (environment.directory.get_map() && environment.directory.get_map()->nodes.size() > node_count) {
    const auto map = environment.directory.get_map();
    node_count = map->nodes.size();
    const ClusterMapRequest request = sends_only_routing_update
                                          ? ClusterMapRequest{.routing_update = make_routing_update(*map)}
                                          : ClusterMapRequest{*map};
    TaskGroup<std::pair<NodeId, Result<ClusterMap>>> calls(environment.runtime);
    for (const NodeId node : list_present_nodes(*map))
      calls.spawn_task(call_identified_node(environment.network, node, request, {}));
    while (auto answer = co_await calls.wait_for_result()) {
      auto& [node, reply] = *answer;
      // An empty reply stands for the same map.
      if (reply && reply->nodes.empty()) peer_maps[node] = map;
      if (!reply || reply->cluster_id != map->cluster_id) continue;
      peer_maps[node] = std::make_shared<const ClusterMap>(*reply);
      environment.directory.adopt_peer_map(std::move(*reply));
    }
  }
  co_return peer_maps;
}

Task<> gossip_cluster_map(NodeEnvironment environment) {
  ClusterDirectory& directory = environment.directory;
  for (size_t index = environment.node.value;; ++index) {
    co_await directory.wait_for_tick();
    if (directory.has_quorum() && !directory.is_store_behind()) continue;
    const ClusterMapRequest request{*directory.get_map()};
    std::vector<NodeId> peers = list_present_nodes(*request.map);
    std::erase(peers, environment.node);
    if (peers.empty()) continue;
    auto reply = co_await call_node(environment.network, peers[index % peers.size()], request, {.timeout = 1s});
    if (reply) directory.adopt_peer_map(std::move(*reply));
  }
}

}  // namespace wintrail
