// Which shards hold a service's lines. Stored data depends on these functions, so they must never change.
#pragma once

#include <algorithm>
#include <string_view>

#include "common/checksum.h"
#include "coordination/cluster_map.h"

namespace wintrail {

// A value, so that worker threads can route without the cluster map.
class ShardRouter {
 public:
  explicit ShardRouter(const ClusterMap& map)
      : shard_count_(static_cast<uint32_t>(map.shards.size())),
        group_size_(std::min(map.shards_per_group, shard_count_)) {}

  uint32_t get_group_count() const { return shard_count_ / group_size_; }
  uint32_t select_group(std::string_view service) const { return select_group_by_hash(compute_checksum(service)); }
  uint32_t select_group_by_hash(uint64_t service_hash) const {
    return static_cast<uint32_t>(((service_hash >> 32) * get_group_count()) >> 32);
  }

  ShardId get_first_shard(uint32_t group) const { return ShardId(group * group_size_); }
  uint32_t get_shard_count(uint32_t group) const {
    return group + 1 == get_group_count() ? shard_count_ - (group * group_size_) : group_size_;
  }
  ShardId select_shard(uint32_t group, const BatchKey& key) const {
    return get_first_shard(group) + key.middle % get_shard_count(group);
  }

 private:
  uint32_t shard_count_;
  uint32_t group_size_;
};

}  // namespace wintrail
