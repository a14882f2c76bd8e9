#include "coordination/map_ancestry.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace wintrail {
namespace {

bool contains_record(const ClusterMap& map, const ClusterMap& other, NodeId node) {
  if (node.value >= map.nodes.size() || node.value >= other.nodes.size()) return false;
  const std::string& name = other.nodes[node.value].name;
  return map.nodes[node.value].name == name ||
         std::ranges::any_of(map.nodes | std::views::drop(node.value), [&](const NodeRecord& record) {
           return record.name == name && record.state == NodeState::kRemoved;
         });
}

// True if `other` has completed a move to a node that `map` lacks, so that `map` names a superseded replica set.
bool lacks_replica(const ClusterMap& map, const ClusterMap& other) {
  return std::ranges::any_of(other.shards, [&](const ShardPlacement& shard) {
    return std::ranges::any_of(shard.replicas, [&](NodeId node) {
      return (shard.retiring_replicas.empty() || node != shard.incoming_replica) && !contains_record(map, other, node);
    });
  });
}

}  // namespace

bool is_older(const ClusterMap& left, const ClusterMap& right) {
  const auto get_rank = [](const ClusterMap& map) {
    return std::tuple(map.restore_count, map.get_routing_version(), map.shards.size(), map.epoch, map.format_version,
                      map.version);
  };
  return get_rank(left) < get_rank(right);
}

bool contains_nodes(const ClusterMap& map, const ClusterMap& other) {
  for (NodeId node; node.value < other.nodes.size(); node = node + 1) {
    if (!contains_record(map, other, node)) return false;
  }
  return true;
}

bool is_successor(const ClusterMap& map, const ClusterMap& other) {
  return is_older(other, map) && contains_nodes(map, other);
}

ClusterMap merge_maps(ClusterMap map, ClusterMap other) {
  if (is_older(map, other)) std::swap(map, other);
  if (contains_nodes(map, other)) return map;
  if (lacks_replica(map, other) && other.shards.size() >= map.shards.size() &&
      other.get_routing_version() >= map.get_routing_version()) {
    std::swap(map, other);
  }
  for (NodeId node; node.value < other.nodes.size(); node = node + 1) {
    if (contains_record(map, other, node)) continue;
    const bool is_displaced = node.value < map.nodes.size();
    NodeRecord record = other.nodes[node.value];
    record.successor.reset();
    const bool is_name_taken = std::ranges::any_of(map.nodes, [&](const NodeRecord& existing_record) {
      return existing_record.name == record.name && existing_record.state != NodeState::kRemoved;
    });
    if (is_displaced || is_name_taken) record.state = NodeState::kRemoved;
    map.nodes.push_back(std::move(record));
  }
  if (other.get_retention_setting() > map.get_retention_setting()) {
    map.retention = other.retention;
    map.retention_version = other.retention_version;
  }
  map.restore_count = std::max(map.restore_count, other.restore_count);
  map.epoch = std::max(map.epoch, other.epoch);
  map.format_version = std::max(map.format_version, other.format_version);
  map.version = std::max(map.version, other.version);
  return map;
}

}  // namespace wintrail
