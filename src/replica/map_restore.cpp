#include "replica/map_restore.h"

#include "replica/log_messages.h"

namespace wintrail {

Task<> collect_cluster_maps(NodeEnvironment environment, bool sends_only_routing_update) {
  const auto map = environment.directory.get_map();
  if (!map) co_return;
  const ClusterMapRequest request = sends_only_routing_update
                                        ? ClusterMapRequest{.routing_update = make_routing_update(*map)}
                                        : ClusterMapRequest{*map};
  TaskGroup<Result<ClusterMap>> calls(environment.runtime);
  for (uint32_t index = 0; index < map->nodes.size(); ++index) {
    if (map->nodes[index].state != NodeState::kRemoved) {
      calls.spawn_task(call_node(environment.network, NodeId(index), request));
    }
  }
  while (auto reply = co_await calls.wait_for_result()) {
    if (*reply) environment.directory.adopt_map(std::move(**reply));
  }
}

Task<Result<Epoch>> restore_cluster_map(NodeEnvironment environment, RestoreConsent /*consent*/) {
  co_await collect_cluster_maps(environment);
  const auto known_map = environment.directory.get_map();
  if (const Status status = co_await environment.directory.restore_map(); !status) co_return status.get_error();
  co_await collect_cluster_maps(environment);
  co_return known_map ? known_map->epoch : Epoch(0);
}

Task<Status> record_restore(NodeEnvironment environment, Epoch previous_epoch, bool is_complete) {
  if (previous_epoch == Epoch(0)) co_return Ok{};
  // A rollback can leave the map intact, and the cluster's epoch must show that restore too.
  const uint32_t restore_count = environment.directory.get_map()->restore_count + (is_complete ? 1 : 0);
  const Status status = co_await environment.directory.update_map([&](ClusterMap& map) {
    map.epoch = std::max(map.epoch, previous_epoch + 1);
    if (map.format_version >= 2) map.restore_count = std::max(map.restore_count, restore_count);
  });
  if (status) co_await collect_cluster_maps(environment);
  co_return status;
}

}  // namespace wintrail
