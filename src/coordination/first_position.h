// A cluster that was restored from a backup must refuse the positions of the old cluster, also in a shard that both
// have added since the backup.
#pragma once

#include "coordination/cluster_map.h"
#include "shard_state/shard_state.h"

namespace wintrail {

// Where the log of an added shard starts. Release 0.2.0 set no ClusterMap::first_position when it restored a backup,
// but it raised the epoch without counting a restore-log. Another cluster that matches merely skips positions.
inline Position select_first_position(const ClusterMap& map, ShardId shard) {
  const bool may_be_restored = map.first_position == Position(0) && map.epoch.value > map.restore_count + 1;
  return may_be_restored && shard.value >= map.get_initial_shard_count() ? Position(kPositionsPerEpoch / 2)
                                                                         : map.first_position;
}

// Release 0.2.0 started every added shard at position 0. Returns the start that refuses all positions of such a log,
// because those of the two clusters cannot be told apart. `old_map` is from before the raise: an interrupted
// restore-log also raises the epoch, and must not end a shard's tails later.
inline std::optional<EpochStart> find_missing_start(const ClusterMap& old_map, ShardId shard, const ShardState& state) {
  const Position position = select_first_position(old_map, shard);
  if (shard.value >= old_map.shards.size() || position == old_map.first_position || !state.epoch_starts.empty())
    return std::nullopt;
  return EpochStart{.position = position};
}

}  // namespace wintrail
