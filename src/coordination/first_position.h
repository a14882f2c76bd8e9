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
// because those of the two clusters cannot be told apart. It waits for the raise, since it ends the shard's tails.
inline std::optional<EpochStart> find_missing_start(const ClusterMap& map, ShardId shard, const ShardState& state) {
  constexpr uint64_t kMaxRacingEntryCount = 1000;
  const Position position = select_first_position(map, shard);
  if (!map.has_newest_format() || position == map.first_position ||
      std::ranges::count(state.epoch_starts, Position(0), &EpochStart::last_valid_position) > 0) {
    return std::nullopt;
  }
  // Inserts may take the next positions before this entry.
  return EpochStart{.position = std::max(position, state.head.position + kMaxRacingEntryCount)};
}

}  // namespace wintrail
