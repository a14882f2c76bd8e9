// Gathers shards on a few fixed triples of machines, so that two machines that fail together rarely share a shard.
// See journal/copysets.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "coordination/cluster_map.h"

namespace wintrail {

// Each shard's permanent replicas.
std::vector<ReplicaSet> list_layout(std::span<const ShardPlacement> shards);

// The number of pairs of machines that hold replicas of one shard.
size_t count_machine_pairs(const ClusterMap& map, const std::vector<ReplicaSet>& layout);

// `layout` places the shards from `first_shard` on. Returns a layout in copysets, in which each node has as many
// replicas and each shard as many sites, and which keeps the replicas of map.shards where that costs nothing. The order
// within a set has no meaning. Returns std::nullopt if that would not have far fewer pairs of machines.
std::optional<std::vector<ReplicaSet>> group_into_copysets(const ClusterMap& map, const std::vector<ReplicaSet>& layout,
                                                           size_t first_shard);

}  // namespace wintrail
