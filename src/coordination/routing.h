// Which shards hold a service's lines. Stored data depends on these functions, so they must never change.
// See docs/internals/routing.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "common/checksum.h"
#include "common/result.h"
#include "coordination/cluster_map.h"

namespace wintrail {

// Consecutive shards. The rows of one batch for one group are a piece, and the batch key selects its shard.
struct ShardGroup {
  ShardId first_shard;
  uint32_t shard_count = 0;
  // Differs between any two groups that share a shard, so that their pieces of one batch have different keys.
  BatchKey key_mask;

  bool operator==(const ShardGroup&) const = default;
  ShardId select_shard(const BatchKey& key) const { return first_shard + key.middle % shard_count; }
  BatchKey make_piece_key(const BatchKey& key) const {
    return {key.high ^ key_mask.high, key.middle ^ key_mask.middle, key.low ^ key_mask.low};
  }
};

// A group to which some services were routed before `end_version`.
struct FormerGroup {
  ShardGroup group;
  RoutingVersion end_version;

  bool operator==(const FormerGroup&) const = default;
};

// The routing of one version. Immutable and cheap to copy, so that worker threads can route without the cluster map.
class ShardRouter {
 public:
  explicit ShardRouter(const ClusterMap& map);

  RoutingVersion get_version() const { return tables_->version; }
  // A version has one meaning among the maps with one restore_count.
  bool matches_map(const ClusterMap& map) const {
    return get_version() == map.get_routing_version() && restore_count_ == map.restore_count;
  }
  uint32_t get_restore_count() const { return restore_count_; }
  // The map may have further shards, to which nothing is routed yet.
  uint32_t get_shard_count() const { return tables_->layouts.back().shard_count; }
  uint32_t get_shards_per_group() const { return tables_->layouts.back().shards_per_group; }
  // The last version that took services away from `shard` or gave it some. Pieces name it, and the shard takes no
  // others.
  RoutingVersion get_fence_version(ShardId shard) const {
    return shard.value < tables_->fence_versions.size() ? tables_->fence_versions[shard.value] : RoutingVersion();
  }

  // What the routing changes add to the cluster map.
  size_t get_history_bytes() const { return tables_->history_bytes; }

  uint32_t get_group_count() const { return static_cast<uint32_t>(tables_->groups.size()); }
  uint32_t get_spread_count() const { return get_group_count() - shared_group_count_; }
  // The group index of each service that has its own.
  const absl::flat_hash_map<uint64_t, uint32_t>& get_spread_indexes() const { return tables_->spread_indexes; }
  bool is_spread(uint32_t index) const { return index >= shared_group_count_; }
  const ShardGroup& get_group(uint32_t index) const { return tables_->groups[index]; }
  uint32_t select_group(std::string_view service_key) const {
    return select_group_by_hash(compute_checksum(service_key));
  }
  uint32_t select_group_by_hash(uint64_t service_hash) const {
    if (has_spreads_) {
      const auto spread = tables_->spread_indexes.find(service_hash);
      if (spread != tables_->spread_indexes.end()) return spread->second;
    }
    return select_range(service_hash, shared_group_count_);
  }

  // Every group that any service of group `index` has been in.
  std::span<const FormerGroup> get_former_groups(uint32_t index) const { return tables_->former_groups[index]; }
  std::vector<FormerGroup> list_former_groups_of_service(uint64_t service_hash) const;

 private:
  // The groups that services without a spread share. The last one takes the remainder of the shards too.
  struct Layout {
    RoutingVersion version;
    uint32_t shard_count = 0;
    uint32_t shards_per_group = 0;

    uint32_t get_group_size() const { return std::min(shards_per_group, shard_count); }
    uint32_t get_group_count() const { return shard_count / get_group_size(); }
    ShardGroup make_group(uint32_t index) const;
  };
  struct Tables {
    RoutingVersion version;
    std::vector<Layout> layouts;
    // Those of the last layout, then the spreads.
    std::vector<ShardGroup> groups;
    std::vector<std::vector<FormerGroup>> former_groups;
    absl::flat_hash_map<uint64_t, uint32_t> spread_indexes;
    std::vector<RoutingVersion> fence_versions;
    size_t history_bytes = 0;
  };

  static uint32_t select_range(uint64_t hash, uint32_t range_count) {
    return static_cast<uint32_t>(((hash >> 32) * range_count) >> 32);
  }
  // The groups of all layouts but the last that hold any hash from `min_hash` to `max_hash`.
  static std::vector<FormerGroup> list_ended_groups(const std::vector<Layout>& layouts, uint64_t min_hash,
                                                    uint64_t max_hash);
  static void add_spread(Tables& tables, const ServiceSpread& spread);
  static void prepend_shared_groups(Tables& tables);

  std::shared_ptr<const Tables> tables_;
  uint32_t shared_group_count_ = 0;
  uint32_t restore_count_ = 0;
  bool has_spreads_ = false;
};

// For a `map` that was read from the store after a shard reported `fence_version`. Yields kLogDiverged if it lacks that
// version, and so may lack shards.
Status check_routing_version(const ClusterMap& map, RoutingVersion fence_version);

// Builds a router only when the routing has changed.
class RouterCache {
 public:
  const ShardRouter& get_router(const ClusterMap& map) {
    if (!router_ || !router_->matches_map(map)) router_.emplace(map);
    return *router_;
  }

 private:
  std::optional<ShardRouter> router_;
};

}  // namespace wintrail
