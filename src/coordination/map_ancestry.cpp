#include "coordination/map_ancestry.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "common/result.h"

namespace wintrail {
namespace {

// No cluster has counted this many restores, so a higher count began as the Unix time of a give-up.
constexpr uint32_t kMinTimedRestoreCount = 1'000'000;
// Each later restore added 1 to that time. A further give-up added more, because the store takes 4 s to restart.
constexpr uint32_t kMaxCountedRestores = 3;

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

Lineage get_lineage(const ClusterMap& map) {
  if (!map.lineage.kept_ids.empty() || map.restore_count < kMinTimedRestoreCount) return map.lineage;
  Lineage lineage;
  for (uint64_t count = map.restore_count - kMaxCountedRestores; count <= map.restore_count; ++count)
    lineage.kept_ids.emplace_back(count);
  return lineage;
}

void enter_lineage(ClusterMap& map, Lineage lineage) {
  WINTRAIL_CHECK(lineage.descends_from(get_lineage(map)), "lineage {:016x} does not descend from {:016x}",
                 lineage.get_id(), get_lineage(map).get_id());
  map.lineage = std::move(lineage);
  if (!map.has_supported_format()) map.format_version = kClusterFormatVersion;
  map.is_expiry_suspended = true;
}

bool has_resumed_collection(const ClusterMap& map, GiveUpId id) {
  const std::vector<GiveUpId> ids = get_lineage(map).kept_ids;
  return std::find(std::ranges::find(ids, id), ids.end(), map.collection_lineage_id) != ids.end();
}

void raise_restore_count(ClusterMap& map, uint32_t count) {
  if (map.has_supported_format()) map.lineage = get_lineage(map);
  map.restore_count = std::max(map.restore_count, count);
}

uint64_t get_next_retention_version(const ClusterMap& map) {
  const Lineage lineage = get_lineage(map);
  return std::max(map.retention_version, uint64_t{lineage.kept_ids.size() + lineage.abandoned_ids.size()} << 32) + 1;
}

bool is_older(const ClusterMap& left, const ClusterMap& right) {
  if (get_lineage(left) != get_lineage(right)) return get_lineage(right).descends_from(get_lineage(left));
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

bool drops_routing(const ClusterMap& map, const ClusterMap& other) {
  const GiveUpId other_id = get_lineage(other).get_id();
  return map.lineage.get_id() != GiveUpId() && map.lineage.get_id() != other_id && map.lineage.has_kept(other_id) &&
         std::ranges::mismatch(other.routing_changes, map.routing_changes).in1 != other.routing_changes.end();
}

bool is_successor(const ClusterMap& map, const ClusterMap& other) {
  return is_older(other, map) && contains_nodes(map, other);
}

ClusterMap merge_maps(ClusterMap map, ClusterMap other) {
  if (is_older(map, other)) std::swap(map, other);
  WINTRAIL_CHECK(get_lineage(map).descends_from(get_lineage(other)), "lineages {:016x} and {:016x} are incomparable",
                 get_lineage(map).get_id(), get_lineage(other).get_id());
  map.quarantine_run_count = other.quarantine_run_count =
      std::max(map.quarantine_run_count, other.quarantine_run_count);
  if (get_lineage(map).has_kept(other.collection_lineage_id) && other.collection_lineage_id != GiveUpId() &&
      !has_resumed_collection(map, other.collection_lineage_id)) {
    map.collection_lineage_id = other.collection_lineage_id;
  }
  other.collection_lineage_id = map.collection_lineage_id;
  if (contains_nodes(map, other)) return map;
  const bool is_same_lineage = get_lineage(map) == get_lineage(other);
  if (is_same_lineage && lacks_replica(map, other) && other.shards.size() >= map.shards.size() &&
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
  if (is_same_lineage && !map.get_retention_setting().covers(other.get_retention_setting()))
    map.assign_retention_setting(combine_settings(map.get_retention_setting(), other.get_retention_setting()));
  if (is_same_lineage) map.restore_count = std::max(map.restore_count, other.restore_count);
  map.epoch = std::max(map.epoch, other.epoch);
  map.format_version = std::max(map.format_version, other.format_version);
  map.version = std::max(map.version, other.version);
  return map;
}

}  // namespace wintrail
