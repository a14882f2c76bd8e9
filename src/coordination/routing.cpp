#include "coordination/routing.h"

#include <algorithm>

#include "common/encoding.h"

namespace wintrail {
namespace {

// The groups of version 0 leave keys as they are, as format version 1 did.
BatchKey make_key_mask(RoutingVersion version, uint64_t service_hash) {
  return version == RoutingVersion(0) ? BatchKey{} : compute_batch_key("", fmt::format("{}/{}", version, service_hash));
}

}  // namespace

Status check_routing_version(const ClusterMap& map, RoutingVersion fence_version) {
  if (fence_version <= map.get_routing_version()) return Ok{};
  return make_error(
      ErrorCode::kLogDiverged,
      "a shard has routing version {}, but the store's cluster map has {}; run wintrail admin restore-log",
      fence_version, map.get_routing_version());
}

ShardGroup ShardRouter::Layout::make_group(uint32_t index) const {
  const uint32_t first = index * get_group_size();
  return {ShardId(first), index + 1 == get_group_count() ? shard_count - first : get_group_size(),
          make_key_mask(version, 0)};
}

ShardRouter::ShardRouter(const ClusterMap& map) : restore_count_(map.restore_count) {
  Tables tables{.layouts = {{RoutingVersion(0), map.get_initial_shard_count(), map.shards_per_group}}};
  tables.fence_versions.resize(tables.layouts.back().shard_count);
  for (const RoutingChange& change : map.routing_changes) {
    tables.version = tables.version + 1;
    for (const ServiceSpread& spread : change.spreads) add_spread(tables, spread);
    if (!change.spreads.empty()) continue;
    tables.fence_versions.assign(change.shard_count, tables.version);
    tables.layouts.push_back({tables.version, change.shard_count, change.shards_per_group});
  }
  tables.history_bytes = encode_value(map.routing_changes).size();
  prepend_shared_groups(tables);
  shared_group_count_ = tables.layouts.back().get_group_count();
  has_spreads_ = !tables.spread_indexes.empty();
  tables_ = std::make_shared<const Tables>(std::move(tables));
}

std::vector<FormerGroup> ShardRouter::list_former_groups_of_service(uint64_t service_hash) const {
  const uint32_t index = select_group_by_hash(service_hash);
  if (is_spread(index)) return tables_->former_groups[index];
  return list_ended_groups(tables_->layouts, service_hash, service_hash);
}

std::vector<FormerGroup> ShardRouter::list_ended_groups(const std::vector<Layout>& layouts, uint64_t min_hash,
                                                        uint64_t max_hash) {
  std::vector<FormerGroup> groups;
  for (size_t layout_index = 0; layout_index + 1 < layouts.size(); ++layout_index) {
    const Layout& layout = layouts[layout_index];
    const uint32_t last_index = select_range(max_hash, layout.get_group_count());
    for (uint32_t index = select_range(min_hash, layout.get_group_count()); index <= last_index; ++index) {
      groups.push_back({layout.make_group(index), layouts[layout_index + 1].version});
    }
  }
  return groups;
}

void ShardRouter::add_spread(Tables& tables, const ServiceSpread& spread) {
  const uint64_t hash = spread.service_hash;
  const auto [entry, is_new] = tables.spread_indexes.emplace(hash, tables.groups.size());
  if (is_new) {
    const Layout& layout = tables.layouts.back();
    tables.groups.push_back(layout.make_group(select_range(hash, layout.get_group_count())));
    tables.former_groups.push_back(list_ended_groups(tables.layouts, hash, hash));
  }
  ShardGroup& group = tables.groups[entry->second];
  tables.former_groups[entry->second].push_back({group, tables.version});
  std::fill_n(tables.fence_versions.begin() + group.first_shard.value, group.shard_count, tables.version);
  group = {spread.first_shard, spread.shard_count, make_key_mask(tables.version, hash)};
  // So that the blocks of a change that restore-log gives up follow a fence, which quarantines them.
  std::fill_n(tables.fence_versions.begin() + group.first_shard.value, group.shard_count, tables.version);
}

void ShardRouter::prepend_shared_groups(Tables& tables) {
  const Layout& layout = tables.layouts.back();
  const uint32_t count = layout.get_group_count();
  tables.groups.insert(tables.groups.begin(), count, {});
  tables.former_groups.insert(tables.former_groups.begin(), count, {});
  for (auto& [hash, index] : tables.spread_indexes) index += count;
  // The smallest upper half of a hash that select_range maps to `index` or above.
  const auto get_range_start = [count](uint64_t index) { return ((index << 32) + count - 1) / count; };
  for (uint32_t index = 0; index < count; ++index) {
    tables.groups[index] = layout.make_group(index);
    tables.former_groups[index] =
        list_ended_groups(tables.layouts, get_range_start(index) << 32, (get_range_start(index + 1) - 1) << 32);
  }
}

}  // namespace wintrail
