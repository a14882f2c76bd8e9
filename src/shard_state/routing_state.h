// What a shard's log records about the routing of services to shards. See docs/internals/routing.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/ids.h"

namespace wintrail {

// The number of RoutingChanges since the cluster's creation.
using RoutingVersion = StrongInteger<struct RoutingVersionTag, uint32_t>;

// Gives one service a group of its own, which later changes of the other groups leave as it is.
struct ServiceSpread {
  uint64_t service_hash = 0;
  ShardId first_shard;
  uint32_t shard_count = 0;

  bool operator==(const ServiceSpread&) const = default;
};

// Either `spreads`, or new groups for all services without a spread.
struct RoutingChange {
  // Keeps a log entry small.
  static constexpr size_t kMaxSpreadCount = 32;

  uint32_t shard_count = 0;
  uint32_t shards_per_group = 0;
  std::vector<ServiceSpread> spreads;

  bool operator==(const RoutingChange&) const = default;
};

// The blocks after `last_block` and up to the next fence hold exactly the pieces that name `version`.
struct RoutingFence {
  RoutingVersion version;
  BlockNumber last_block;

  bool operator==(const RoutingFence&) const = default;
};

using RoutingFences = std::vector<RoutingFence>;

struct RoutingProgress {
  RoutingVersion fence_version;
  // The version of the last recorded change.
  RoutingVersion change_version;

  bool operator==(const RoutingProgress&) const = default;
  bool covers(const RoutingProgress& other) const {
    return fence_version >= other.fence_version && change_version >= other.change_version;
  }
};

// The payload of an entry. kFenceRouting has a fence_version and its change, kRecordRouting a change_version and a
// change, and kConfirmRouting both versions.
struct RoutingEntry {
  // Keeps an entry under about 24 kB.
  static constexpr size_t kMaxEarlierChangeCount = 31;

  RoutingProgress progress;
  RoutingChange change;
  // kFenceRouting: the last of the changes between the previous fence and `change`, oldest first.
  std::vector<RoutingChange> earlier_changes;
  // kFenceRouting: ClusterMap::restore_count of the map that `change` is from.
  uint32_t restore_count = 0;
};

struct RoutingState {
  // In ascending order.
  RoutingFences fences;
  // Only shard 0 records them. Its log decides which change gets each version, because a map can be rolled back.
  std::vector<RoutingChange> changes;
  // Two replicas had confirmed this much before a later entry said so. That entry lets restore-log tell the branch that
  // gateways have relied on from one that a single replica appended.
  RoutingProgress confirmed;
  // The change that made the version of the last fence, unless an earlier release logged that fence.
  std::optional<RoutingChange> last_fence_change;
  // The changes directly before it, oldest first, up to RoutingEntry::kMaxEarlierChangeCount.
  std::vector<RoutingChange> earlier_changes;
  // The highest RoutingEntry::restore_count. A map with a lower one may give a fence's version another meaning.
  uint32_t fence_restore_count = 0;

  bool operator==(const RoutingState&) const = default;
  RoutingVersion get_fence_version() const { return fences.empty() ? RoutingVersion() : fences.back().version; }
  RoutingProgress get_progress() const { return {get_fence_version(), RoutingVersion(changes.size())}; }
};

// Returns the fence version under which `block` was appended.
inline RoutingVersion find_block_version(const RoutingFences& fences, BlockNumber block) {
  const auto next = std::ranges::lower_bound(fences, block, {}, &RoutingFence::last_block);
  return next == fences.begin() ? RoutingVersion() : std::prev(next)->version;
}

}  // namespace wintrail
