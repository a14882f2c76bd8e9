#include "recovery/map_restore.h"

#include "replica/map_exchange.h"

namespace wintrail {

Task<Result<Epoch>> restore_cluster_map(NodeEnvironment environment, RestoreConsent /*consent*/) {
  const std::vector<ClusterMap> peer_maps = co_await collect_cluster_maps(environment);
  const auto known_map = environment.directory.get_map();
  if (const Status status = co_await environment.directory.restore_map(peer_maps); !status)
    co_return status.get_error();
  co_await collect_cluster_maps(environment);
  co_return known_map ? known_map->epoch : Epoch(0);
}

Task<Status> record_restore(NodeEnvironment environment, Epoch previous_epoch, bool is_complete,
                            uint32_t min_restore_count) {
  if (previous_epoch == Epoch(0)) co_return Ok{};
  // A rollback can leave the map intact, and the cluster's epoch must show that restore too.
  const uint32_t restore_count =
      is_complete ? std::max(environment.directory.get_map()->restore_count + 1, min_restore_count) : 0;
  const Status status = co_await environment.directory.update_map([&](ClusterMap& map) {
    map.epoch = std::max(map.epoch, previous_epoch + 1);
    if (map.format_version >= 2) map.restore_count = std::max(map.restore_count, restore_count);
  });
  if (status) co_await collect_cluster_maps(environment);
  co_return status;
}

}  // namespace wintrail
