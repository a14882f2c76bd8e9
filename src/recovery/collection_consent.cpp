#include "recovery/collection_consent.h"

#include "coordination/placement.h"
#include "replica/map_exchange.h"
#include "replica/tier/cluster_announcer.h"

namespace wintrail {

Task<Status> check_common_lineage(NodeEnvironment environment) {
  if (const Status status = co_await environment.directory.refresh_map(); !status) co_return status;
  const PeerMaps peer_maps = co_await collect_cluster_maps(environment);
  const ClusterMap& map = *environment.directory.get_map();
  for (const NodeId node : list_storage_nodes(map)) {
    const std::string& name = map.nodes[node.value].name;
    if (!peer_maps.contains(node)) {
      co_return make_error(ErrorCode::kConflict,
                           "{} does not answer, and may hold another history; start it, or remove the node and erase "
                           "its disk",
                           name);
    }
    if (get_lineage(*peer_maps.at(node)).get_id() != get_lineage(map).get_id())
      co_return make_error(ErrorCode::kConflict, "{} holds another history; run wintrail admin restore-log", name);
  }
  co_return Ok{};
}

Task<Status> resume_collection(NodeEnvironment environment, GiveUpId lineage_id,
                               std::vector<uint64_t> announcement_ids) {
  if (const Status status = co_await check_common_lineage(environment); !status) co_return status;
  const Status status = co_await environment.directory.update_map([&](ClusterMap& map) {
    if (get_lineage(map).get_id() != lineage_id) {
      throw_failure(ErrorCode::kConflict, "the cluster's lineage is {:016x}, not {:016x}; repeat the command",
                    get_lineage(map).get_id(), lineage_id);
    }
    if (!map.has_supported_format())
      throw_failure(ErrorCode::kConflict, "the cluster has no objects before every node is upgraded");
    map.collection_lineage_id = lineage_id;
  });
  if (!status) co_return status;
  co_await collect_cluster_maps(environment);
  if (announcement_ids.empty()) co_return status;
  const auto reply = co_await request_announcements(environment, {.adopted_ids = std::move(announcement_ids)});
  co_return reply ? status : reply.get_error();
}

}  // namespace wintrail
