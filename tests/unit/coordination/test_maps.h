// Cluster maps for the tests of placement and repair.
#pragma once

#include <algorithm>

#include "coordination/placement.h"

namespace wintrail {

inline NodeRecord make_node_record(size_t index, size_t machine, size_t site_count = 0) {
  return {.name = fmt::format("node-{}", index),
          .machine = fmt::format("machine-{}", machine),
          .site = site_count == 0 ? "" : fmt::format("site-{}", machine % site_count)};
}

inline ClusterMap make_placed_map(size_t node_count, size_t machine_count, uint32_t shard_count,
                                  size_t site_count = 0) {
  ClusterMap map{.cluster_id = ClusterId(7)};
  for (size_t index = 0; index < node_count; ++index)
    add_node(map, make_node_record(index, index % machine_count, site_count));
  place_shards(map, shard_count);
  return map;
}

inline std::vector<int> count_replicas(const ClusterMap& map) {
  std::vector<int> counts(map.nodes.size());
  for (const ShardPlacement& shard : map.shards) {
    for (const NodeId node : shard.replicas) ++counts[node.value];
  }
  return counts;
}

inline int get_spread(const std::vector<int>& counts) { return std::ranges::max(counts) - std::ranges::min(counts); }

// What the incoming replicas do when they have rebuilt.
inline void complete_moves(ClusterMap& map) {
  for (ShardPlacement& shard : map.shards) shard.retiring_replicas.clear();
}

}  // namespace wintrail
