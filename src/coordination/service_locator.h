// Selects the shards that a query for a service must ask: its group, and those of its former groups that may still hold
// lines in the query's time range. It learns that from the shards' replies. See docs/internals/routing.md.
#pragma once

#include <map>

#include "coordination/routing.h"
#include "shard_state/fence_horizon.h"

namespace wintrail {

class ServiceLocator {
 public:
  void record_horizons(ShardId shard, std::span<const FenceHorizon> horizons);
  // In ascending order. With the same arguments, a later call never returns further shards.
  std::vector<ShardId> list_shards(const ShardRouter& router, uint64_t service_hash, int64_t min_timestamp_ns) const;

 private:
  bool may_hold_lines(ShardId shard, RoutingVersion end_version, int64_t min_timestamp_ns) const;

  // FenceHorizon::max_timestamp_ns, by FenceHorizon::version.
  std::map<std::pair<ShardId, RoutingVersion>, std::optional<int64_t>> horizons_;
};

// Starts afresh in each epoch, because a restore-log that gives up two replicas can remove a confirmed fence or drop.
class LocatorCache {
 public:
  const std::shared_ptr<ServiceLocator>& get_locator(const ClusterMap& map) {
    if (!locator_ || epoch_ != std::pair(map.epoch, map.restore_count)) locator_ = std::make_shared<ServiceLocator>();
    epoch_ = {map.epoch, map.restore_count};
    return locator_;
  }

 private:
  std::shared_ptr<ServiceLocator> locator_;
  std::pair<Epoch, uint32_t> epoch_;
};

}  // namespace wintrail
